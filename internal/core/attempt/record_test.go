package attempt_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// answered returns a world whose key has just had its answer, with that answer's client and gate.
func answered(t *testing.T) (*world, *client, *gate) {
	t.Helper()
	w := newWorld(1, 4)
	first := w.addClient(0, true)
	w.play(100)
	require.True(t, first.completed())
	w.pass(0.5)
	return w, first, w.gates[slices.IndexFunc(w.gates, func(g *gate) bool { return g.kept[first.text[0]] != nil })]
}

// once plays one try of a client, and returns how it ended and how long it took.
func (w *world) once(c *client) (end wire.End, tookS float64) {
	for c.current == nil {
		w.step()
	}
	try := c.current
	for try.State != ended {
		w.step()
	}
	return try.End, w.nowS - try.Status().ArrivedS
}

func TestARepeatWaitsForTheSilentGateOfAFinishedAnswerAndNeverRunsAnew(t *testing.T) {
	w, first, g := answered(t)
	w.pause(&g.process, 20)
	repeat := w.addClient(0, false)
	end, tookS := w.once(repeat)
	assert.Equal(t, wire.Completed, end.Outcome)
	assert.InDelta(t, 20, tookS, 2)
	assert.Equal(t, first.text, repeat.text)
}

func TestWhatARepeatIsToldOfAnAnswerWhoseGateIsAway(t *testing.T) {
	everyRouter := func(w *world, rule map[*router]int) {
		for _, r := range w.routers {
			rule[r]++
		}
	}
	for name, c := range map[string]struct {
		away       func(*world, *gate)
		namesTries bool
		outcome    wire.Outcome
		tookS      float64
	}{
		"it has restarted":                    {func(w *world, g *gate) { g.kill(); g.dead, g.startedS = false, w.nowS }, false, wire.Failed, wire.TakeOverS},
		"it has left":                         {func(w *world, g *gate) { g.kill(); w.publish(w.roster.Leave(g.name.Name)); w.pass(6) }, false, wire.Failed, wire.TakeOverS - 6},
		"it is dead":                          {(*world).endGate, false, wire.Failed, 10},
		"it only refuses connections":         {func(_ *world, g *gate) { g.kill() }, false, wire.Failed, 30},
		"it is frozen":                        {func(w *world, g *gate) { w.pause(&g.process, 100) }, false, wire.Failed, 30},
		"only the controllers hear it":        {func(w *world, g *gate) { everyRouter(w, g.cutOff) }, false, wire.Interrupted, 30},
		"a firewall rejects every router":     {func(w *world, g *gate) { everyRouter(w, g.rejects) }, false, wire.Interrupted, 30},
		"the client could try another router": {func(w *world, g *gate) { everyRouter(w, g.cutOff) }, true, wire.Interrupted, 1},
	} {
		w, _, g := answered(t)
		c.away(w, g)
		end, tookS := w.once(w.addClient(0, c.namesTries))
		assert.Equal(t, c.outcome, end.Outcome, name)
		assert.InDelta(t, c.tookS, tookS, 2, name)
		assert.Equal(t, 1, w.started(), name)
	}
}

// endGate kills a gate, whose host then closes its links in order.
func (w *world) endGate(g *gate) {
	g.kill()
	for _, r := range w.routers {
		r.LinkClosed(w.nowS)
	}
}

func TestARepeatWaitsForAGateWhoseLinksAreAllReset(t *testing.T) {
	w, first, g := answered(t)
	w.pass(wire.TakeOverS)
	g.dead = true // it keeps its texts
	w.after(20, func() { g.dead = false })
	repeat := w.addClient(0, false)
	end, _ := w.once(repeat)
	assert.Equal(t, wire.Completed, end.Outcome, end.Message)
	assert.Equal(t, first.text, repeat.text)
}

func TestASecondClientWaitsForTheFirstToHaveALostAnswerMadeAgain(t *testing.T) {
	w, first, g := answered(t)
	g.kill()
	g.dead, g.startedS = false, w.nowS
	second := w.addClient(0, false)
	first.text, first.end, first.inDoubt = first.text[:5], nil, true // the end never reached it
	w.after(1.5, first.send)
	w.play(100)
	require.True(t, first.completed() && second.completed(), story{1, w})
	assert.Equal(t, first.text, second.text)
	assert.Empty(t, w.breaches)
}

func TestARepeatIsToldAtOnceOfALostTextThatNoClientCanHaveMadeAgain(t *testing.T) {
	w, _, g := answered(t)
	w.once(w.addClient(0, true))
	g.kill()
	g.dead, g.startedS = false, w.nowS
	end, tookS := w.once(w.addClient(0, false))
	assert.Equal(t, wire.Failed, end.Outcome)
	assert.Less(t, tookS, 2.0)
}

