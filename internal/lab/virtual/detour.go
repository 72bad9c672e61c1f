package virtual

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/detour"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// fed is a gate's or a router's end of the feed, and the shell around its detour.Route.
type fed struct {
	node
	held plan.Held
	// accepted, if set, is told of each new plan.
	accepted func(plan.Held)

	route      detour.Route[*fed]
	neighbours []*fed
	// followers are owed the next plan.
	followers []*fed
	// streamedAtS is when a report last got through on its own stream.
	streamedAtS float64
}

// letter is a report on its way. A controller reads it once, however many copies come.
type letter struct {
	read    func(*controller)
	readers []*controller
}

func (w *world) linkNeighbours() {
	var gates, routers []*fed
	for _, m := range w.machines {
		gates = append(gates, &m.fed)
	}
	for _, r := range w.routers {
		routers = append(routers, &r.fed)
	}
	for _, gate := range gates {
		gate.neighbours = routers
		gate.forget()
	}
	for _, r := range routers {
		r.neighbours = gates
	}
}

// forget drops what a process held.
func (f *fed) forget() {
	const scatter = 7919 // a prime, so that nodes which are cut off together search apart
	f.held, f.route, f.followers = plan.Held{}, detour.Route[*fed]{Turn: f.id * scatter}, nil
}

// stream gives a node a plan on its own stream.
func (w *world) stream(to *fed, held plan.Held) {
	to.route.Streamed(w.nowS, held.Version(), to.held.Version(), w.nowS-to.streamedAtS)
	w.accept(to, held)
}

func (w *world) accept(f *fed, held plan.Held) {
	if held.Plan == f.held.Plan || held.Version().Compare(f.held.Version()) <= 0 {
		return
	}
	f.held = held
	if f.accepted != nil {
		f.accepted(held)
	}
	for _, follower := range f.followers {
		w.answer(f, follower, nil)
	}
	f.followers = f.followers[:0]
}

// post sends a node's report up its stream, and by way of neighbours if its route says so.
func (w *world) post(from *fed, read func(*controller)) {
	report := &letter{read: read}
	if w.streamUp(from, report) {
		from.streamedAtS = w.nowS
	}
	if !w.policy.NoGossip {
		w.askAround(from, report)
	}
}

// streamUp reports whether the node's stream carries a letter.
func (w *world) streamUp(from *fed, report *letter) bool {
	root := w.rootOf(&from.node)
	return root != nil && w.feed(&from.node, &root.node, func() {
		if !slices.Contains(report.readers, root) {
			report.readers = append(report.readers, root)
			report.read(root)
		}
	})
}

func (w *world) askAround(from *fed, report *letter) {
	connected := slices.ContainsFunc(w.control.members, func(c *controller) bool { return w.carries(&c.node, &from.node) })
	for _, ask := range from.route.Asks(w.nowS, connected, func() []*fed { return from.neighbours }) {
		w.note(from, ask.To, func() {
			if ask.Report {
				w.passOn(ask.To, from, report, detour.MostHops)
			}
			if ask.Follows && !slices.Contains(ask.To.followers, from) {
				ask.To.followers = append(ask.To.followers, from)
			}
			w.answer(ask.To, from, report)
		})
	}
}

func (w *world) passOn(at, from *fed, report *letter, hopsLeft int) {
	w.streamUp(at, report)
	if via, found := at.route.Via(w.nowS); found && via != from && hopsLeft > 1 {
		w.note(at, via, func() { w.passOn(via, at, report, hopsLeft-1) })
	}
}

// answer gives a neighbour a node's plan and hops. If that makes the neighbour choose it, its report comes again.
func (w *world) answer(from, to *fed, report *letter) {
	held, hops := from.held, from.route.Hops(w.nowS)
	w.note(from, to, func() {
		w.accept(to, held)
		if to.route.Answered(w.nowS, from, hops) && report != nil {
			w.askAround(to, report)
		}
	})
}

// note carries a message across a link, which must work both ways.
func (w *world) note(from, to *fed, deliver func()) {
	if !w.connected(&from.node, &to.node) {
		return
	}
	w.after(w.delayS(&from.node, &to.node), func() {
		if to.running() {
			deliver()
		}
	})
}
