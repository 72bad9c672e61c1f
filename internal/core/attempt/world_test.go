package attempt_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A world is a few routers and gates that serve one key, in virtual time. The routers' decisions and the table are the product's.
// Each token is the number of the run that wrote it, so no two runs write the same text.

const tokenS = 0.05

type world struct {
	// Gates give refusal to every proposal until noRoomUntilS.
	refusal      fleet.Refusal
	noRoomUntilS float64
	// unstarted has gates say that an engine which failed had done no work.
	unstarted bool

	nowS    float64
	random  *rand.Rand
	agenda  []appointment
	gates   []*gate
	routers []*router
	clients []*client
	runs    []*run
	roster  plan.Roster
	key     wire.Key
	away    map[fleet.Pool]*plan.Away
	// length is that of a whole answer.
	length int

	table *keytable.Table
	// outages counts the faults that leave the table with no quorum. lossShare of its messages are lost, and as many come seconds late, or again.
	outages   int
	lossShare float64
	// named has the runs that the table has ever had as the key's.
	named map[wire.RunID]bool
	// tamper, if set, stands between the routers and the table.
	tamper func(op *keytable.Op, result *keytable.Result)

	// breaches lists the invariants that were broken, and seen counts the rare paths that were taken.
	breaches []string
	seen     map[string]int
	trace    []string
	// tracer, if set, watches each router that starts.
	tracer *tracer
}

type appointment struct {
	atS float64
	do  func()
}

// process is a node. What comes due while it is paused waits for it, and is dropped if it dies.
type process struct {
	dead           bool
	life           int
	wakeS, asleepS float64
}

type gate struct {
	process
	name     reach.Gate
	startedS float64
	stopping bool
	atPeer   bool
	// kept has the runs that this process knows.
	kept map[wire.RunID]*run
	// cutOff counts the partitions between it and each router, and rejects the firewalls.
	cutOff, rejects map[*router]int
}

type router struct {
	process
	*site
	world *world
	// tableCutOff counts the partitions between it and the table.
	tableCutOff int
}

func (r *router) AwakeS() float64 { return r.world.nowS - r.asleepS }

type run struct {
	id   wire.RunID
	text []wire.RunID
	// cause is set once it has ended short.
	cause   fleet.Cause
	started bool
	// readS is when a reader last took from it, and readers are the calls that have not closed its stream.
	readS    float64
	readers  []*call
	copies   uint8
	streamer wire.Streamer
}

func newWorld(seed uint64, gates int) *world {
	w := &world{nowS: 1000, random: rand.New(rand.NewPCG(seed, 2)), key: wire.Key{1}, table: keytable.New()}
	w.named, w.seen, w.length = map[wire.RunID]bool{}, map[string]int{}, 20+w.random.IntN(100)
	w.table.Open()
	w.every(1, func() {
		if w.outages == 0 {
			w.table.Tick()
		}
	})
	w.roster.Numbering = 1
	for range gates {
		w.addGate()
	}
	for range 3 {
		w.routers = append(w.routers, &router{world: w})
		w.routers[len(w.routers)-1].start()
	}
	return w
}

func (w *world) addGate() {
	g := &gate{name: reach.Gate{Name: fmt.Sprint("gate-", len(w.gates))}, cutOff: map[*router]int{}, rejects: map[*router]int{}}
	g.kept = map[wire.RunID]*run{}
	w.gates = append(w.gates, g)
	w.publish(w.roster.Join(plan.Gate{Name: g.name.Name, Instances: []plan.Instance{bigInstance}}))
}

// publish gives each router a new roster, and one in five only seconds later.
func (w *world) publish(roster plan.Roster) {
	w.roster = roster
	for _, r := range w.routers {
		lagS := 0.05 * w.random.Float64()
		if w.random.IntN(5) == 0 {
			lagS *= 100
		}
		w.on(&r.process, lagS, func() {
			if !r.dead && r.roster.Revision < roster.Revision {
				r.roster = roster
				r.SetRoster(roster)
			}
		})
	}
}

// plan is what controllers would say that hear every gate which runs.
func (w *world) plan() plan.Held {
	roles := slices.Repeat([]plan.Role{plan.Out}, w.roster.SlotCount)
	for _, member := range w.roster.Members {
		if g := w.gate(wire.GateOf(&member)); !g.dead && g.wakeS <= w.nowS {
			roles[member.FirstSlot] = plan.Open
		}
	}
	return plan.Held{Plan: &plan.Plan{Numbering: 1, Roles: roles, Away: w.away}, MadeAtS: w.nowS}
}

func (w *world) log(format string, args ...any) {
	w.trace = append(w.trace, fmt.Sprintf("%.3f ", w.nowS-1000)+fmt.Sprintf(format, args...))
}

