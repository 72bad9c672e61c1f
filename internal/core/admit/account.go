// Package admit decides whether an instance can take one more request with
// every admitted request still on time. A gate keeps one Account an instance.
package admit

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/energy"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// ReserveS is how long room is reserved for a proposal that is not committed.
const ReserveS = 0.5

// Proposal describes a request that a router would like to start.
type Proposal struct {
	// Class is the name of its class.
	Class        string
	PromptTokens int
	// CountedTokens, if set, is the length that an earlier engine found the prompt to have.
	CountedTokens int `cbor:",omitempty"`
	// WholeTokens, if set, is the router's estimate where that is past the context, which PromptTokens never is.
	WholeTokens int `cbor:",omitempty"`
	// Batch is set if that is of several prompts together. The context bounds each alone.
	Batch bool `cbor:",omitempty"`
	// Media is set if the prompt has images, sound or video.
	Media  bool
	Tenant Tenant `cbor:",omitzero"`
	// MaxTokens bounds what is still to be generated. 0 is no bound.
	MaxTokens int
	// Choices is the request's n. 0 means 1.
	Choices int
	// Prompts is how many a batch has. They share out the choices.
	Prompts int `cbor:",omitempty"`
	// Generated counts the tokens of a recovered answer that were already sent.
	// They are prefilled again, on top of PromptTokens.
	Generated int
	// FirstLeftS is the time until the next token is due.
	FirstLeftS  float64
	Overflow    bool
	Recovery    bool
	PlanVersion plan.Version
	// Solo is set for a request that is meant to run alone, and Home for one that is wanted here only if its context is still cached.
	Solo, Home bool
	// Chain names the prompt's prefixes. Keep is set if it is a long context that is likely to return.
	Chain prefix.Chain `cbor:",omitempty"`
	Keep  bool         `cbor:",omitempty"`
	// Earlier is what an engine of this pool has read of it in an earlier turn, wherever that ran.
	Earlier prefix.Read `cbor:",omitzero"`
	// Passage says how that would come here.
	Passage plan.Passage `cbor:",omitzero"`
	// ArrivingTokens of a guest's prompt are new to this site only because its conversation has just come.
	ArrivingTokens int `cbor:",omitempty"`
	// Grouped is set if routers send the prompts with this opening to a few instances, so that others are unlikely to have it cached.
	Grouped bool `cbor:",omitempty"`
	// NeverDowngrade is set if its key keeps it in its class's first pool.
	NeverDowngrade bool `cbor:",omitempty"`
	// Guest is set for a request that another site has sent.
	Guest bool `cbor:",omitempty"`
	// LastResort is set when the router is running out of instances to try. The gate then keeps less room for what may not happen.
	LastResort bool
	// Packed is set for a recovery in a cut. It may queue behind other prompts for as long as its deadline allows, to save waking an instance.
	Packed bool `cbor:",omitempty"`
	// Overloaded is set when the router has just had to refuse a request, or a recovery has already searched in vain.
	// Long prompts then get turns, and recoveries get room kept for them.
	Overloaded bool
	// Stalled is set for a recovery that has already missed the recovery gap.
	Stalled bool `cbor:",omitempty"`
	// Further is set once it has asked its first few last resorts. Those keep their slack for it, so this instance need not.
	Further bool `cbor:",omitempty"`
	// InheritShare is how much of one instance's work each of the pool's others must take over when its largest machine fails.
	// InheritRank spreads the pool's instances evenly from 0 to 1.
	InheritShare, InheritRank float32
	// Braced is set while another of the pool's engines may have hung.
	Braced bool `cbor:",omitempty"`
	// Peers sums what the pool's instances that have lately declined its router's proposals said of their own answers.
	Peers Overdue `cbor:",omitzero"`
	// Workers is set if the router can have the prompt read by a prefill worker, and Prefill if this proposal is to one.
	Workers, Prefill bool `cbor:",omitempty"`
	// Expect is what requests of this kind have done before.
	Expect estimate.Prediction
}

