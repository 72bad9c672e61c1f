package timeline

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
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
	// Blame is that for the instances that are empty.
	Blame blame

	// holders has the answers that gates last named. A new leader hears them again.
	holders map[plan.Slot]Held
	roles   []plan.Role
	roster  *plan.Roster
	members map[string]*plan.Member
}

type drained struct {
	Busy, Reopened int
	// Ticks are in order of time.
	Ticks []tick
	Last  []Held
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
func (d *draining) follow(sent *Sent, ageS float64, newLeader bool) {
	if d.holders == nil {
		d.holders = map[plan.Slot]Held{}
	}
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
	// A cut that will be late is short from its first plan, and one that is out of reach stays so.
	sheds := sent.State == planner.Shedding || sent.State == planner.Short && ageS < forecast.HeldFromS
	d.Busy, d.Shed, d.roles = busy, d.Shed || !sheds, sent.Plan.Roles
}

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
		case reopened(d.roles[slot], instance):
			d.Busy.flip(slot)
			pool.Busy, pool.Reopened = pool.Busy-1, pool.Reopened+1
		case len(instance.Running) == 0 && instance.Up:
			d.Busy.flip(slot)
			d.Emptied.flip(slot)
			d.Blame = d.Blame.with(pool.add(heldOf(heardS, member, at, instance)))
		case instance.Holder != nil:
			d.holders[slot] = heldOf(heardS, member, at, instance)
		}
	}
}

// heldOf falls back on the last answer that ended, for a gate that names none.
func heldOf(heardS float64, member *plan.Member, at int, instance *report.Instance) Held {
	held := Held{Machine: member.Name, Instance: member.Instances[at].Name, AtS: heardS, Answers: instance.Requests(), Slowdown: instance.Slowdown}
	if holder := instance.Holder; holder != nil {
		held.APIKey, held.RequestID, held.Tokens, held.BeganS = holder.APIKey, holder.RequestID, int(holder.Tokens), new(heardS-float64(holder.AgeS))
	} else if count := len(instance.Finished); count > 0 {
		last := &instance.Finished[count-1]
		held.Tokens = int(last.Growth.ToTokens)
		held.BeganS = new(heardS - float64(last.FirstTokenS) - float64(last.PerTokenS)*float64(max(held.Tokens-1, 0)))
	}
	return held
}

// add counts an instance that is empty, and returns it with its time rounded up to a tick.
func (p *drained) add(emptied Held) Held {
	now := int(math.Ceil(emptied.AtS * ticksPerS))
	emptied.AtS = float64(now) / ticksPerS
	if len(p.Ticks) == 0 || p.Ticks[len(p.Ticks)-1].At < now {
		p.Ticks = append(p.Ticks, tick{At: now})
	}
	p.Ticks[len(p.Ticks)-1].Count++
	p.Busy--
	p.Last = slices.Insert(p.Last[:min(len(p.Last), mostNamed-1)], 0, emptied)
	return emptied
}

func (d *draining) over() bool {
	return d.Shed && !slices.ContainsFunc(d.Busy, func(bits byte) bool { return bits != 0 })
}

// describe brings a timeline up to date, so long after its command's start.
func (d *draining) describe(t *Timeline, ageS float64) {
	t.FollowedS, t.Closed = ageS, make(map[fleet.Pool]Closed, len(d.Pools))
	for name, pool := range d.Pools {
		done := 0
		for _, t := range pool.Ticks {
			done += t.Count
		}
		nthS := func(n int) float64 {
			at := slices.IndexFunc(pool.Ticks, func(t tick) bool { n -= t.Count; return n <= 0 })
			return float64(pool.Ticks[at].At) / ticksPerS
		}
		named := min(len(pool.Last), max(2*mostNamed/len(d.Pools), 1)) // Every handover has these, for every command and pool.
		t.Closed[name] = Closed{Progress: progressOf(done+pool.Busy, done, nthS), Reopened: pool.Reopened, Last: slices.Clone(pool.Last[:named])}
	}
	t.Busy = nil
	blamed := blame{slices.Clone(d.Blame.Keys), slices.Clone(d.Blame.Machines)}
	for slot, held := range d.holders {
		if !d.Busy.has(slot) {
			delete(d.holders, slot)
			continue
		}
		blamed = blamed.with(held)
		if len(t.Busy) < mostBusy || oldestFirst(held, t.Busy[mostBusy-1]) < 0 {
			at, _ := slices.BinarySearchFunc(t.Busy, held, oldestFirst)
			t.Busy = slices.Insert(t.Busy[:min(len(t.Busy), mostBusy-1)], at, held)
		}
	}
	t.HeldBy = blamed.largest()
}

func oldestFirst(a, b Held) int {
	if *a.BeganS != *b.BeganS {
		return cmp.Compare(*a.BeganS, *b.BeganS)
	}
	return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Instance, b.Instance))
}
