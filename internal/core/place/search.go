package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Request is what placement knows about a request.
type Request struct {
	Class *fleet.Class
	// Adapter, if set, names a LoRA adapter that the instance must have.
	Adapter      string
	PromptTokens int
	Traits       estimate.Traits
	// SpareS is how long it could search, and still be on time on an empty instance. RoundTripS is the time that a gate's reply takes.
	SpareS, RoundTripS float64
	// WaitedS of the time to its first token has gone.
	WaitedS float64
	// Conversation is a hash that is the same for every turn of a chat, or 0.
	Conversation uint64
	// Turns has a hash of the messages up to each of the user's, of which Conversation is the first. It may be nil or empty.
	Turns *[]uint64
	// Returning is set when the prompt holds earlier turns, or the client named the conversation.
	Returning bool
	// Opening is a hash that is the same for all prompts that begin alike, or 0.
	Opening uint64
	// Found says where the start of its prompt was last sent.
	Found          prefix.Found
	NeverDowngrade bool
	// Guest is set if another site has sent it. Gates keep room from it, so its refusal does not show that the pool is full.
	Guest bool
	// Queues is set if the request will wait in its router's queue, should it find no room.
	Queues bool
	// Patient is set if the request will search again, should it find no instance with slack for its prompt.
	Patient bool
	// WaitsForHome is set if it also has the time to ask its home again, before it looks elsewhere.
	WaitsForHome bool
	// Recovery is set for an answer that must go on with the model that began it.
	Recovery *Recovery
	// Decoder is set if the search is for a prefill worker.
	Decoder *Decoder
	// Suspect names a gate where an engine fell silent under this request. Its other engines may
	// have hung too, unnoticed while they are idle, so they are asked only as a last resort.
	Suspect string
}

// Recovery names the model that an answer must stay on.
type Recovery struct {
	Pool     fleet.Pool
	Model    string
	Revision string
	// Tokens is its length so far.
	Tokens int
	// Pressed is set if reading its context would take all the time that is left, even on an empty instance.
	Pressed bool
	// Unproven is set if only its client says that it began. It then asks the open lanes first, as new work does.
	Unproven bool
	// InSurge is set if so many answers move with it that they need much of the pool.
	InSurge bool
}

// contextTokens is what an engine would have to read.
func (r *Request) contextTokens() int {
	if r.Recovery == nil {
		return r.PromptTokens
	}
	return r.PromptTokens + r.Recovery.Tokens
}

// takesSpareRoom reports whether the request leaves a pool's last room to others.
func (r *Request) takesSpareRoom() bool { return r.Traits.Waits || r.Guest }

// Candidate is an instance to propose the request to.
type Candidate struct {
	Slot   plan.Slot
	Member *plan.Member
	// Index is the instance's position among the member's instances.
	Index int
	// Overflow asks the gate to wake the instance if it is closed.
	Overflow bool
	// Solo asks the gate to take the request only if the instance is still empty.
	Solo bool
	// Home asks the gate to take the request only if its context is still cached. Keep says that it is long, and likely to return.
	Home, Keep bool
	// Grouped says that the instance is one of a few that get the prompts with this opening.
	Grouped bool
	// LastResort says that the request may be refused altogether if this proposal is.
	LastResort bool
	// Further says that it is a last resort after the first few, which are drawn from the emptiest instances.
	Further bool
	// Avoided says that its gate failed a moment ago.
	Avoided bool
	// EndsRound says that no other should be asked with it. It seems empty, so it is likely to accept. Spare reservations on the empty
	// instances that come next would turn other requests away from those, and have them wake still more. In a surge that holds for all.
	EndsRound bool
	// Overloaded says that requests for its pool have just been refused altogether.
	Overloaded bool
	// HasWorkers says that prefill workers serve the instance's model and revision.
	HasWorkers bool
	// These go in the proposal.
	Passage                   plan.Passage
	Braced                    bool
	Expect                    estimate.Prediction
	InheritShare, InheritRank float32
	// DeclineShare is the chance that the gate declines, going by this router's first proposals to such instances.
	DeclineShare float32

	// askedS is when it was drawn. Its reply counts toward declines, unless that is nil.
	askedS   float64
	declines *declines
}

