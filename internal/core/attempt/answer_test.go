package attempt_test

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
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

// killGate spares the last gate that has the key's seal and would not keep it, unless the world forgets.
func (w *world) killGate(g *gate, forS float64) {
	knows := func(other *gate) bool { return other != g && other.memo.Sealed(w.nowS) }
	keeps := w.random.Float64() < w.keeps
	if g.dead || g.memo.Sealed(w.nowS) && !slices.ContainsFunc(w.gates, knows) && !keeps && !w.forgets {
		g.resigned, g.registrar.Leaving = g.dead, false
		return
	}
	legacy, standing := g.memo.Legacy(w.nowS, w.key), g.registrar.Standing
	w.forgotMove = w.forgotMove || !keeps && g.memo.Pointer != nil && g.memo.Pointer.Turn > 1
	g.memo = attempt.Memo{}
	if keeps && legacy != nil {
		g.memo.Inherit(w.nowS, legacy)
	}
	clear(g.heardS)
	w.kill(&g.process, forS, func() {
		g.dead, g.resigned, g.registrar = false, false, attempt.NewRegistrar(w.nowS)
		if keeps && !standing.Leaving {
			g.registrar.Succeed(g.sinceS, standing)
		} else {
			g.sinceS = w.nowS
		}
	})
}

// stopGate has routers carry what the gate knows to its heirs, for up to 2 s, and then ends it. An enrolled one leaves the roster meanwhile.
func (w *world) stopGate(g *gate, forS float64, enrolled bool) {
	if g.dead || g.resigned || g.wakeS > w.nowS {
		return
	}
	g.resigned, g.registrar.Leaving = true, enrolled
	life, legacy, own := g.life, g.memo.Legacy(w.nowS, w.key), g.latest(w.runs)
	if own != nil && own.cause == "" && len(own.text) < w.length { // its time to drain has run out
		own.cause = fleet.CauseAbandoned
	}
	if own != nil && len(own.text) < w.length {
		own = nil
	}
	endS := w.nowS + 2
	var beckon func()
	beckon = func() {
		r := w.routers[w.random.IntN(len(w.routers))]
		switch {
		case g.life != life:
		case own == nil && legacy == nil || w.nowS > endS:
			if w.killGate(g, forS); enrolled && g.dead {
				var unpassed []attempt.Key
				if legacy != nil && legacy.Seal != nil {
					unpassed = append(unpassed, w.key)
				}
				w.leave(w.roster.LeaveWith(plan.Will{Unpassed: attempt.PackUnpassed(unpassed)}, g.name.Name), g, forS)
			}
		case r.dead || r.wakeS > w.nowS || g.cutOff[r]+g.rejects[r] > 0:
			w.on(&g.process, 0.025, beckon)
		default:
			next := func() { w.on(&g.process, 0.025, beckon) }
			if own != nil {
				w.carryAnswer(r, g, own, func() { own = nil }, next)
			} else {
				carried := legacy
				r.bequeath(g, attempt.RegistrarCount, func(heir *gate) bool { return w.inherit(heir, carried) }, func() { legacy = nil }, next)
			}
		}
	}
	beckon()
}

// carryAnswer takes a finished answer to one heir, and its new place to three.
func (w *world) carryAnswer(r *router, from *gate, own *run, passed, done func()) {
	moved := own.Pointer
	moved.Moves++
	keep := func(heir *gate) bool {
		if !heir.resigned && own.gate == from {
			w.log("run %d is passed to %s", own.Run, heir.name.Name)
			own.gate, own.life, own.Gate, own.Moves = heir, heir.life, heir.name, moved.Moves
		}
		moved.Gate = own.Gate
		return own.gate != from
	}
	r.bequeath(from, 1, keep, func() {}, func() {
		if own.gate == from {
			done()
			return
		}
		r.bequeath(from, attempt.RegistrarCount, func(heir *gate) bool { return w.inherit(heir, &attempt.Legacy{Pointer: &moved}) }, passed, done)
	})
}

