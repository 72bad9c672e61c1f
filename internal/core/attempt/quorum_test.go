package attempt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

var newKey = attempt.Key{2}

func (k *keeper) answers(key attempt.Key) bool {
	r := k.serve(attempt.Spec{Key: key})
	return r.Reserved() && k.seals(r)
}

// joined starts a gate, and returns a roster with it.
func (k *keeper) joined(roster plan.Roster, gate reach.Gate) plan.Roster {
	const boot = 1
	k.restart(gate)
	k.registrars[gate].Memory = plan.Memory("").With(boot)
	return roster.Join(plan.Gate{Name: gate.Name}).WithOrigins(&roster, map[string]uint64{gate.Name: boot})
}

func TestKeysAreServedWithOneGateDownAndOneRestarted(t *testing.T) {
	k := newKeeper(3)
	gates := k.Registrars.Of(newKey)
	k.silence(600, gates[0])
	require.True(t, k.answers(attempt.Key{3}))
	k.restartWithDiary(gates[1])
	assert.True(t, k.answers(newKey))
	k.restart(gates[1])
	assert.False(t, k.answers(attempt.Key{4}), "it may have lost a seal that only the silent gate has")
}

func TestKeysAreServedWithOneGateDownAndOneReplaced(t *testing.T) {
	for heir, served := range map[int]bool{2: true, 0: false} {
		k := newKeeper(3)
		k.roster = k.roster.WithArbiters(arbiters(3))
		k.roster = k.roster.Settle(k.roster.Revision)
		k.SetRoster(k.roster)
		gates := k.Registrars.Of(newKey)
		for _, arbiter := range k.roster.Arbiters {
			k.restart(reach.Gate{Name: arbiter.Name, Arbiter: true})
		}
		k.nowS += 1000
		k.SetPlan(plan.Held{Plan: &plan.Plan{}, MadeAtS: k.nowS + 1})
		k.survey()
		k.silence(600, gates[:2]...)
		k.roster = k.joined(k.roster.LeaveWith(plan.Will{Heirs: attempt.PackHeirs([]string{gates[heir].Name})}, gates[1].Name), reach.Gate{Name: "new"})
		k.SetRoster(k.roster)
		k.survey()
		assert.Equal(t, served, k.answers(newKey), "the one that left gave some seal only to gate %d", heir)
	}
}

func TestKeysAreServedWithOneGateDownAndOneRebooted(t *testing.T) {
	k := newKeeper(3)
	gates := k.Registrars.Of(newKey)
	k.silence(600, gates[0])
	k.restart(gates[1])
	knownbug.Expect(t, "X705", func(t knownbug.T) { assert.True(t, k.answers(newKey)) })
}

func TestKeysAreServedWithOneGateDownAndOneCleanlyMoved(t *testing.T) {
	h := newHistory(1, 3)
	moved := h.gates[1]
	h.stopped[h.gates[0]], h.stopped[moved] = true, true
	h.wills[moved] = &plan.Will{Heirs: attempt.PackHeirs([]string{h.gates[2].Name})}
	h.join(moved.Name)
	h.pass(10, nil)
	assert.True(t, h.serves(h.routers[0]))
}

func TestKeysAreServedWithOneGateDownThroughCleanReplacementsAndARoutersRestart(t *testing.T) {
	h := newHistory(1, 3)
	h.stopped[h.gates[0]] = true
	for at := 1; at <= 2; at++ {
		will := plan.Will{Heirs: attempt.PackHeirs([]string{h.gates[at+1].Name})}
		h.shared.roster, h.stopped[h.gates[at]] = h.shared.roster.LeaveWith(will, h.gates[at].Name), true
		h.join("")
		h.pass(10, nil)
		require.True(t, h.serves(h.routers[0]), "replacement %d", at)
	}
	h.start(h.routers[0], h.routers[0].roster)
	h.pass(10, nil)
	assert.True(t, h.serves(h.routers[0]))
}

func TestAnAnswerEndsWhenOneGateOfTwoDies(t *testing.T) {
	for dead := range 2 {
		k := newKeeper(2)
		controllers := k.withArbiters(3)
		r := k.serve(attempt.Spec{Key: newKey})
		k.silence(600, k.Registrars.Of(newKey)[dead], controllers[dead]) // they may share a machine
		assert.True(t, k.seals(r))
		assert.True(t, k.answers(attempt.Key{3}))
		k.silence(600, controllers[2])
		assert.False(t, k.answers(attempt.Key{4}), "the other gate may be going on with most controllers")
	}
}

