package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// pair is two clients of a key at two routers, and the gate of its run.
type pair struct {
	*world
	first, second *client
	serving       *gate
}

// secondClients are the ways in which a key's second client may come.
var secondClients = map[string]func(first, second *client){
	"new":       func(_, _ *client) {},
	"repeating": func(_, second *client) { second.inDoubt = true },
	"resuming": func(first, second *client) {
		second.text, second.handle, second.lastS = first.text, first.handle, first.nowS
	},
}

// eachPair strikes in the middle of an answer, and requires that both clients get the same whole one.
func eachPair(t *testing.T, strike func(pair), check func(pair) bool) {
	t.Helper()
	for name, prepare := range secondClients {
		tried := 0
		for seed := range uint64(80) {
			p := pair{world: newWorld(seed, 4)}
			p.length, p.first = 200, p.addClient(0, seed&1 != 0)
			p.pass(1)
			p.second = p.addClient(0, seed&2 != 0)
			prepare(p.first, p.second)
			p.pass(3 + float64(seed%5))
			if p.first.current.router == p.second.current.router {
				continue
			}
			if p.first.current.source == nil { // the one that streams is called the first
				p.first, p.second = p.second, p.first
			}
			require.Nil(t, p.second.current.source, "%s: both stream: %v", name, story{seed, p.world})
			tried, p.serving = tried+1, p.gate(p.first.current.sourceAt)
			strike(p)
			p.play(100)
			require.Empty(t, p.breaches, story{seed, p.world})
			require.True(t, p.first.completed() && p.second.completed() && check(p), "%s: %v", name, story{seed, p.world})
			require.Equal(t, p.first.text, p.second.text)
		}
		require.Greater(t, tried, 30)
	}
}

func (p pair) ranOnce() bool { return p.started() == 1 }
func (p pair) onTime() bool  { return p.first.gapS < fleet.RecoveryGapS }

func TestALinkThatIsRejectedSplitsNoAnswer(t *testing.T) {
	reject := nodeFaults[linkIsRejected].strike
	eachPair(t, func(p pair) { reject(p.world, p.serving, p.second.current.router, 8) }, pair.ranOnce)
	eachPair(t, func(p pair) { reject(p.world, p.serving, p.first.current.router, 8) }, pair.onTime)
}

func TestALinkThatStallsSplitsNoAnswer(t *testing.T) {
	cut := nodeFaults[linkIsCut].strike
	eachPair(t, func(p pair) { cut(p.world, p.serving, p.second.current.router, 3) }, pair.ranOnce)
	eachPair(t, func(p pair) { cut(p.world, p.serving, p.first.current.router, 3) }, pair.onTime)
}

func TestAnAnswerMovesInTimeThoughAnotherClientsRouterFreezesWithItsGate(t *testing.T) {
	eachPair(t, func(p pair) {
		p.pause(&p.serving.process, 1000)
		p.pause(&p.second.current.router.process, 1000)
	}, pair.onTime)
}

// The first client's Move lands just after the second has found the run with no reader.
func TestASecondClientStreamsNothingOfARunThatIsMovedAsItTakesOver(t *testing.T) {
	s, own := newSite(3, 1), wire.Try{Call: 2, Number: 1}
	recordOf := func(run wire.RunID, by wire.Try) keytable.Result {
		return keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: run, Turn: 1, By: by, Place: wire.PlaceOf(reach.Gate{Name: "gate-1"})}}
	}
	r := s.begin(attempt.Spec{Key: wire.Key{1}, Try: own, Repeated: true})
	r.Consulted(s.nowS, recordOf(7, wire.Try{Call: 1, Number: 1}))
	r.Attached(s.nowS, wire.Attached{Fate: wire.Joined, Model: big})
	require.Equal(t, []any{consulting, keytable.Renew}, []any{r.State, r.Op.Verb})
	r.Consulted(s.nowS, recordOf(7, own))
	require.Equal(t, pausing, r.State)
	s.nowS += r.Wait.LeastS
	r.Woke(s.nowS)
	r.Consulted(s.nowS, recordOf(8, wire.Try{Call: 1, Number: 2}))
	require.Equal(t, []any{attaching, wire.RunID(8), true}, []any{r.State, r.Attach.Run, r.Attach.Yields})
}