func (w *world) check(holds bool, invariant string) {
	if !holds {
		w.log("BROKEN: %s", invariant)
		w.breaches = append(w.breaches, invariant)
	}
}

func (w *world) after(waitS float64, do func()) {
	atS := w.nowS + waitS
	at, _ := slices.BinarySearchFunc(w.agenda, atS, func(a appointment, atS float64) int { return cmp.Or(cmp.Compare(a.atS, atS), -1) })
	w.agenda = slices.Insert(w.agenda, at, appointment{atS, do})
}

func (w *world) every(periodS float64, do func()) {
	w.after(periodS, func() {
		do()
		w.every(periodS, do)
	})
}

// on is after for something that a process does.
func (w *world) on(p *process, waitS float64, do func()) {
	life := p.life
	w.after(waitS, func() {
		switch {
		case p.life != life:
		case p.wakeS > w.nowS:
			w.on(p, p.wakeS-w.nowS+w.hopS(), do)
		default:
			do()
		}
	})
}

// play runs until every client has ended, or for forS.
func (w *world) play(forS float64) {
	open := func(c *client) bool { return c.end == nil }
	for endS := w.nowS + forS; w.nowS < endS && slices.ContainsFunc(w.clients, open); {
		w.step()
	}
}

func (w *world) pass(forS float64) {
	for endS := w.nowS + forS; w.nowS < endS; {
		w.step()
	}
}

func (w *world) step() {
	next := w.agenda[0]
	w.agenda, w.nowS = w.agenda[1:], next.atS
	next.do()
}

// hopS is mostly short, and now and then longer than the shortest wait.
func (w *world) hopS() float64 {
	if w.random.IntN(50) == 0 {
		return 0.06 * w.random.Float64()
	}
	return 0.002 * w.random.Float64()
}

func (w *world) gate(name reach.Gate) *gate {
	return w.gates[slices.IndexFunc(w.gates, func(g *gate) bool { return g.name == name })]
}

func (r *router) start() {
	w := r.world
	r.dead, r.site = false, newSite(0, w.random.Uint64())
	r.Senses, r.roster = r, w.roster
	r.SetRoster(w.roster)
	if w.tracer != nil {
		w.tracer.watch(r.Router)
	}
	var tick func()
	tick = func() {
		if w.outages == 0 {
			r.SetPlan(w.plan())
		}
		r.pingPeers()
		for _, gate := range r.Reach.Tick() {
			r.ping(gate)
		}
		w.on(&r.process, reach.TickS, tick)
	}
	tick()
}

func (r *router) ping(to reach.Gate) {
	sentS := r.AwakeS()
	r.ask(to, r.PingWait(to).LeastS, func(*gate) {}, func(ok bool, found reach.Symptom) {
		if ok {
			r.Ponged(r.world.nowS, to, r.AwakeS()-sentS)
		} else {
			r.Avoid(r.world.nowS, to, found)
		}
	})
}

// await returns a function that hands the router a reply after a delay. Only the first counts, and late comes if none has within waitS.
func (r *router) await(waitS float64, late func()) (reply func(afterS float64, done func())) {
	w, life, over, endS := r.world, r.life, false, r.AwakeS()+waitS
	reply = func(afterS float64, done func()) {
		w.on(&r.process, afterS, func() {
			if !over && r.life == life {
				over = true
				done()
			}
		})
	}
	var timeOut func()
	timeOut = func() {
		if leftS := endS - r.AwakeS(); leftS > 1e-6 {
			w.on(&r.process, leftS, timeOut)
		} else {
			reply(0, late)
		}
	}
	timeOut()
	return reply
}

// ask has a gate serve a request. A paused one may do so on waking, or may have lost the request with its link.
func (r *router) ask(to reach.Gate, waitS float64, serve func(*gate), done func(ok bool, found reach.Symptom)) {
	w, g := r.world, r.world.gate(to)
	reply := r.await(waitS, func() { done(false, reach.NoReply) })
	w.after(w.hopS(), func() {
		switch {
		case g.cutOff[r] > 0, g.wakeS > w.nowS+reach.SilenceS && w.random.IntN(2) == 0:
		case g.dead, g.rejects[r] > 0:
			reply(w.hopS(), func() { done(false, reach.DialRefused) })
		default:
			w.on(&g.process, 0, func() {
				serve(g)
				reply(w.hopS(), func() { done(true, 0) })
			})
		}
	})
}