func (o *Proposal) estimatedTokens() int { return int(narrow(max(o.PromptTokens, o.WholeTokens))) }

// Account is the exact account of what one instance has been given.
type Account struct {
	tickets []*Ticket // in the engine's prefill order, with reservations where their proposals came
	totals
	observer observer
	// lockstep is nil unless the engine is a group whose ranks can be named.
	lockstep *lockstep
	memory   memory
	foreign  foreignLoad
	// A recovery that found no room anywhere shuts out new work until yieldUntilS, except what a roomy instance is the last resort for.
	// A stalled one that lacks only slack shuts out that too, until shutUntilS. Each new answer starts with too little for a long context.
	yieldUntilS, shutUntilS float64
	yieldFor                fleet.Refusal
	brace                   brace
	up                      bool
	// pool is the one that it serves. A worker only reads that pool's prompts, and has heldTokens of contexts waiting for their decoders.
	pool       fleet.Pool
	worker     bool
	heldTokens int
	arrivals   []arrival
	finished   []report.Finished
	// finishedSequences goes with finished.
	finishedSequences report.Sequences

	profile model.Profile
	classes fleet.Classes
	// home is the target by which the instance's load is judged.
	home       *fleet.Target
	starved    starved
	turn       turn
	prefixes   prefixes
	unforeseen unforeseen
	sharing    sharing
	// unstreamed are the requests whose prompts will be presumed read at their prefilledByS, in that order.
	unstreamed []*Ticket
	count      engineCount
	// presumedAtS is when silent requests were last looked for, and flowingAtS when a token last came without a pause.
	presumedAtS, flowingAtS float64
	slab                    slab
	serial                  uint64
	// admitted counts the commits since the last report, and declined the proposals that did not fit.
	admitted, declined uint32
	notices            notices
	// meter is nil unless MeterEnergy has been called.
	meter *energy.Meter
}

// totals sums the tickets.
type totals struct {
	sequences, kvTokens int
	// commonTokens of kvTokens are cached on other instances too.
	commonTokens int
	// owed is the work of the unprefilled requests: those that have not yet yielded a first token.
	owed                      prefill
	unprefilled, reservations int
	byClass                   []int32
}

// add counts a ticket in if sign is 1, and out if it is -1.
func (s *totals) add(t *Ticket, sign int) {
	s.sequences += sign * int(t.sequences)
	s.kvTokens += sign * t.kvTokens()
	s.commonTokens += sign * t.reuse.common()
	s.byClass[t.flow.Class()] += int32(sign)
	if t.stage != decoding {
		s.owed = s.owed.plus(prefill{sign * t.owed.tokens, float64(sign) * t.owed.s})
		s.unprefilled += sign
	}
	if t.stage == reserved {
		s.reservations += sign
	}
}

type foreignLoad struct {
	requests int
	kvTokens float64
}

// New returns an empty account for an engine that is up. Some class must list its pool.
func New(profile model.Profile, pool fleet.Pool, classes fleet.Classes) *Account {
	account := &Account{pool: pool.Served(), worker: pool.Prefills(), up: true, unforeseen: unforeseen{gaugeTokens: -1}}
	account.SetClasses(classes)
	account.Regroup(profile)
	account.observer = newObserver(&account.profile)
	return account
}

// SetClasses takes a table that succeeds the present one.
func (a *Account) SetClasses(classes fleet.Classes) {
	a.classes, a.home = classes, &classes[classes.DefaultFor(a.pool)].Target
	a.byClass = append(a.byClass, make([]int32, len(classes)-len(a.byClass))...)
}

// Runs reports whether any request of a class holds room.
func (a *Account) Runs(class fleet.ClassID) bool { return a.byClass[class] > 0 }

// SetUp says whether the engine can take work. One that hung first seemed very slow, which says little of it once it is back.
func (a *Account) SetUp(up bool) {
	o := &a.observer
	if up && !a.up {
		o.slowdown = min(o.slowdown, alarmFactor)
		o.busyS = 0
		o.modelS = 0
		for rank := range a.prefixes.caches {
			a.prefixes.caches[rank].Clear()
		}
	}
	a.up = up
}

