package virtual

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/failover"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

// router is the shell around one attempt.Router.
type router struct {
	fed
	world *world
	index int
	name  string
	// core is replaced at each start.
	core   *attempt.Router
	placer Placer
	// troubled has the links that have been found not to carry both ways.
	troubled      map[*machine]*link
	sharedFailure reach.SharedFailure
	dials         map[reach.Gate]dial
	// parked is what came due while it was paused.
	parked []func()
	// failed and distant are what clients think of it.
	failed, distant bool
}

func (w *world) startRouter(r *router) {
	r.world, r.troubled, r.parked = w, map[*machine]*link{}, nil
	r.dials = map[reach.Gate]dial{}
	r.forget()
	r.placer = w.policy.NewPlacer(w.random.Uint64(), r.index, w.scenario.Fleet.Routers)
	r.core = attempt.NewRouter(local.Settings{Placer: r.placer, Senses: r, Seed: w.random.Uint64()})
	if w.gates.Roster() == nil { // they are the same on every router, and one copy stays in the processor's cache
		w.gates = local.NewGates(w.roster)
	}
	r.core.SetGates(w.gates)
	r.accepted = r.core.SetPlan
	r.core.Peers.Trust(locations(w.scenario))
}

// These are local.Senses. CPU time is free, so nobody is short of it.
func (*router) Strained() bool               { return false }
func (*router) GateStrained(reach.Gate) bool { return false }
func (*router) OwnLagS() float64             { return 0 }
func (*router) Refuses() bool                { return false }
func (*router) DelayS() float64              { return 0 }
func (r *router) AwakeS() float64            { return r.world.nowS }

func (r *router) Lost(gate reach.Gate) bool {
	if len(r.troubled) == 0 {
		return false
	}
	l := r.troubled[r.world.byName[gate.Name]]
	return l != nil && l.lost
}

func (r *router) report() report.Router {
	counts := r.core.Report()
	counts.Name, counts.PlanVersion = r.name, r.held.Version()
	return counts
}

// probe is a client's. Clients share what they learn of routers.
func (r *router) probe() {
	r.failed = !r.running() || r.stopped > 0 || r.core.Reach.Position() == reach.CutOff
	if r.running() {
		r.advise()
	}
}

func (r *router) advise() {
	if r.distant == r.core.Reach.Distant() {
		return
	}
	r.distant = !r.distant
	if r.distant {
		r.world.distantRouters++
	} else {
		r.world.distantRouters--
	}
}

func (r *router) shunned() bool {
	return r.failed || r.distant && failover.Heeds(r.world.distantRouters, len(r.world.routers))
}

// later does something after a delay and any pause, unless the router has died by then.
func (r *router) later(delayS float64, do func()) {
	core := r.core
	r.world.after(delayS, func() {
		switch {
		case r.core != core:
		case r.paused > 0:
			r.parked = append(r.parked, do)
		default:
			do()
		}
	})
}

// wake does what a pause has held up.
func (r *router) wake() {
	if r.paused == 0 {
		for _, do := range r.parked {
			r.later(0, do)
		}
		r.parked = nil
	}
}

func (w *world) watchReach() {
	w.every(0.04, reach.LinkTickS, w.tickLinks)
	w.every(0.01, run.TickS, w.giveNotices)
	w.every(0.07, reach.TickS, func() {
		w.fillQueues()
		for _, r := range w.routers {
			if r.running() {
				for _, gate := range r.core.Pings(w.nowS) {
					r.ping(gate)
				}
			}
		}
		if slices.ContainsFunc(w.routers, func(r *router) bool { return r.core.Reach.Position() != reach.Mainland }) {
			for _, r := range w.live {
				r.call.leaveIfUnheard()
			}
		}
	})
}

func (r *router) ping(gate reach.Gate) {
	w := r.world
	wait := r.core.PingWait(gate)
	sentS := r.world.nowS
	answered := false
	r.ask(gate, reach.Wait{LeastS: wait.MostS}, func(*machine) {}, func(ok bool, found reach.Symptom) {
		answered = true
		if ok {
			r.sharedFailure.Heard()
			r.core.Ponged(w.nowS, gate, w.nowS-sentS)
		} else if found == reach.DialRefused {
			r.core.Avoid(w.nowS, gate, found)
		}
	})
	r.later(wait.LeastS, func() {
		if !answered {
			r.core.Avoid(w.nowS, gate, reach.NoReply)
		}
	})
}

// probeRouters is how clients learn that a router is back.
func (w *world) probeRouters() {
	for _, r := range w.routers {
		if r.shunned() {
			r.probe()
		}
	}
}
