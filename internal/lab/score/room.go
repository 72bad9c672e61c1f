package score

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

const (
	// roomyFullness is the share of its limits under which an instance surely has room.
	roomyFullness = 0.5
	// rescanS bounds the cost of an overload: the fleet is scanned once in this time, not once a refusal.
	rescanS = 0.05
	// rejoinS is the time that an instance gets to come back into service after its fault is undone.
	rejoinS = 5
	// prefillMemoryS is the time constant over which an instance's prefill share is averaged.
	prefillMemoryS = 1
)

// room follows each engine's load from its log, to tell whether a refusal was needless.
//
// An instance has four limits: running requests; KV memory, with every answer
// at its full length; the share of its time that prompts can take before steps
// miss the target for a token; and the prompt work that it can owe at once,
// which is the slack that the first token's target gives. A step reads only the memory that is in use.
// The ranks of a group each lose the time in which any of them reads a prompt.
// A prefill worker is no room for an answer, but spares an instance the prompt if it is under half of its own limits.
type room struct {
	run    *record.Run
	faults *faults
	// phases is told of each run that enters or leaves.
	phases   *phases
	rests    *rests
	loads    [larkspur.PoolCount][]load
	emptiest [larkspur.PoolCount]int
	scannedS float64
}

type load struct {
	engine   *physics.Engine
	running  int
	kvTokens int
	// steps counts those made outside prompt work, which is a few too few. Each running request has
	// gained a token in each since its start, so memory in use is startTokens + running*steps.
	steps, startTokens float64
	// owedS is prompt work not yet done at atS, and prefillShare the recent share of time spent on such work.
	owedS, prefillShare, atS float64
	lastStartS               float64
	// ownS is owedS without the time that a rank must wait for the others of its group.
	ownS float64
	// worker is set for a prefill worker. Any other load has as its reader the emptiest healthy one when it was last judged, or nil.
	worker bool
	reader *load
}

func (l *load) residentTokens() int {
	return min(int(l.startTokens+float64(l.running)*l.steps), l.kvTokens)
}

func (l *load) advance(nowS float64) {
	elapsedS := max(0, nowS-l.atS)
	busyS := min(l.owedS, elapsedS)
	if busyS > 0 {
		l.prefillShare = 1 - (1-l.prefillShare)*math.Exp(-busyS/prefillMemoryS)
	}
	l.prefillShare *= math.Exp((busyS - elapsedS) / prefillMemoryS)
	if l.running > 0 {
		l.steps += 1000 * (elapsedS - busyS) / l.engine.DecodeMs(l.running, l.residentTokens())
	}
	l.owedS, l.ownS, l.atS = l.owedS-busyS, max(l.ownS-busyS, 0), l.atS+elapsedS
}

func newRoom(run *record.Run, found *findings, faults *faults, orders *orders) *room {
	m := &room{run: run, faults: faults, rests: &rests{run: run, found: found, byMachine: map[int]*restsOfMachine{}}, scannedS: math.Inf(-1)}
	m.phases = &phases{room: m, orders: orders, hops: map[hopsKey]*[5]histogram{}}
	for _, pool := range larkspur.Pools {
		m.loads[pool] = make([]load, run.Instances[pool])
		for index := range m.loads[pool] {
			m.loads[pool][index].engine = &run.Physics[pool]
			m.loads[pool][index].worker = run.Fleet().IsWorker(pool, index)
		}
	}
	return m
}

func (m *room) has(instance record.Instance) bool {
	return instance.Index >= 0 && instance.Index < len(m.loads[instance.Pool])
}

// enter and leave count a run's load, unless it is at another site.
func (m *room) enter(e *record.Engine) engineRun {
	run := engineRun{Instance: e.Instance, startS: e.AtS, promptTokens: e.PromptTokens, kvTokens: e.PromptTokens + e.OutputTokens, open: true}
	run.worker, run.handed, run.decoder = e.Worker, e.Handed, e.Decoder
	if e.Site != "" {
		return run
	}
	l := &m.loads[e.Pool][e.Index]
	l.advance(e.AtS)
	run.startTokens = float64(e.PromptTokens) - l.steps
	l.running++
	l.kvTokens += run.kvTokens
	l.startTokens += run.startTokens
	l.lastStartS = e.AtS
	m.rests.noteWork(e)
	m.phases.changed(&run, e.AtS)
	if e.Handed {
		return run
	}
	l.ownS += m.run.Physics[e.Pool].PrefillMs(0, e.PromptTokens) / 1000
	m.shareStall(e.Instance, e.AtS)
	return run
}

// shareStall has each rank of an instance's group owe the most that any does. No overlap of their prompts could make the stall shorter.
func (m *room) shareStall(instance record.Instance, nowS float64) {
	count := m.run.Fleet().RanksAt(instance.Pool, instance.Index)
	ranks, mostS := m.loads[instance.Pool][instance.Index-instance.Index%count:][:count], 0.0
	for rank := range ranks {
		ranks[rank].advance(nowS)
		mostS = max(mostS, ranks[rank].ownS)
	}
	for rank := range ranks {
		ranks[rank].owedS = mostS
	}
}