// SetForeign records the requests, and their share of KV memory, that reached the engine around this gate.
func (a *Account) SetForeign(running, waiting int, kvShare float64) {
	a.foreign = foreignLoad{requests: running + waiting, kvTokens: kvShare * float64(a.profile.KVTokens)}
}

// Len counts the requests that hold room.
func (a *Account) Len() int { return len(a.tickets) }

// Propose reserves room for the request or refuses it. index is the instance's
// position among its gate's instances.
func (a *Account) Propose(nowS float64, proposal Proposal, current plan.Held, seat plan.Seat, index int) (*Ticket, fleet.Refusal) {
	a.presumeRead(nowS)
	a.expireReservations(nowS)
	a.sharing.meet(nowS, proposal.Tenant)
	a.brace.note(nowS, proposal.Braced, a.movedTokens())
	a.memory.blind = current.Stale(nowS) && current.CommandID(nowS) != ""
	role := current.Role(nowS, seat.Numbering, seat.FirstSlot+plan.Slot(index))
	class := a.classOf(&proposal)
	if class == fleet.NoClass || proposal.Prefill != a.worker {
		return nil, fleet.RefusedModel
	}
	switch {
	case int(narrow(proposal.PromptTokens))+int(narrow(proposal.Generated)) >= a.profile.ContextTokens:
		return nil, fleet.RefusedContext
	case !a.planAllows(&proposal, role, current.Version()):
		return nil, fleet.RefusedClosed
	}
	if nowS < a.yieldUntilS && !proposal.Recovery && len(a.tickets) > 0 &&
		(!proposal.LastResort || nowS < a.shutUntilS || float64(a.Load()) > roomyShare*float64(plan.FullLoad)) {
		return nil, a.yieldFor
	}
	if a.keepsFromGuest(&proposal) {
		return nil, fleet.RefusedBatch
	}
	proposal.Chain = proposal.Chain.Salted(proposal.Passage.Salt)
	candidate := a.newTicket(nowS, &proposal, class)
	if refusal := a.lacksContext(nowS, &proposal, &candidate, current); refusal != fleet.Admitted {
		return nil, refusal
	}
	if proposal.Workers {
		a.considerWorkers(&candidate)
	}
	if a.keptForLong(role, &proposal, &candidate) || a.outOfTurn(nowS, &candidate, proposal.LastResort) {
		return nil, fleet.RefusedPrefill
	}
	if refusal := a.fitInRound(nowS, &candidate, proposal.LastResort); refusal != fleet.Admitted {
		a.declined++
		a.notices.declined(nowS, role)
		a.noteRefusal(nowS, &proposal, &candidate, refusal)
		return nil, refusal
	}
	if !proposal.Workers && a.keepsForLoss(nowS, &candidate, 0) { // workers would read a lost machine's answers
		return nil, a.lossRefusal(nowS)
	}
	if a.keepsForCache(&proposal, &candidate) {
		return nil, fleet.RefusedMemory
	}
	if refusal := a.standsAside(nowS, &proposal, &candidate); refusal != fleet.Admitted {
		return nil, refusal
	}
	candidate.wakes = (role == plan.Closed || role == plan.Capped) && len(a.tickets) == a.reservations
	a.notices.admitted()
	a.turn.take(nowS, &candidate)
	a.joinRound(&candidate)
	a.unforeseen.admit(nowS, &candidate)
	ticket := a.slab.keep(&candidate)
	a.enter(ticket)
	return ticket, fleet.Admitted
}

