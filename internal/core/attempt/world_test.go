package attempt_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A world is a few routers and gates that serve one key, in virtual time. The routers' decisions and the registrars are the product's.
// Each token is the number of the run that wrote it, so no two runs write the same text.

const tokenS, longestHopS = 0.05, 0.06

type world struct {
	nowS   float64
	random *rand.Rand
	agenda []appointment
	gates  []*gate
	// arbiters are the controllers' registrars.
	arbiters []*gate
	clients  []*client
	routers  []*router
	runs     []*run
	// length is that of a whole answer.
	length int
	key    attempt.Key
	roster plan.Roster
	// Every process finds its predecessor's seals with the chance keeps.
	keeps float64
	// forgets lets a fault take the last gate that knows of the key's answer.
	forgets bool
	readers map[uint64]*call
	// forked is set once a run has begun while another client was silent.
	forked bool
	// forgotMove is set once a registrar has lost its record of a move.
	forgotMove bool
	// closed has the runs that a reader has asked to seal.
	closed map[attempt.RunID]bool
	trace  []string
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
	name      reach.Gate
	registrar attempt.Registrar
	memo      attempt.Memo
	// resigned is set while it hands over. sinceS is when its memory began.
	resigned bool
	sinceS   float64
	// heardS is when this process last had a claim from each call, and listensS when it first had any.
	listensS float64
	heardS   map[*call]float64
	// cutOff counts the partitions between it and each router, and rejects the firewalls.
	cutOff, rejects map[*router]int
	declared        plan.Gate
}

type router struct {
	process
	*site
	world *world
}

func (r *router) AwakeS() float64 { return r.world.nowS - r.asleepS }

type run struct {
	attempt.Pointer
	gate             *gate
	life             int
	text             []attempt.RunID
	started, revoked bool
	cause            fleet.Cause
	startedS, readS  float64
}

// newWorld returns a site that has run for ageS. Spare gates are running, and not in its roster.
func newWorld(seed uint64, gates, spares int, ageS float64) *world {
	w := &world{nowS: 1000, random: rand.New(rand.NewPCG(seed, 2)), key: attempt.Key{1, byte(seed), byte(seed >> 8)}}
	w.readers, w.closed = map[uint64]*call{}, map[attempt.RunID]bool{}
	w.length = 10 + w.random.IntN(100)
	w.roster, w.keeps = newSite(gates+spares, 0).roster.WithArbiters(arbiters(1+2*w.random.IntN(2))), float64(w.random.IntN(3))/2
	newGate := func(name reach.Gate, declared plan.Gate) *gate {
		return &gate{
			name: name, declared: declared, registrar: attempt.NewRegistrar(w.nowS - ageS), sinceS: w.nowS - ageS,
			cutOff: map[*router]int{}, rejects: map[*router]int{}, heardS: map[*call]float64{},
		}
	}
	for _, arbiter := range w.roster.Arbiters {
		w.arbiters = append(w.arbiters, newGate(reach.Gate{Name: arbiter.Name, Arbiter: true}, plan.Gate{}))
	}
	for i, member := range w.roster.Members {
		w.gates = append(w.gates, newGate(attempt.GateOf(&member), member.Gate))
		if i >= gates {
			w.roster = w.roster.Leave(member.Name)
		}
	}
	if ageS > plan.SettleS {
		w.roster = w.roster.Settle(w.roster.Revision)
	}
	for range 3 {
		w.routers = append(w.routers, &router{world: w})
		w.routers[len(w.routers)-1].start()
	}
	return w
}