func TestARouterDoesNotCountItsOwnOutageAgainstAnAnswersGate(t *testing.T) {
	w, _, kept := answered(t)
	for _, g := range w.gates {
		w.pause(&g.process, map[bool]float64{true: 50, false: 40}[g == kept])
	}
	w.pass(42)
	end, _ := w.once(w.addClient(0, false))
	assert.Equal(t, wire.Interrupted, end.Outcome)
}

func TestOnlyItsOwnClientGetsALostAnswerMadeAgain(t *testing.T) {
	for _, readByAnother := range []bool{false, true} {
		w, first, g := answered(t)
		if readByAnother {
			w.once(w.addClient(0, true))
		}
		g.kill()
		first.text, first.end, first.inDoubt = first.text[:5], nil, true // the end never reached it
		first.send()
		w.play(100)
		assert.Equal(t, !readByAnother, first.completed())
		assert.Empty(t, w.breaches)
	}
}

func TestAKeyIsFreeForAnyBodyOnceItsAnswerHasExpiredHoweverOftenItWasRepeated(t *testing.T) {
	w, first, _ := answered(t)
	w.pass(keytable.KeepS - 3)
	late := w.addClient(0, false)
	w.once(late)
	assert.Equal(t, first.text, late.text)
	other := w.addClient(0, false)
	other.digest = 1
	end, _ := w.once(other)
	assert.Equal(t, wire.KeyReused, end.Outcome)

	w.pass(5)
	other = w.addClient(0, false)
	other.digest = 1
	end, _ = w.once(other)
	assert.Equal(t, wire.Completed, end.Outcome)
	assert.Equal(t, 2, w.started())
}

func TestAnAnswerOutlivesEveryGateThatStops(t *testing.T) {
	w, first, _ := answered(t)
	for at := range 8 {
		w.addGate()
		w.stop(w.gates[at])
		w.pass(6)
	}
	repeat := w.addClient(0, false)
	w.once(repeat)
	assert.Equal(t, first.text, repeat.text)
}

func TestWithNoQuorumANewKeyIsRefusedBeforeAnyWork(t *testing.T) {
	w := newWorld(1, 3)
	w.routers, w.outages = w.routers[:1], 1
	c := w.addClient(0, false)
	for range 3 {
		end, tookS := w.once(c)
		assert.Equal(t, wire.Unavailable, end.Outcome)
		assert.Less(t, tookS, 1.0)
	}
	assert.Zero(t, w.started())
	assert.Len(t, w.runs, 1, "only the first try kept room from others")
	assert.Contains(t, w.routers[0].Keys.Trouble(w.nowS), "does not answer")

	w.outages = 0
	w.play(100)
	assert.True(t, c.completed())
	assert.Empty(t, w.routers[0].Keys.Trouble(w.nowS))
}

func TestWithNoQuorumARunningAnswerWaitsForItsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		namesTries bool
		outageS    float64
		outcome    wire.Outcome
		tookS      float64
	}{
		"the quorum returns":         {false, 15, wire.Completed, 16},
		"it returns after minutes":   {false, 400, wire.Completed, 401},
		"the client can ask another": {true, 100, wire.Interrupted, 5 + 3},
	} {
		w := newWorld(1, 3)
		w.length = 100
		client := w.addClient(0, c.namesTries)
		w.schedule(1, c.outageS, tableFaults[0])
		end, tookS := w.once(client)
		assert.Equal(t, c.outcome, end.Outcome, name)
		assert.InDelta(t, c.tookS, tookS, 1.5, name)
		assert.Greater(t, len(client.text), 90, "%s: it streams on meanwhile", name)
		assert.Equal(t, c.outcome == wire.Completed, len(client.text) == w.length, name)
	}
}

func TestAnAnswerWhoseRecordHasLapsedClaimsItsKeyAgainToEnd(t *testing.T) {
	w := newWorld(1, 3)
	w.length = int((keytable.LeaseS + 10) / tokenS) // and no renewal is sent
	first := w.addClient(0, false)
	w.play(300)
	repeat := w.addClient(0, false)
	w.play(100)
	assert.True(t, first.completed())
	assert.Equal(t, first.text, repeat.text)
	assert.Equal(t, 1, w.started())
}

func TestAKeyedAnswerWaitsAsForADeadPoolWhenTheLastGateLeaves(t *testing.T) {
	w := newWorld(1, 1)
	c := w.addClient(0, false)
	w.after(0.5, func() {
		w.gates[0].kill()
		w.publish(w.roster.Leave(w.gates[0].name.Name))
	})
	end, tookS := w.once(c)
	assert.Equal(t, wire.Interrupted, end.Outcome)
	assert.InDelta(t, 21, tookS, 1, end.Message)
}