// noteRefusal has the instance keep room for the like of a request that found none.
func (a *Account) noteRefusal(nowS float64, proposal *Proposal, refused *Ticket, refusal fleet.Refusal) {
	if proposal.Recovery && proposal.LastResort && proposal.Overloaded && refusal.Overload() {
		a.yieldUntilS, a.yieldFor = nowS+yieldS, refusal
		if refused.stalled && !proposal.Further && refusal == fleet.RefusedPrefill && a.firstShare(refused) > 1 {
			a.shutUntilS = a.yieldUntilS
		}
	}
	if proposal.Tenant.Rank == 0 && (refusal == fleet.RefusedPrefill || refusal == fleet.RefusedMemory) {
		a.starved.note(nowS, refused.owed.tokens)
		if proposal.LastResort && proposal.Overloaded {
			a.considerTurn(nowS, refused)
		}
	}
}

func (a *Account) enter(t *Ticket) {
	a.serial++
	t.stage, t.serial = reserved, a.serial
	a.tickets = append(a.tickets, t)
	a.add(t, 1)
	a.memory.enter(t, a)
}

func (a *Account) move(t *Ticket, to stage) {
	a.add(t, -1)
	t.stage = to
	a.add(t, 1)
}

// yieldS outlasts a router's pause between searches, so that the room that frees up goes to its waiting recovery.
const yieldS = 0.7

// planSkew is how many plans a router may trail a gate by and still count as
// current: one plan never reaches every node at the same instant.
// A last resort may trail by lastResortSkew, as when the gate that passed plans on to its router has just died.
const planSkew, lastResortSkew = 2, 15

func (a *Account) planAllows(proposal *Proposal, role plan.Role, version plan.Version) bool {
	switch {
	case role == plan.Barred:
		return false
	case role == plan.Open, role == plan.Cohort, role == plan.Quick, role == plan.Heavy, role == plan.Batch,
		role == plan.Solo && (len(a.tickets) == 0 || !proposal.Solo), proposal.Recovery:
		return true
	}
	if proposal.Solo && len(a.tickets) > 0 && (role != plan.Closed || !a.quietFor(proposal)) {
		return false
	}
	if proposal.LastResort && !proposal.PlanVersion.Lags(version, lastResortSkew) {
		return true
	}
	return (proposal.Overflow || proposal.Home) && !proposal.PlanVersion.Lags(version, planSkew)
}

func (a *Account) expireReservations(nowS float64) {
	for i := len(a.tickets) - 1; i >= 0 && a.reservations > 0; i-- {
		if t := a.tickets[i]; t.stage == reserved && !t.awaited && nowS-t.StartS() > ReserveS {
			a.Abandon(nowS, t)
		}
	}
}

// Commit starts a reserved request. If the reservation has expired it is tested again,
// as a recovery, since it can no longer be refused; false means that it must run elsewhere.
func (a *Account) Commit(nowS float64, t *Ticket) bool {
	a.presumeRead(nowS)
	if t.stage == gone {
		retry := *t
		retry.recovery, retry.choosy, retry.firstDueS = true, false, t.firstDueS+nowS-t.proposedS
		if rankGone := t.Rank() >= a.profile.NamedRanks(); rankGone || a.fit(nowS, &retry, true) != fleet.Admitted {
			return false
		}
		// Kept as the deadline, so that one overdue request does not shut the instance until it catches up.
		t.firstDueS = retry.firstDueS
		a.enter(t)
	}
	if t.stage != reserved {
		return true
	}
	if t.handed {
		t.beginFetch(nowS)
	}
	a.admitted++
	a.queueLast(t)
	a.move(t, prefilling)
	a.queueOnRank(nowS, t)
	a.observer.committed(nowS, t)
	a.beginShare(nowS, t)
	a.noteOutset(nowS, t)
	a.sharing.claims.took(t.tenant.Rank)
	steps := pace{account: a}.steps(a.owed)
	t.prefilledByS = nowS + prefillPatience*(a.observer.slowdown*a.owed.s+float64(t.missS+t.fetchS)+(1+steps)*a.observer.slowedStepS()) + quietS
	if !t.recovery {
		a.arrivals = append(a.arrivals, arrival{ticket: t, committedS: nowS})
	}
	return true
}

