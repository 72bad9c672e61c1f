package score

import (
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// An instance counts as closed by a command if it had work then, took none after closingS, and emptied within emptyingS.
const closingS, emptyingS = 1, 40

// Phases says where the time went in a run's first command on the whole site, and in its requests. Nothing in it is judged.
// A command's times count from its first sending.
type Phases struct {
	// AckS is when the command was acknowledged. It is 0 in a run with no command, or whose first was scheduled.
	AckS float64 `json:"ack_s,omitempty"`
	// Way is nil in virtual time.
	Way *Way `json:"way,omitempty"`
	// Pools has each in which it closed any instance.
	Pools map[larkspur.Pool]Closing `json:"pools,omitempty"`
	// PowerS is when power was first down by 50, 90 and 100% of the command.
	PowerS [3]Seconds `json:"power_s,omitzero"`
	// Hosts divides their time until 90%, or over the whole run if it had no such command.
	Hosts []RoleTime `json:"hosts,omitempty"`
	// Processes is only for separate hosts too.
	Processes []RoleUse `json:"processes,omitempty"`
	// Requests describes a sample of those sent on real sockets.
	Requests []RequestPhases `json:"requests,omitempty"`
}

// Closing describes a pool's closed instances.
type Closing struct {
	Instances int `json:"instances"`
	// TookMore of them started a request after the command, and LastStartS is when those started their last.
	TookMore   int      `json:"took_more"`
	LastStartS Progress `json:"last_start_s"`
	EmptyS     Progress `json:"empty_s"`
	// The last to be empty was held up by an answer of LastTokens, which began at LastBeganS.
	LastTokens int     `json:"last_tokens"`
	LastBeganS float64 `json:"last_began_s"`
}

// Progress is when half of some instances had done something, when 90% had, and when all had.
type Progress struct {
	Half   float64 `json:"half"`
	Most   float64 `json:"most"`
	Latest float64 `json:"last"`
}

func progressOf(timesS []float64) Progress {
	if len(timesS) == 0 {
		return Progress{}
	}
	slices.Sort(timesS)
	at := func(share float64) float64 { return timesS[int(math.Ceil(share*float64(len(timesS))))-1] }
	return Progress{at(0.5), at(0.9), at(1)}
}

// RequestPhases divides the wait for a response's start, as record.Hops does, for one pool before any command or during one.
type RequestPhases struct {
	Pool     larkspur.Pool `json:"pool"`
	InCut    bool          `json:"in_cut"`
	Count    int           `json:"count"`
	EarlierS Quantiles     `json:"earlier_s"`
	NetworkS Quantiles     `json:"network_s"`
	PlacingS Quantiles     `json:"placing_s"`
	EngineS  Quantiles     `json:"engine_s"`
	FirstS   Quantiles     `json:"first_s"`
}

// phases follows the records for them.
type phases struct {
	room   *room
	orders *orders
	// first is the command, once it has been acknowledged. draining has the instances that had work then, and have taken none since closingS.
	first    *order
	draining map[record.Instance]*draining
	hops     map[hopsKey]*[5]histogram
	timeline *record.Timeline
}

type hopsKey struct {
	pool  larkspur.Pool
	inCut bool
}

// draining has an emptyS of 0 until the instance is empty.
type draining struct {
	lastStartS, emptyS float64
	lastRun            engineRun
}

// called starts to follow the busy instances at the first command's acknowledgement.
func (p *phases) called() {
	orders := *p.orders
	if p.first != nil || len(orders) == 0 || !orders[0].acked || orders[0].Feed != "" || orders[0].StartS > 0 {
		return
	}
	p.first, p.draining = orders[0], map[record.Instance]*draining{}
	for pool, loads := range p.room.loads {
		for index := range loads {
			if l := &loads[index]; l.running > 0 && !l.worker {
				p.draining[record.Instance{Pool: larkspur.Pool(pool), Index: index}] = &draining{lastStartS: l.lastStartS}
			}
		}
	}
}

// changed notes that a run has entered its instance or left it.
func (p *phases) changed(run *engineRun, atS float64) {
	d := p.draining[run.Instance]
	switch {
	case d == nil:
	case atS > p.first.SentS+emptyingS:
	case run.open && atS > p.first.SentS+closingS:
		delete(p.draining, run.Instance)
	case run.open:
		d.lastStartS, d.emptyS = atS, 0
	case p.room.at(run.Instance).running == 0:
		d.emptyS, d.lastRun = atS, *run
	}
}

func (p *phases) noteHops(r *record.Request) {
	key := hopsKey{r.Pool, p.orders.inForce(r.SentS) != nil}
	if r.Hops == nil || !r.Hops.Sampled || r.MayWaitS > 0 || !key.inCut && r.SentS >= p.orders.firstS() {
		return
	}
	if p.hops[key] == nil {
		p.hops[key] = new([5]histogram)
	}
	for i, hopS := range []float64{r.Hops.EarlierS, r.Hops.NetworkS, r.Hops.PlacingS, r.Hops.EngineS, r.FirstS} {
		p.hops[key][i].add(hopS)
	}
}

func (p *phases) closing(pool larkspur.Pool) (c Closing) {
	var startsS, emptyS []float64
	var last *draining
	for index := range p.room.loads[pool] {
		d := p.draining[record.Instance{Pool: pool, Index: index}]
		if d == nil || d.emptyS == 0 {
			continue
		}
		if emptyS = append(emptyS, d.emptyS-p.first.SentS); d.lastStartS > p.first.SentS {
			startsS = append(startsS, d.lastStartS-p.first.SentS)
		}
		if last == nil || d.emptyS > last.emptyS {
			last = d
		}
	}
	if last == nil {
		return c
	}
	return Closing{
		Instances: len(emptyS), TookMore: len(startsS), LastStartS: progressOf(startsS), EmptyS: progressOf(emptyS),
		LastTokens: last.lastRun.kvTokens - last.lastRun.promptTokens, LastBeganS: last.lastRun.startS - p.first.SentS,
	}
}

// describePhases is nil if there is nothing to say.
func (s *Scorer) describePhases(r *Report) *Phases {
	p, described := s.requests.room.phases, &Phases{}
	for _, pool := range larkspur.Pools {
		for _, inCut := range []bool{false, true} {
			if h := p.hops[hopsKey{pool, inCut}]; h != nil {
				described.Requests = append(described.Requests,
					RequestPhases{pool, inCut, h[0].count, h[0].quantiles(), h[1].quantiles(), h[2].quantiles(), h[3].quantiles(), h[4].quantiles()})
			}
		}
	}
	fromS, toS, hosts := 0.0, s.run.DurationS, s.requests.hosts
	described.Processes = hosts.useByRole(settledS(&s.run), min(s.orders.firstS(), toS), false)
	if p.first != nil && len(r.Commands) > 0 && r.Commands[0].ID == p.first.CommandID {
		s.describeCommand(described, &r.Commands[0])
		fromS, toS = p.first.SentS, min(p.first.SentS+float64(described.PowerS[1]), p.first.endS)
		described.Processes = append(described.Processes, hosts.useByRole(fromS, min(p.first.endS, s.run.DurationS), true)...)
	}
	if described.Hosts = hosts.timeByRole(fromS, toS); described.Pools == nil && described.Requests == nil && described.Hosts == nil {
		return nil
	}
	return described
}

func (s *Scorer) describeCommand(into *Phases, c *Command) {
	p := s.requests.room.phases
	into.AckS, into.Pools = p.first.ackS-p.first.SentS, map[larkspur.Pool]Closing{}
	into.Way = p.describeWay(s.faults.fired, s.run.InFleet())
	for _, pool := range larkspur.Pools {
		if closing := p.closing(pool); closing.Instances > 0 {
			into.Pools[pool] = closing
		}
	}
	samples := s.power.between(c.AtS, c.EndS)
	for i, share := range []float64{0.5, 0.9, 1} {
		into.PowerS[i] = never
		if at := slices.IndexFunc(samples, func(p record.Power) bool { return c.BaselineKW-p.TrueKW >= share*c.CutKW }); at >= 0 {
			into.PowerS[i] = Seconds(max(samples[at].AtS-c.AtS, 0))
		}
	}
}

func (p *page) phases(ph *Phases) {
	if ph == nil {
		return
	}
	if ph.AckS > 0 {
		p.line("\nThe first command, from its sending (half / 90%% / last)")
		p.line("  acknowledged after %.0f ms; power first down by 50, 90 and 100%% after %s, %s and %s", 1000*ph.AckS, ph.PowerS[0], ph.PowerS[1], ph.PowerS[2])
		p.way(ph.Way)
	}
	for _, pool := range larkspur.Pools {
		if c, closed := ph.Pools[pool]; closed {
			p.line("  %d %s instances closed, and were empty after %.1f / %.1f / %.1f s; the last had an answer of %d tokens from %+.1f s",
				c.Instances, pool, c.EmptyS.Half, c.EmptyS.Most, c.EmptyS.Latest, c.LastTokens, c.LastBeganS)
			p.line("    %d of them took more work, until %.0f / %.0f / %.0f ms", c.TookMore, 1000*c.LastStartS.Half, 1000*c.LastStartS.Most, 1000*c.LastStartS.Latest)
		}
		p.closed(ph.Way, pool.String())
	}
	if len(ph.Hosts) > 0 {
		p.line("\n%-22s %6s %10s %7s %5s %7s %5s %11s", "Hosts' time", "hosts", "computing", "kernel", "disk", "stolen", "idle", "busy cores")
	}
	for _, t := range ph.Hosts {
		p.line("  %-20s %6d %9.0f%% %6.0f%% %4.0f%% %6.0f%% %4.0f%% %11.1f", t.Role, t.Hosts, 100*t.User, 100*t.Kernel, 100*t.Disk, 100*t.Stolen, 100*t.Idle, t.BusyCores)
	}
	p.processes(ph.Processes)
	if len(ph.Requests) > 0 {
		p.line("\n%-22s %7s %14s %14s %14s %14s %12s", "A request, p50/99 ms", "sampled", "before its try", "to the router", "finding room", "at the engine", "first token")
	}
	for _, r := range ph.Requests {
		cell := func(q Quantiles) string { return fmt.Sprintf("%.0f / %.0f", 1000*q.P50, 1000*q.P99) }
		p.line("  %-20s %7d %14s %14s %14s %14s %12s", r.Pool.String()+whenText(r.InCut), r.Count,
			cell(r.EarlierS), cell(r.NetworkS), cell(r.PlacingS), cell(r.EngineS), cell(r.FirstS))
	}
}