func TestAClientWithNoTextThatReconnectsLeavesTimeForAMoveOnlyOnce(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: wire.Key{1}})
	s.reply(r, fleet.Admitted)
	record := keytable.Record{Run: 77, Turn: 1, Place: wire.PlaceOf(reach.Gate{Name: "gate-1"})}
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Held, Record: record})
	leftS := 0.0
	for steps := 0; r.State != streaming; steps++ {
		require.Less(t, steps, 10)
		switch r.State {
		case attaching:
			leftS += r.Attach.GraceS
			r.Attached(s.nowS, wire.Attached{Fate: wire.Joined, Model: big})
		case pausing:
			leftS += r.Wait.LeastS
			r.Woke(s.nowS)
		default:
			record.By = r.Try
			r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: record})
		}
	}
	require.InDelta(t, 0.1, leftS, 1e-9)
}

// Each in turn finds the dead run with no reader, joins it, and is told of its failure.
func TestTwoClientsThatWaitForRoomCountTheirRunsFailureOnce(t *testing.T) {
	for name, c := range map[string]struct {
		refusal   fleet.Refusal
		forS      float64
		want      wire.Outcome
		unstarted bool
	}{
		"the pool is full":            {fleet.RefusedBatch, 60, wire.Completed, false},
		"its engines restart":         {fleet.RefusedDown, 15, wire.Completed, false},
		"its engines are dead":        {fleet.RefusedDown, 1000, wire.Interrupted, false},
		"the last run met a dead one": {fleet.RefusedDown, 1000, wire.Interrupted, true},
	} {
		for seed := range uint64(12) {
			w := newWorld(seed, 3)
			w.length = 200
			first, second := w.addClient(0, seed&1 != 0), w.addClient(0.3, seed&2 != 0)
			w.pass(1)
			tries := []*call{first.current, second.current}
			w.refusal, w.noRoomUntilS, w.unstarted = c.refusal, w.nowS+c.forS, c.unstarted
			w.schedule(0, 0, nodeFaults[0])
			w.play(90)
			require.Empty(t, w.breaches)
			for _, try := range tries {
				require.Equal(t, []any{ended, c.want}, []any{try.State, try.End.Outcome}, "%s, seed %d: %s", name, seed, try.End.Message)
			}
		}
	}
}

func TestAClientThatTakesOverADeadRunAtAPeerAgainCountsItsFailureOnce(t *testing.T) {
	s := newSender()
	s.sendAway(0)
	spec := anywhere
	spec.Key, spec.Try, spec.Repeated = wire.Key{1}, wire.Try{Call: 2, Number: 1}, true
	r := s.begin(spec)
	record := keytable.Record{Run: 7, Turn: 1, Place: "@east-1 gate"}
	for steps, joins, other := 0, 0, uint32(1); joins < 4; steps++ {
		require.Less(t, steps, 200)
		switch r.State {
		case consulting:
			if r.Op.Verb == keytable.Renew {
				record.By = r.Try
			}
			r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: record})
		case forwarding:
			r.Forwarded(s.nowS, wire.Verdict{Fate: wire.Joined, Model: big})
		case streaming:
			require.Equal(t, min(joins, 1), r.Forward.Harm.Strikes)
			joins, other = joins+1, other+1
			record.By = wire.Try{Call: 1, Number: other}
			r.PeerEnded(s.nowS, wire.End{Outcome: wire.Interrupted, Harm: wire.Harm{Strikes: r.Forward.Harm.Strikes + 1}}, event.Progress{})
		case proposing:
			s.reply(r, fleet.RefusedBatch)
		default:
			require.Equal(t, pausing, r.State, r.End.Message)
			s.nowS += r.Wait.LeastS
			r.Woke(s.nowS)
		}
	}
}

// A router that hears no gate sends the first client on, which so shows no sign of itself.
func TestASecondClientLeavesTheAnswerToTheFirstWhileEveryGateIsSilent(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(seed, 3)
		w.length = 200
		first, second := w.addClient(0, true), w.addClient(0.3, false)
		w.pass(1)
		for _, g := range w.gates {
			w.pause(&g.process, 14)
		}
		w.play(100)
		require.Empty(t, w.breaches)
		require.True(t, first.completed() && second.completed(), "seed %d: %+v", seed, first.end)
	}
}

