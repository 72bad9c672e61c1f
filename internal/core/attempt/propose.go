package attempt

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

const (
	// patientS is the wait for a gate when there is no other to turn to.
	patientS = 0.6
	// maxDownProposals go to instances that the controllers count as down. They
	// may be back, but a dead pool must not cost a full search for each request.
	maxDownProposals = 2
	// A prompt waits for slack in pauses of slackPauseS, for up to slackShare of the time that its length earns it.
	slackPauseS, slackShare = 0.15, 0.35
	// It waits for its home for only homeShare of that time, so that it can still be read afresh elsewhere.
	// A short context earns too little for that. It may wait for all that its cached part earns, up to shortHomeShare of the fixed time.
	shortHomeShare = 0.5
	// While a gate says that room is about to come, a request asks again each awaitedPauseS, for at most awaitedShare of its first token's time.
	awaitedPauseS, awaitedShare = 0.08, 0.8
	// transitS is the least that is allowed for the network, with the hops from the client and back to it.
	transitS = 0.02
	// A reservation is dropped if the path has since taken all but keptShare of the time that its proposal had.
	keptShare = 0.75
	// unknownWaitS is what a client that comes from another router is taken to have waited there, unless it says.
	unknownWaitS = 1.6
)

var homeShare = trial.Knob("HOME_SHARE", 0.35)

// placing is a request's search for a reservation.
type placing struct {
	search Search
	// candidate is the instance last proposed to, and ranOn that of the last run, unless the request attached to it.
	candidate   place.Candidate
	ranOn       *plan.Instance
	reservation *Pointer
	// searchS is when the search began, and proposedS when its last proposal left.
	searchS, proposedS float64
	// leastWaitS is set in a second search, after gates timed out in the first.
	leastWaitS float64
	timedOut   bool
	// roomKept is set once a gate of this search has said that it keeps its next room for the request.
	roomKept bool
	// waitsForHome is set if the search may end at a home that has no room yet.
	waitsForHome bool
	// beganPressed is set if the search went straight to the emptiest instances.
	beganPressed  bool
	downProposals int
	lossy         lossyGates
	overdue       overdueCounts
	// redialed is the last gate to be asked again because its link broke.
	redialed reach.Gate
}

// describe is the one place that tells the placer and the gates about a request.
func (r *Request) describe() (place.Request, admit.Proposal) {
	promptTokens := r.placedPromptTokens()
	request := place.Request{
		Class: r.Class, Adapter: r.Adapter, PromptTokens: promptTokens, Traits: r.Traits, Turns: r.Turns,
		Conversation: r.Conversation, Returning: r.Returning, NeverDowngrade: r.NeverDowngrade, Suspect: r.silentGate, Patient: r.patient(),
		Opening: r.Chain.Opening(), Found: r.lastSent, WaitsForHome: r.mayPause(r.homeWaitS()) || r.needsItsCache(),
	}
	proposal := admit.Proposal{
		Class: r.Class.Name, PromptTokens: r.leastPromptTokens(), Choices: r.Choices, Generated: r.progress.Tokens,
		Recovery: r.standing >= committed, Chain: r.Chain,
	}
	proposal.ArrivingTokens = max(r.knownTokens-r.lastSent.Tokens, 0)
	request.Found.Salt = cmp.Or(r.salt, request.Found.Salt)
	request.Queues = r.pool != nil && r.canWait()
	request.Guest, proposal.Guest = r.guest != nil, r.guest != nil
	proposal.CountedTokens = r.progress.PromptTokens
	proposal.Media, proposal.Tenant, proposal.Batch = r.Traits.Media, r.Tenant, r.Batch
	if r.Batch {
		proposal.Prompts = r.Prompts
	}
	if r.PromptTokens > proposal.PromptTokens {
		proposal.WholeTokens = r.PromptTokens
	}
	if r.MaxTokens > 0 {
		proposal.MaxTokens = max(r.MaxTokens-r.progress.Tokens, 1)
	}
	if model := r.progress.Model; model != nil {
		request.Recovery = &place.Recovery{
			Pool: model.Pool, Model: model.Name, Revision: model.Revision, Tokens: r.progress.Tokens, Pressed: r.pressed(), Unproven: !r.Accepted(),
		}
	}
	if r.seeksWorker() {
		served := r.reservation.Model
		request.Decoder = &place.Decoder{Pool: served.Pool, Model: served.Name, Revision: served.Revision}
		proposal.Prefill, proposal.MaxTokens = true, 1
	}
	return request, proposal
}