func TestTwoGatesNeedNoController(t *testing.T) {
	k := newKeeper(2)
	k.silence(600, k.withArbiters(3)...)
	assert.True(t, k.answers(newKey))
}

func TestTwoGatesThatAnswerInTurnGiveAKeyOneAnswer(t *testing.T) {
	for _, retire := range []bool{false, true} {
		k := newKeeper(2)
		k.withArbiters(3)
		gates := k.Registrars.Of(newKey)
		k.silence(1, gates[0])
		first := k.serve(attempt.Spec{Key: newKey})
		require.True(t, k.seals(first))
		k.nowS += 2
		k.silence(600, gates[1])
		if retire {
			k.roster = k.roster.Retire(gates[1].Name)
		}
		k.restartRouter()
		assert.False(t, k.serve(attempt.Spec{Key: newKey}).Reserved())
		assert.True(t, k.answers(attempt.Key{3}))
	}
}

func TestANewRouterOfAYoungSiteServesKeysWhileAGateIsDown(t *testing.T) {
	k := newKeeper(3)
	gates := k.Registrars.Of(newKey)
	k.restart(gates...)
	k.vote(gates[0], &attempt.Claim{Verb: attempt.Uphold, Key: theKey, Pointer: &k.first})
	k.serve(attempt.Spec{Key: attempt.Key{3}})
	k.survey()
	k.silence(600, gates[0])
	k.restartWithDiary(gates[1])
	k.restartRouter()
	assert.True(t, k.answers(newKey))
	assert.False(t, k.answers(theKey), "the silent gate listed it")

	k.roster = k.roster.Leave(gates[2].Name).Join(k.roster.Members[slices.IndexFunc(k.roster.Members,
		func(member plan.Member) bool { return member.Name == gates[2].Name })].Gate)
	k.restartRouter()
	assert.False(t, k.answers(attempt.Key{4}), "the roster has changed since the census")
}

func TestAKeyWhoseSealLeftWithItsGatesIsRefused(t *testing.T) {
	k := newKeeper(8)
	registrars := k.Registrars.Of(theKey)
	k.restart(k.first.Gate)
	for _, gate := range registrars {
		k.silence(600, gate)
		k.roster = k.roster.LeaveWith(plan.Will{Unpassed: attempt.PackUnpassed([]attempt.Key{theKey})}, gate.Name)
	}
	k.restartRouter()
	assert.Equal(t, attempt.Unavailable, k.serve(attempt.Spec{Key: theKey}).End.Outcome)
	assert.True(t, k.answers(newKey))
}

func TestTheLesserSideOfALongSplitStopsSealingBeforeItsGatesAreDropped(t *testing.T) {
	for reached, goesOn := range map[int]bool{3: false, 4: true} {
		k := newKeeper(6)
		k.Trust(k.nowS, true)
		k.survey()
		near := k.Registrars.Ranked(nil, reached)
		for _, gate := range k.Registrars.Ranked(nil, 6)[reached:] {
			k.silence(10*plan.TrustS, gate)
			k.Avoid(k.nowS, gate, reach.DialRefused)
		}
		key := newKey
		nextKey := func() attempt.Key {
			for key[1]++; slices.ContainsFunc(k.Registrars.Of(key), func(gate reach.Gate) bool { return !slices.Contains(near, gate) }); {
				key[1]++
			}
			return key
		}
		assert.True(t, k.answers(nextKey()))
		k.nowS += plan.TrustS
		k.survey()
		assert.Equal(t, goesOn, k.answers(nextKey()))
	}
}

func TestAMoveWaitsForAnotherClientForAsLongAsTheRecoveryGapAllows(t *testing.T) {
	registrar, memo := attempt.NewRegistrar(0), attempt.Memo{}
	for id := range uint64(2) {
		registrar.Vote(1, &memo, &attempt.Claim{Verb: attempt.Note, Reader: attempt.Reader{ID: id}, Pointer: &attempt.Pointer{Run: 1, Turn: 1}})
	}
	waits := func(id uint64, patient bool) bool {
		reader := attempt.Reader{ID: id, Returning: true, Events: 5, LeftTurn: 1}
		return registrar.Vote(3, &memo, &attempt.Claim{Reader: reader, LastTurn: 1, Last: attempt.Silent, Patient: patient}).Wait
	}
	assert.True(t, waits(1, true))
	assert.False(t, waits(1, false))
	assert.False(t, waits(2, true), "it came later, so the silent reader may be its own earlier try")
}