// A source is where one attempt draws its candidate from.
type source uint8

const (
	fromPrices source = iota
	fromHome
	fromCanary
	fromIdle
	fromSolo
	fromOpening
	fromOwnLane
	fromOtherLane
	fromOverflow
	fromLastResort
	fromAfar
	fromAvoided
	// fromNowhere follows all sources.
	fromNowhere
)

// sources is the order in which a pool is searched. The last four are drawn from until they have no more.
var sources = slices.Concat(
	slices.Repeat([]source{fromPrices}, pricedProposals),
	[]source{fromHome},
	slices.Repeat([]source{fromCanary}, canaryProposals),
	slices.Repeat([]source{fromIdle}, awakeProposals+emptyProposals),
	[]source{fromSolo, fromSolo, fromOpening, fromOpening},
	slices.Repeat([]source{fromOwnLane}, 6),
	[]source{fromOtherLane, fromOtherLane, fromOverflow, fromLastResort, fromAfar, fromAvoided},
)

// guestLoad is the most that flexible work may fill a pool to when it overflows
// there, so that it never crowds out the class that has nowhere else to go.
const guestLoad = plan.FullLoad / 4 * 3

// waitingLoad is the same for work that can wait. Much lower, and it would wait beside instances that are half empty.
const waitingLoad = 220

// maxBusyGates ends a search: when so many are short of CPU, more proposals only take more of it.
const maxBusyGates = 6

// A gate that is found down after timedOutS was silent. One that refuses the connection does so sooner.
const timedOutS = 0.04

// overloadedS is how long a pool counts as overloaded after a request found no room in it.
// It takes no guests for the first noGuestsS of that.
const overloadedS, noGuestsS = 5.0, 1.0

// Search is one request's sequence of proposals.
type Search struct {
	placer  *Placer
	request Request
	expect  estimate.Prediction
	// job and blur choose its lane.
	job     plan.Job
	blur    float64
	context context
	quotes  quotes

	// pool is being searched. first is the class's first, and began the one that the search began in.
	pool, first, began *pool
	// guestIn counts the class's pools that it has gone on to.
	guestIn int
	next    int
	// spared is set while it tries those before the empty instances of its first.
	spared  bool
	tried   []*instance
	refusal fleet.Refusal
	// busy are the gates that were short of CPU, which holds for all their instances.
	busy []*gate
	// The first retryable of tried may be asked again: a gate is less cautious with a last resort.
	retryable int
	// hurriedS is when it left the busy instances for lack of time, or 0.
	beganS, hurriedS float64
	overflowed       position
	last             lastResorts
	// unansweredS is when its latest proposal that timed out left, or 0. declined is set once any has been declined.
	unansweredS float64
	declined    bool
	// afarDrawn counts its proposals from afar.
	afarDrawn int
	// counted is set once the request is in the placer's demand.
	counted bool
	// needTokens is the room that it looks for, or 0. doubtsRooms is set once it also asks instances that have said less.
	needTokens  float64
	doubtsRooms bool
	// lastNoticed is the latest instance that it has drawn by a notice.
	lastNoticed *instance
}