// queueLast puts a reservation behind the later proposals that were committed before it.
func (a *Account) queueLast(t *Ticket) {
	at, last := len(a.tickets)-1, 0
	for ; a.tickets[at] != t; at-- {
		if a.tickets[at].stage != reserved {
			last = max(last, at)
		}
	}
	for ; at < last; at++ {
		a.tickets[at], a.tickets[at+1] = a.tickets[at+1], t
	}
}

func (a *Account) beginDecoding(nowS float64, t *Ticket) {
	a.move(t, decoding)
	a.observer.prefilled(nowS, t)
	t.share.read(nowS)
	a.correctQueues()
	a.observer.setStep(a.kvTokens-a.owed.tokens, a.skewS(nil))
	t.seen.steps = a.observer.clocks.steps
	a.noteCached(t)
}

// Tokens records that count more tokens have arrived for a committed request.
func (a *Account) Tokens(nowS float64, t *Ticket, count int) {
	if t.stage == gone || t.stage == reserved || count <= 0 {
		return
	}
	if nowS > a.presumedAtS+pausedS {
		a.presume(nowS)
	}
	a.presumeRead(nowS)
	a.observer.advance(nowS)
	if t.unstreamed {
		a.replied(nowS, t, count)
		return
	}
	if t.stage == prefilling && !a.readsCopies(nowS, t) {
		a.noteRead(nowS, t)
		a.noteFirstToken(nowS, t)
		a.beginDecoding(nowS, t)
	}
	if count > spanEnds[0] {
		a.memory.forecast = nil // the answer is further on than it assumed
	}
	if t.tokens == 0 {
		t.firstS, t.firstStep = nowS, a.observer.clocks.steps
	}
	if a.hear(nowS, t, count) && !t.spansPause {
		a.observer.book(t, count)
	}
	t.lastS, t.seen, t.spansPause = nowS, a.observer.clocks, false
	t.late = t.late || nowS > t.firstDueS+float64(t.tokens/t.sequences)*t.perTokenS
}

// Counted corrects a request's memory and deadline by the engine's own count of its prompt, recovered tokens aside.
// A count that comes with the first token should be given before it.
func (a *Account) Counted(t *Ticket, promptTokens int) {
	if t.stage == gone || promptTokens <= 0 {
		return
	}
	counted, target := narrow(promptTokens), &a.classes[t.flow.Class()]
	if !t.recovery {
		t.firstDueS += target.FirstTokenS(int(counted)) - target.FirstTokenS(int(t.dueTokens))
	}
	if counted > t.promptTokens && t.kind.profile.SizeUnsure() {
		a.unforeseen.doubts = 0
	}
	if t.stage == prefilling {
		a.recount(t, counted)
	}
	a.kvTokens += int(t.copies) * int(counted-t.promptTokens)
	t.promptTokens, t.densestTokens, t.dueTokens, t.counted = counted, counted, counted, true
	t.share.counted(a, t)
	if t.reuse != nil && t.reuse.context != nil {
		t.reuse.context.Count(int(counted))
	}
	if t.estimatedTokens > 0 {
		t.untold.Returned, t.untold.Repeat = uint32(t.returnedTokens), t.reuse.repeats() || 2*t.returnedTokens > t.estimatedTokens
		t.untold.Estimated = uint32(t.estimatedTokens)
		t.untold.Counted = uint32(counted)
		t.estimatedTokens = 0
	}
}

// Finish frees the room of an answer that ended, or that its client stopped.
func (a *Account) Finish(nowS float64, t *Ticket) {
	if t.stage == prefilling && t.tokens > 0 { // its copies were read sooner than expected
		a.beginDecoding(nowS, t)
	}
	if t.stage == decoding {
		a.memory.finished(t)
		a.sharing.claims.freed(nowS, t.tenant.Rank)
		a.observer.finished(t)
		a.judgeLoadByTime(t)
		finished := report.Finished{Flow: t.flow, Growth: t.growth(), Late: t.late}
		if t.tokens > 0 {
			finished.FirstTokenS = float32(a.firstTokenS(t))
			finished.PerTokenS = float32((t.lastS - t.firstS) / float64(max(t.steps()-1, 1)))
			finished.StepS = float32(numeric.Ratio(t.lastS-t.firstS, t.seen.steps-t.firstStep))
		}
		a.finishedSequences = a.finishedSequences.With(len(a.finished), int(t.sequences))
		a.finished = append(a.finished, finished)
	}
	a.Abandon(nowS, t)
}