func TestAMoveWaitsForAClientThatNamesAnotherCallThoughItWasLastHeardBeforeTheMover(t *testing.T) {
	for call, waits := range map[uint64]bool{0: false, 7: false, 8: true} {
		registrar, memo := attempt.NewRegistrar(0), attempt.Memo{}
		silent := attempt.Reader{ID: 1, Try: attempt.Try{Call: 7, Number: 1}}
		registrar.Vote(1, &memo, &attempt.Claim{Verb: attempt.Note, Reader: silent, Pointer: &attempt.Pointer{Run: 1, Turn: 1}})
		mover := attempt.Reader{ID: 2, Try: attempt.Try{Call: call, Number: 2}, Returning: true, Events: 5, LeftTurn: 1}
		assert.Equal(t, waits, registrar.Vote(3, &memo, &attempt.Claim{Reader: mover, LastTurn: 1, Last: attempt.Silent, Patient: true}).Wait, call)
	}
}

func TestAKeyIsFreeOnceItsSealHasLapsedThoughItsRegistrarsHaveRestarted(t *testing.T) {
	for how, c := range map[string]struct {
		passedS float64
		sealed  bool
	}{"while it lasted": {10, true}, "after that": {attempt.KeepS + 1, true}, "and never had it": {10, false}} {
		k := newKeeper(3)
		k.lost = true
		for gate := range k.registrars {
			k.memo(gate, theKey).Inherit(k.nowS+c.passedS-1, &attempt.Legacy{}) // a repeat
			legacy := k.memo(gate, theKey).Legacy(k.nowS+c.passedS, theKey)
			if delete(k.memos[gate], theKey); legacy != nil {
				if !c.sealed {
					legacy.Seal = nil
				}
				k.memo(gate, theKey).Inherit(k.nowS+c.passedS, legacy)
			}
		}
		k.nowS += attempt.KeepS + 6
		r := k.serve(attempt.Spec{Key: theKey, Digest: k.first.Digest + 1})
		assert.True(t, r.Reserved(), "they passed it on %s", how)
		if c.sealed {
			assert.Less(t, k.nowS-r.ArrivedS, 0.1, how)
		}
	}
}

func TestAnAnswerThatBeganBeforeARouterOfAnEarlierReleaseEnds(t *testing.T) {
	k := newKeeper(3)
	r := k.serve(attempt.Spec{Key: newKey})
	k.roster.Unsealed = true
	k.SetRoster(k.roster)
	assert.True(t, k.seals(r))
}

// strainedGate says that one gate is short of CPU.
type strainedGate struct {
	*site
	gate reach.Gate
}

func (s strainedGate) GateStrained(gate reach.Gate) bool { return gate == s.gate }

func TestAClaimDoesNotWaitForAStrainedRegistrarOnceItHasAQuorum(t *testing.T) {
	for _, private := range []bool{false, true} {
		k, key := newKeeper(6), newKey.WithPrivate(private)
		k.Senses = strainedGate{k.site, k.Registrars.Of(key)[0]}
		r := k.begin(attempt.Spec{Key: key})
		k.reply(r, fleet.Admitted)
		p := r.Poll
		assert.False(t, p.Hear(1, k.vote(p.Registrars[1], &p.Claim)))
		require.True(t, p.Hear(2, k.vote(p.Registrars[2], &p.Claim)))
		r.Polled(k.nowS)
		assert.Equal(t, attempt.Streaming, r.State)
	}
}

func TestRetiringHealthyGatesInTurnRefusesNoKey(t *testing.T) {
	k := newKeeper(8)
	for _, gate := range k.Registrars.Of(newKey)[:2] {
		k.roster = k.roster.Retire(gate.Name)
		k.SetRoster(k.roster)
		k.survey()
		k.silence(600, gate)
		k.nowS += 10
	}
	for key := range byte(50) {
		assert.True(t, k.answers(attempt.Key{2 + key}))
	}
}

func TestOldJoinsThatAreStillListedUnseatNobody(t *testing.T) {
	k := newKeeper(8)
	k.roster = newSite(8, 1).roster
	k.SetRoster(k.roster)
	k.survey()
	k.nowS += attempt.KeepS + 5
	k.silence(600, k.first.Gate)
	k.SetRoster(k.roster.Retire(k.first.Gate.Name))
	for key := range byte(50) {
		assert.True(t, k.answers(attempt.Key{2 + key}))
	}
}