// Begin starts the search for a request.
func (p *Placer) Begin(nowS float64, request Request) *Search {
	p.followDemand(nowS)
	s := &Search{placer: p, request: request, first: p.poolNamed(request.Class.Pools[0]), refusal: fleet.RefusedDown}
	s.expect = p.kinds.Predict(request.Class.Name, &request.Traits, request.PromptTokens)
	_, likelyTokens, _ := s.expect.Profile.PromptTokens(request.PromptTokens)
	if read := &request.Found.Read; read.Density > 0 && 2*read.Tokens > request.PromptTokens {
		likelyTokens = int(read.Density * float32(request.PromptTokens))
	}
	s.job = plan.Job{PromptTokens: float32(likelyTokens), PrefillTokens: float32(likelyTokens), Answer: s.expect.Profile.Means}
	s.job.Brisk = report.FlowFor(0, s.expect.Profile.Tier, request.Traits.Waits).Brisk()
	s.blur = plan.Blur(p.random.Float64())
	s.pool = s.first
	switch {
	case request.Decoder != nil:
		s.first = p.poolNamed(request.Decoder.Pool.Workers())
		s.pool, s.counted = s.first, true
	case request.Recovery != nil:
		s.pool = p.poolNamed(request.Recovery.Pool)
	case s.flexible():
		// The plan may come from another config, so it only chooses among this one's pools.
		move := p.held.Move(nowS, request.Class.Name)
		if p.flexDraw(request) < move.ShareOf(s.expect.Profile.Tier) && request.Class.Allows(move.To) {
			s.pool = p.poolNamed(move.To)
		}
	}
	s.findContext()
	s.countOpening()
	s.findNeed()
	s.began, s.beganS = s.pool, nowS
	if request.Recovery != nil && !request.Recovery.Unproven && p.Packs(nowS, s.pool.name) {
		s.next = slices.Index(sources, fromOverflow)
	}
	if request.Recovery != nil && request.Recovery.Pressed {
		s.next = slices.Index(sources, fromLastResort)
	}
	return s
}

// flexDraw is the same for every turn of a conversation, so that it stays with one model.
func (p *Placer) flexDraw(request Request) float64 {
	if request.Conversation == 0 {
		return p.random.Float64()
	}
	return float64(mix(request.Conversation)>>11) / (1 << 53)
}

func (s *Search) flexible() bool {
	return s.request.Class.Flexible() && !s.request.NeverDowngrade && s.request.Recovery == nil && s.request.Decoder == nil
}

// Next returns the instance to try next, or false when there is no room. It is for when no proposal is open.
func (s *Search) Next(nowS float64) (Candidate, bool) {
	if s.ended() {
		return Candidate{}, false
	}
	if home := s.formerHome(nowS); home != nil {
		candidate := s.candidate(nowS, home, true)
		candidate.Home, candidate.Keep = true, s.context.keep
		return candidate, true
	}
	if candidate, found := s.drawBefore(nowS, fromNowhere); found {
		return candidate, true
	}
	s.noteFruitless(nowS)
	for pools := s.request.Class.Pools; s.flexible() && s.guestIn < len(pools); {
		other := pools[s.guestIn]
		s.guestIn++
		if other != s.began.name {
			s.enter(s.placer.poolNamed(other), fromPrices, position{})
			return s.Next(nowS)
		}
	}
	if s.spared {
		s.spared = false
		s.enter(s.began, fromOverflow, position{cost: busy})
		return s.Next(nowS)
	}
	if s.refusal.Overload() && s.request.Recovery == nil && !s.request.takesSpareRoom() && (!s.request.Patient || s.refusal != fleet.RefusedPrefill) {
		s.first.overloadedUntilS = nowS + overloadedS
	}
	return Candidate{}, false
}

// Also returns an instance to ask beside those whose proposals are open. Another pool, the avoided gates and the last resorts change
// what the request gets, or what gates and this router believe. So they wait for Next, but for the last resorts of a request that is late.
func (s *Search) Also(nowS float64) (Candidate, bool) {
	if s.ended() {
		return Candidate{}, false
	}
	if s.last.proposals > 0 || s.hurriedS > 0 {
		return s.drawBefore(nowS, fromAvoided)
	}
	return s.drawBefore(nowS, fromLastResort)
}

func (s *Search) ended() bool { return len(s.busy) >= maxBusyGates || s.context.waits }