func TestARefusalFreesAKeyThatItMayHaveClaimed(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: wire.Key{1}})
	s.reply(r, fleet.Admitted)
	claim := r.Op
	r.Consulted(s.nowS, keytable.Result{})
	farewell, due := r.Farewell()
	assert.True(t, r.End.Refused() && due)
	assert.Equal(t, keytable.Op{Verb: keytable.Release, Key: claim.Key, Run: claim.Run}, farewell)
}

func TestAPrivateKeyGoesOnFromItsTextUnlessItsHandleLeadsToItsRun(t *testing.T) {
	for name, c := range map[string]struct {
		handle   wire.Handle
		fate     wire.Fate
		recovery bool
	}{
		"it has none":                {},
		"it is of another site":      {handle: wire.NewHandle("elsewhere", 7)},
		"its gate knows no such run": {wire.NewHandle("gate-1", 7), wire.Void, false},
		"its gate has restarted":     {wire.NewHandle("gate-1", 7), wire.Lost, true},
	} {
		s := newSite(3, 1)
		r := &request{Spec: attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}.WithPrivate(true)}}
		r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5, Handle: c.handle})
		if c.fate != 0 {
			require.Equal(t, wire.Pointer{Gate: reach.Gate{Name: "gate-1"}, Run: 7}, r.Source, name)
			r.Attached(s.nowS, wire.Attached{Fate: c.fate})
		}
		require.Equal(t, proposing, r.State, name)
		assert.Equal(t, 5, r.Proposal.Generated, name)
		assert.Equal(t, c.recovery, r.Proposal.Recovery, "%s: only a run that may have been lost comes before new work", name)
	}
}

func TestAnAnswerWhoseRecordHasLapsedClaimsItsKeyAgainToMove(t *testing.T) {
	w := newWorld(1, 3)
	w.length = int((keytable.LeaseS + 10) / tokenS)
	c := w.addClient(0, false)
	w.schedule(keytable.LeaseS+5, 100, nodeFaults[gateRestarts])
	w.play(300)
	assert.True(t, c.completed())
	assert.Empty(t, w.breaches)
	assert.Equal(t, 1, w.seen[fmt.Sprint("verb ", keytable.Lookup, " ", keytable.Absent)])
	assert.Equal(t, 2, w.seen[fmt.Sprint("verb ", keytable.Claim, " ", keytable.Done)])
}

func TestAPlainRetryThatHasJoinedItsRunWaitsForTheQuorum(t *testing.T) {
	w := newWorld(1, 3)
	w.length = 200
	first := w.addClient(0, false)
	w.pass(1)
	first.leave()
	w.schedule(6, 30, tableFaults[0])
	end, _ := w.once(w.addClient(0.1, false))
	assert.Equal(t, wire.Completed, end.Outcome, end.Message)
	assert.Equal(t, 1, w.started())
}

func TestARepeatWithNoTextIsNotBoundToWeightsThatHaveBeenReplaced(t *testing.T) {
	for revision, want := range map[string]state{big.Revision: streaming, "replaced": proposing} {
		s := newSite(3, 1)
		r := s.begin(attempt.Spec{Key: wire.Key{1}, Repeated: true})
		record := keytable.Record{Run: 7, Turn: 1, Place: wire.PlaceOf(reach.Gate{Name: "gate-1"})}
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: record})
		r.Attached(s.nowS, wire.Attached{Fate: wire.Joined, Model: wire.Model{Pool: big.Pool, Name: big.Name, Revision: revision}})
		assert.Equal(t, want, r.State, revision)
	}
}

func TestAClientThatWaitedOutAKeysRecordGetsNoOtherAnswer(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, 3)
		w.length = 100
		first, second := w.addClient(0, false), w.addClient(0.5, false)
		w.pass(1)
		if second.current.router == first.current.router {
			continue
		}
		tableFaults[1].strike(w, nil, second.current.router, keytable.KeepS+15)
		w.play(300)
		require.True(t, first.completed())
		assert.Equal(t, wire.Failed, second.end.Outcome)
		assert.Equal(t, 1, w.started())
	}
}

func TestALoneClientThatResumesUnderAnotherNameIsNotKeptWaiting(t *testing.T) {
	for _, by := range []wire.Try{{Number: 77}, {Call: 5, Number: 1}} {
		s := newSite(3, 1)
		r := &request{Spec: attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}}}
		r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5})
		record := keytable.Record{Run: 7, Turn: 1, By: by, AgeS: 4, Place: wire.PlaceOf(reach.Gate{Name: "gate-1"})}
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: record})
		assert.False(t, r.Attach.Yields)
		r.Attached(s.nowS, wire.Attached{Fate: wire.Lost})
		assert.Equal(t, proposing, r.State)
	}
}

