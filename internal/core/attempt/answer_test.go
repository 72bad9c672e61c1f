package attempt_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// story is the end of a world's trace, for a test that has failed.
type story struct {
	seed  uint64
	world *world
}

func (s story) String() string {
	trace := slices.CompactFunc(slices.Clone(s.world.trace), func(a, b string) bool { return a[strings.IndexByte(a, ' '):] == b[strings.IndexByte(b, ' '):] })
	return fmt.Sprintf("seed %d:\n%s", s.seed, strings.Join(trace[max(len(trace)-60, 0):], "\n"))
}

// storm returns a world with up to four clients and six faults of any kind, whose table loses, delays and repeats messages.
func storm(seed uint64) *world {
	w := newWorld(seed, 1+int(seed%5))
	w.lossShare = []float64{0, 0.05, 0.25}[w.random.IntN(3)]
	for range 1 + w.random.IntN(4) {
		w.addClient(float64(w.random.IntN(3))*5*w.random.Float64(), w.random.IntN(2) == 0)
	}
	faults := slices.Concat(nodeFaults, tableFaults)
	if seed%16 == 0 {
		faults = append(faults, wipeTable, wipeTable)
	}
	for range w.random.IntN(7) {
		w.schedule(8*w.random.Float64(), longestFaultS*w.random.Float64()*w.random.Float64(), faults[w.random.IntN(len(faults))])
	}
	return w
}

func TestAKeyHasOneAnswerAndEveryClientEnds(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(4000) {
		w := storm(seed)
		w.play(400)
		require.Empty(t, w.breaches, story{seed, w})
		for _, c := range w.clients {
			require.NotNil(t, c.end, story{seed, w})
			require.True(t, c.completed() || len(w.clients) > 1 || c.try.Call == 0, "a lone client that names its tries never fails: %v", story{seed, w})
			seen[fmt.Sprint("completed ", c.completed())]++
		}
		for path, count := range w.seen {
			seen[path] += count
		}
	}
	for _, fate := range []wire.Fate{wire.Joined, wire.Void, wire.Diverged, wire.Lost, wire.Held} {
		assert.Positive(t, seen[fmt.Sprint("fate ", fate)], "fate %d", fate)
	}
	for verb, outcomes := range map[keytable.Verb][]keytable.Outcome{
		keytable.Claim: {keytable.Done, keytable.Held, keytable.Closed}, keytable.Move: {keytable.Done, keytable.Held},
		keytable.Finish: {keytable.Done, keytable.Held}, keytable.Release: {keytable.Done}, keytable.Relocate: {keytable.Done},
	} {
		for _, outcome := range outcomes {
			assert.Positive(t, seen[fmt.Sprint("verb ", verb, " ", outcome)], "verb %d, %v", verb, outcome)
		}
	}
	assert.Greater(t, seen["completed true"], 10*seen["completed false"])
}

func TestTheSimulationFindsASecondAnswerIfTheTableBreaksARule(t *testing.T) {
	for name, tamper := range map[string]func(*world, *keytable.Op, *keytable.Result){
		"any run may finish": func(_ *world, op *keytable.Op, result *keytable.Result) {
			if op.Verb == keytable.Finish && result.Outcome == keytable.Held {
				result.Outcome, result.Record.Run = keytable.Done, op.Run
			}
		},
		"a blank table opens at once": func(w *world, _ *keytable.Op, _ *keytable.Result) { w.table.Open() },
	} {
		found := false
		for seed := uint64(0); seed < 4000 && !found; seed++ {
			w := storm(seed)
			w.tamper = func(op *keytable.Op, result *keytable.Result) { tamper(w, op, result) }
			w.play(400)
			found = slices.Contains(w.breaches, "a key has one answer")
		}
		assert.True(t, found, name)
	}
}

func TestAPrivateKeyGetsItsAnswerThroughAnyFaultsWithNoTable(t *testing.T) {
	for seed := range uint64(1000) {
		w := newWorld(seed, 1+int(seed%5))
		w.key, w.outages = w.key.WithPrivate(true), int(seed%2)
		c := w.addClient(0, true)
		for range w.random.IntN(5) {
			w.schedule(5*w.random.Float64(), longestFaultS*w.random.Float64(), nodeFaults[w.random.IntN(len(nodeFaults))])
		}
		w.play(400)
		require.Empty(t, w.breaches, story{seed, w})
		require.True(t, c.completed(), story{seed, w})
	}
}

func (w *world) started() (runs int) {
	for _, run := range w.runs {
		if run.started {
			runs++
		}
	}
	return runs
}

// The fault comes while the answer runs, and lasts for longer than any wait.
func TestOneFaultOfANodeFailsNoClientOfAKey(t *testing.T) {
	for _, f := range nodeFaults {
		for seed := range uint64(200) {
			w := newWorld(seed, 4)
			w.length = 100
			first := w.addClient(0, seed%2 == 0)
			w.addClient(0.2+6*w.random.Float64(), seed%4 < 2)
			w.addClient(0.2+w.random.Float64(), seed%8 < 4)
			w.schedule(0.5+4*w.random.Float64(), longestFaultS, f)
			w.play(100)
			require.Empty(t, w.breaches, story{seed, w})
			for _, c := range w.clients {
				require.True(t, c.completed(), "%s: %v", f.name, story{seed, w})
			}
			// An answer that another client has had cannot move, so the first then waits for its gate.
			overtaken := slices.ContainsFunc(w.clients, func(c *client) bool { return c.endS < first.endS-1 })
			require.True(t, first.gapS < fleet.RecoveryGapS || overtaken, "%s: %v", f.name, story{seed, w})
			require.LessOrEqual(t, w.started(), 2, "%s: %v", f.name, story{seed, w})
		}
	}
}

