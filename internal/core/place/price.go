package place

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A long context that is likely to return goes where it adds the least energy, now and through the contexts that it pushes out.
// In a deep cut, so does every request of a pool where those are much of the work.
// A search prices the request's home, the other instances of that machine and a sample of the rest, and asks the cheapest first.
// See journal/one-price-for-a-context.md.

const (
	// A search stops drawing once mostQuotes instances of a kind may fit its request.
	mostQuotes = 64
	// A search asks the cheapest pricedProposals before it overflows.
	pricedProposals = 16
	// A request is charged awakeShare of the energy of keeping an instance awake. Others win back the rest, by running beside it.
	awakeShare = 0.6
	// Where every request can go anywhere by price, a closed instance costs closedShare of that more. The plan knows better which will be busy longest.
	closedShare = 0.5
	// While its prompt is read, it is charged stallW for each stalledTokens that the running answers hold: about one long context.
	stallW, stalledTokens = 100, 65_000
	// Outside a cut, it is charged readyShare of the energy of keeping an instance awake past a cut's deadline.
	readyShare = 0.4
	// A context is taken to have laterTurns to come. Energy in a cut is worth cutWorth times that before it.
	laterTurns, cutWorth = 3, 2
	// Contexts of up to smallShare of a cache gather, and none of twice that. They do so on instances whose Crowding is under roomyCrowding.
	smallShare, roomyCrowding = 0.05, 0.05
	// A turn waits for its home only if moving its context would cost over waitShare of reading it all.
	waitShare = 0.5
)

// sample is how many instances a search draws: busy ones, open ones that are empty, and closed ones that are.
type sample struct{ busy, vacant, empty int }

// sampleOf is wider where contexts move through a tier. Turns then pack so tightly that most instances have no room, and they fill vacancies.
func sampleOf(prices *plan.Prices) sample {
	if prices.Moves() {
		return sample{400, 4, 4}
	}
	return sample{48, 2, 4}
}

// market sorts a pool's instances by whether they have work. It is made at first use, for each plan.
type market struct {
	made     bool
	loadsAtS float64
	// prices is nil if no request is placed by price, as when plans have stopped.
	prices              *plan.Prices
	rooms               plan.Rooms
	busy, vacant, empty []*instance
}

// emptied returns a market that has yet to be made, with this one's memory.
func (m *market) emptied() market {
	return market{busy: m.busy[:0], vacant: m.vacant[:0], empty: m.empty[:0]}
}

// quotes are the instances of one pool that a search has priced and has yet to ask, the cheapest first.
type quotes struct {
	pool *pool
	left []quote
	// asked is the latest that was drawn.
	asked     quote
	gathering gathering
}

type quote struct {
	*instance
	joules float64
	// alone is set if the price holds only while the instance is still empty.
	alone bool
}

func (p *Placer) marketOf(nowS float64, pool *pool) *market {
	l := p.lanesOf(nowS, pool)
	m := &l.market
	if m.made && m.loadsAtS == p.loadsAtS {
		return m
	}
	*m = m.emptied()
	m.made, m.loadsAtS, m.rooms = true, p.loadsAtS, p.loads.Rooms(p.roster.SlotCount)
	if p.held.Unsteered(nowS) || l.plan.Numbering != p.roster.Numbering || !m.rooms.Priced() || nowS-p.loadsAtS > plan.StaleS {
		return m
	}
	if m.prices = l.plan.Pools[pool.name].Prices; m.prices == nil {
		return m
	}
	for at, slot := range pool.slots {
		i, role := pool.instances[at], p.held.Role(nowS, p.roster.Numbering, slot)
		switch {
		case role != plan.Closed && role != plan.Quick && role != plan.Solo && (role != plan.Open || l.terms != nil):
			// It takes no work, or is in a packed lane, which would soon push any context out.
		case pool.hasCanaries() && i.canary != 0:
		case m.rooms.Busy(slot):
			m.busy = append(m.busy, i)
		case role == plan.Closed:
			m.empty = append(m.empty, i)
		default:
			m.vacant = append(m.vacant, i)
		}
	}
	return m
}

// coveredBy reports whether some prices, which may be nil, apply to the request. A canary's requests have only its few instances to choose from.
func (s *Search) coveredBy(prices *plan.Prices) bool {
	return prices != nil && (s.context.keep || prices.Whole()) && s.canary() == 0
}

// priced reports whether the request is placed by price in the pool that is being searched, and not by its lane.
func (s *Search) priced(nowS float64) bool {
	return s.coveredBy(s.placer.marketOf(nowS, s.pool).prices)
}