func TestARequestThatTheTableHasMadeLateIsNotToldThatTheSiteIsFull(t *testing.T) {
	s := newSite(3, 1)
	s.begin(attempt.Spec{Key: wire.Key{1}, Repeated: true}).Consulted(s.nowS, keytable.Result{})
	r := s.begin(attempt.Spec{Key: wire.Key{2}})
	r.Consulted(s.nowS+r.Wait.MostS, keytable.Result{Outcome: keytable.Absent})
	assert.Equal(t, wire.Unavailable, r.End.Outcome)
	assert.Contains(t, r.End.Message, wire.TableMessage)
}

func TestASecondClientWhoseRouterWasPausedPastItsRecordGetsNoOtherAnswer(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: wire.Key{1}})
	s.reply(r, fleet.Admitted)
	record := keytable.Record{Run: r.Op.Run + 7, Turn: 1, Place: wire.PlaceOf(reach.Gate{Name: "gate-1"})}
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Held, Record: record})
	r.Attached(s.nowS, wire.Attached{Fate: wire.Held})
	s.nowS += keytable.KeepS + 15
	r.Woke(s.nowS)
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
	assert.Equal(t, wire.Failed, r.End.Outcome)
}

func TestAHolderWhoseRouterWasPausedPastItsRecordGetsNoOtherAnswer(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: wire.Key{1}})
	s.reply(r, fleet.Admitted)
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: r.Op.Run, Turn: 1}})
	require.Equal(t, streaming, r.State)
	s.nowS += keytable.KeepS + 20
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{})
	s.reply(r, fleet.Admitted)
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
	assert.Equal(t, wire.Failed, r.End.Outcome)
}

func TestARepeatThatWaitsForItsGatePastItsRecordGetsNoOtherAnswer(t *testing.T) {
	for tenths := range 30 {
		w, first, g := answered(t)
		w.pass(first.endS + 100 - w.nowS)
		w.pause(&g.process, 19+float64(tenths)/10)
		repeat := w.addClient(0, false)
		if end, _ := w.once(repeat); end.Outcome != wire.Failed {
			assert.Equal(t, first.text, repeat.text)
		}
		require.Equal(t, 1, w.started())
	}
}

func TestARequestThatLostPartOfItsTimeToTheTableIsNotToldThatTheSiteIsFull(t *testing.T) {
	s := newSite(3, 1)
	s.begin(attempt.Spec{Key: wire.Key{1}, Repeated: true}).Consulted(s.nowS, keytable.Result{})
	r := s.begin(attempt.Spec{Key: wire.Key{2}})
	for s.nowS += r.Class.FirstS / 3; r.State != ended; {
		if r.State == consulting {
			r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
		} else {
			s.reply(r, fleet.RefusedPrefill)
		}
	}
	assert.Contains(t, r.End.Message, wire.TableMessage)
}

func TestRoomThatWaitsForTheTableIsNotCalledFull(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{Key: wire.Key{2}})
	for r.State == proposing {
		s.reply(r, fleet.RefusedPrefill)
	}
	s.nowS += 0.5
	s.begin(attempt.Spec{Key: wire.Key{1}, Repeated: true}).Consulted(s.nowS, keytable.Result{})
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
	assert.Contains(t, r.End.Message, wire.TableMessage)
}

func TestARepeatRunsAfterALongWaitOnlyIfTheTablesTimeStoodStill(t *testing.T) {
	for recentS, want := range map[uint32]state{0: ended, 31: ended, 65: proposing} {
		s := newSite(3, 1)
		r := s.begin(attempt.Spec{Key: wire.Key{1}, Repeated: true, BlindS: 35})
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent, RecentS: recentS})
		assert.Equal(t, want, r.State, recentS)
	}
}

// The call's next try would find no record, and could not know that there had been one.
func TestARepeatIsNotSentFromRouterToRouterUntilItsKeyLapses(t *testing.T) {
	for name, strike := range map[string]func(*world, *gate){
		"every gate is silent": func(w *world, _ *gate) {
			for _, g := range w.gates {
				w.pause(&g.process, 16)
			}
		},
		"only the controllers hear its gate": func(w *world, g *gate) {
			for _, r := range w.routers {
				nodeFaults[linkIsCut].strike(w, g, r, 16)
			}
		},
		"the table falls silent too": func(w *world, g *gate) {
			w.pause(&g.process, 16)
			for _, r := range w.routers {
				w.after(3.5, func() { tableFaults[1].strike(w, g, r, 12) })
			}
		},
	} {
		w, first, g := answered(t)
		w.pass(first.endS + 111 - w.nowS)
		strike(w, g)
		repeat := w.addClient(3, true)
		w.play(100)
		require.NotNil(t, repeat.end, name)
		assert.Equal(t, wire.Failed, repeat.end.Outcome, name)
		assert.Equal(t, 1, w.started(), name)
	}
}
