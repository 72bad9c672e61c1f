package attempt_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

var theKey = attempt.Key{1}

// keeper plays the gates of a site that has run for long. One of them has theKey's first run, which has been sealed.
type keeper struct {
	*site
	first      attempt.Pointer
	registrars map[reach.Gate]*attempt.Registrar
	memos      map[reach.Gate]map[attempt.Key]*attempt.Memo
	// silentUntilS has the gates that do not answer. If lost is set, the first run's gate has restarted.
	silentUntilS map[reach.Gate]float64
	lost         bool
	// leavingUntilS has those that say that they are leaving.
	leavingUntilS map[reach.Gate]float64
	// refuses is set if the first run's gate is not silent, but refuses connections for as long.
	refuses bool
	counts  int
	// inherited has the runs that gates have been passed, the latest last.
	inherited map[reach.Gate][]attempt.Pointer
}

func newKeeper(gates int) *keeper {
	k := &keeper{
		site: newSite(gates, 1), registrars: map[reach.Gate]*attempt.Registrar{},
		memos: map[reach.Gate]map[attempt.Key]*attempt.Memo{}, silentUntilS: map[reach.Gate]float64{},
	}
	k.roster = k.roster.Settle(k.roster.Revision)
	k.SetRoster(k.roster)
	for _, gate := range k.Registrars.Ranked(theKey[:], gates) {
		k.restart(gate)
		k.first = attempt.Pointer{Gate: gate, Run: 1 << 40, Model: big, Turn: 1}
	}
	k.nowS += 1000
	for _, gate := range append(k.Registrars.Of(theKey), k.first.Gate) {
		k.vote(gate, &attempt.Claim{Verb: attempt.Close, Key: theKey, Pointer: &k.first, Reader: attempt.Reader{Try: attempt.Try{Call: 7, Number: 1}}})
	}
	return k
}

func (k *keeper) restart(gates ...reach.Gate) {
	for _, gate := range gates {
		registrar := attempt.NewRegistrar(k.nowS)
		k.registrars[gate], k.memos[gate] = &registrar, map[attempt.Key]*attempt.Memo{}
	}
	k.nowS += 0.1
}

// restartWithDiary restarts a gate that finds what its last process knew.
func (k *keeper) restartWithDiary(gate reach.Gate) {
	before, memos := k.registrars[gate], k.memos[gate]
	upS := before.Vote(k.nowS, new(attempt.Memo), &attempt.Claim{}).UpS
	sinceS := k.nowS - upS
	k.restart(gate)
	k.registrars[gate].Succeed(sinceS, before.Standing)
	k.memos[gate] = memos
}

// withArbiters gives the site controllers that have run for as long as its gates.
func (k *keeper) withArbiters(count int) (all []reach.Gate) {
	k.roster = k.roster.WithArbiters(arbiters(count))
	k.roster = k.roster.Settle(k.roster.Revision)
	k.SetRoster(k.roster)
	all = k.Registrars.Voters(theKey)[2:]
	k.restart(all...)
	k.nowS += 1000
	return all
}

// survey plays a second of the router's surveys.
func (k *keeper) survey() {
	for range 10 {
		if p := k.Survey(k.nowS); p != nil {
			k.hold(p)
			k.Counted(k.nowS, p)
		}
		k.nowS += reach.TickS
	}
}

func (k *keeper) restartRouter() {
	k.Router = newSite(0, uint64(k.nowS)).Router
	k.SetRoster(k.roster)
}

func (k *keeper) silence(forS float64, gates ...reach.Gate) {
	for _, gate := range gates {
		k.silentUntilS[gate] = k.nowS + forS
	}
}

func (k *keeper) memo(gate reach.Gate, key attempt.Key) *attempt.Memo {
	if k.memos[gate][key] == nil {
		k.memos[gate][key] = new(attempt.Memo)
	}
	return k.memos[gate][key]
}

func (k *keeper) vote(gate reach.Gate, claim *attempt.Claim) *attempt.Claimed {
	if k.nowS < k.silentUntilS[gate] {
		return nil
	}
	if k.nowS < k.leavingUntilS[gate] {
		return &attempt.Claimed{Leaving: true}
	}
	vote := k.registrars[gate].Vote(k.nowS, k.memo(gate, claim.Key), claim)
	for _, run := range k.inherited[gate] {
		if vote.Own = &run; run.Run == claim.Seeks {
			break
		}
	}
	if claim.Verb == attempt.Count {
		k.counts, vote.Listed = k.counts+1, true
		for key, memo := range k.memos[gate] {
			if memo.Sealed(k.nowS) {
				vote.Keys = append(vote.Keys, key.Mark())
			}
		}
	}
	return vote
}