func TestClientsThatComeTogetherShareOneRunAndOnlyOneStreamsIt(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(seed, 1+int(seed%5))
		for range 4 {
			w.addClient(0.01*w.random.Float64(), seed%2 == 0)
		}
		w.play(100)
		streamed := 0
		for _, c := range w.clients {
			require.True(t, c.completed() && c.refusals == 0, story{seed, w})
			if c.firstS < c.endS {
				streamed++
			}
		}
		require.Equal(t, []int{1, 1}, []int{w.started(), streamed}, story{seed, w})
	}
}

// leave ends a client and its router without a word.
func (c *client) leave() {
	nodeFaults[routerRestarts].strike(c.world, nil, c.current.router, 1)
	c.current, c.end = nil, &wire.End{Outcome: wire.Cancelled}
}

func TestASecondClientTakesOverFromOneThatHasGone(t *testing.T) {
	for name, c := range map[string]struct {
		gateDies      bool
		leastS, mostS float64
		runs          int
	}{
		"the run goes on": {leastS: 1.5, mostS: 4, runs: 1},
		"the run is lost": {gateDies: true, leastS: 9, mostS: 12, runs: 2},
	} {
		for seed := range uint64(20) {
			w := newWorld(seed, 3)
			w.length = 200
			first, second := w.addClient(0, true), w.addClient(0.5, true)
			first.readEveryS = 0.05
			w.pass(2)
			if second.current.router == first.current.router {
				continue
			}
			first.leave()
			if c.gateDies {
				w.schedule(0, 100, nodeFaults[gateRestarts])
			}
			leftS := w.nowS
			w.play(100)
			require.True(t, second.completed(), "%s: %v", name, story{seed, w})
			require.InDelta(t, (c.leastS+c.mostS)/2, second.firstS-leftS, (c.mostS-c.leastS)/2, "%s: %v", name, story{seed, w})
			require.Equal(t, c.runs, w.started(), name)
		}
	}
}

// splitAfterAbsence reports whether both clients get their answer, if the second begins to stream while the first is away, and a link is then cut.
func splitAfterAbsence(t *testing.T, seed uint64, awayS float64, firstNames, secondNames bool, vary ...func(*world)) bool {
	t.Helper()
	w := newWorld(seed, 3)
	w.length = 200
	first := w.addClient(0, firstNames)
	w.addClient(0.5, secondNames)
	for _, change := range vary {
		change(w)
	}
	w.pass(1)
	first.current = nil
	w.after(awayS, first.send)
	w.schedule(6, longestFaultS, nodeFaults[linkIsCut])
	w.play(100)
	require.Empty(t, w.breaches, story{seed, w})
	return !slices.ContainsFunc(w.clients, func(c *client) bool { return !c.completed() })
}

func TestEveryClientOfAKeyGetsItsAnswerThroughALongSplit(t *testing.T) {
	for seed := range uint64(20) {
		for names := range 4 {
			assert.True(t, splitAfterAbsence(t, seed, 4, names&1 != 0, names&2 != 0), "seed %d, names %b", seed, names)
		}
	}
}

// Neither client names its tries, so the second looks like the first one's retry.
func TestTwoPlainClientsOfAKeyGetItsAnswerThroughTwoFaults(t *testing.T) {
	for seed := range uint64(20) {
		assert.True(t, splitAfterAbsence(t, seed, 1.5, false, false), "seed %d", seed)
		assert.True(t, splitAfterAbsence(t, seed, 1.5, false, false, func(w *world) { w.withPeers() }), "at a peer, seed %d", seed)
	}
}

func hideAbsence(w *world) { w.clients[0].hidesWait = true }

func TestAClientThatHidesItsAbsenceDoesNotStreamBesideItsSuccessor(t *testing.T) {
	for seed := range uint64(20) {
		for names := range 4 {
			assert.True(t, splitAfterAbsence(t, seed, 4, names&1 != 0, names&2 != 0, hideAbsence), "seed %d, names %b", seed, names)
		}
		assert.True(t, splitAfterAbsence(t, seed, 4.9, true, true, hideAbsence, cutOthersOff), "back at a router that is cut off, seed %d", seed)
	}
}

// cutOthersOff leaves only the second client's router with a link to the first run, before the first client is back.
func cutOthersOff(w *world) {
	w.after(4.5, func() {
		second := w.clients[1].current
		for _, r := range w.routers {
			if r != second.router {
				nodeFaults[linkIsCut].strike(w, w.gate(second.Source.Gate), r, longestFaultS)
			}
		}
	})
}

// A link fails just as the answer changes hands, so the client with less text is the one that moves it.
func TestALinkThatFailsAsAnAnswerChangesHandsFailsNoClient(t *testing.T) {
	failed := 0
	for seed := range uint64(100) {
		if !splitAfterAbsence(t, seed, 4, true, true, cutOthersOff) || !splitAfterAbsence(t, seed, 4.9, true, true, hideAbsence, cutOthersOff) {
			failed++
		}
		if !splitAfterAbsence(t, seed, 4.9, false, false, hideAbsence, cutOthersOff) {
			failed++
		}
	}
	assert.Zero(t, failed)
}