// start looks for a reservation, to run the request from what its client has.
func (r *Request) start(why goal) {
	r.goal, r.worker, r.workersFull = why, nil, false
	switch {
	case r.progress.Stranded:
		if !r.seekAway() && !r.interrupt() { // the run that could finish it may be alive, beyond this router's reach
			r.end(Stranded, "")
		}
	case r.standing < committed && r.router.Senses.Refuses():
		r.noRoom(fleet.RefusedBusy)
	case r.standing < committed && r.congested():
		r.noRoom(fleet.RefusedNetwork)
	case r.locate(), r.forward():
	default:
		r.searchS = r.nowS
		r.beginSearch(0)
	}
}

func (r *Request) beginSearch(leastWaitS float64) {
	request, proposal := r.describe()
	placer := r.Placer
	if placer == nil {
		placer = r.router.Placer
	}
	r.search = placer.Begin(r.nowS, request)
	r.leastWaitS = leastWaitS
	r.timedOut = false
	r.downProposals = 0
	r.overdue = nil
	r.roomKept, r.waitsForHome, r.beganPressed = false, request.WaitsForHome, r.pressed()
	r.Proposal = Proposal{Proposal: proposal, Adapter: r.Adapter, Key: r.Key, Digest: r.Digest}
	if r.seeksWorker() { // nobody comes back to a worker's run
		r.Proposal.Key, r.Proposal.Digest = Key{}, 0
	} else if r.guest != nil {
		r.Proposal.Run = r.guest.run
	}
	r.proposeNext()
}

func (r *Request) proposeNext() {
	rt := r.router
	for rt.Reach.Position() != reach.CutOff && !r.betterElsewhere() {
		if r.outOfTime(0) {
			r.noRoom(fleet.RefusedNetwork)
			return
		}
		if r.hail() || r.overstays(0) {
			return
		}
		if !r.beganPressed && r.pressed() {
			r.beginSearch(r.leastWaitS)
			return
		}
		candidate, ok := r.search.Next(r.nowS)
		if !ok {
			break
		}
		if r.guest != nil && candidate.Overloaded { // the site's own requests come first
			r.noRoom(fleet.RefusedBatch)
			return
		}
		if !r.skips(&candidate) {
			r.proposeTo(candidate)
			return
		}
	}
	r.searched()
}

// skips reports whether a candidate is not worth a proposal.
func (r *Request) skips(candidate *place.Candidate) bool {
	rt := r.router
	// A silent gate may cost a whole wait, which is worth it only once, and only if no other gate is up. A worker never is: a decoder can stand in.
	worthless := r.seeksWorker() || candidate.Avoided && (r.timedOut || r.search.Refusal().Overload())
	if worthless && rt.Reach.IsSilent(GateOf(candidate.Member)) {
		return true
	}
	if !rt.held.Stale(r.nowS) && rt.held.Role(r.nowS, rt.numbering, candidate.Slot) == plan.Out {
		r.downProposals++
		if r.downProposals > maxDownProposals {
			return true
		}
	}
	instance := &candidate.Member.Instances[candidate.Index]
	return r.passOver && r.ranOn == instance || slices.Contains(r.full, instance) || r.barsGuest(instance)
}

// searched goes on from a search that has found no room.
func (r *Request) searched() {
	refusal, soughtWorker := r.search.Refusal(), r.seeksWorker()
	r.dropReservation()
	switch {
	case r.lossy.settle():
		r.beginSearch(r.leastWaitS)
	case refusal == fleet.RefusedDown && r.timedOut && r.leastWaitS == 0 && !soughtWorker:
		r.beginSearch(r.router.patientWaitS())
	case r.roomKept && r.mayLinger() && !r.fromBacklog() && r.waitedS() < awaitedShare*r.Class.FirstTokenS(r.PromptTokens):
		r.sleep(awaitedPauseS)
	case refusal == fleet.RefusedPrefill && (r.waitsForHome && r.candidate.Home || r.patient() && !r.candidate.Overloaded):
		r.sleep(slackPauseS)
	case soughtWorker:
		r.workersFull = true
		r.beginSearch(r.leastWaitS)
	default:
		r.noRoom(refusal)
	}
}

// patient reports whether a new request has the time to search again shortly. A long prompt needs an
// instance whose answers can wait for it, which comes and goes within a second.
func (r *Request) patient() bool { return r.mayPause(slackShare * r.earnedS(r.PromptTokens)) }

// homeWaitS is how long a turn may wait for the instance that has its context.
func (r *Request) homeWaitS() float64 {
	return max(homeShare*r.earnedS(r.PromptTokens), min(r.earnedS(r.lastSent.Tokens), shortHomeShare*r.Class.FirstS))
}

// earnedS is what so many prompt tokens add to the time for a first token.
func (r *Request) earnedS(tokens int) float64 { return r.Class.FirstTokenS(tokens) - r.Class.FirstS }

