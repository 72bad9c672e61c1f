package attempt_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// keeper plays a key's registrars, and the gate that has its first run.
type keeper struct {
	*site
	first attempt.Pointer
	kept  *attempt.Pointer
	// upS is the age of every registrar, and the first run's gate is silent until silentUntilS.
	upS, silentUntilS float64
	censusAsks        int
}

func newKeeper(gates int) *keeper {
	k := &keeper{site: newSite(gates, 1), upS: attempt.RememberS}
	k.first = attempt.Pointer{Gate: reach.Gate{Name: "gate-0"}, Run: 1 << 40, Model: big, Turn: 1}
	k.kept = &k.first
	return k
}

func (k *keeper) vote(gate reach.Gate, claim *attempt.Claim) *attempt.Claimed {
	if !claim.Census {
		registrar, memo := attempt.NewRegistrar(k.nowS-k.upS, 0), attempt.Memo{Pointer: k.kept}
		vote := registrar.Vote(k.nowS, &memo, claim)
		k.kept = memo.Pointer
		return vote
	}
	k.censusAsks++
	reply := &attempt.Claimed{Listed: true}
	if gate == k.first.Gate {
		reply.Keys = []attempt.Mark{attempt.Key{1}.Mark()}
		if claim.Key == (attempt.Key{1}) {
			reply.Pointer = &attempt.Pointer{Run: k.first.Run, Model: big}
		}
	}
	return reply
}

func joinedIf(known bool) attempt.Fate {
	if known {
		return attempt.Joined
	}
	return attempt.Void
}

// serve takes a request as far as its stream.
func (k *keeper) serve(spec attempt.Spec) *attempt.Request {
	r := k.begin(spec)
	for r.State != attempt.Streaming && r.State != attempt.Ended {
		switch r.State {
		case attempt.Proposing:
			k.reply(r, fleet.Admitted)
		case attempt.Polling:
			for at, gate := range r.Poll.Registrars {
				r.Poll.Hear(at, k.vote(gate, &r.Poll.Claim))
			}
			r.Polled(k.nowS)
		case attempt.Attaching:
			if k.nowS+r.Wait.MostS < k.silentUntilS {
				k.nowS += r.Wait.MostS
				r.Unanswered(k.nowS, reach.NoReply)
			} else {
				k.nowS = max(k.nowS, k.silentUntilS)
				r.Attached(k.nowS, joinedIf(r.Source.Run == k.first.Run))
			}
		default:
			k.nowS += r.Wait.LeastS
			if k.nowS >= k.silentUntilS {
				k.Ponged(k.first.Gate, 0)
			}
			r.Woke(k.nowS)
		}
	}
	return r
}

func TestARepeatWaitsForASilentGateUnlessItIsTheAnswersReader(t *testing.T) {
	for _, c := range []struct {
		reader  bool
		silentS float64
		same    bool
	}{{true, 0.8, true}, {true, 5, false}, {false, 0.8, true}, {false, 5, true}, {false, 25, true}, {false, 600, false}} {
		k := newKeeper(5)
		k.silentUntilS = k.nowS + c.silentS
		r := k.serve(attempt.Spec{Key: attempt.Key{1}, Repeated: c.reader})
		require.Equal(t, attempt.Streaming, r.State, "%+v", c)
		assert.Equal(t, c.same, r.Source == k.first, "%+v", c)
		assert.Less(t, k.nowS-r.ArrivedS, map[bool]float64{true: 1.5, false: 31}[c.reader], "%+v", c)
	}
}

func TestARunIsFoundAfterAllItsRegistrarsRestartAndTheyAreToldOfIt(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		k := newKeeper(50)
		k.kept, k.upS = nil, 0.5
		r := k.serve(attempt.Spec{Key: attempt.Key{1}, Repeated: repeated})
		assert.Equal(t, k.first, r.Source)
		assert.False(t, r.Reserved())
		assert.Equal(t, k.first, *k.kept)
	}
}

func TestARunIsFoundAfterAllItsRegistrarsLeaveTheRoster(t *testing.T) {
	k := newKeeper(50)
	for _, registrar := range k.Registrars.Of(attempt.Key{1}, attempt.RegistrarCount) {
		k.roster = k.roster.Leave(registrar.Name)
		k.SetRoster(k.roster)
	}
	k.kept = nil
	require.Equal(t, attempt.Streaming, k.serve(attempt.Spec{Key: attempt.Key{2}}).State)
	assert.Zero(t, k.censusAsks, "this key has kept a registrar")
	k.kept = nil
	assert.Equal(t, k.first, k.serve(attempt.Spec{Key: attempt.Key{1}}).Source)
}

func TestRegistrarsThatMissedAClaimGetItWhenTheyAnswerAgain(t *testing.T) {
	s := newSite(20, 1)
	registrars := s.Registrars.Of(attempt.Key{1}, attempt.RegistrarCount)
	r := s.begin(attempt.Spec{Key: attempt.Key{1}})
	s.reply(r, fleet.Admitted)
	for r.State == attempt.Polling {
		for at, gate := range r.Poll.Registrars {
			vote := &attempt.Claimed{Pointer: r.Poll.Claim.Pointer}
			if slices.Contains(registrars, gate) {
				vote = nil
			}
			r.Poll.Hear(at, vote)
		}
		r.Polled(s.nowS)
	}
	require.Equal(t, attempt.Streaming, r.State)
	owed := s.Ponged(registrars[0], 0)
	require.Len(t, owed, 1)
	assert.Equal(t, r.Source, *owed[0].Pointer)
	assert.Empty(t, s.Ponged(registrars[0], 0), "it is sent once")
	s.nowS += attempt.RememberS
	assert.Empty(t, s.Ponged(registrars[1], 0), "the key is too old to matter")
}

