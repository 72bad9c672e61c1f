package virtual

import (
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/rest"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// machine is a gate with its engines.
type machine struct {
	fed
	index     int
	name      string
	seat      plan.Seat
	sensedS   float64
	reporter  report.Reporter
	instances []*instance
	packets   packets
	contexts  prefix.Directory
	askers    admit.Askers[*router]
	power     switchboard.State
	latch     rest.Latch
	// awakeS is the gate's awake clock at clockedS.
	awakeS, clockedS float64
}

// now must also be called just before a pause begins or ends. A virtual gate has all the CPU it wants, so it is never strained.
func (m *machine) now(nowS float64) run.Now {
	if nowS != m.clockedS {
		if m.paused == 0 {
			m.awakeS += nowS - m.clockedS
		}
		m.clockedS = nowS
	}
	return run.Now{S: nowS, AwakeS: m.awakeS}
}

// instance is an engine or a group, and its gate's state machine for it.
type instance struct {
	record.Instance
	world *world
	// engine is the first of ranks. Whatever moves it in time moves them all.
	engine  *engine.Engine
	ranks   engine.Ranks
	account Account
	runs    []tally
	// reportedSteps is the engine's step count at the last report.
	reportedSteps int
	ticking       bool
	// crowded is set while it is in the world's list of that name.
	crowded bool
	// errands is set while it is prepared beside others.
	errands    *errands
	askForTick func()
	// unswept has its own of the world's list of that name.
	unswept []*reservation
	// wakeS is when the agenda next calls wake.
	wakeS    float64
	wake     func()
	machine  *machine
	declared *plan.Instance
	position int // among the machine's instances
	sensor   facility.Sensor
	state    run.Instance

	// killed and paused count faults of the engine alone, and faults all that strike it.
	killed, paused, faults int
	// canary is the gate's own request, since canaryS. endedTokens sums the tokens of requests that have left the engine.
	canary      *engine.Request
	canaryS     float64
	endedTokens int
}

// tally counts the tokens of a run that its gate has read. It stands apart
// from the run so that catching up, the drill's hottest loop, reads little memory.
type tally struct {
	// toldS is when its account last had tokens.
	toldS       float64
	reservation *reservation
	ticket      *admit.Ticket
	// told stays at -1 until the first token. The engine withholds all after shown.
	told, shown int32
	// unread are those that the account has had, and the run not yet.
	unread int32
	// fromStep is the engine's step count less the run's tokens, once it has any.
	fromStep int32
	// followWithin is how near to its withheld tokens the run is handed to followShown, or 0.
	followWithin int32
}

func (w *world) buildMachines() {
	f := w.scenario.Fleet
	gates := make([]plan.Gate, f.Machines)
	for index := range gates {
		gates[index].Name = fmt.Sprint("machine-", index)
		gates[index].Classes = w.classes.Names()
		gates[index].Labels = w.scenario.Labels(index)
		w.machines = append(w.machines, &machine{fed: fed{node: w.addNode()}, index: index, name: gates[index].Name})
	}
	for _, pool := range larkspur.Pools {
		for index := 0; index < f.Instances(pool); index += f.RanksAt(pool, index) {
			m := w.machines[f.MachineOf(pool, index)]
			gate := &gates[f.MachineOf(pool, index)]
			profile, declared := w.profiles.byPool[pool], pool.Name()
			if f.IsWorker(pool, index) {
				profile, declared = w.profiles.worker, declared.Workers()
			}
			if w.scenario.Engines.PicksRank || profile.EnginePicksRank {
				profile = profile.OnAnyRank()
			}
			gate.Instances = append(gate.Instances,
				plan.Instance{Name: fmt.Sprint(pool, "-", index), Pool: declared, Model: profile.Name, Profile: profile})
			in := &instance{Instance: record.Instance{Pool: pool, Index: index}, world: w, machine: m, position: len(m.instances)}
			m.instances = append(m.instances, in)
			w.byPool[pool] = append(w.byPool[pool], slices.Repeat([]*instance{in}, f.RanksAt(pool, index))...)
		}
	}
	w.roster = plan.Roster{Numbering: 1}.Join(gates...)
	for index, m := range w.machines {
		w.byName[m.name] = m
		m.seat = w.roster.Seat(w.roster.Members[index])
		for _, in := range m.instances {
			in.declared = &gates[index].Instances[in.position]
			in.start(uint64(len(w.instances)))
			w.instances = append(w.instances, in)
			w.engines[in.Pool] = append(w.engines[in.Pool], in.ranks...)
		}
	}
}

func (in *instance) start(slot uint64) {
	s, truth := in.world.scenario, in.world.run.Physics[in.Pool]
	fleetError := engine.Error{Time: s.Engines.StepFactor - 1, Power: s.Engines.PowerFactor - 1}
	ranks := in.declared.Profile.RankCount()
	if ranks > s.Fleet.Ranks(in.Pool) { // the twin of a real group, which the scenario counts as one instance
		truth = truth.Rank(ranks)
	}
	configs := slices.Repeat([]engine.Config{{
		Physics: truth, PrefillOnly: in.isWorker(),
		FirstToken: func(atS float64, r *engine.Request) {
			if res, ok := r.Owner.(*reservation); ok {
				res.begin(atS)
			}
		},
		Finished: func(atS float64, r *engine.Request) {
			if res, ok := r.Owner.(*reservation); ok {
				res.finish(atS)
			} else if r == in.canary {
				if in.isWorker() { // nobody asked for its context to be kept
					in.engine.Abort(atS, r)
				}
				in.endedTokens++
				in.answerCanary(health.Token)
			}
		},
	}}, ranks)
	for rank := range configs {
		configs[rank].Error = engine.SeededError(s.Seed, uint64(rank)<<32|slot).And(fleetError)
	}
	in.ranks = engine.NewGroup(0, configs...)
	in.engine = in.ranks[0]
	in.connectToTier()
	in.sensor = facility.NewSensor(0, s.Seed, slot, float64(ranks)*truth.IdleW)
	in.wakeS = math.Inf(1)
	in.wake = func() {
		if in.wakeS <= in.world.nowS {
			in.wakeS = math.Inf(1)
			in.engine.AdvanceTo(in.world.nowS)
			in.watch()
		}
	}
	in.askForTick = func() { in.world.askForTick(in) }
	in.boot()
}

// boot starts the instance's gate with nothing in its memory.
func (in *instance) boot() {
	in.account, in.canary = in.world.policy.NewAccount(*in.declared, in.world.classes), nil
	in.state = run.NewInstance(in.account, in.world.classes, in.declared.Profile.ContextTokens)
	in.state.Probed(in.killed == 0)
}

func (in *instance) now() run.Now { return in.machine.now(in.world.nowS) }

// watch makes sure that the engine is woken for its next change. Call it after changing the engine.
func (in *instance) watch() {
	if changeS := in.engine.NextChangeS(); changeS < in.wakeS {
		in.wakeS = changeS
		in.world.at(changeS, in.wake)
	}
}

// catchUp gives the gate the tokens made since it last heard, in place of a call for each token.
func (in *instance) catchUp() (stats engine.Stats) {
	if len(in.runs) == 0 {
		return stats
	}
	nowS := in.world.nowS
	in.engine.AdvanceTo(nowS)
	stats = in.stats()
	for i := range in.runs {
		t := &in.runs[i]
		switch {
		case t.told < 0:
		case stats.Evictions > 0:
			in.tell(t, nowS, t.reservation.work.Tokens())
		default:
			in.tell(t, nowS, stats.Steps-int(t.fromStep))
		}
	}
	return stats
}

func (in *instance) tell(t *tally, atS float64, tokens int) {
	if tokens > int(t.shown) {
		tokens = int(t.shown)
		in.attend()
	}
	fresh := tokens - int(t.told)
	switch {
	case fresh <= 0:
		return
	case t.told <= 0:
		in.state.Heard(atS, &t.reservation.state, tokens)
	default:
		in.account.Tokens(atS, t.ticket, fresh)
		t.unread, t.toldS = t.unread+int32(fresh), atS
	}
	t.told = int32(tokens)
	if t.shown-t.told <= t.followWithin && t.told < t.shown {
		t.followWithin = 0
		t.reservation.followShown()
	}
}

// read brings a run up to date with its account. Only a tick and the run's end need that.
func (in *instance) read(t *tally) {
	if t.unread > 0 {
		in.state.Read(t.toldS, &t.reservation.state, int(t.unread))
		t.unread = 0
	}
}

// gauges are vLLM's, whose server goes on answering when its model hangs.
func (in *instance) gauges() health.Gauges {
	if in.killed > 0 {
		return health.Gauges{}
	}
	stats := in.stats()
	gauges := health.Gauges{Running: stats.Running, Waiting: stats.Waiting, Generated: in.endedTokens, Counted: true, HasKV: true}
	gauges.KVShare, _ = in.ranks.KVShares()
	for i := range in.runs {
		gauges.Generated += in.runs[i].reservation.work.Tokens()
	}
	return gauges
}

func (in *instance) sendCanary(now run.Now) {
	const promptTokens = 10
	in.canary = &engine.Request{PromptTokens: promptTokens, OutputTokens: 1}
	in.canaryS = now.AwakeS
	if in.killed > 0 || in.engine.Submit(now.S, in.canary) != nil {
		in.answerCanary(health.Error)
	}
	in.watch()
}

func (in *instance) answerCanary(answer health.Answer) {
	in.canary = nil
	in.state.Answered(in.now(), answer)
	in.world.after(hopS, in.tick)
}

// crash ends all the engine's work, and breaks its streams.
func (in *instance) crash() {
	for _, dropped := range in.engine.Kill(in.world.nowS) {
		switch res, ok := dropped.Owner.(*reservation); {
		case ok && res.holds:
			res.free()
		case ok:
			res.leave(record.Abort)
			res.broke(run.Cut)
		case dropped == in.canary:
			in.answerCanary(health.Error)
		}
	}
}