func TestAnAnswerIsFoundAtItsHeirThoughEveryRegistrarHasItsOldPlace(t *testing.T) {
	k := newKeeper(10)
	for _, gate := range k.Registrars.Of(theKey) {
		k.vote(gate, &attempt.Claim{Verb: attempt.Uphold, Key: theKey, Pointer: &k.first})
	}
	moved := k.first
	moved.Gate, moved.Moves = k.Registrars.Ranked(theKey[:], 5)[4], 1
	k.memos[moved.Gate][theKey] = new(attempt.Memo)
	k.memos[moved.Gate][theKey].Inherit(k.nowS, &attempt.Legacy{Pointer: &moved})
	k.lost = true
	assert.Equal(t, moved, k.serve(attempt.Spec{Key: theKey}).Source)
}

func TestAnAnswerIsFoundAtAnHeirThatHasALaterRunOfItsKey(t *testing.T) {
	k := newKeeper(10)
	moved, unsealed := k.first, k.first
	moved.Gate, moved.Moves = k.Registrars.Ranked(theKey[:], 5)[4], 1
	unsealed.Run, unsealed.Turn = 7, 2
	k.inherited, k.lost = map[reach.Gate][]attempt.Pointer{moved.Gate: {moved, unsealed}}, true
	r := k.serve(attempt.Spec{Key: theKey})
	assert.Equal(t, attempt.Streaming, r.State)
	assert.Equal(t, moved, r.Source)
}

func TestARouterDoesNotCountItsOwnOutageAgainstAnAnswersGate(t *testing.T) {
	k := newKeeper(5)
	k.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Roles: slices.Repeat([]plan.Role{plan.Out}, 5)}, MadeAtS: k.nowS + 100})
	gates := k.Registrars.Ranked(theKey[:], 5)
	for _, gate := range gates {
		k.Avoid(k.nowS, gate, reach.NoReply)
	}
	for range 400 {
		k.Reach.Tick()
		k.nowS += reach.TickS
		k.Survey(k.nowS)
	}
	for _, gate := range gates[:4] {
		k.Ponged(k.nowS, gate, 0)
	}
	k.silence(10, k.first.Gate)
	assert.Equal(t, attempt.Interrupted, k.serve(attempt.Spec{Key: theKey}).End.Outcome)
}

// splitKeeper has most of its three gates beyond a split. A gate joins on this side, and it waits until a seal from sealAfterS later has nearly lapsed.
// The key has a quorum on this side.
func splitKeeper(join func(plan.Roster) plan.Roster, sealAfterS float64) (k *keeper, key attempt.Key) {
	k = newKeeper(3)
	far := k.Registrars.Of(theKey)[:2]
	k.roster = join(k.roster)
	k.restart(reach.Gate{Name: "new"})
	k.silence(10_000, far...)
	k.SetRoster(k.roster)
	k.survey()
	k.nowS += sealAfterS + attempt.KeepS - 2
	for key = newKey; slices.Contains(k.Registrars.Of(key), far[0]); {
		key[0]++
	}
	return k, key
}

func TestAGateThatJoinsDuringASplitTakesNoSeatWhileTheOtherSideMaySeal(t *testing.T) {
	joins := func(r plan.Roster) plan.Roster { return r.Join(plan.Gate{Name: "new"}) }
	fenced := func(r plan.Roster) plan.Roster {
		r = joins(r)
		r.Fenced = r.Revision
		return r
	}
	k, key := splitKeeper(fenced, plan.TrustS)
	assert.False(t, k.answers(key), "a lesser side seals for a while")
	k, key = splitKeeper(fenced, plan.TrustS+5)
	assert.True(t, k.answers(key))

	k, key = splitKeeper(joins, 1000)
	assert.False(t, k.answers(key), "a greater one does for ever")
}

func TestTheArbitersOfALoneGateAreHeardAfterIt(t *testing.T) {
	k := newKeeper(2)
	k.withArbiters(3)
	k.silence(600, k.first.Gate)
	k.SetRoster(k.roster.Retire(k.first.Gate.Name))
	r := k.begin(attempt.Spec{Key: newKey})
	k.reply(r, fleet.Admitted)
	for at, voter := range r.Poll.Registrars {
		if r.Poll.Hear(at, k.vote(voter, &r.Poll.Claim)) {
			break
		}
	}
	r.Polled(k.nowS)
	assert.Equal(t, attempt.Streaming, r.State)
}