// mayPause reports whether a new request can pause once more, and have waited for less than mostS in all.
func (r *Request) mayPause(mostS float64) bool {
	return r.mayLinger() && r.nowS-r.progressS+slackPauseS < mostS
}

// mayLinger reports whether the request has a first token's time, some of which it may spend on finding a better place.
func (r *Request) mayLinger() bool { return r.goal == starting && !r.inGap() }

// fromBacklog reports whether the request has come from a queue and can go back there. The queue then paces its tries, for all that wait together.
func (r *Request) fromBacklog() bool { return r.canWait() && r.Waited() }

// inGap reports whether the request's next token is due by the recovery gap. A resumed answer's is even before it is accepted,
// as when its client comes from a site that has lost power.
func (r *Request) inGap() bool { return r.Accepted() || r.Repeated && r.Resumed }

func (r *Request) proposeTo(candidate place.Candidate) {
	rt, proposal := r.router, &r.Proposal
	r.State = Proposing
	r.Gate = GateOf(candidate.Member)
	r.candidate = candidate
	r.proposedS = r.nowS
	proposal.Index = candidate.Index
	proposal.Only, proposal.AnyRevision = r.progress.Model, r.progress.Model == nil && r.guest == nil
	proposal.Workers = r.mayHandOver(&candidate)
	if proposal.Prefill {
		proposal.Only, proposal.AnyRevision = nil, false
	}
	if proposal.Only == nil {
		listed := &candidate.Member.Instances[candidate.Index]
		proposal.Only = &Model{Pool: listed.Pool, Name: listed.Model, Revision: listed.RevisionFor(proposal.Adapter)}
	}
	proposal.Overflow = candidate.Overflow
	proposal.LastResort = candidate.LastResort
	proposal.Overloaded = candidate.Overloaded
	proposal.Overloaded = proposal.Overloaded || proposal.Recovery && r.pauseS > firstPauseS
	proposal.Stalled = proposal.Recovery && (r.evicted || r.waitedS() > fleet.RecoveryGapS)
	proposal.Solo = candidate.Solo
	proposal.Home, proposal.Grouped = candidate.Home, candidate.Grouped
	proposal.Expect = candidate.Expect
	proposal.Peers = r.overdue.ofPeers(&candidate)
	proposal.FirstLeftS = r.firstLeftS()
	if proposal.Prefill {
		proposal.FirstLeftS -= r.handoverS + r.networkS()
	}
	proposal.PlanVersion = rt.held.Version()
	proposal.Keep, proposal.Tied, proposal.Displaced = candidate.Keep, candidate.Tied, candidate.Displaced
	proposal.Earlier = admit.Earlier{Read: r.lastSent.Read, Near: candidate.Near, Fetch: candidate.Fetch}
	proposal.Salt, proposal.Chain, proposal.Resalted = candidate.Salt, r.salted(candidate.Salt), candidate.Resalted
	proposal.Packed = r.packs() || proposal.Recovery && r.guest != nil // a guest has only one search, so it cannot be choosy
	proposal.NeverDowngrade = r.NeverDowngrade
	if !r.Accepted() && !proposal.Prefill { // a repeat that waits for room is owed the recovery gap too
		proposal.InheritShare, proposal.InheritRank = candidate.InheritShare, candidate.InheritRank
		proposal.Braced = candidate.Braced
	}
	r.Wait = reach.Wait{LeastS: max(r.leastWaitS, reach.PromptS), MostS: rt.Reach.WaitS()}
	// Gates fail together, so a request that has met a failure keeps time for more, unless it has plenty and few gates to ask.
	if proposal.Packed && !candidate.LastResort || (r.beganPressed || r.timedOut) && r.leastWaitS == 0 {
		r.Wait = reach.Wait{LeastS: rt.Reach.ShortestWaitS(), MostS: rt.Reach.ShortestWaitS()}
	}
	if r.standing >= committed && rt.Reach.Slow(r.Gate) { // it gets through in the end, even if every gate is slow
		r.Wait.LeastS = max(r.Wait.LeastS, min(r.nowS-r.progressS, reach.SlowWaitS))
	}
}

// firstLeftS is the time until the client is due its next token.
func (r *Request) firstLeftS() float64 {
	firstS := r.Class.FirstTokenS(r.PromptTokens + r.progress.Tokens)
	if !r.inGap() {
		return firstS - r.waitedS()
	}
	dueS := r.ArrivedS + r.QueuedS + r.Class.FirstTokenS(r.PromptTokens) + float64(r.progress.Tokens)*r.Class.PerTokenS()
	if leftS := dueS - r.nowS - transitS - r.router.Senses.DelayS(); r.onTime && leftS > 0 {
		return leftS
	}
	gapLeftS := fleet.RecoveryGapS - r.waitedS()
	if gapLeftS > 0 && r.pauseS <= firstPauseS && r.progress.Model != nil { // an empty instance takes it even if that is too little
		return gapLeftS
	}
	// An answer that can no longer make the gap must still be finished.
	return max(gapLeftS, firstS)
}

