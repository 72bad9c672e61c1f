package timeline

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// drainS is how long after a command's start its closed instances are followed.
	drainS = 600.0
	// ticksPerS is the resolution of the times at which they were empty. Reports are twice as far apart.
	ticksPerS = 2 / plan.PeriodS
)

// draining follows the instances that a command has closed. All that is exported goes to the next leader: a quarter of a
// byte for each slot, and a pair of numbers for each tick in which any was empty.
type draining struct {
	Numbering uint64
	// Shed is set once the site has stopped shedding. Instances that are closed after that only trim the cut.
	Shed bool
	// Busy are closed and have work, and Emptied have been counted.
	Busy, Emptied slots
	Pools         map[fleet.Pool]*drained

	roles   []plan.Role
	roster  *plan.Roster
	members map[string]*plan.Member
}

type drained struct {
	Busy, Reopened int
	// Ticks are in order of time.
	Ticks []tick
	Last  []Emptied
}

type tick struct {
	_         struct{} `cbor:",toarray"`
	At, Count int
}

type slots []byte

func (s slots) has(slot plan.Slot) bool { return int(slot/8) < len(s) && s[slot/8]&(1<<(slot%8)) != 0 }

func (s *slots) flip(slot plan.Slot) {
	for int(slot/8) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/8] ^= 1 << (slot % 8)
}

// follow takes each plan, with the loads that it was made from. A leader that is new may have yet to hear from an instance.
func (d *draining) follow(sent *Sent, newLeader bool) {
	if d.roster != sent.Roster {
		d.roster, d.members = sent.Roster, make(map[string]*plan.Member, len(sent.Roster.Members))
		for i := range sent.Roster.Members {
			d.members[sent.Roster.Members[i].Name] = &sent.Roster.Members[i]
		}
	}
	still := map[fleet.Pool]int{}
	var busy slots
	for i := range d.roster.Members {
		member := &d.roster.Members[i]
		for at := range member.Instances {
			slot, pool := member.FirstSlot+plan.Slot(at), member.Instances[at].Pool
			if int(slot) >= min(len(sent.Plan.Roles), len(sent.Loads)) {
				continue
			}
			role := sent.Plan.Roles[slot]
			switch {
			case d.Busy.has(slot) && (role != plan.Out || newLeader):
			case closes(role) && !d.Shed && sent.Loads[slot] > 0 && !d.Emptied.has(slot):
				d.pool(pool).Busy++
			default:
				continue
			}
			busy.flip(slot)
			still[pool]++
		}
	}
	for name, pool := range d.Pools {
		pool.Reopened, pool.Busy = pool.Reopened+pool.Busy-still[name], still[name]
	}
	d.Busy, d.Shed, d.roles = busy, d.Shed || !sent.Shedding, sent.Plan.Roles
}

func closes(role plan.Role) bool { return role == plan.Closed || role == plan.Capped }

func (d *draining) pool(name fleet.Pool) *drained {
	if d.Pools[name] == nil {
		d.Pools[name] = &drained{}
	}
	return d.Pools[name]
}

// hear takes a gate's report, which came so long after the command's start.
func (d *draining) hear(heardS float64, gate *report.Gate) {
	member := d.members[gate.Name]
	if member == nil || len(gate.Instances) != len(member.Instances) {
		return
	}
	for at := range gate.Instances {
		slot, instance := member.FirstSlot+plan.Slot(at), &gate.Instances[at]
		if !d.Busy.has(slot) {
			continue
		}
		switch pool := d.pool(member.Instances[at].Pool); {
		case len(instance.Started) > 0 && !closes(d.roles[slot]): // Plans open and close an instance often. Only new work undoes its draining.
			d.Busy.flip(slot)
			pool.Busy, pool.Reopened = pool.Busy-1, pool.Reopened+1
		case len(instance.Running) == 0 && instance.Up:
			d.Busy.flip(slot)
			d.Emptied.flip(slot)
			pool.add(heardS, Emptied{Machine: member.Name, Instance: member.Instances[at].Name}, instance.Finished)
		}
	}
}

// add counts an instance that is empty, given the answers that ended there last.
func (p *drained) add(heardS float64, emptied Emptied, answers []report.Finished) {
	now := int(math.Ceil(heardS * ticksPerS))
	emptied.AtS = float64(now) / ticksPerS
	if len(answers) > 0 {
		last := &answers[len(answers)-1]
		emptied.Tokens = int(last.Growth.ToTokens)
		emptied.BeganS = new(heardS - float64(last.FirstTokenS) - float64(last.PerTokenS)*float64(max(emptied.Tokens-1, 0)))
	}
	if len(p.Ticks) == 0 || p.Ticks[len(p.Ticks)-1].At < now {
		p.Ticks = append(p.Ticks, tick{At: now})
	}
	p.Ticks[len(p.Ticks)-1].Count++
	p.Busy--
	p.Last = slices.Insert(p.Last[:min(len(p.Last), mostNamed-1)], 0, emptied)
}

func (d *draining) over() bool {
	return d.Shed && !slices.ContainsFunc(d.Busy, func(bits byte) bool { return bits != 0 })
}

func (d *draining) describe() map[fleet.Pool]Closed {
	pools := make(map[fleet.Pool]Closed, len(d.Pools))
	for name, pool := range d.Pools {
		done := 0
		for _, t := range pool.Ticks {
			done += t.Count
		}
		nthS := func(n int) float64 {
			at := slices.IndexFunc(pool.Ticks, func(t tick) bool { n -= t.Count; return n <= 0 })
			return float64(pool.Ticks[at].At) / ticksPerS
		}
		pools[name] = Closed{Progress: progressOf(done+pool.Busy, done, nthS), Reopened: pool.Reopened, Last: slices.Clone(pool.Last)}
	}
	return pools
}