// firstTokenS is the client's wait for a first token, or this engine's part in it for a recovery.
func (a *Account) firstTokenS(t *Ticket) float64 {
	hereS := max(t.firstS-t.proposedS, 0)
	if t.recovery {
		return hereS
	}
	return max(hereS, a.classes[t.flow.Class()].FirstTokenS(int(t.dueTokens))-(t.firstDueS-t.firstS))
}

// Abandon frees the room of a dropped reservation, or of an answer whose engine failed.
func (a *Account) Abandon(nowS float64, t *Ticket) {
	if t.stage == gone {
		return
	}
	a.observer.left(nowS, t)
	t.share.end(nowS)
	if t.stage != reserved {
		a.unforeseen.freedTokens += float64(t.kvTokens())
	} else {
		a.unforeseen.withdraw(t)
	}
	a.release(nowS, t)
	a.add(t, -1)
	a.memory.leave(t)
	unread := t.stage == prefilling
	t.stage = gone
	at := slices.Index(a.tickets, t)
	a.tickets = slices.Delete(a.tickets, at, at+1)
	if unread {
		a.correctQueues()
	}
}

// growth is how the answer has grown since the last call.
func (t *Ticket) growth() estimate.Growth {
	from := t.toldTokens
	t.toldTokens = max(int32(t.generated()), from)
	growth := estimate.Growth{
		Class: t.flow.Class(), Lineage: t.lineage, FromTokens: uint32(from), ToTokens: uint32(t.toldTokens), Prompt: t.untold,
	}
	t.untold = estimate.PromptCount{}
	return growth
}

// Report returns the instance's state and what happened since the last call.
func (a *Account) Report(nowS float64) (state report.Instance) {
	a.ReportInto(nowS, &state)
	return state
}

// ReportInto is Report for a caller that has finished with an earlier state. It takes over that one's lists.
func (a *Account) ReportInto(nowS float64, state *report.Instance) {
	a.expireReservations(nowS)
	a.presume(nowS)
	a.observer.setStep(a.kvTokens-a.owed.tokens, a.skewS(nil))
	state.Up = a.up
	state.Admitted, state.Declined, a.admitted, a.declined = a.admitted, a.declined, 0, 0
	state.Load, state.RoomTokens = a.Load(), a.RoomTokens(nowS)
	state.Foreign = a.foreign.requests
	state.KVTokens = uint32(a.kvTokens) + uint32(a.foreign.kvTokens)
	a.reportOverlap(state)
	a.reportPrices(nowS, state)
	a.observer.measure(nowS, a.tickets)
	state.ModelW, state.MeasuredW = float32(a.observer.meanW(nowS, a.foreign.requests)), 0
	state.Slowdown = float32(a.observer.slowdown)
	a.tellArrivals(nowS, state)
	state.Finished, a.finished = a.finished, state.Finished[:0]
	state.FinishedSequences, a.finishedSequences = a.finishedSequences, nil
	state.Running = slices.Grow(state.Running[:0], a.sequences)
	state.ExtraRunning = uint32(a.sequences - len(a.tickets))
	state.Grown = state.Grown[:0]
	for _, t := range a.tickets {
		generated := t.generated()
		for range t.sequences {
			state.Running = append(state.Running, report.AnswerOf(t.flow, generated))
		}
		if estimate.WorthTelling(int(t.toldTokens), generated) {
			state.Grown = append(state.Grown, t.growth())
		}
	}
}