func (k *keeper) hold(p *attempt.Poll) {
	for at, gate := range p.Registrars {
		p.Hear(at, k.vote(gate, &p.Claim))
	}
}

func joinedIf(known bool) attempt.Fate {
	if known {
		return attempt.Joined
	}
	return attempt.Void
}

// serve takes a request as far as its stream.
func (k *keeper) serve(spec attempt.Spec) *attempt.Request {
	return k.drive(k.begin(spec))
}

func (k *keeper) drive(r *attempt.Request) *attempt.Request {
	for r.State != attempt.Streaming && r.State != attempt.Ended {
		switch r.State {
		case attempt.Proposing:
			k.reply(r, fleet.Admitted)
		case attempt.Polling:
			k.hold(r.Poll)
			r.Polled(k.nowS)
		case attempt.Attaching:
			k.attach(r)
		default:
			k.nowS += r.Wait.LeastS
			if k.nowS >= k.silentUntilS[k.first.Gate] {
				k.Ponged(k.nowS, k.first.Gate, 0)
			}
			r.Woke(k.nowS)
		}
	}
	claim, gates := r.Farewell(attempt.Progress{})
	for _, gate := range gates {
		if r.State == attempt.Ended {
			k.vote(gate, &claim)
		}
	}
	return r
}

// seals reports whether a streaming request's client is sent the end of its answer.
func (k *keeper) seals(r *attempt.Request) bool {
	r.Seal(k.nowS, attempt.Progress{Model: &big, Tokens: 1})
	for r.Sealing() {
		if r.State == attempt.Polling {
			k.hold(r.Poll)
			r.Polled(k.nowS)
		} else {
			k.nowS += r.Wait.LeastS
			r.Woke(k.nowS)
		}
	}
	return r.State == attempt.Streaming
}

func (k *keeper) attach(r *attempt.Request) {
	switch {
	case k.refuses && k.nowS < k.silentUntilS[r.Gate]:
		r.Unanswered(k.nowS, reach.DialRefused)
	case k.nowS+r.Wait.MostS < k.silentUntilS[r.Gate]:
		k.nowS += r.Wait.MostS
		r.Unanswered(k.nowS, reach.NoReply)
	case k.lost && !slices.Contains(k.inherited[r.Gate], r.Source):
		r.Attached(k.nowS, attempt.Lost)
	default:
		k.nowS = max(k.nowS, k.silentUntilS[r.Gate])
		r.Attached(k.nowS, joinedIf(r.Source.Run == k.first.Run))
	}
}

func TestARepeatWaitsForTheSilentGateOfAFinishedAnswerAndNeverRunsAnew(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		for _, silentS := range []float64{0.8, 5, 25, 600} {
			k := newKeeper(5)
			k.silence(silentS, k.first.Gate)
			r := k.serve(attempt.Spec{Key: theKey, Repeated: repeated})
			assert.Less(t, k.nowS-r.ArrivedS, min(silentS, 30)+1.5)
			assert.Equal(t, k.first, r.Source)
			if silentS < 30 {
				assert.Equal(t, attempt.Streaming, r.State)
			} else {
				assert.Equal(t, attempt.Interrupted, r.End.Outcome, "another router may reach it")
			}
		}
	}
}

func TestOnlyItsOwnClientGetsALostAnswerMadeAgain(t *testing.T) {
	for try, again := range map[attempt.Try]bool{{}: false, {Call: 8, Number: 2}: false, {Call: 7, Number: 1}: false, {Call: 7, Number: 2}: true} {
		k := newKeeper(5)
		k.lost = true
		r := k.serve(attempt.Spec{Key: theKey, Repeated: true, Try: try})
		assert.Equal(t, again, r.Reserved(), try)
		assert.Equal(t, again, r.End.Outcome != attempt.Failed, try)
	}
}