// drawBefore goes on through the pool's sources, and stops short of end.
func (s *Search) drawBefore(nowS float64, end source) (Candidate, bool) {
	for s.next < len(sources) && sources[s.next] < end && (!s.spared || s.guestIn > 0) {
		from := sources[s.next]
		chosen := s.draw(nowS, from)
		if from == fromOverflow && s.sparesWake(nowS) {
			s.spared = true
			break
		}
		if chosen == nil || from < fromOverflow {
			s.next++
		}
		if chosen != nil {
			return s.offer(nowS, chosen, from), true
		}
	}
	return Candidate{}, false
}

// offer makes a candidate of what a source has drawn.
func (s *Search) offer(nowS float64, chosen *instance, from source) Candidate {
	candidate := s.candidate(nowS, chosen, from >= fromOverflow || from == fromPrices || from == fromIdle || from == fromCanary)
	candidate.Solo = from == fromSolo || from == fromIdle || from == fromPrices && s.quotes.asked.alone
	candidate.Home, candidate.Grouped = from == fromHome || from == fromPrices && chosen == s.context.home, from == fromOpening
	candidate.LastResort, candidate.Further = from >= fromLastResort, s.last.proposals > len(blindWindows)
	candidate.Avoided = from == fromAvoided
	candidate.EndsRound = from == fromOverflow && (s.overflowed.cost >= empty || s.inSurge()) && s.hurriedS == 0
	candidate.Keep, candidate.Overloaded = s.context.keep, nowS < s.pool.overloadedUntilS
	if s.request.Guest {
		candidate.Overloaded = nowS < s.pool.overloadedUntilS-overloadedS+noGuestsS
	}
	s.foreseeDecline(nowS, chosen, &candidate)
	s.takeRoom(nowS, chosen)
	return candidate
}

// enter goes on in another pool, from a source and a place in its order of overflow.
func (s *Search) enter(other *pool, from source, overflowed position) {
	s.pool = other
	s.next = slices.Index(sources, from)
	s.retryable = 0
	s.overflowed, s.last = overflowed, lastResorts{}
	s.findNeed()
}

// sparesWake reports whether a flexible request has come to its first pool's draining or empty instances in a cut. A burst would
// keep many of them awake before any plan could move work, so it goes on to its next pool, if instances draw less there.
func (s *Search) sparesWake(nowS float64) bool {
	if s.overflowed.cost < busy || !s.flexible() || s.guestIn > 0 || s.pool != s.first || s.placer.held.CommandID(nowS) == "" {
		return false
	}
	return s.placer.poolNamed(s.request.Class.Pools[1]).prefillW < s.pool.prefillW
}

func (s *Search) candidate(nowS float64, chosen *instance, overflow bool) Candidate {
	s.tried = append(s.tried, chosen)
	// Counted at once, so that requests in flight from this router spread too.
	chosen.heard, chosen.heardAtS = min(s.placer.load(nowS, chosen), plan.FullLoad-1)+1, nowS
	return Candidate{
		Slot: chosen.slot, Member: chosen.member, Index: chosen.index, Overflow: overflow, Expect: s.expect, HasWorkers: s.pool.hasWorkersFor(chosen.spec),
		InheritShare: s.pool.inheritShare(chosen.spec, &s.request), InheritRank: chosen.rank, Braced: nowS < s.pool.bracedUntilS,
		Passage: s.describePassage(chosen, s.passageTo(chosen)), askedS: nowS,
	}
}