func (m *room) leave(run *engineRun, atS float64) {
	counted := run.open && run.Site == ""
	run.open = false
	if counted {
		l := &m.loads[run.Pool][run.Index]
		l.advance(atS)
		l.running, l.startTokens = l.running-1, l.startTokens-run.startTokens
		l.kvTokens -= run.kvTokens
		m.phases.changed(run, atS)
		if l.running == 0 { // aborted, or served from a cache
			l.ownS = 0
			m.shareStall(run.Instance, atS)
		}
	}
}

// find returns a healthy, eligible instance that the refused request would leave under half its limits.
func (m *room) find(r *record.Request) (record.Instance, bool) {
	if r.EndS >= m.scannedS+rescanS {
		m.scan(r.EndS)
	}
	for _, pool := range larkspur.Pools {
		instance := record.Instance{Pool: pool, Index: m.emptiest[pool]}
		if eligible(r.Class, pool) && m.has(instance) && m.healthy(instance, r.EndS) && m.fullness(m.at(instance), r) < roomyFullness {
			return instance, true
		}
	}
	return record.Instance{}, false
}

func (m *room) scan(nowS float64) {
	m.scannedS = nowS
	for _, pool := range larkspur.Pools {
		probe, least := probeOf(pool, nowS), math.Inf(1)
		for index := range m.loads[pool] {
			instance := record.Instance{Pool: pool, Index: index}
			if fullness := m.fullness(m.at(instance), &probe); fullness < least && m.healthy(instance, nowS) {
				least, m.emptiest[pool] = fullness, index
			}
		}
	}
	if m.run.Prefill > 0 {
		m.loads[larkspur.Large][m.emptiest[larkspur.Large]].reader = m.emptiestWorker(nowS)
	}
}

// emptiestWorker returns a copy of the load of a healthy prefill worker, or nil if there is none.
func (m *room) emptiestWorker(nowS float64) (emptiest *load) {
	loads, probe, least := m.loads[larkspur.Large], probeOf(larkspur.Large, nowS), math.Inf(1)
	for index := len(loads) - m.run.Prefill; index < len(loads); index++ {
		l := loads[index]
		if fullness := m.readingFullness(&l, &probe); fullness < least && m.healthy(record.Instance{Pool: larkspur.Large, Index: index}, nowS) {
			least, emptiest = fullness, new(l)
		}
	}
	return emptiest
}

// readingFullness is fullness for a prefill worker, which has all of its time for prompts.
func (m *room) readingFullness(l *load, r *record.Request) float64 {
	l.advance(r.EndS)
	return max(float64(l.kvTokens+r.PromptTokens)/float64(l.engine.KVTokens), l.prefillShare, m.owedShare(l, r, r.PromptTokens))
}

// owedShare is the prompt work that an instance would owe with so many tokens more, over the most that it can.
func (m *room) owedShare(l *load, r *record.Request, promptTokens int) float64 {
	if l.running == 0 { // it has nobody to delay
		return 0
	}
	return (l.owedS + l.engine.PrefillMs(0, promptTokens)/1000) / m.run.Targets[r.Class].FirstS
}

// probeOf is the smallest request that a pool serves.
func probeOf(pool larkspur.Pool, nowS float64) record.Request {
	if pool == larkspur.Small {
		return record.Request{Class: larkspur.ClassSmall, EndS: nowS}
	}
	return record.Request{Class: larkspur.ClassLarge, EndS: nowS}
}

func (m *room) at(instance record.Instance) *load { return &m.loads[instance.Pool][instance.Index] }

func (m *room) healthy(instance record.Instance, nowS float64) bool {
	return !m.faults.onInstance(instance, nowS-rejoinS, nowS) && !m.rests.stuck(instance)
}

// fullness is the greatest share of any of its limits that an instance would be at with r added.
func (m *room) fullness(l *load, r *record.Request) float64 {
	engine, tokens := l.engine, r.PromptTokens+r.WantTokens
	l.advance(r.EndS)
	stepMs := engine.DecodeMs(l.running+1, l.residentTokens()+r.PromptTokens)
	spareShare := 1 - stepMs/m.run.Targets[r.Class].PerTokenMs
	if tokens > engine.ContextTokens || spareShare <= 0 || l.worker {
		return math.Inf(1)
	}
	owedShare := m.owedShare(l, r, r.PromptTokens)
	if l.reader != nil {
		owedShare = min(owedShare, max(m.owedShare(l, r, 0), m.readingFullness(l.reader, r)))
	}
	return max(
		float64(l.running+1)/float64(engine.MaxRunning),
		float64(l.kvTokens+tokens)/float64(engine.KVTokens),
		l.prefillShare/spareShare,
		owedShare,
	)
}