// A gate that has restarted may have passed its answers on.
func TestAnAnswerIsNotCalledLostWhileItsHeirsAreSilent(t *testing.T) {
	for _, gates := range []int{2, 3} {
		for silent, want := range map[bool]attempt.Outcome{true: attempt.Interrupted, false: attempt.Failed} {
			k := newKeeper(gates)
			if gates == 2 {
				k.roster = k.roster.WithArbiters(arbiters(3))
				k.roster = k.roster.Settle(k.roster.Revision)
				k.SetRoster(k.roster)
				k.restart(k.Registrars.Voters(theKey)[2:]...)
			}
			k.lost = true
			for _, gate := range k.Registrars.Of(theKey) {
				if silent && gate != k.first.Gate {
					k.silence(600, gate)
				}
			}
			r := k.serve(attempt.Spec{Key: theKey, Repeated: true})
			assert.Equal(t, want, r.End.Outcome, "%d gates: %s", gates, r.End.Reason)
		}
	}
}

// A registrar that was down during a hand-over has the seal from before it, so its vote does not show that there was none.
func TestAnAnswerIsNotCalledLostWhileOneHeirIsSilent(t *testing.T) {
	for heir := range 2 {
		k := newKeeper(3)
		k.lost = true
		heirs := slices.DeleteFunc(slices.Clone(k.Registrars.Of(theKey)), func(gate reach.Gate) bool { return gate == k.first.Gate })
		k.silence(600, heirs[heir])
		r := k.serve(attempt.Spec{Key: theKey, Repeated: true})
		assert.Equal(t, attempt.Interrupted, r.End.Outcome, "heir %d: %s", heir, r.End.Reason)
	}
}

func TestAKeyIsFreeOnceItsAnswerHasExpired(t *testing.T) {
	k := newKeeper(5)
	k.lost = true
	k.nowS += attempt.KeepS + 1
	assert.True(t, k.serve(attempt.Spec{Key: theKey}).Reserved())
}

func TestAnotherBodyMayHaveAKeyOnceItsAnswerHasExpired(t *testing.T) {
	k := newKeeper(5)
	for range 3 { // these tries must not renew it
		assert.Equal(t, attempt.KeyReused, k.serve(attempt.Spec{Key: theKey, Digest: 1}).End.Outcome)
		k.nowS += attempt.KeepS/3 + 1
	}
	k.lost = true
	assert.True(t, k.serve(attempt.Spec{Key: theKey, Digest: 1}).Reserved())
}

func TestARepeatAsAnAnswerExpiresDoesNotLockItsKeyAgain(t *testing.T) {
	for _, readS := range []float64{0, 2} {
		k := newKeeper(5)
		registrars := k.Registrars.Of(theKey)
		for _, gate := range registrars {
			k.vote(gate, &attempt.Claim{Verb: attempt.Uphold, Key: theKey, Pointer: &k.first})
		}
		k.nowS += attempt.KeepS - 1
		k.restart(registrars[0])
		r := k.serve(attempt.Spec{Key: theKey})
		require.Equal(t, k.first, r.Source)
		k.nowS += readS
		require.True(t, k.seals(r))
		claim, gates := r.Farewell(attempt.Progress{})
		for _, gate := range gates {
			k.vote(gate, &claim)
		}
		k.lost = true
		k.nowS += 5
		assert.True(t, k.serve(attempt.Spec{Key: theKey}).Reserved(), readS)
	}
}

func TestAnAnswerIsFoundAfterAllItsRegistrarsRestart(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		k := newKeeper(50)
		k.restart(k.Registrars.Of(theKey)...)
		r := k.serve(attempt.Spec{Key: theKey, Repeated: repeated})
		assert.Equal(t, k.first, r.Source)
		assert.False(t, r.Reserved())
	}
}

func TestAnAnswerIsFoundAfterItsRegistrarsLeaveOrRestartEvenByANewRouter(t *testing.T) {
	for leaving := 1; leaving <= attempt.RegistrarCount; leaving++ {
		k := newKeeper(50)
		registrars := k.Registrars.Of(theKey)
		k.restart(registrars...)
		for _, registrar := range registrars[:leaving] {
			k.roster = k.roster.Leave(registrar.Name)
			k.silence(600, registrar)
		}
		k.Router = newSite(0, 2).Router
		k.SetRoster(k.roster)
		assert.Equal(t, k.first, k.serve(attempt.Spec{Key: theKey}).Source)
	}
}