func (s *Search) draw(nowS float64, from source) *instance {
	p := s.placer
	switch priced := s.priced(nowS); {
	case from < fromOverflow && priced != (from == fromPrices): // a request goes by price or by its lane
		return nil
	case from == fromPrices:
		return s.cheapest(nowS)
	}
	l := p.lanesOf(nowS, s.pool)
	role, other, solo := l.choose(&s.job, s.blur)
	switch from {
	case fromHome:
		return s.home(nowS, l, role)
	case fromCanary:
		return s.ofCanary(nowS, l)
	case fromIdle:
		return s.closedFor(nowS, l)
	case fromSolo:
		if !solo || len(l.byRole[plan.Solo]) == 0 {
			return nil
		}
		return s.takeSolo(nowS, &l.byRole[plan.Solo])
	case fromOpening:
		if s.context.openingShare == 0 { // no instance is known to have read it
			if noticed := s.noticed(nowS, role); noticed != nil {
				return noticed
			}
		}
		return s.fromGroup(nowS, l.byRole[role])
	case fromOwnLane:
		if noticed := s.noticed(nowS, role); noticed != nil {
			return noticed
		}
		return s.fromLane(nowS, l, role)
	case fromOtherLane:
		if noticed := s.noticed(nowS, other); noticed != nil {
			return noticed
		}
		return s.betterOfTwo(nowS, l.byRole[other])
	case fromOverflow:
		return s.overflow(nowS)
	case fromLastResort:
		return s.lastResort(nowS)
	case fromAfar:
		return s.afar(nowS)
	default:
		return s.avoided(nowS)
	}
}

// heardSince returns those of a lane whose gates have replied to others since this search met silence.
// If a partition has just begun, no other is known to be on this side of it.
func (s *Search) heardSince(lane []int32) (heard []int32) {
	if s.unansweredS == 0 {
		return nil
	}
	for _, at := range lane {
		if s.pool.instances[at].gate.repliedS > s.unansweredS {
			heard = append(heard, at)
		}
	}
	return heard
}

// takeSolo removes what it draws: taken by this request or another, it is no longer vacant.
func (s *Search) takeSolo(nowS float64, vacant *[]int32) *instance {
	solo := *vacant
	at, last := s.placer.random.IntN(len(solo)), len(solo)-1
	chosen := s.pool.instances[solo[at]]
	if !s.usable(nowS, chosen) {
		return nil
	}
	solo[at], *vacant = solo[last], solo[:last]
	return chosen
}

func (s *Search) betterOfTwo(nowS float64, lane []int32) *instance {
	const draws = 8 // enough to find two when most of a lane is unusable
	var best *instance
	for range min(draws, 4*len(lane)) {
		drawn := s.pool.instances[lane[s.placer.random.IntN(len(lane))]]
		switch {
		case drawn == best || !s.usable(nowS, drawn):
		case best == nil:
			best = drawn
		case s.placer.load(nowS, drawn) < s.placer.load(nowS, best):
			return drawn
		default:
			return best
		}
	}
	return best
}

// fromWindow draws among the first usable instances of an order.
func (s *Search) fromWindow(nowS float64, order []*instance, window int) *instance {
	var chosen *instance
	seen := 0
	for _, i := range order {
		if !s.usable(nowS, i) {
			continue
		}
		// Instances that the plan doubts come last, and only when nothing else is left.
		if seen > 0 && s.placer.role(nowS, i) == plan.Out && s.placer.role(nowS, chosen) != plan.Out {
			break
		}
		seen++
		if s.placer.random.IntN(seen) == 0 {
			chosen = i
		}
		if seen == window {
			break
		}
	}
	return chosen
}

func (s *Search) usable(nowS float64, i *instance) bool {
	if s.guestIn > 0 && s.pool != s.first && s.placer.load(nowS, i) > guestLoad || s.yields(nowS, i) && s.placer.load(nowS, i) > waitingLoad {
		return false
	}
	if s.waitsForPower(nowS, i) || s.lacksRoom(nowS, i) {
		return false
	}
	suspect := s.request.Suspect != "" && i.member.Name == s.request.Suspect ||
		nowS < s.placer.avoidsUntilS && (nowS < i.gate.suspectUntilS || s.request.Recovery != nil && i.gate.rack.suspect(nowS))
	if suspect && !s.last.suspectsToo {
		return false
	}
	avoided := nowS < s.placer.avoidsUntilS && nowS < i.gate.avoidUntilS
	if s.last.avoided > 0 {
		return avoided && s.serves(i) && !slices.ContainsFunc(s.tried, func(tried *instance) bool { return tried.gate == i.gate })
	}
	return !avoided && s.serves(i) && !slices.Contains(s.tried[s.retryable:], i) && !slices.Contains(s.busy, i.gate)
}