// askTable sends an Op, and again each 0.2 s until it has a reply. Any copy may be lost, or be applied long after the wait has ended.
func (r *router) askTable(op keytable.Op, waitS float64, done func(keytable.Result)) {
	w, answered, endS := r.world, false, r.world.nowS+waitS
	reply := r.await(waitS, func() { done(keytable.Result{}) })
	draw := func() bool { return w.random.Float64() < w.lossShare }
	apply := func() {
		if w.outages > 0 {
			return
		}
		result := w.apply(op)
		if !draw() && r.tableCutOff == 0 {
			answered = true
			reply(w.hopS(), func() { done(result) })
		}
	}
	var send func()
	send = func() {
		if r.tableCutOff == 0 && !draw() {
			w.after(w.hopS(), apply)
		}
		if r.tableCutOff == 0 && draw() {
			w.after(8*w.random.Float64(), apply)
		}
		w.on(&r.process, 0.2, func() {
			if !answered && w.nowS < endS {
				send()
			}
		})
	}
	send()
}

func (r *router) tellTable(op keytable.Op) { r.askTable(op, 0, func(keytable.Result) {}) }

func (w *world) apply(op keytable.Op) keytable.Result {
	w.check(w.key.Shared(), "only a caller's key touches the table")
	result := w.table.Apply(&op)
	if w.tamper != nil {
		w.tamper(&op, &result)
	}
	w.named[result.Record.Run] = true
	w.seen[fmt.Sprint("verb ", op.Verb, " ", result.Outcome)]++
	if op.Verb != keytable.Lookup {
		w.log("verb %d of run %d from %d by %v: %v %+v", op.Verb, op.Run, op.From, op.Try, result.Outcome, result.Record)
	}
	return result
}

func (w *world) run(id wire.RunID) *run {
	return w.runs[slices.IndexFunc(w.runs, func(r *run) bool { return r.id == id })]
}

func (w *world) reserve(g *gate, id wire.RunID) *run {
	held := &run{id: cmp.Or(id, wire.RunID(len(w.runs)+1))}
	w.runs, g.kept[held.id] = append(w.runs, held), held
	w.on(&g.process, 3, held.revoke)
	return held
}

func (r *run) revoke() {
	if !r.started {
		r.cause = fleet.CauseReservationLost
	}
}

func (w *world) whole(r *run) bool { return len(r.text) == w.length }

// commit starts a run from a client's text. It stops if nobody has read it for 3 s.
func (w *world) commit(g *gate, r *run, text []wire.RunID) {
	if r.cause != "" || g.kept[r.id] == nil {
		return
	}
	w.log("run %d starts on %s from %d tokens", r.id, g.name.Name, len(text))
	w.check(w.key.Private() || w.named[r.id], "a run starts only after the table has named it")
	r.started, r.readS, r.text = true, w.nowS-g.asleepS, slices.Clone(text)
	var write func()
	write = func() {
		if w.nowS-g.asleepS > r.readS+3 {
			r.cause = cmp.Or(r.cause, fleet.CauseAbandoned)
		}
		if r.cause == "" && !w.whole(r) {
			r.text = append(r.text, r.id)
			w.on(&g.process, tokenS, write)
		}
	}
	w.on(&g.process, 2*tokenS, write)
}

func (r *run) continues(text []wire.RunID) bool {
	return !r.started || len(text) <= len(r.text) && slices.Equal(text, r.text[:len(text)])
}

// unreadS is how long a run has had no reader. A gate takes a reader that is silent for 2 s to have left.
func (w *world) unreadS(g *gate, r *run) float64 {
	unreadS := w.nowS - g.asleepS - r.readS
	if slices.ContainsFunc(r.readers, func(c *call) bool { return c.router.life == c.life }) {
		unreadS -= 2
	}
	return unreadS
}

func (w *world) extent(g *gate, id wire.RunID) wire.Extent {
	if r := g.kept[id]; r != nil {
		return wire.Extent{Tokens: len(r.text), Whole: w.whole(r)}
	}
	return wire.Extent{}
}

func (w *world) attach(g *gate, asked wire.Attach, text []wire.RunID) wire.Fate {
	r := g.kept[asked.Run]
	switch {
	case r == nil && w.nowS < g.startedS+wire.KeepS:
		return wire.Lost
	case r == nil, !r.started && r.cause != "":
		return wire.Void
	case asked.Yields && !w.whole(r) && (!r.started || w.unreadS(g, r) < asked.GraceS):
		return wire.Held
	case !w.whole(r) && r.streamer.Supersedes(&asked, w.unreadS(g, r) < 0):
		return wire.Held
	case r.continues(text):
		if asked.Reader != 0 && !w.whole(r) {
			r.streamer = wire.Streamer{Reader: asked.Reader, Yielded: asked.Yields}
			for _, other := range r.readers {
				other.closed = other.source == r
			}
		}
		return wire.Joined
	case !w.whole(r) && w.unreadS(g, r) < 0:
		return wire.Held
	}
	return wire.Diverged
}