func TestAKeyIsRefusedWithoutProofUnlessItIsPrivate(t *testing.T) {
	for name, fault := range map[string]func(k *keeper, registrars []reach.Gate){
		"two registrars are silent": func(k *keeper, registrars []reach.Gate) { k.silence(600, registrars[1:]...) },
		"two have restarted, and another gate is silent": func(k *keeper, registrars []reach.Gate) {
			k.restart(registrars[1:]...)
			others := slices.DeleteFunc(k.Registrars.Ranked(nil, 9), func(gate reach.Gate) bool { return slices.Contains(registrars, gate) })
			k.silence(600, others[0])
		},
	} {
		for _, private := range []bool{false, true} {
			k, key := newKeeper(20), attempt.Key{2}.WithPrivate(private)
			fault(k, k.Registrars.Of(key))
			r := k.serve(attempt.Spec{Key: key})
			assert.Equal(t, private, r.Reserved(), name)
			assert.Equal(t, private, r.End.Outcome != attempt.Unavailable, name)
			assert.Less(t, k.nowS-r.ArrivedS, 0.5, name)
			k.Avoid(k.nowS, k.first.Gate, reach.NoReply)
			assert.Equal(t, !private, k.RefusesKeys(k.nowS), name)
			assert.False(t, k.RefusesKeys(k.nowS+60), name)
		}
	}
}

func TestARouterThatHasMissedAChangeOfTheGatesGetsNoVotes(t *testing.T) {
	k := newKeeper(20)
	before := k.roster
	k.SetRoster(before.Leave(k.first.Gate.Name))
	k.hold(k.Survey(k.nowS))
	require.True(t, k.serve(attempt.Spec{Key: attempt.Key{2}}).Reserved())
	k.SetRoster(before)
	assert.Equal(t, attempt.Unavailable, k.serve(attempt.Spec{Key: attempt.Key{2}}).End.Outcome)
}

func TestRetiringADeadGateOfThreeRefusesNoKeyAndForgetsNone(t *testing.T) {
	for dead := range attempt.RegistrarCount {
		k := newKeeper(attempt.RegistrarCount)
		retired := k.Registrars.Of(theKey)[dead]
		k.silence(600, retired)
		k.SetRoster(k.roster.Retire(retired.Name))
		for key := range byte(50) {
			assert.True(t, k.serve(attempt.Spec{Key: attempt.Key{2 + key}}).Reserved())
		}
		assert.Equal(t, k.first, k.serve(attempt.Spec{Key: theKey}).Source)

		k.restart(k.Registrars.Of(theKey)[1])
		assert.Equal(t, attempt.Unavailable, k.serve(attempt.Spec{Key: attempt.Key{99}}).End.Outcome, "the retired gate alone may know it")
	}
}

func TestOneCensusServesEveryLaterKey(t *testing.T) {
	k := newKeeper(50)
	asks := func(key attempt.Key) int {
		k.counts = 0
		k.nowS += 0.1
		require.Equal(t, attempt.Streaming, k.serve(attempt.Spec{Key: key}).State)
		return k.counts
	}
	restartAll := func() { k.restart(k.Registrars.Ranked(theKey[:], 49)...) }
	assert.Zero(t, asks(attempt.Key{2}), "the registrars are sure")
	restartAll()
	assert.Equal(t, 47, asks(attempt.Key{3}), "all but the voters")
	assert.LessOrEqual(t, asks(attempt.Key{4}), 3, "only those")
	assert.Zero(t, asks(attempt.Key{5}))
	assert.Equal(t, 1, asks(theKey), "only the gate that listed it")
	restartAll()
	assert.GreaterOrEqual(t, asks(attempt.Key{6}), 46, "these registrars restarted after the lists were made")
}

func TestAGateThatFailsJustAfterASiteStartsHoldsUpNoNewKey(t *testing.T) {
	k := newKeeper(10)
	k.restart(k.Registrars.Ranked(nil, 10)...)
	p := k.Survey(k.nowS)
	k.hold(p)
	k.Counted(k.nowS, p)
	k.silence(600, k.first.Gate)
	for key := range byte(50) {
		assert.True(t, k.serve(attempt.Spec{Key: attempt.Key{2 + key}}).Reserved())
	}
}

