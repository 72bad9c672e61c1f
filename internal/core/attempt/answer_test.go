package attempt_test

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func (w *world) pause(p *process, forS float64) {
	if p.wakeS <= w.nowS && !p.dead {
		p.wakeS, p.asleepS = w.nowS+forS, p.asleepS+forS-0.1
	}
}

func (w *world) kill(p *process, forS float64, start func()) {
	if !p.dead {
		*p = process{dead: true, life: p.life + 1}
		w.after(forS, start)
	}
}

func (w *world) killGate(g *gate, forS float64) {
	g.memo = attempt.Memo{}
	w.kill(&g.process, forS, func() { g.dead, g.registrar = false, attempt.NewRegistrar(w.nowS, w.nowS) })
}

func (w *world) cut(g *gate, routers []*router, forS float64) {
	for _, r := range routers {
		g.cutOff[r]++
		w.after(forS, func() { g.cutOff[r]-- })
	}
}

// The faults of gates come first.
var faults = []string{"pause", "kill", "cut off", "cut from one router", "pause a router", "kill a router", "fail the engine"}

const gateFaults = 4

// strike begins a fault, which hits the targets if it is one of gates.
func (w *world) strike(fault string, targets []*gate) {
	forS, at := 0.3+7*w.random.Float64()*w.random.Float64(), w.random.IntN(len(w.routers))
	r, latest := w.routers[at], w.latest()
	var names []string
	for _, g := range targets {
		switch names = append(names, g.name.Name); fault {
		case "pause":
			w.pause(&g.process, forS)
		case "kill":
			w.killGate(g, forS)
		case "cut off":
			w.cut(g, w.routers, forS)
		case "cut from one router":
			w.cut(g, []*router{r}, forS)
		}
	}
	switch {
	case fault == "pause a router":
		w.pause(&r.process, forS)
	case fault == "kill a router":
		w.kill(&r.process, forS, r.start)
	case fault == "fail the engine" && latest != nil && len(latest.text) < w.length:
		latest.cause = fleet.CauseEngineFailed
	}
	w.log("FAULT for %.2f s: %s (router %d, %v)", forS, fault, at, names)
}

// sparingOneRegistrar plans faults of every kind. They aim at the key's other registrars, the gates that rank next, and its latest run.
func (w *world) sparingOneRegistrar(ranked []*gate) {
	spared := ranked[w.random.IntN(attempt.RegistrarCount)]
	for range 1 + w.random.IntN(4) {
		w.after(6*w.random.Float64(), func() {
			targets := slices.DeleteFunc(slices.Clone(ranked), func(*gate) bool { return w.random.IntN(2) == 0 })
			if latest := w.latest(); latest != nil && w.random.IntN(4) > 0 {
				targets = append(targets, latest.gate)
			}
			w.strike(faults[w.random.IntN(len(faults))], slices.DeleteFunc(targets, func(g *gate) bool { return g == spared }))
		})
	}
}

// takingAllRegistrars plans one pause or death of them all, but for one that has the answer, and a fault of a router.
func (w *world) takingAllRegistrars(ranked []*gate) {
	w.after(6*w.random.Float64(), func() {
		runsOn := func(g *gate) bool { return slices.ContainsFunc(w.runs, func(r *run) bool { return r.gate == g }) }
		w.strike(faults[w.random.IntN(2)], slices.DeleteFunc(ranked[:attempt.RegistrarCount], runsOn))
	})
	w.after(6*w.random.Float64(), func() { w.strike(faults[gateFaults+w.random.IntN(2)], nil) })
}

// play sends the key from a few clients, and returns them when all have ended, or long after they should have.
func (w *world) play(key attempt.Key) (clients []*client) {
	for i := range 2 + w.random.IntN(3) {
		c := &client{world: w, name: string(rune('A' + i)), key: key, leaves: w.random.IntN(2) == 0}
		c.readEveryS = tokenS * (0.2 + 4*w.random.Float64())
		clients = append(clients, c)
		w.after(2+float64(min(i, 1)*w.random.IntN(3))*3*w.random.Float64(), c.send)
	}
	for endS := w.nowS + 100; w.nowS < endS && slices.ContainsFunc(clients, func(c *client) bool { return c.end == nil }); {
		w.step()
	}
	return clients
}

var schedules = flag.Uint64("schedules", 750, "how many schedules of each kind TestAKeyHasOneAnswer plays")

func TestAKeyHasOneAnswer(t *testing.T) {
	for name, plan := range map[string]func(*world, []*gate){"one registrar is spared": (*world).sparingOneRegistrar, "none is": (*world).takingAllRegistrars} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var forgotten, moved uint64
			for seed := range *schedules {
				w, key := newWorld(seed, []int{8, 12, 20}[seed%3], 3), attempt.Key{1, byte(seed), byte(seed >> 8)}
				var ranked []*gate
				for _, name := range w.routers[0].Registrars.Of(key, attempt.RegistrarCount+1) {
					ranked = append(ranked, w.gate(name))
				}
				w.log("the registrars are %v", w.routers[0].Registrars.Of(key, attempt.RegistrarCount))
				plan(w, ranked)
				clients := w.play(key)
				if slices.ContainsFunc(w.runs, func(r *run) bool { return r.served && !r.known() }) {
					forgotten++ // a finished answer is kept only by its gate
					continue
				}
				same := func(c *client) bool { return len(c.text) == w.length && slices.Equal(c.text, clients[0].text) }
				if slices.ContainsFunc(clients, func(c *client) bool { return !same(c) }) {
					t.Errorf("seed %d:\n%s", seed, strings.Join(w.trace, "\n"))
				} else if text := clients[0].text; text[0] != text[len(text)-1] {
					moved++
				}
			}
			t.Logf("%d answers were moved, and %d died with their gates after they were served", moved, forgotten)
			assert.Less(t, forgotten, *schedules/10)
			assert.True(t, moved > *schedules/10 || name == "none is", "too few answers were moved")
		})
	}
}