// bequeath offers something to a gate's heirs in turn until enough take it. It calls passed if any did, and then done, unless the router dies.
func (r *router) bequeath(from *gate, count int, take func(*gate) bool, passed, done func()) {
	heirs, takers, over := r.Heirs(r.world.key, from.name), 0, false
	finish := func() {
		if !over {
			over = true
			done()
		}
	}
	r.world.after(2, finish)
	var next func()
	next = func() {
		if takers == count || len(heirs) == 0 {
			if takers > 0 && !over {
				passed()
			}
			finish()
			return
		}
		heir := heirs[0]
		heirs = heirs[1:]
		r.offer(heir, take, func(taken bool) {
			if taken {
				takers++
			}
			next()
		})
	}
	next()
}

func (w *world) leave(without plan.Roster, g *gate, forS float64) {
	w.publish(without)
	w.after(forS, func() { w.publish(w.roster.Join(g.declared)) })
}

func (w *world) block(blocks map[*router]int, routers []*router, forS float64) {
	for _, r := range routers {
		blocks[r]++
		w.after(forS, func() { blocks[r]-- })
	}
}

// The faults of gates come first.
var faults = []string{
	"pause", "kill", "cut off", "cut from one router", "reject one router", "split", "stop", "stop enrolled", "retire",
	"add gates", "pause a router", "kill a router", "fail the engine",
}

const gateFaults = 9

// strike begins a fault, which hits the targets if it is one of gates.
func (w *world) strike(fault string, targets []*gate) {
	forS, at := 0.3+12*w.random.Float64()*w.random.Float64(), w.random.IntN(len(w.routers))
	r, latest := w.routers[at], w.latest()
	var names []string
	for _, g := range targets {
		names = append(names, g.name.Name)
		w.strikeGate(fault, g, r, forS)
	}
	switch {
	case fault == "split": // the targets are on that router's side
		for _, g := range slices.Concat(w.gates, w.arbiters) {
			if !slices.Contains(targets, g) {
				w.block(g.cutOff, []*router{r}, forS)
			}
		}
	case fault == "add gates":
		for _, g := range w.gates {
			w.publish(w.roster.Join(g.declared))
		}
	case fault == "pause a router":
		w.pause(&r.process, forS)
	case fault == "kill a router":
		w.kill(&r.process, forS, r.start)
	case fault == "fail the engine" && latest != nil && len(latest.text) < w.length:
		latest.cause = fleet.CauseEngineFailed
	}
	w.log("FAULT for %.2f s: %s (router %d, %v)", forS, fault, at, names)
}

func (w *world) strikeGate(fault string, g *gate, r *router, forS float64) {
	if g.name.Arbiter && (fault == "retire" || strings.HasPrefix(fault, "stop")) {
		fault = "kill"
	}
	switch fault {
	case "pause":
		w.pause(&g.process, forS)
	case "kill":
		w.killGate(g, forS)
	case "cut off":
		w.block(g.cutOff, w.routers, forS)
	case "cut from one router":
		w.block(g.cutOff, []*router{r}, forS)
	case "reject one router":
		w.block(g.rejects, []*router{r}, forS)
	case "split":
		w.block(g.cutOff, slices.DeleteFunc(slices.Clone(w.routers), func(other *router) bool { return other == r }), forS)
	case "stop", "stop enrolled":
		w.stopGate(g, forS, fault == "stop enrolled")
	case "retire":
		w.leave(w.roster.Retire(g.name.Name), g, forS)
	}
}

func (w *world) ranked() (ranked []*gate) {
	for _, name := range w.routers[0].Registrars.Ranked(w.key[:], attempt.RegistrarCount+1) {
		ranked = append(ranked, w.gate(name))
	}
	if len(ranked) == 2 {
		ranked = append(ranked, w.arbiters...)
	}
	return ranked
}