func TestASiteThatHasGrownFromTwoGatesStillAsksItsArbiters(t *testing.T) {
	k := newKeeper(2)
	k.withArbiters(3)
	require.True(t, k.answers(newKey))
	k.roster = k.roster.Join(plan.Gate{Name: "new"})
	k.restart(append(k.Registrars.Of(newKey), reach.Gate{Name: "new"})...)
	k.restartRouter()
	assert.False(t, k.serve(attempt.Spec{Key: newKey}).Reserved())
}

func TestKeysAreServedWhenADeadGatesReplacementJoins(t *testing.T) {
	for _, gates := range []int{2, 3} {
		k := newKeeper(gates)
		if gates == 2 {
			k.withArbiters(3)
		}
		k.SetPlan(plan.Held{Plan: &plan.Plan{}, MadeAtS: k.nowS + 1})
		k.survey()
		running, joining := k.serve(attempt.Spec{Key: newKey}), reach.Gate{Name: "new"}
		k.silence(600, k.first.Gate)
		k.SetRoster(k.joined(k.roster, joining))
		k.survey()
		assert.True(t, k.seals(running))
		keys := func(from byte) (answered int) {
			for key := range byte(30) {
				if k.answers(attempt.Key{from + key}) {
					answered++
				}
			}
			return answered
		}
		assert.Equal(t, 30, keys(10))
		k.restart(joining)
		assert.Less(t, keys(50), 30, "it may have lost a seal that only the silent gate has")
	}
}

func TestAnAnswerEndsIfAGateOfTwoDiesBeforeTheFirstSurvey(t *testing.T) {
	k := newKeeper(2)
	k.withArbiters(3)
	k.restart(k.Registrars.Voters(newKey)...)
	r := k.serve(attempt.Spec{Key: newKey})
	k.silence(600, k.first.Gate)
	assert.True(t, k.seals(r))
}

// succeededKeeper has replaced its only gate, which left with theKey and so many others.
func succeededKeeper(others int) *keeper {
	k, keys := newKeeper(1), []attempt.Key{theKey}
	for i := range others {
		keys = append(keys, attempt.Key{9, byte(i), byte(i >> 8)})
	}
	successor := k.roster.Members[0].Gate
	successor.Name = "new"
	k.silence(600, k.first.Gate)
	k.roster = k.roster.LeaveWith(plan.Will{Unpassed: attempt.PackUnpassed(keys)}, k.first.Gate.Name).Join(successor)
	k.restart(reach.Gate{Name: "new", HostPort: successor.Address})
	k.restartRouter()
	return k
}

func TestTheSuccessorOfABusyLoneGateServesNewKeys(t *testing.T) {
	k := succeededKeeper(9000)
	assert.True(t, k.answers(newKey))
	assert.False(t, k.answers(theKey))
}

func TestTheSuccessorOfAVeryBusyLoneGateServesNewKeys(t *testing.T) {
	k := succeededKeeper(20_000)
	assert.True(t, k.answers(newKey))
	assert.False(t, k.answers(theKey))
}

func TestARouterWithAnOldRosterSealsNothingHoweverLongTheSplit(t *testing.T) {
	k := newKeeper(1)
	k.SetRoster(k.roster.Join(plan.Gate{Name: "far"}, plan.Gate{Name: "further"}))
	k.vote(k.first.Gate, &attempt.Claim{Verb: attempt.Count, Membership: k.Membership()})
	k.restartRouter()
	require.False(t, k.answers(newKey))
	k.nowS += attempt.RememberS
	assert.False(t, k.answers(attempt.Key{3}))
}

func TestANewKeyWaitsWhileTwoOfItsRegistrarsHandOver(t *testing.T) {
	for handOverS, served := range map[float64]bool{0.9: true, 600: false} {
		k := newKeeper(8)
		gates, beganS := k.Registrars.Of(newKey), k.nowS
		k.leavingUntilS = map[reach.Gate]float64{gates[0]: k.nowS + handOverS, gates[1]: k.nowS + handOverS}
		assert.Equal(t, served, k.answers(newKey))
		assert.Less(t, k.nowS-beganS, 2.5)
	}
}

