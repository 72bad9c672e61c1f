package attempt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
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
		require.Equal(t, attempt.Completed, end.Outcome, story{seed, w})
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
		require.Equal(t, attempt.Completed, end.Outcome, story{seed, w})
	}
}

func TestARouterKnowsWhetherTheTableMayHaveServedOthersWithoutIt(t *testing.T) {
	for name, c := range map[string]struct{ gatesLost, plansStop, missed bool }{
		"the controllers have stopped":      {plansStop: true},
		"it is cut off from all":            {gatesLost: true, plansStop: true, missed: true},
		"it is cut off from the table only": {missed: true},
	} {
		w := newWorld(1, 3)
		w.pass(1)
		heardS, r := w.nowS, w.routers[0]
		for _, g := range w.gates {
			if c.gatesLost {
				g.cutOff[r]++
			}
		}
		if c.plansStop {
			w.outages++
		}
		w.pass(5)
		require.Equal(t, c.missed, r.MayMissAnswers(heardS), name)
	}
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
		require.Equal(t, attempt.Completed, end.Outcome, story{seed, w})
	}
}