// waitsForPower reports whether the instance's feed has no power for it, and the request can wait until there is.
func (s *Search) waitsForPower(nowS float64, i *instance) bool {
	return s.request.Queues && s.request.Decoder == nil && s.placer.role(nowS, i) == plan.Capped
}

// yields reports whether the request can wait, and so leaves an instance's last room to those that cannot. Its own lanes were sized for it.
func (s *Search) yields(nowS float64, i *instance) bool {
	if !s.request.Traits.Waits || s.request.Recovery != nil {
		return false
	}
	return s.pool.lanes.terms == nil || sources[s.next] >= fromOtherLane && s.placer.role(nowS, i) != plan.Batch
}

func (s *Search) serves(i *instance) bool {
	return s.hasModel(i) && s.request.PromptTokens < i.spec.Profile.ContextTokens
}

func (s *Search) hasModel(i *instance) bool {
	spec := i.spec
	if decoder := s.request.Decoder; decoder != nil && (spec.Model != decoder.Model || !fleet.Continues(spec.RevisionFor(s.request.Adapter), decoder.Revision)) {
		return false
	}
	recovery := s.request.Recovery
	if recovery != nil && (spec.Model != recovery.Model || !fleet.Continues(recovery.Revision, spec.RevisionFor(s.request.Adapter))) {
		return false
	}
	return s.request.Class.AllowsModel(spec.Model) && (s.request.Adapter == "" || slices.Contains(spec.Adapters, s.request.Adapter))
}

// Unheard says that the request has gone on without a candidate's reply. A ping follows, and braces the pool if it finds the gate silent.
func (s *Search) Unheard(nowS float64, candidate Candidate) {
	if s.request.Recovery == nil {
		silent := s.asked(&candidate).gate
		silent.unheardIn, silent.unheardS = s.pool, nowS
	}
}

func (s *Search) asked(candidate *Candidate) *instance {
	return s.tried[slices.IndexFunc(s.tried, func(i *instance) bool { return i.slot == candidate.Slot })]
}

// Heard records a gate's reply to a proposal, with the load that it gave.
// A gate that did not answer is RefusedDown.
func (s *Search) Heard(nowS float64, candidate Candidate, refusal fleet.Refusal, load plan.Load) {
	asked := s.asked(&candidate)
	asked.heard, asked.heardAtS = load, nowS
	s.countOutcome(&candidate, refusal)
	if refusal != fleet.RefusedDown {
		asked.gate.repliedS = nowS
	} else if nowS-candidate.askedS > timedOutS {
		s.unansweredS = candidate.askedS
		if s.request.Recovery == nil && !candidate.Avoided { // the first sign of a frozen machine, whose answers have yet to move
			s.placer.Brace(nowS, s.pool.name)
		}
	}
	if candidate.LastResort && refusal.Overload() {
		asked.refused = refused{s.request.contextTokens(), nowS + refusedS}
	}
	if refusal == fleet.Admitted && s.request.Recovery == nil && !s.counted {
		s.counted = true
		s.placer.demand.add(nowS)
	}
	if candidate.Avoided && refusal == fleet.Admitted {
		asked.gate.avoidUntilS = 0
	}
	s.hearOfLoss(&candidate, refusal)
	switch {
	case candidate.Home && s.awaitsHome(refusal):
		s.context.waits, s.refusal = true, fleet.RefusedPrefill
	case refusal == fleet.RefusedDown:
		s.placer.avoid(nowS, asked.gate)
	case refusal == fleet.RefusedBusy:
		s.busy, s.refusal = append(s.busy, asked.gate), refusal
	case refusal.Overload(), refusal == fleet.RefusedContext && !s.refusal.Overload():
		s.refusal = refusal
	}
}

// Refusal is the reason to give the client once Next has returned false.
func (s *Search) Refusal() fleet.Refusal { return s.refusal }