// anyFaults plans faults of every kind. They aim at the key's registrars, the gate that ranks next, and its latest run.
func (w *world) anyFaults() {
	for range 1 + w.random.IntN(4) {
		w.after(8*w.random.Float64(), func() {
			targets := slices.DeleteFunc(w.ranked(), func(*gate) bool { return w.random.IntN(2) == 0 })
			if latest := w.latest(); latest != nil && w.random.IntN(4) > 0 && !slices.Contains(targets, latest.gate) {
				targets = append(targets, latest.gate)
			}
			w.strike(faults[w.random.IntN(len(faults))], targets)
		})
	}
}

// takingAllRegistrars plans one fault of them all, and one of something else.
func (w *world) takingAllRegistrars() {
	w.after(6*w.random.Float64(), func() {
		ranked := w.ranked()
		w.strike(faults[w.random.IntN(gateFaults)], ranked[:min(len(ranked), attempt.RegistrarCount)])
	})
	w.after(6*w.random.Float64(), func() { w.strike(faults[gateFaults+w.random.IntN(len(faults)-gateFaults)], nil) })
}

// rollingRestart stops every member in turn, and starts it again.
func (w *world) rollingRestart() {
	enrolled, everyS := w.random.IntN(2) == 0, 12/float64(len(w.roster.Members))
	for at := range w.roster.Members {
		w.after(1+everyS*float64(at), func() {
			w.log("FAULT: stop %s", w.gates[at].name.Name)
			w.stopGate(w.gates[at], everyS/2, enrolled)
		})
	}
}

// play sends the key from a few clients, and returns them when all have ended, or long after they should have.
func (w *world) play() (clients []*client) {
	for i := range 2 + w.random.IntN(3) {
		c := &client{world: w, name: string(rune('A' + i)), leaves: w.random.IntN(2) == 0}
		c.try.Call = uint64(w.random.IntN(2) * (i + 1))
		c.readEveryS = tokenS * (0.2 + 4*w.random.Float64())
		clients, w.clients = append(clients, c), append(w.clients, c)
		w.after(2+float64(min(i, 1)*w.random.IntN(4))*4*w.random.Float64(), c.send)
	}
	for endS := w.nowS + 100; w.nowS < endS && slices.ContainsFunc(clients, func(c *client) bool { return c.end == nil }); {
		w.step()
	}
	return clients
}

// answers returns the different whole answers that the clients have.
func (w *world) answers(clients []*client) (answers [][]attempt.RunID) {
	for _, c := range clients {
		if len(c.text) == w.length && !slices.ContainsFunc(answers, func(other []attempt.RunID) bool { return slices.Equal(other, c.text) }) {
			answers = append(answers, c.text)
		}
	}
	return answers
}

var schedules = flag.Uint64("schedules", 400, "how many schedules of each kind TestAKeyHasOneAnswer plays")

// worldOf varies a site's size and age by the seed.
func worldOf(seed uint64) *world {
	return newWorld(seed, []int{2, 3, 5, 8, 20}[seed%5], 6, []float64{0, 1000}[seed/5%2])
}

func TestAKeyHasOneAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		plan func(*world)
		// mostFailed is the share of schedules in which the exceptions may cost a client the answer.
		mostFailed float64
	}{
		"any faults":      {(*world).anyFaults, 0.1},
		"all registrars":  {(*world).takingAllRegistrars, 0.1},
		"rolling restart": {(*world).rollingRestart, 0.02},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failed, moved float64
			excuses := map[string]int{}
			for seed := range *schedules {
				w := worldOf(seed)
				c.plan(w)
				clients := w.play()
				answers := w.answers(clients)
				if len(answers) > 1 || slices.ContainsFunc(clients, func(c *client) bool { return c.end == nil }) {
					t.Errorf("seed %d has %d answers:\n%s", seed, len(answers), strings.Join(w.trace, "\n"))
				}
				for _, c := range clients {
					if len(c.text) < w.length {
						excuses[c.excuse]++
						assert.NotEmpty(t, c.excuse, "seed %d: %s got an error:\n%s", seed, c.name, strings.Join(w.trace, "\n"))
					}
				}
				if slices.ContainsFunc(clients, func(c *client) bool { return len(c.text) < w.length }) {
					failed++
				} else if answers[0][0] != answers[0][w.length-1] {
					moved++
				}
			}
			t.Logf("%v answers were moved, and in %v schedules a client got an error: %v", moved, failed, excuses)
			assert.LessOrEqual(t, failed, c.mostFailed*float64(*schedules))
			assert.Greater(t, moved, 0.02*float64(*schedules), "too few answers were moved")
		})
	}
}

func TestAHealthySiteRefusesNoKeyEvenAsItStarts(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(seed, []int{1, 2, 3, 20}[seed%4], 0, []float64{0, 1000}[seed/4%2])
		for _, c := range w.play() {
			assert.Zero(t, c.refusals, "seed %d", seed)
			assert.Len(t, c.text, w.length, "seed %d", seed)
		}
	}
}

// answersAround counts a key's answers, from before every registrar crashes and from a while after.
func answersAround(seed uint64, routersToo bool, keeps float64) int {
	w := newWorld(seed, 1+int(seed%4), 0, 1000)
	w.forgets, w.keeps = true, keeps
	first := w.play()
	for _, g := range slices.Concat(w.gates, w.arbiters) {
		w.killGate(g, 1)
	}
	for _, r := range w.routers {
		if routersToo {
			w.kill(&r.process, 1, r.start)
		}
	}
	return len(w.answers(append(first, w.play()...)))
}

func TestRoutersRemindGatesThatHaveAllCrashed(t *testing.T) {
	for seed := range uint64(40) {
		assert.Equal(t, 1, answersAround(seed, false, 0), "seed %d", seed)
	}
}

func TestRoutersRemindGatesThatHaveReplacedAllOthers(t *testing.T) {
	for seed := range uint64(40) {
		count := 1 + int(seed%4)
		w := newWorld(seed, count, count, 1000)
		w.forgets, w.keeps = true, 0
		first := w.play()
		for _, g := range w.gates[:count] {
			w.killGate(g, 1000)
			w.publish(w.roster.Leave(g.name.Name))
		}
		for _, g := range w.gates[count:] {
			w.publish(w.roster.Join(g.declared))
		}
		for untilS := w.nowS + 6; w.nowS < untilS; { // every router has the roster by then
			w.step()
		}
		assert.Len(t, w.answers(append(first, w.play()...)), 1, "seed %d", seed)
	}
}

func TestAKeyHasOneAnswerAfterEveryNodeThatKnewItCrashes(t *testing.T) {
	for seed := range uint64(40) {
		assert.Equal(t, 1, answersAround(seed, true, 1), "seed %d", seed)
	}
}

// This world's roster has no origins, as if the controllers had lost it too.
func TestAKeyHasOneAnswerAfterEveryNodeThatKnewItLosesItsDisk(t *testing.T) {
	knownbug.Expect(t, "K10", func(t knownbug.T) { assert.Equal(t, 1, answersAround(2, true, 0)) })
}

func TestEveryClientOfAKeyGetsItsAnswerThroughALongSplit(t *testing.T) {
	failed := 0
	for seed := range uint64(40) {
		w := newWorld(seed, 5, 0, 1000)
		w.length = 200
		w.after(6, func() {
			if latest := w.latest(); latest != nil {
				w.strike("split", []*gate{latest.gate})
			}
		})
		for _, c := range w.play() {
			if len(c.text) < w.length {
				failed++
			}
		}
	}
	knownbug.Expect(t, "K4", func(t knownbug.T) { assert.Zero(t, failed) })
}
