package attempt_test

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const longestFaultS = 15.0

// A fault strikes the gate of the latest run, or the router of some client, for forS.
type fault func(w *world, g *gate, r *router, forS float64)

type namedFault struct {
	name   string
	strike fault
}

// These are places in nodeFaults.
const gateRestarts, routerRestarts, linkIsCut, linkIsRejected = 1, 5, 7, 8

// nodeFaults leave the table alone.
var nodeFaults = []namedFault{
	{"an engine fails", func(w *world, g *gate, _ *router, _ float64) {
		for _, run := range g.kept {
			if run.started && !w.whole(run) {
				run.cause = cmp.Or(run.cause, fleet.CauseEngineFailed)
			}
		}
	}},
	{"a gate restarts", func(w *world, g *gate, _ *router, forS float64) {
		if !g.dead {
			g.kill()
			w.after(forS, func() { g.dead, g.startedS = false, w.nowS })
		}
	}},
	{"a gate dies and is replaced", func(w *world, g *gate, _ *router, forS float64) {
		g.kill()
		w.addGate()
		w.after(forS, func() { w.publish(w.roster.Leave(g.name.Name)) })
	}},
	{"a gate stops and is replaced", func(w *world, g *gate, _ *router, _ float64) {
		w.addGate()
		w.stop(g)
	}},
	{"a gate is paused", func(w *world, g *gate, _ *router, forS float64) { w.pause(&g.process, forS) }},
	{"a router restarts", func(w *world, _ *gate, r *router, forS float64) {
		if !r.dead {
			r.dead, r.life = true, r.life+1
			w.after(forS, r.start)
		}
	}},
	{"a router is paused", func(w *world, _ *gate, r *router, forS float64) { w.pause(&r.process, forS) }},
	{"a link is cut", func(w *world, g *gate, r *router, forS float64) {
		g.cutOff[r]++
		w.after(forS, func() { g.cutOff[r]-- })
	}},
	{"a firewall rejects a link", func(w *world, g *gate, r *router, forS float64) {
		g.rejects[r]++
		w.after(forS, func() { g.rejects[r]-- })
	}},
}

var tableFaults = []namedFault{
	{"the table has no quorum", func(w *world, _ *gate, _ *router, forS float64) {
		w.outages++
		w.after(forS, func() { w.outages-- })
	}},
	{"a router is cut off from the table", func(w *world, _ *gate, r *router, forS float64) {
		r.tableCutOff++
		w.after(forS, func() { r.tableCutOff-- })
	}},
}

var wipeTable = namedFault{"the table loses its data", func(w *world, _ *gate, _ *router, _ float64) { w.table = keytable.New() }}

// schedule brings a fault after a wait.
func (w *world) schedule(afterS, forS float64, f namedFault) {
	w.after(afterS, func() {
		g, r := w.gates[0], w.routers[0]
		for _, run := range w.runs {
			if at := slices.IndexFunc(w.gates, func(g *gate) bool { return g.kept[run.id] != nil }); at >= 0 && run.started {
				g = w.gates[at]
			}
		}
		if c := w.clients[w.random.IntN(len(w.clients))].current; c != nil {
			r = c.router
		}
		w.log("%s for %.1f s: %s, router %d", f.name, forS, g.name.Name, slices.Index(w.routers, r))
		f.strike(w, g, r, forS)
	})
}

func (g *gate) kill() {
	g.dead, g.life, g.kept, g.stopping = true, g.life+1, map[wire.RunID]*run{}, false
}

func (w *world) pause(p *process, forS float64) {
	if p.wakeS < w.nowS {
		p.wakeS, p.asleepS = w.nowS+forS, p.asleepS+forS
	}
}

// stop lets a gate's runs end, has a router pass on the whole ones, and then ends the gate. It gives up after 20 s.
func (w *world) stop(g *gate) {
	g.stopping = true
	passed, endS := map[*run]bool{}, w.nowS+20
	var look func()
	look = func() {
		at := slices.IndexFunc(w.runs, func(r *run) bool {
			return g.kept[r.id] != nil && (r.cause == "" && !passed[r] || w.unreadS(g, r) < 0)
		})
		if at < 0 || w.nowS > endS {
			g.kill()
			w.publish(w.roster.Leave(g.name.Name))
			return
		}
		if run := w.runs[at]; w.whole(run) && (w.key.Private() || g.atPeer) {
			passed[run] = true
		} else if carrier := w.routers[w.random.IntN(len(w.routers))]; w.whole(run) && !carrier.dead {
			carrier.carry(g, run, func() { passed[run] = true })
		}
		w.on(&g.process, 0.2, look)
	}
	w.on(&g.process, 0, look)
}

func (r *router) carry(from *gate, run *run, passed func()) {
	backups, taken := r.Backups(r.world.key, from.name), false
	if len(backups) == 0 {
		return
	}
	r.ask(backups[0], reach.LongestWaitS, func(backup *gate) {
		if taken = !backup.stopping; taken {
			backup.kept[run.id] = run
			run.copies++
		}
	}, func(ok bool, _ reach.Symptom) {
		if !ok || !taken {
			return
		}
		op := keytable.Op{Verb: keytable.Relocate, Key: keytable.Key(r.world.key), Run: run.id, Place: wire.PlaceOf(backups[0]), Copies: run.copies}
		r.askTable(op, reach.LongestWaitS, func(result keytable.Result) {
			if result.Outcome != keytable.Unknown {
				passed()
			}
		})
	})
}