func TestAGateThatWasReplacedInASplitIsASecondSilentOne(t *testing.T) {
	k := newKeeper(3)
	k.roster = k.roster.WithArbiters(arbiters(3))
	k.roster = k.roster.Settle(k.roster.Revision)
	k.SetRoster(k.roster)
	for _, arbiter := range k.roster.Arbiters {
		k.restart(reach.Gate{Name: arbiter.Name, HostPort: arbiter.Address, Arbiter: true})
	}
	gates := k.Registrars.Of(newKey)
	moved := k.roster.Members[slices.IndexFunc(k.roster.Members, func(member plan.Member) bool { return member.Name == gates[0].Name })].Gate
	moved.Address = "elsewhere:1"
	k.silence(10_000, gates[:2]...)
	k.restart(reach.Gate{Name: moved.Name, HostPort: moved.Address})
	k.SetRoster(k.roster.Join(moved))
	k.survey()
	k.nowS += 1000
	assert.False(t, k.answers(newKey))
}

func TestARunThatAQuorumSealsBeatsOneThatWasSealedInASplit(t *testing.T) {
	seals := func(sinceStartS float64) bool {
		k := newKeeper(3)
		gates := k.Registrars.Of(newKey)
		k.restart(gates...)
		k.nowS += sinceStartS
		r := k.serve(attempt.Spec{Key: newKey})
		require.True(t, r.Reserved())
		lesser := attempt.Pointer{Gate: gates[0], Run: 1 << 41, Model: big, Turn: 1}
		k.vote(gates[0], &attempt.Claim{Verb: attempt.Close, Key: newKey, Pointer: &lesser})
		sealed := k.seals(r)
		for _, gate := range gates[1:] {
			seal := k.vote(gate, &attempt.Claim{Verb: attempt.Count, Key: newKey}).Seal
			require.NotNil(t, seal)
			require.NotEqual(t, lesser.Run, seal.Run, "the other run can never win")
		}
		return sealed
	}
	require.True(t, seals(1000))
	assert.True(t, seals(10))
}

func TestASealThatMayHaveWonBeatsAQuorumThatCannotKnow(t *testing.T) {
	for name, forgets := range map[string]func(k *keeper, gates []reach.Gate){
		"it has restarted since": func(k *keeper, gates []reach.Gate) { k.restart(gates[1:]...) },
		"the gates have changed": func(k *keeper, gates []reach.Gate) {
			k.SetRoster(k.roster.Leave(gates[1].Name).Join(plan.Gate{Name: gates[1].Name}))
		},
	} {
		k := newKeeper(3)
		gates := k.Registrars.Of(newKey)
		k.restart(gates...)
		k.nowS += 10
		r := k.serve(attempt.Spec{Key: newKey})
		earlier := attempt.Pointer{Gate: gates[0], Run: 1 << 41, Model: big, Turn: 1}
		k.vote(gates[0], &attempt.Claim{Verb: attempt.Close, Key: newKey, Pointer: &earlier, Membership: k.Membership()})
		forgets(k, gates)
		k.nowS += 5
		assert.False(t, k.seals(r), name)
	}
}

func TestARouterThatHasMissedChangesGetsNoVotesThoughTheNamesAreTheSame(t *testing.T) {
	for name, change := range map[string]func(plan.Roster) plan.Roster{
		"one came and went": func(r plan.Roster) plan.Roster { return r.Join(plan.Gate{Name: "new"}).Leave("new") },
		"one moved":         func(r plan.Roster) plan.Roster { return r.Join(plan.Gate{Name: "gate-0", Address: "elsewhere:1"}) },
	} {
		k := newKeeper(3)
		gates := k.Registrars.Of(newKey)
		k.SetRoster(change(k.roster))
		for _, gate := range gates {
			k.vote(gate, &attempt.Claim{Verb: attempt.Count, Membership: k.Membership()})
		}
		k.restartRouter()
		assert.False(t, k.answers(newKey), name)
	}
}

// Routers and gates of 0.4.0 go on with each other meanwhile, and tell later ones nothing.
func TestNoKeyIsAnsweredThatGatesOfAnEarlierReleaseMayHaveAnswered(t *testing.T) {
	k := newKeeper(6)
	for at := range 3 {
		k.roster.Members[at].Link = "later"
	}
	k.roster.Unsealed = true
	k.SetRoster(k.roster.Speaking("later"))
	assert.False(t, k.answers(newKey))
	assert.True(t, k.Outdated(k.nowS))
	assert.True(t, k.serve(attempt.Spec{Key: newKey.WithPrivate(true)}).Reserved())
}