func TestAWaitingClientWithTextLeavesTheAnswerToItsHolderWhileEveryGateIsSilent(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(seed, 3)
		w.length = 400
		first := w.addClient(0, false)
		w.pass(1)
		holder := w.addClient(0, true)
		secondClients["resuming"](first, holder)
		w.pass(5)
		for _, g := range w.gates {
			w.pause(&g.process, 9)
		}
		w.play(100)
		require.Empty(t, w.breaches)
		require.True(t, first.completed() && holder.completed(), "seed %d: %+v", seed, holder.end)
	}
}

// Neither client names its tries, so the first cannot tell its successor from itself under another name.
func TestAClientThatReturnsAsItsPeerFallsSilentLetsItsSuccessorMoveFirst(t *testing.T) {
	s := newSender()
	r := &request{Spec: anywhere}
	r.Class, r.Key, r.Repeated, r.WaitedS = &fleet.DefaultClasses()[0], wire.Key{1}, true, 1.2
	r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5})
	record := keytable.Record{Run: 7, Turn: 1, By: wire.Try{Number: 77}, Place: "@east-1 gate"}
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: record})
	require.Equal(t, forwarding, r.State)
	r.Unanswered(s.nowS+r.Wait.MostS, reach.NoReply)
	require.NotEqual(t, ended, r.State)
	require.Equal(t, pausing, r.State)
}

// With no WaitedS, it cannot tell whether the holder came before or after its own last token.
func TestAClientThatDoesNotSayWhenItLeftLetsItsSuccessorMoveFirst(t *testing.T) {
	s := newSite(3, 1)
	r := &request{Spec: attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}}}
	r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5})
	record := keytable.Record{Run: 7, Turn: 1, By: wire.Try{Number: 77}, AgeS: 2, Place: wire.PlaceOf(reach.Gate{Name: "gate-1"})}
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: record})
	r.Attached(s.nowS, wire.Attached{Fate: wire.Lost})
	require.NotEqual(t, ended, r.State)
	knownbug.Expect(t, "X9311", func(t knownbug.T) { require.Equal(t, pausing, r.State) })
}

// runLosses strike the gate of a run, which may stand for a peer.
var runLosses = map[string]func(*world, *gate){
	"it dies":    func(_ *world, g *gate) { g.kill() },
	"it freezes": func(w *world, g *gate) { w.pause(&g.process, 1000) },
	"every gate restarts": func(w *world, _ *gate) {
		for _, g := range w.gates {
			nodeFaults[gateRestarts].strike(w, g, nil, 4)
		}
	},
}

// hangUp returns the gate whose run the client was reading.
func (c *client) hangUp() *gate {
	serving := c.gate(c.current.sourceAt)
	c.current = nil
	return serving
}

func TestAClientThatReturnsAsItsRunIsLostFailsNoSuccessor(t *testing.T) {
	for name, lose := range runLosses {
		for seed := range uint64(48) {
			w := newWorld(seed, 3)
			if seed&1 != 0 {
				w.withPeers()
			}
			w.length = 200
			first := w.addClient(0, false)
			w.pass(2)
			serving, second := first.hangUp(), w.addClient(0, false)
			w.pass(0.8 * float64(1+seed%3))
			lose(w, serving)
			first.inDoubt = seed&2 != 0
			first.send()
			w.play(100)
			require.Empty(t, w.breaches, story{seed, w})
			require.True(t, first.completed() && second.completed(), "%s: %v", name, story{seed, w})
			require.Equal(t, first.text, second.text)
		}
	}
}

// Its first resume left another name in the record, which its second may take for a successor's.
func TestALoneClientThatResumesAgainAsItsGateDiesKeepsTheRecoveryGap(t *testing.T) {
	for seed := range uint64(48) {
		w := newWorld(seed, 3)
		w.length = 400
		lone := w.addClient(0, false)
		lone.inDoubt, lone.hidesWait = seed&1 != 0, seed&2 != 0
		w.pass(2)
		lone.hangUp()
		lone.send()
		w.pass(0.5 + float64(seed%5))
		lone.hangUp().kill()
		lone.send()
		w.play(100)
		require.True(t, lone.completed(), story{seed, w})
		require.Less(t, lone.gapS, fleet.RecoveryGapS, story{seed, w})
	}
}
