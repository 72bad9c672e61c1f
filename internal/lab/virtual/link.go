package virtual

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// link is a connection between a router and a gate. It is modelled only while it does not carry both ways.
type link struct {
	router           *router
	machine          *machine
	atRouter, atGate reach.Liveness
	// heard is set until the first tick, if it was in use when the trouble began.
	heard, asked, lost bool
	// calls are those that stream on it, as of this tick.
	calls []*call
	// unheard is what the router has sent and the gate has not had.
	unheard []func()
}

func (r *router) reaches(m *machine) bool { return m.running() && r.world.passes(&r.node, &m.node) }
func (r *router) hears(m *machine) bool   { return m.running() && r.world.passes(&m.node, &r.node) }

func (r *router) trouble(m *machine, inUse bool) *link {
	l := r.troubled[m]
	if l == nil {
		l = &link{router: r, machine: m, atGate: reach.Liveness{AtGate: true}, heard: inUse}
		r.troubled[m], r.world.links = l, append(r.world.links, l)
	}
	return l
}

// tell closes a stream at its gate: at once, or when the link heals or the gate gives it up.
func (r *router) tell(m *machine, closed func()) {
	if r.paused == 0 && r.reaches(m) || m.killed > 0 {
		closed()
	} else {
		l := r.trouble(m, true)
		l.unheard = append(l.unheard, closed)
	}
}

// ask has a gate serve a request, and calls done when its reply comes or the wait for one ends.
func (r *router) ask(gate reach.Gate, wait reach.Wait, serve func(*machine), done func(ok bool, found reach.Symptom)) {
	w, m, dialS := r.world, r.world.byName[gate.Name], max(r.dialS(gate), 0)
	if len(w.faults) == 0 && !r.Lost(gate) {
		r.later(dialS+2*hopS, func() { // one appointment for both hops
			if len(w.faults) > 0 { // one has begun meanwhile, and may be in the way
				r.ask(gate, wait, serve, done)
				return
			}
			if m.running() {
				serve(m)
			}
			done(m.running(), reach.LinkBroken)
		})
		return
	}
	over := false
	finish := func(ok bool, found reach.Symptom) {
		if !over {
			over = true
			done(ok, found)
		}
	}
	if !math.IsInf(wait.LeastS, 1) {
		r.await(gate, wait, &over, func() { finish(false, reach.NoReply) })
	}
	thereS := dialS + w.delayS(&r.node, &m.node)
	backS := w.delayS(&m.node, &r.node)
	w.after(thereS, func() {
		switch {
		case m.killed > 0 && w.passes(&r.node, &m.node) && w.passes(&m.node, &r.node):
			r.later(backS, func() { finish(false, reach.DialRefused) })
		case r.reaches(m) && r.hears(m):
			serve(m)
			r.later(backS, func() { finish(true, 0) })
		default:
			r.trouble(m, false).asked = true
			if r.reaches(m) && !r.Lost(gate) {
				serve(m)
			}
		}
	})
}

// await calls late when a wait ends, unless it is over by then.
func (r *router) await(gate reach.Gate, wait reach.Wait, over *bool, late func()) {
	endS := r.world.nowS + wait.MostS
	var look func()
	look = func() {
		leftS := endS - r.world.nowS
		switch {
		case *over:
		case leftS < hopS || r.core.Reach.Hopeless(gate):
			late()
		default:
			r.later(min(leftS, reach.TickS), look)
		}
	}
	r.later(wait.LeastS, look)
}

func (w *world) tickLinks() {
	if len(w.faults) > 0 || len(w.links) > 0 {
		w.listen()
	}
	for _, r := range w.routers {
		r.sharedFailure.Tick(r.core.Reach.PathState())
	}
	for _, l := range w.links {
		l.judge()
	}
}

func (w *world) listen() {
	for _, r := range w.live {
		if c := r.call; c != nil && c.source != nil {
			c.listenTo(c.source.machine())
			if c.worker.reservation != nil {
				c.listenTo(c.worker.machine())
			}
		}
	}
	for i := 0; i < len(w.links); i++ { // a tick can add links
		if !w.links[i].tick() {
			w.links[i] = nil
		}
	}
	w.links = slices.DeleteFunc(w.links, func(l *link) bool { return l == nil })
}

func (c *call) listenTo(m *machine) {
	if c.client.world.connected(&c.router.node, &m.node) {
		c.router.sharedFailure.Heard()
	} else {
		l := c.router.trouble(m, true)
		l.calls = append(l.calls, c)
	}
}

// tick reports whether the link is still in trouble.
func (l *link) tick() bool {
	r, m, w := l.router, l.machine, l.router.world
	heard := l.heard
	l.heard = false
	if w.connected(&r.node, &m.node) || r.troubled[m] != l {
		l.flush()
		if r.troubled[m] == l {
			delete(r.troubled, m)
		}
		return false
	}
	busy := len(l.calls) > 0
	if m.running() {
		atGate := reach.Traffic{AwakeTicks: 1, Busy: busy || len(l.unheard) > 0, Heard: heard || w.carries(&r.node, &m.node)}
		l.atGate.Tick(atGate, new(reach.SharedFailure))
	}
	atRouter := reach.Traffic{AwakeTicks: 1, Busy: busy, Asked: l.asked, Heard: heard || busy && r.hears(m)}
	for _, c := range l.calls {
		atRouter.NeedS = max(atRouter.NeedS, c.needS(l.atRouter.SilentS()+reach.LinkTickS))
	}
	if r.running() {
		l.atRouter.Tick(atRouter, &r.sharedFailure)
	}
	return true
}

// judge fails the link's streams if either end has given it up, and otherwise those that can wait no longer.
func (l *link) judge() {
	r, m, calls := l.router, l.machine, l.calls
	l.calls = nil
	var cause fleet.Cause
	if m.running() && l.atGate.Overdue(new(reach.SharedFailure), 0) {
		l.flush()
		if r.hears(m) {
			cause = fleet.CauseLinkBroken
		}
	}
	if r.running() && l.atRouter.Overdue(&r.sharedFailure, 0) {
		cause, l.lost, l.asked = fleet.CauseLinkSilent, true, false
	}
	for _, c := range calls {
		switch leg := c.streamsTo(m); {
		case !r.running() || leg == nil:
		case cause != "":
			c.failAt(leg, cause, false)
		case l.atRouter.Overdue(&r.sharedFailure, c.needS(l.atRouter.SilentS())):
			c.failAt(leg, fleet.CauseLinkSilent, false)
		}
	}
}

func (l *link) flush() {
	unheard := l.unheard
	l.unheard = nil
	for _, closed := range unheard {
		closed()
	}
}