// waitedS is how long the client will have gone without a token, if one is made now.
func (r *Request) waitedS() float64 {
	waitedS := r.nowS - r.progressS + r.networkS() + r.router.Senses.DelayS()
	switch { // a client that nothing bears out must not be able to leave itself time for only an empty instance
	case r.Accepted() && r.FirstS == 0 && (r.Resumed || r.Repeated):
		waitedS += cmp.Or(r.WaitedS, unknownWaitS)
	case r.Accepted():
	case r.inGap():
		waitedS += min(cmp.Or(r.WaitedS, unknownWaitS), max(fleet.RecoveryGapS-(1-believedShare)*r.Class.FirstS, unknownWaitS))
	case r.Resumed:
		waitedS += min(r.WaitedS, believedShare*r.Class.FirstS)
	case !r.Repeated:
		waitedS += r.WaitedS
	}
	return waitedS
}

// Replied takes a gate's reply to the proposal.
func (r *Request) Replied(nowS float64, reply *Reply) {
	r.nowS = nowS
	r.router.Reach.Answered(r.Gate, nowS-r.proposedS)
	r.roomKept = r.roomKept || reply.Awaited
	if r.router.Reach.Lags(nowS - r.proposedS) {
		r.router.Placer.Suspect(nowS, r.Gate.Name)
	}
	r.overdue.note(&r.candidate, reply.Overdue)
	if reply.Stopped {
		r.router.Placer.Brace(nowS, reply.Model.Pool)
	}
	heard := reply.Refusal
	if reply.Draining {
		heard = fleet.RefusedDown
	} else if heard == fleet.RefusedDown { // only the engine is down, and the placer would avoid its whole gate
		heard = fleet.RefusedModel
	}
	if heard.Overload() {
		r.downProposals = 0 // it works, so the controllers may be the ones that are cut off
	}
	passed := r.passesOver(reply)
	if passed {
		heard = fleet.RefusedBusy
	}
	r.search.Heard(nowS, r.candidate, heard, reply.Load)
	if passed || reply.Refusal != fleet.Admitted {
		r.proposeNext()
		return
	}
	// The gate counted on the time that it was told of. The proposal's own round trip is behind us.
	if r.outOfTime(keptShare*r.Proposal.FirstLeftS - r.router.Reach.RoundTripS()) {
		r.noRoom(fleet.RefusedNetwork)
		return
	}
	r.search = nil
	switch {
	case !r.reserve(reply):
		r.beginSearch(r.leastWaitS)
	case r.recorded():
		r.claim(r.reservation)
	default:
		r.commit()
	}
}

func (r *Request) proposalUnanswered(found reach.Symptom) {
	if found == reach.LinkBroken && r.redialed != r.Gate { // a new connection shows whether the gate has failed
		r.redialed = r.Gate
		r.proposeTo(r.candidate)
		return
	}
	heard := fleet.RefusedBusy
	if r.router.Reach.Fail(r.Gate, found) {
		heard, r.timedOut = fleet.RefusedDown, r.timedOut || found == reach.NoReply
	}
	r.search.Heard(r.nowS, r.candidate, heard, plan.FullLoad)
	r.proposeNext()
}

// countCommit tallies a request's first run, and gives a guest its verdict.
func (r *Request) countCommit() {
	if g := r.guest; g != nil && g.verdict == nil {
		g.verdict = &Verdict{Model: r.reservation.Model, Gate: r.reservation.Gate.Name}
	}
	if r.standing < committed {
		r.router.Tally.Accepted++
		r.joinGathering()
		r.countArrival(r.whereabouts())
	}
}

func (r *Request) commit() {
	if r.reservation.Site != "" {
		r.forwardClaimed()
		return
	}
	if served := r.reservation.Model; r.guest != nil && !r.guestTerms().Accepts(served.Pool, served.weights()) { // the roster lags behind the gate
		r.noRoom(fleet.RefusedModel)
		return
	}
	if r.router.Reach.Beyond(r.reservation.Gate) { // found out since the proposal: a commit would only wait for the link to time out
		r.noRoom(fleet.RefusedDown)
		return
	}
	if r.overstays(0) {
		return
	}
	r.countCommit()
	r.raise(committed)
	r.State, r.Source, r.Gate, r.passOver = Streaming, *r.reservation, r.reservation.Gate, false
	r.replaying = false
	r.ranOn = &r.candidate.Member.Instances[r.candidate.Index]
	r.enterPlace()
}