func TestAnotherBodyLeavesNothingBehindAtARegistrarThatHasRestarted(t *testing.T) {
	k := newKeeper(5)
	first := k.Registrars.Of(theKey)[0]
	k.restart(first)
	assert.Equal(t, attempt.KeyReused, k.serve(attempt.Spec{Key: theKey, Digest: 1}).End.Outcome)
	assert.Nil(t, k.memos[first][theKey].Pointer)
	assert.Equal(t, k.first, k.serve(attempt.Spec{Key: theKey}).Source)
}

func TestARouterThatAllGatesRefuseHandsItsClientsBackIfThePlanHasThemAtWork(t *testing.T) {
	for role, position := range map[plan.Role]reach.Position{plan.Open: reach.CutOff, plan.Out: reach.Mainland} {
		s := newSite(4, 1)
		s.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Roles: slices.Repeat([]plan.Role{role}, 4)}, MadeAtS: s.nowS})
		for range 20 {
			for _, gate := range s.Reach.Tick() {
				s.Avoid(s.nowS, gate, reach.DialRefused)
			}
		}
		s.Reach.Tick()
		assert.Equal(t, position, s.Reach.Position())
	}
}

func TestBrokenConnectionsFailARequestOnlyIfItsGatesDieOrTheyBreakAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		key     attempt.Key
		everyS  float64
		dies    bool
		streams int
		outcome attempt.Outcome
	}{
		"keyed":    {attempt.Key{2}, 0.5, false, 100, attempt.Cancelled},
		"no key":   {attempt.Key{}, 0.5, false, 100, attempt.Cancelled},
		"at once":  {attempt.Key{2}, 0.01, false, 33, attempt.Interrupted},
		"it kills": {attempt.Key{}, 0.5, true, 6, attempt.Failed},
	} {
		k := newKeeper(20)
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

func TestAKeysRegistrarsAreInAsManyRacksAsTheyCanBe(t *testing.T) {
	for racks := 1; racks <= 4; racks++ {
		var roster plan.Roster
		for i := range 12 {
			roster = roster.Join(plan.Gate{Name: fmt.Sprint(i%racks, "-", i), Labels: map[string]string{plan.RackLabel: fmt.Sprint(i % racks)}})
		}
		s := newSite(0, 1)
		s.SetRoster(roster)
		for key := range byte(200) {
			names, used := map[string]bool{}, map[byte]bool{}
			for _, registrar := range s.Registrars.Of(attempt.Key{key}) {
				names[registrar.Name], used[registrar.Name[0]] = true, true
			}
			assert.Len(t, names, attempt.RegistrarCount)
			assert.Len(t, used, min(racks, attempt.RegistrarCount))
		}
	}
}

func TestAMoveWaitsForEveryOtherLiveReaderAndOnlyBrieflyForADeadOne(t *testing.T) {
	registrar, memo := attempt.NewRegistrar(0), attempt.Memo{}
	reads := func(atS float64) {
		reader := attempt.Reader{ID: 1, Try: attempt.Try{Call: 7, Number: 1}}
		registrar.Vote(atS, &memo, &attempt.Claim{Verb: attempt.Note, Reader: reader, Pointer: &attempt.Pointer{Run: 1, Turn: 1}})
	}
	waits := func(atS float64, try attempt.Try) bool {
		reader := attempt.Reader{ID: 2, Try: try, Returning: true, Events: 5, LeftTurn: 1}
		return registrar.Vote(atS, &memo, &attempt.Claim{Reader: reader, LastTurn: 1, Last: attempt.Silent}).Wait
	}
	reads(1)
	assert.True(t, waits(2, attempt.Try{}))
	assert.False(t, waits(2, attempt.Try{Call: 7, Number: 2}), "that reader is its own earlier try")
	reads(60)
	assert.True(t, waits(61, attempt.Try{}))
	assert.False(t, waits(62, attempt.Try{}))
}

func TestARequestThatJoinsARunRenewsItsKeyAtOnce(t *testing.T) {
	k := newKeeper(5)
	claim, firstS, everyS := k.serve(attempt.Spec{Key: theKey, Repeated: true}).Reclaim()
	assert.Equal(t, &k.first, claim.Pointer)
	assert.Zero(t, firstS, "or a client that resumes often would never renew it")
	assert.LessOrEqual(t, everyS+attempt.KeepS, attempt.RememberS)
}

// Two of three registrars are down for 3p² - 2p³ of the keys when a share p of the gates is.
func TestTheShareOfNewKeysThatIsRefusedWhileGatesAreCutOff(t *testing.T) {
	const gates, racks, keys = 200, 10, 3000
	for name, c := range map[string]struct {
		cutOff func(gate int) bool
		most   float64
	}{
		"one rack":              {func(gate int) bool { return gate%racks == 0 }, 0},
		"two racks":             {func(gate int) bool { return gate%racks < 2 }, 0.08},
		"a tenth of every rack": {func(gate int) bool { return gate < gates/10 }, 0.04},
		"a fifth of every rack": {func(gate int) bool { return gate < gates/5 }, 0.12},
	} {
		k := newKeeper(gates)
		for at := range k.roster.Members {
			member := &k.roster.Members[at]
			member.Labels = map[string]string{plan.RackLabel: fmt.Sprint(at % racks)}
			if c.cutOff(at) {
				k.silence(math.Inf(1), attempt.GateOf(member))
			}
		}
		k.SetRoster(k.roster)
		refused := 0.0
		for key := range keys {
			if !k.serve(attempt.Spec{Key: attempt.Key{2, byte(key), byte(key >> 8)}}).Reserved() {
				refused++
			}
		}
		t.Logf("%s: %.1f%% refused", name, 100*refused/keys)
		assert.LessOrEqual(t, refused, c.most*keys, name)
	}
}

// A firewall can reject a gate's packets for a while, to the controllers too.
func TestAnAnswerIsNotCalledLostAsSoonAsItsGateRefusesEveryone(t *testing.T) {
	for refusedS, want := range map[float64]attempt.State{5: attempt.Streaming, 600: attempt.Ended} {
		k := newKeeper(5)
		out := &plan.Plan{Numbering: 1, Roles: slices.Repeat([]plan.Role{plan.Out}, 5)}
		k.SetPlan(plan.Held{Plan: out, MadeAtS: math.Inf(1)})
		k.silence(refusedS, k.first.Gate)
		k.refuses = true
		r := k.serve(attempt.Spec{Key: theKey, Repeated: true})
		assert.Equal(t, want, r.State)
		assert.Equal(t, want == attempt.Ended, r.End.Outcome == attempt.Failed)
		assert.Less(t, k.nowS-r.ArrivedS, 11.0)
	}
}

func TestARepeatDoesNotWaitForAGateThatHasLeftByItself(t *testing.T) {
	k := newKeeper(5)
	k.SetRoster(k.roster.Leave(k.first.Gate.Name))
	k.silence(600, k.first.Gate)
	k.refuses = true
	r := k.serve(attempt.Spec{Key: theKey})
	assert.Equal(t, attempt.Failed, r.End.Outcome)
	assert.Less(t, k.nowS-r.ArrivedS, 1.0)
}

func TestAGateThatHasLeftIsNotExcusedIfItKnowsALaterRoster(t *testing.T) {
	k := newKeeper(5)
	without := k.roster.Leave(k.first.Gate.Name)
	k.SetRoster(without.Join(plan.Gate{Name: k.first.Gate.Name}))
	k.hold(k.Survey(k.nowS))
	k.Router = newSite(0, 2).Router
	k.SetRoster(without)
	k.restart(k.Registrars.Ranked(nil, 4)...)
	assert.Equal(t, attempt.Unavailable, k.serve(attempt.Spec{Key: theKey}).End.Outcome)
}

func TestAKeyedAnswerWaitsAsForADeadPoolWhenTheLastGateLeaves(t *testing.T) {
	k := newKeeper(1)
	r := k.serve(attempt.Spec{Key: attempt.Key{2}})
	require.Equal(t, attempt.Streaming, r.State)
	r.Advanced(k.nowS)
	k.SetRoster(k.roster.Leave(k.first.Gate.Name))
	leftS := k.nowS
	k.lost = true
	r.Failed(k.nowS, attempt.Failure{Cause: fleet.CauseEngineFailed}, attempt.Progress{Model: &big, Tokens: 1})
	assert.Equal(t, attempt.Interrupted, k.drive(r).End.Outcome)
	assert.InDelta(t, 21, k.nowS-leftS, 1, r.End.Reason)
}