// cheapest returns the cheapest instance that has yet to be asked, or nil.
func (s *Search) cheapest(nowS float64) *instance {
	q := &s.quotes
	if q.pool != s.pool {
		m := s.placer.marketOf(nowS, s.pool)
		*q = quotes{pool: s.pool, gathering: s.gatheringUnder(nowS, m.prices)}
		q.left = s.gatherQuotes(nowS, m)
	}
	for len(q.left) > 0 {
		if q.asked, q.left = q.left[0], q.left[1:]; s.usable(nowS, q.asked.instance) {
			return q.asked.instance
		}
	}
	return nil
}

func (s *Search) gatherQuotes(nowS float64, m *market) []quote {
	p, home := s.placer, s.context.home
	gathered := make([]quote, 0, mostQuotes+pricedProposals)
	add := func(i *instance) {
		if room := m.rooms.Of(i.slot); s.serves(i) && (i == home || s.mayFit(i, &room, m.prices)) {
			gathered = append(gathered, quote{i, s.joulesOn(nowS, i, &room, m.prices), s.fillsVacancy(nowS, i, &room, m.prices)})
		}
	}
	if home != nil {
		for _, i := range home.gate.instances {
			role := p.role(nowS, i)
			if i.spec.Pool == s.pool.name && i.canary == 0 && role != plan.Out && role != plan.Barred && role != plan.Capped {
				add(i)
			}
		}
	}
	draw := func(from []*instance, count int) {
		for at, most := 0, len(gathered)+mostQuotes; at < min(count, len(from)) && len(gathered) < most; at++ {
			i := from[at]
			if len(from) > min(count, mostQuotes) {
				i = from[p.random.IntN(len(from))]
			}
			if home == nil || i.gate != home.gate {
				add(i)
			}
		}
	}
	draws := sampleOf(m.prices)
	draw(m.busy, draws.busy)
	draw(m.vacant, draws.vacant)
	draw(m.empty, draws.empty)
	slices.SortStableFunc(gathered, func(a, b quote) int { return cmp.Compare(a.joules, b.joules) })
	return gathered
}

// mayFit spares a proposal to an instance that lacks the memory, or the slack to read the whole prompt. Gates keep that even for a load.
func (s *Search) mayFit(i *instance, room *plan.Room, prices *plan.Prices) bool {
	profile, tokens := &i.spec.Profile, float64(s.job.PromptTokens)
	switch {
	case room.LeftTokens == 0:
		return true
	case prices.Moves() && !s.context.keep && room.Tokens.Known() && room.Tokens.Count() < tokens: // it could not wait for the failure of a load that is under way
		return false
	}
	return tokens < (1-room.HeldShare)*float64(profile.KVTokens) && profile.PrefillS(tokens) < room.SlackS
}

// joulesOn is the energy that the request would add on an instance.
func (s *Search) joulesOn(nowS float64, i *instance, room *plan.Room, prices *plan.Prices) (joules float64) {
	profile, cachedTokens := &i.spec.Profile, s.cachedTokens()
	readTokens := float64(s.job.PromptTokens) - cachedTokens
	addedTokens := readTokens + float64(s.job.Answer.Tokens)
	if i != s.context.home && cachedTokens > 0 {
		fetch := s.fetchOn(i)
		joules = s.moveJ(i, fetch)
		readTokens, addedTokens = readTokens+(1-float64(fetch.Share))*cachedTokens, addedTokens+cachedTokens
	}
	stallJ := stallW * profile.PrefillS(readTokens) * room.HeldShare * float64(profile.KVTokens) / stalledTokens
	pushJ := room.Crowding * prices.Near.J(profile, addedTokens)
	if joules += pushJ + s.sharedLinkJ(nowS, i, prices); s.quotes.gathering != notGathered {
		return joules + gatherShare*stallJ + s.gatheredJ(nowS, i, room, prices)
	}
	return joules + stallJ + s.answerJ(nowS, i, room, prices) + s.laterJ(i, room, prices)
}

// laterJ is the part that is for the context's later turns, in a cut. They keep the instance awake unless other tied turns do, or else
// the context must move then. So contexts gather, but only small ones, and where the cache has room: others would push each other out.
func (s *Search) laterJ(i *instance, room *plan.Room, prices *plan.Prices) float64 {
	profile, tokens := &i.spec.Profile, float64(s.job.PromptTokens)
	smallness := numeric.Clamp(2-tokens/(smallShare*float64(profile.KVTokens)), 0, 1)
	if !s.context.keep || prices.Whole() || smallness == 0 {
		return 0
	}
	others := room.TiedTurns
	if i != s.context.home {
		others *= max(1-room.Crowding/roomyCrowding, 0)
	}
	stayJ := laterTurns * awakeShare * plan.AwakeJ(profile, float64(s.job.Answer.Tokens))
	return cutWorth * smallness * math.Exp(-others) * min(stayJ, prices.Far.J(profile, tokens))
}