func TestOneCensusServesEveryLaterKey(t *testing.T) {
	k := newKeeper(50)
	asks := func(key byte, upS float64) int {
		k.kept, k.upS, k.censusAsks = nil, upS, 0
		k.nowS += 0.1
		require.Equal(t, attempt.Streaming, k.serve(attempt.Spec{Key: attempt.Key{key}}).State)
		return k.censusAsks
	}
	assert.Zero(t, asks(2, attempt.RememberS), "the registrars are sure")
	assert.Equal(t, 50, asks(3, 10))
	assert.Zero(t, asks(4, 10))
	assert.Equal(t, 1, asks(1, 10), "only the gate that listed it")
	assert.Equal(t, 50, asks(5, 0.01), "these registrars restarted after the lists were made")
}

func TestBrokenConnectionsFailARequestOnlyIfItsGatesDieOrTheyBreakAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		key     attempt.Key
		everyS  float64
		dies    bool
		streams int
		outcome attempt.Outcome
	}{
		"keyed":    {attempt.Key{1}, 0.5, false, 100, attempt.Cancelled},
		"no key":   {attempt.Key{}, 0.5, false, 100, attempt.Cancelled},
		"at once":  {attempt.Key{1}, 0.01, false, 33, attempt.Interrupted},
		"it kills": {attempt.Key{}, 0.5, true, 6, attempt.Failed},
	} {
		k := newKeeper(20)
		k.kept = nil
		r, runs, streams := k.serve(attempt.Spec{Key: c.key}), []attempt.RunID{}, 0
		for r.State != attempt.Ended && streams < 100 {
			switch {
			case r.State == attempt.Proposing:
				k.reply(r, fleet.Admitted)
			case r.State == attempt.Streaming:
				k.nowS += c.everyS
				runs, streams = append(runs, r.Source.Run), streams+1
				r.Failed(k.nowS, attempt.Failure{Cause: fleet.CauseLinkBroken}, attempt.Progress{})
			case c.dies:
				r.Unanswered(k.nowS, reach.DialRefused)
			default:
				r.Unanswered(k.nowS, reach.LinkBroken) // the next connection breaks too
				r.Attached(k.nowS, joinedIf(r.Keyed()))
			}
		}
		r.Cancel()
		assert.Equal(t, c.streams, streams, name)
		assert.Equal(t, c.outcome, r.End.Outcome, name)
		assert.Equal(t, c.dies, k.Reach.Down() > 0, name)
		assert.Equal(t, r.Keyed(), len(slices.Compact(runs)) == 1, "%s: only a keyed run outlives its link", name)
	}
}

func TestAProposalWhoseConnectionBreaksIsMadeAgain(t *testing.T) {
	s := newSite(1, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	r.Unanswered(s.nowS, reach.LinkBroken)
	require.Equal(t, attempt.Proposing, r.State)
	s.reply(r, fleet.Admitted)
	assert.Equal(t, attempt.Streaming, r.State)
	assert.Zero(t, s.Reach.Down())
}

func TestNoRackHasAllOfAKeysRegistrars(t *testing.T) {
	var roster plan.Roster
	for i := range 12 {
		roster = roster.Join(plan.Gate{Name: fmt.Sprint(i%2, "-", i), Labels: map[string]string{plan.RackLabel: fmt.Sprint(i % 2)}})
	}
	s := newSite(0, 1)
	s.SetRoster(roster)
	for key := range byte(200) {
		registrars := s.Registrars.Of(attempt.Key{key}, attempt.RegistrarCount)
		assert.True(t, slices.ContainsFunc(registrars, func(registrar reach.Gate) bool { return registrar.Name[0] != registrars[0].Name[0] }), registrars)
		assert.Equal(t, registrars, s.Registrars.Of(attempt.Key{key}, 9)[:attempt.RegistrarCount], "a wide poll has the same registrars")
	}
}

func TestASharedAnswerDoesNotWaitForAReaderWhoseClientIsBack(t *testing.T) {
	registrar, memo := attempt.NewRegistrar(0, 0), attempt.Memo{}
	registrar.Vote(1, &memo, &attempt.Claim{Reader: attempt.Reader{ID: 1}, Pointer: &attempt.Pointer{Run: 1, Turn: 1}})
	registrar.Vote(1, &memo, &attempt.Claim{Reader: attempt.Reader{ID: 2}})
	waits := func(reader attempt.Reader) bool {
		reader.Events, reader.LeftTurn = 5, 1
		return registrar.Vote(2, &memo, &attempt.Claim{Reader: reader, LastTurn: 1, Last: attempt.Lost}).Wait
	}
	assert.True(t, waits(attempt.Reader{ID: 3, Returning: true}), "the other client may have more")
	assert.False(t, waits(attempt.Reader{ID: 2}))
	assert.False(t, waits(attempt.Reader{ID: 3, Returning: true}))
}
