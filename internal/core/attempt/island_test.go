package attempt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// freezeMost stops three gates of five for good, with the one that has the key's run.
func (w *world) freezeMost() {
	at := slices.IndexFunc(w.gates, func(g *gate) bool { return len(g.kept) > 0 })
	for next := range 3 {
		w.pause(&w.gates[(max(at, 0)+next)%len(w.gates)].process, 1000)
	}
}

func TestAPlainClientsKeyedAnswerMovesWhenMostMachinesFreeze(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, 5)
		w.length = 200
		c := w.addClient(0, false)
		w.after(1, w.freezeMost)
		if seed%2 == 0 { // most controllers were in the same rack
			w.schedule(1, 60, tableFaults[0])
		}
		end, _ := w.once(c)
		require.Equal(t, wire.Completed, end.Outcome, story{seed, w})
	}
}

func TestASecondClientWaitsAtARouterThatReachesEveryLivingGate(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 5)
		w.length = 200
		w.freezeMost()
		w.pass(15)
		w.addClient(0, false)
		end, _ := w.once(w.addClient(1, seed%2 == 0))
		require.Equal(t, wire.Completed, end.Outcome, story{seed, w})
	}
}

// The router sees what it would if it were cut off itself.
func TestAPlainKeyedAnswerOutlastsAShortSilenceOfEveryGateAndController(t *testing.T) {
	w := newWorld(1, 5)
	w.length = 200
	c := w.addClient(0, false)
	w.pass(1)
	w.schedule(0, 5, tableFaults[0])
	for _, g := range w.gates {
		w.pause(&g.process, 5)
	}
	end, _ := w.once(c)
	require.Contains(t, []wire.Outcome{wire.Completed, wire.Interrupted}, end.Outcome)
	knownbug.Expect(t, "X7611", func(t knownbug.T) { require.Equal(t, wire.Completed, end.Outcome) })
}

func TestAPlainClientWaitsOutAFreezeOfEveryMachineThatTheControllersSeeToo(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 5)
		w.length = 200
		c := w.addClient(0, false)
		w.pass(1)
		for _, g := range w.gates {
			w.pause(&g.process, 10)
		}
		end, _ := w.once(c)
		require.Equal(t, wire.Completed, end.Outcome, story{seed, w})
	}
}

func TestARouterThatStaysCutOffLetsGoOfAClientThatCannotResume(t *testing.T) {
	w := newWorld(1, 3)
	w.length = 200
	c := w.addClient(0, false)
	w.pass(1)
	first, cutS := c.current, w.nowS
	first.machine.NeverResumes = true
	w.schedule(0, 1000, tableFaults[0])
	for _, g := range w.gates {
		g.cutOff[first.router]++
	}
	for first.State != ended && w.nowS < cutS+60 {
		w.step()
	}
	require.Equal(t, wire.Interrupted, first.End.Outcome)
	require.InDelta(t, 22, w.nowS-cutS, 2)
}

// A controller that has just started has the gates at work until it has missed them.
func TestAPlainKeyedAnswerOutlastsAnOutageFromWhichAControllerIsBackFirst(t *testing.T) {
	for outageS, want := range map[float64]wire.Outcome{4: wire.Completed, 30: wire.Interrupted} {
		w := newWorld(1, 3)
		w.length = 200
		c := w.addClient(0, false)
		w.pass(1)
		w.schedule(0, 3, tableFaults[0])
		for _, r := range w.routers {
			r.LinkClosed(w.nowS)
			for _, g := range w.gates {
				g.kill()
				g.dead, g.startedS = false, w.nowS
				g.rejects[r]++
				w.after(outageS, func() { g.rejects[r]-- })
			}
		}
		end, tookS := w.once(c)
		require.Equal(t, want, end.Outcome, story{1, w})
		if want == wire.Interrupted {
			require.Less(t, tookS, 7.0)
		}
	}
}