func arbiters(count int) (all []plan.Arbiter) {
	for i := range count {
		all = append(all, plan.Arbiter{Name: fmt.Sprint("controller-", i)})
	}
	return all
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

func (w *world) log(format string, args ...any) {
	w.trace = append(w.trace, fmt.Sprintf("%.3f ", w.nowS-1000)+fmt.Sprintf(format, args...))
}

func (w *world) after(waitS float64, do func()) {
	atS := w.nowS + waitS
	at, _ := slices.BinarySearchFunc(w.agenda, atS, func(a appointment, atS float64) int { return cmp.Or(cmp.Compare(a.atS, atS), -1) })
	w.agenda = slices.Insert(w.agenda, at, appointment{atS, do})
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

func (w *world) step() {
	next := w.agenda[0]
	w.agenda, w.nowS = w.agenda[1:], next.atS
	next.do()
}

// hopS is mostly short, and now and then longer than a first round's wait.
func (w *world) hopS() float64 {
	if w.random.IntN(50) == 0 {
		return longestHopS * w.random.Float64()
	}
	return 0.002 * w.random.Float64()
}

func (w *world) gate(name reach.Gate) *gate {
	among := w.gates
	if name.Arbiter {
		among = w.arbiters
	}
	return among[slices.IndexFunc(among, func(g *gate) bool { return g.name == name })]
}

func (r *router) start() {
	w := r.world
	r.dead, r.site = false, newSite(0, w.random.Uint64())
	r.Senses, r.roster = r, w.roster
	r.SetRoster(w.roster)
	r.survey()
	var tick func()
	tick = func() {
		for _, gate := range r.Reach.Tick() {
			r.ping(gate)
		}
		w.on(&r.process, reach.TickS, tick)
	}
	tick()
}

func (r *router) survey() {
	again := func() { r.world.on(&r.process, reach.TickS, r.survey) }
	restarted, legacies := r.Reminder(r.world.nowS)
	for _, legacy := range legacies {
		r.offer(restarted, func(g *gate) bool { return r.world.inherit(g, &legacy) }, func(taken bool) { r.ReminderEnded(restarted, taken) })
	}
	p := r.Survey(r.world.nowS)
	if p == nil {
		again()
		return
	}
	r.poll(p, func() {
		r.Counted(r.world.nowS, p)
		again()
	})
}

// offer has a gate take a bequest, unless it knows of a later roster.
func (r *router) offer(to reach.Gate, take func(*gate) bool, done func(taken bool)) {
	membership, taken := r.Membership(), false
	r.ask(to, reach.LongestWaitS, func(g *gate) { taken = !g.registrar.Outdates(membership) && take(g) },
		func(ok bool, _ reach.Symptom) { done(ok && taken) })
}

func (r *router) poll(p *attempt.Poll, closed func()) {
	open := true
	for at, registrar := range p.Registrars {
		var vote *attempt.Claimed
		r.ask(registrar, p.Waits[at].MostS, func(g *gate) { vote = r.world.vote(g, &p.Claim) }, func(ok bool, _ reach.Symptom) {
			if !ok {
				vote = nil
			}
			if open && p.Hear(at, vote) {
				open = false
				closed()
			}
		})
	}
}

func (r *router) tell(to []reach.Gate, claim attempt.Claim) {
	for _, registrar := range to {
		r.ask(registrar, 0, func(g *gate) { r.world.vote(g, &claim) }, func(bool, reach.Symptom) {})
	}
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

// ask has a gate serve a request. A paused one may do so on waking, or may have lost the request with its link.
func (r *router) ask(to reach.Gate, waitS float64, serve func(*gate), done func(ok bool, found reach.Symptom)) {
	w, g, life, over := r.world, r.world.gate(to), r.life, false
	finish := func(afterS float64, ok bool, found reach.Symptom) {
		w.on(&r.process, afterS, func() {
			if !over && r.life == life {
				over = true
				done(ok, found)
			}
		})
	}
	endS := r.AwakeS() + waitS
	var timeOut func()
	timeOut = func() {
		if leftS := endS - r.AwakeS(); leftS > 1e-6 {
			w.on(&r.process, leftS, timeOut)
		} else {
			finish(0, false, reach.NoReply)
		}
	}
	timeOut()
	w.after(w.hopS(), func() {
		switch {
		case g.cutOff[r] > 0, g.wakeS > w.nowS+reach.SilenceS && w.random.IntN(2) == 0:
		case g.dead, g.rejects[r] > 0:
			finish(w.hopS(), false, reach.DialRefused)
		default:
			w.on(&g.process, 0, func() {
				serve(g)
				finish(w.hopS(), true, 0)
			})
		}
	})
}

func (w *world) inherit(g *gate, legacy *attempt.Legacy) (taken bool) {
	if taken = !g.resigned; taken {
		g.memo.Inherit(w.nowS, legacy)
	}
	return taken
}

func (w *world) vote(g *gate, claim *attempt.Claim) *attempt.Claimed {
	if g.resigned && claim.Verb != attempt.Count {
		return nil
	}
	if c := w.readers[claim.Reader.ID]; c != nil {
		if len(g.heardS) == 0 {
			g.listensS = w.nowS
		}
		g.heardS[c] = w.nowS
	}
	memo := &g.memo
	if claim.Key != w.key {
		memo = new(attempt.Memo)
	}
	vote := g.registrar.Vote(w.nowS, memo, claim)
	own := g.latest(w.runs)
	if own != nil && claim.Key == w.key {
		pointer := own.Pointer
		vote.Own = &pointer
	}
	vote.Listed = claim.Verb == attempt.Count && !claim.NoList
	if g.memo.Sealed(w.nowS) || own != nil && len(own.text) == w.length {
		vote.Keys = []attempt.Mark{w.key.Mark()}
	} else if own != nil {
		vote.Running = []attempt.Mark{w.key.Mark()}
	}
	return vote
}

func (g *gate) latest(runs []*run) (latest *run) {
	for _, run := range runs {
		if run.gate == g && run.known() && run.started {
			latest = run
		}
	}
	return latest
}

func (w *world) reserve(g *gate) *run {
	held := &run{Pointer: attempt.Pointer{Gate: g.name, Run: attempt.RunID(len(w.runs)), Model: big}, gate: g, life: g.life}
	w.runs = append(w.runs, held)
	w.on(&g.process, 3, held.revoke)
	return held
}

func (r *run) known() bool { return r.life == r.gate.life }
func (r *run) revoke()     { r.revoked = !r.started }

// commit starts a run from a client's text. It stops if nobody has read it for 3 s.
func (w *world) commit(r *run, turn int, text []attempt.RunID) {
	if r.revoked || !r.known() {
		return
	}
	w.log("run %d starts on %s from %d tokens", r.Run, r.Gate.Name, len(text))
	awakeS := func() float64 { return w.nowS - r.gate.asleepS }
	r.Turn = turn
	r.started, r.startedS, r.readS, r.text = true, w.nowS, awakeS(), slices.Clone(text)
	var write func()
	write = func() {
		if awakeS() > r.readS+3 {
			r.cause = cmp.Or(r.cause, fleet.CauseAbandoned)
		}
		if r.cause == "" && len(r.text) < w.length {
			r.text = append(r.text, r.Run)
			w.on(&r.gate.process, tokenS, write)
		}
	}
	w.on(&r.gate.process, 2*tokenS, write)
}

func (r *run) continues(text []attempt.RunID) bool {
	return !r.started || len(text) <= len(r.text) && slices.Equal(text, r.text[:len(text)])
}

func (r *run) attach(at *gate, text []attempt.RunID, revoke bool) attempt.Fate {
	if revoke {
		r.revoke()
	}
	switch {
	case !r.known() || r.gate != at:
		return attempt.Lost
	case r.revoked:
		return attempt.Void
	case !r.continues(text):
		return attempt.Diverged
	}
	return attempt.Joined
}

// client sends the key, and goes to another router with its text if its own fails.
type client struct {
	*world
	name string
	// try stays zero if the client does not name its tries.
	try  attempt.Try
	text []attempt.RunID
	// readEveryS sets how far it is behind the run, and leaves whether it gives up a paused router.
	readEveryS float64
	leaves     bool
	inDoubt    bool
	refusals   int
	current    *call
	end        *attempt.End
	// calls are all that it has made. excuse says why it may get an error, and is empty if nothing allows one.
	calls  []*call
	excuse string
}

// call is a client's request at one router. It goes on until that router sees that the client has left.
type call struct {
	attempt.Request
	*client
	router *router
	life   int
	text   []attempt.RunID
	held   *run
	// stream counts the runs that it has read, and rest is the text whose end waits for a seal.
	stream  int
	joinedS float64
	rest    []attempt.RunID
}

func (c *client) send() {
	r := c.routers[c.random.IntN(len(c.routers))]
	if r.dead || r.wakeS > c.nowS {
		c.after(0.1, c.send)
		return
	}
	next := &call{client: c, router: r, life: r.life, text: slices.Clone(c.text)}
	if c.try.Call != 0 {
		c.try.Number++
	}
	next.Spec = attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: c.key, Try: c.try, Repeated: c.inDoubt}
	c.current, c.calls = next, append(c.calls, next)
	c.log("%s asks router %d with %d tokens", c.name, slices.Index(c.routers, r), len(c.text))
	next.Begin(c.nowS, r.Router, next.progress())
	next.act()
	next.watch(0)
}

// watch is the client's look at its router, which has been silent for silentS.
func (c *call) watch(silentS float64) {
	switch {
	case c.current != c || c.end != nil:
	case c.router.life != c.life || c.leaves && silentS > 1.2:
		c.current, c.inDoubt = nil, true
		c.send()
	case c.router.wakeS > c.nowS:
		c.after(0.1, func() { c.watch(silentS + 0.1) })
	default:
		c.after(0.1, func() { c.watch(0) })
	}
}

func (c *call) progress() attempt.Progress {
	if len(c.text) == 0 {
		return attempt.Progress{}
	}
	return attempt.Progress{Model: &big, Tokens: len(c.text)}
}

func (c *call) act() {
	r, w := c.router, c.world
	if c.current != c && w.random.IntN(3) == 0 {
		c.Cancel()
	}
	if held := c.held; held != nil && !c.Reserved() {
		c.held = nil
		r.ask(held.Gate, 0, func(*gate) { held.revoke() }, func(bool, reach.Symptom) {})
	}
	if c.State != attempt.Streaming && !c.Sealing() {
		c.rest = nil
	}
	switch c.State {
	case attempt.Proposing:
		var held *run
		reply := &attempt.Reply{Refusal: fleet.RefusedDown, Draining: true}
		c.ask(func(g *gate) {
			if !g.resigned {
				held = w.reserve(g)
				reply = &attempt.Reply{Run: held.Run, Model: big}
			}
		}, func() {
			c.held = held
			c.Replied(w.nowS, reply)
		})
	case attempt.Polling:
		w.readers[c.Poll.Claim.Reader.ID] = c
		delete(w.readers, 0)
		r.poll(c.Poll, func() {
			c.Polled(w.nowS)
			c.act()
		})
	case attempt.Attaching:
		var fate attempt.Fate
		wanted, revoke := w.runs[min(c.Source.Run, attempt.RunID(len(w.runs)-1))], c.Revoke
		c.ask(func(g *gate) {
			fate = attempt.Lost
			if wanted.Run == c.Source.Run {
				fate = wanted.attach(g, c.text, revoke)
			}
		}, func() {
			w.log("%s finds run %d of turn %d to have fate %d", c.name, wanted.Run, c.Source.Turn, fate)
			c.Attached(w.nowS, fate)
		})
	case attempt.Streaming:
		c.relay()
	case attempt.Pausing:
		w.on(&r.process, c.Wait.LeastS, func() {
			c.Woke(w.nowS)
			c.act()
		})
	case attempt.Withdrawing:
		c.Withdrawn(w.nowS, true)
		c.act()
	default:
		c.finish()
	}
}

func (c *call) ask(serve func(*gate), replied func()) {
	c.router.ask(c.Gate, max(c.Wait.LeastS, c.Wait.MostS), serve, func(ok bool, found reach.Symptom) {
		if ok {
			replied()
		} else {
			c.log("%s has no reply from %s in state %d", c.name, c.Gate.Name, c.State)
			c.Unanswered(c.nowS, found)
		}
		c.act()
	})
}

func (w *world) latest() (latest *run) {
	for _, run := range w.runs {
		if run.started && (latest == nil || run.startedS > latest.startedS) {
			latest = run
		}
	}
	return latest
}

func (c *call) relay() {
	if c.rest != nil {
		c.take(c.rest)
		c.Finished()
		c.act()
		return
	}
	source, turn, text := c.runs[c.Source.Run], c.Source.Turn, c.text
	if c.Reserved() {
		c.noteOvertaken()
		c.router.ask(c.Gate, 0, func(*gate) { c.commit(source, turn, text) }, func(bool, reach.Symptom) {})
	}
	c.held, c.joinedS = nil, c.nowS
	c.stream++
	claim, firstS, everyS := c.Reclaim()
	stream := c.stream
	var reclaim func()
	reclaim = func() {
		if c.stream == stream && (c.State == attempt.Streaming || c.Sealing()) {
			c.router.tell(c.router.Registrars.Voters(c.key), claim)
			c.on(&c.router.process, everyS, reclaim)
		}
	}
	c.on(&c.router.process, firstS, reclaim)
	c.follow(source, 0.6+0.5*c.random.Float64(), 0)
}

// follow reads a run, whose gate has been silent for silentS of the limitS that it is allowed.
func (c *call) follow(source *run, limitS, silentS float64) {
	c.on(&c.router.process, c.readEveryS, func() {
		g := c.gate(c.Gate)
		var failure attempt.Failure
		switch {
		case c.current != c && c.random.IntN(3) == 0:
			c.Cancel()
		case g.cutOff[c.router] > 0 || g.wakeS > c.nowS:
			if silentS += c.readEveryS; silentS > limitS {
				failure.Cause = fleet.CauseLinkSilent
			}
		case g.rejects[c.router] > 0 || g != source.gate:
			failure.Cause = fleet.CauseLinkBroken
		default:
			silentS, failure = 0, c.read(source)
		}
		if failure.Cause != "" {
			c.log("%s loses run %d at %d tokens: %s", c.name, source.Run, len(c.text), failure.Cause)
			c.Failed(c.nowS, failure, c.progress())
		} else if c.State == attempt.Streaming {
			c.follow(source, limitS, silentS)
			return
		}
		c.act()
	})
}

func (c *call) read(source *run) attempt.Failure {
	switch {
	case !source.known():
		return attempt.Failure{Cause: fleet.CauseLinkBroken}
	case source.revoked:
		return attempt.Failure{Cause: fleet.CauseReservationLost}
	case !source.continues(c.text):
		return attempt.Failure{Cause: fleet.CauseAbandoned, Diverged: true}
	}
	source.readS = c.nowS - source.gate.asleepS
	switch {
	case len(source.text) < c.length:
		c.take(source.text)
		return attempt.Failure{Cause: source.cause}
	case c.Seals():
		c.log("%s asks to seal run %d", c.name, source.Run)
		c.rest, c.closed[source.Run] = source.text, true
		c.Seal(c.nowS, c.progress())
	default:
		c.take(source.text)
		c.Finished()
	}
	return attempt.Failure{}
}

func (c *call) take(text []attempt.RunID) {
	if len(text) > len(c.text) {
		c.text = slices.Clone(text)
		c.Advanced(c.nowS)
	}
	if c.current == c {
		c.client.text = c.text
	}
}

func (c *call) finish() {
	claim, gates := c.Farewell(c.progress())
	c.router.tell(gates, claim)
	if c.current != c {
		return
	}
	c.log("%s ends: %+v", c.name, c.End)
	switch c.current = nil; c.End.Outcome {
	case attempt.Completed, attempt.Failed:
		c.end = &c.End
		if c.End.Outcome == attempt.Failed {
			c.noteFailure()
		}
	default:
		c.inDoubt = c.inDoubt || c.End.Outcome == attempt.Interrupted
		c.refusals++
		c.after(0.2, c.send)
	}
}