// answerJ is the part of that which is for the time that its answer takes.
func (s *Search) answerJ(nowS float64, i *instance, room *plan.Room, prices *plan.Prices) (joules float64) {
	profile, answer, packing := &i.spec.Profile, &s.job.Answer, float64(prices.Packing)
	awakeJ := awakeShare * plan.AwakeJ(profile, float64(answer.Tokens))
	aloneShare := s.aloneShare(room)
	moves := s.cachedTokens() > 0 && i != s.context.home
	switch {
	case s.cachedTokens() > 0 && !moves: // outside a cut, a home costs nothing to wake, as with any other router
		joules = packing * awakeJ * aloneShare
	case s.placer.role(nowS, i) == plan.Closed:
		joules = awakeJ * aloneShare
		if prices.Whole() && prices.Moves() {
			joules += packing * closedShare * awakeJ
		}
	case room.LeftTokens > 0:
		joules = packing * awakeJ * aloneShare
	case !moves: // no context moves only to keep an instance awake
		joules = -float64(prices.FillWorth) * awakeJ
	}
	// Outside the deepest cut, readiness counts too, and so does the time that the request and its neighbours lose to each other.
	readyJ := readyShare * plan.AwakeJ(profile, float64(answer.PastTokens)) * aloneShare
	delayJ := awakeJ * float64(s.placer.load(nowS, i)) / float64(plan.FullLoad)
	return joules + (1-packing)*(readyJ+delayJ)
}

// aloneShare is the share of its own length by which the answer would outlast an instance's others, if lengths were exponential.
func (s *Search) aloneShare(room *plan.Room) float64 {
	return numeric.Ratio(float64(s.job.Answer.Tokens), float64(s.job.Answer.Tokens)+room.LeftTokens)
}

// cachedTokens is how much of the prompt its earlier turns have left at its home, in the pool that is being searched.
func (s *Search) cachedTokens() float64 {
	if home := s.context.home; home == nil || home.spec.Pool != s.pool.name || s.context.lost {
		return 0
	}
	return float64(s.savedTokens()) / float64(max(s.request.PromptTokens, 1)) * float64(s.job.PromptTokens)
}

// moveJ is the energy of giving the request's context to another instance. No tier has the part that its home has yet to read.
func (s *Search) moveJ(to *instance, fetch plan.Fetch) float64 {
	found, cachedTokens := &s.request.Found, s.cachedTokens()
	unreadTokens := cachedTokens * numeric.Ratio(float64(max(found.Tokens-found.Read.Tokens, 0)), float64(found.Tokens))
	return fetch.J(&to.spec.Profile, cachedTokens-unreadTokens) + plan.ReadJ(&to.spec.Profile, unreadTokens)
}

// leaveJ is moveJ for any other machine. It goes by the last plan, however old that is, and is false if that has no prices for the request.
func (s *Search) leaveJ() (joules float64, known bool) {
	home, last := s.context.home, s.placer.held.Plan
	if home == nil || last == nil {
		return 0, false
	}
	prices := last.Pools[home.spec.Pool].Prices
	if !s.coveredBy(prices) {
		return 0, false
	}
	if !s.crossesLinks(home, prices.Far) {
		return s.moveJ(home, plan.Fetch{}), true
	}
	return s.moveJ(home, prices.Far), true
}

// worthWaiting reports whether a turn that its home has no room for would have to be read again, for the most part, elsewhere.
func (s *Search) worthWaiting() bool {
	leaveJ, known := s.leaveJ()
	return !known || leaveJ > waitShare*plan.ReadJ(&s.context.home.spec.Profile, s.cachedTokens())
}

// describePassage adds to a passage how the instance stands to the request's home. The planner learns from that.
func (s *Search) describePassage(to *instance, passage plan.Passage) plan.Passage {
	home := s.context.home
	if leaveJ, known := s.leaveJ(); known {
		passage.Tied = to == home && leaveJ > awakeShare*plan.AwakeJ(&home.spec.Profile, float64(s.job.Answer.Tokens))
		passage.Displaced = to != home && slices.Contains(s.tried, home)
	}
	return passage
}

// hearOfLoss prices the other instances again once a home has said that it lacks the context, if no tier is known to have it.
func (s *Search) hearOfLoss(candidate *Candidate, refusal fleet.Refusal) {
	if candidate.Home && refusal == fleet.RefusedClosed && candidate.Passage.Fetch.Share == 0 && s.quotes.pool != nil {
		s.context.lost, s.quotes = true, quotes{}
	}
}
