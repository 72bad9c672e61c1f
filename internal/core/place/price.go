package place

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

var (
	// A search prices the request's home, and so many busy, vacant and empty instances, drawn at random.
	busyQuotes, vacantQuotes, emptyQuotes = int(trial.Knob("QUOTES", 48)), 2, 4
	// It proposes to the cheapest pricedProposals of them before it overflows.
	pricedProposals = int(trial.Knob("PROPOSALS", 16))

	pushWeight  = trial.Knob("PUSH", 1)
	delayWeight = trial.Knob("DELAY", 0.3)
	readyWeight = trial.Knob("READY", 0)
	usesSlack   = trial.On("SLACK", true)
)

// quote is what a request would cost on one instance.
type quote struct {
	*instance
	joules float64
}

// market sorts a priced pool's instances by whether they have work. It is made once for each plan.
type market struct {
	prices              *plan.Prices
	busy, vacant, empty []int32
}

func (m *market) add(at int32, role plan.Role, room *plan.Room) {
	switch {
	case role == plan.Out || role == plan.Barred || role == plan.Capped:
	case room.LeftTokens > 0:
		m.busy = append(m.busy, at)
	case role == plan.Closed:
		m.empty = append(m.empty, at)
	default:
		m.vacant = append(m.vacant, at)
	}
}

// cheapest returns the cheapest instance that has yet to be asked, or nil.
func (s *Search) cheapest(nowS float64, l *lanes) *instance {
	if s.quotedPool != s.pool {
		s.quotedPool, s.quotes = s.pool, s.gatherQuotes(nowS, l)
	}
	for len(s.quotes) > 0 {
		next := s.quotes[0].instance
		if s.quotes = s.quotes[1:]; s.usable(nowS, next) {
			return next
		}
	}
	return nil
}

func (s *Search) gatherQuotes(nowS float64, l *lanes) (quotes []quote) {
	add := func(i *instance) {
		quotes = append(quotes, quote{i, s.joulesOn(nowS, l, i)})
	}
	draw := func(from []int32, count int) {
		for range min(count, 2*len(from)) {
			i := s.pool.instances[from[s.placer.random.IntN(len(from))]]
			if i != s.context.home && s.mayFit(i, &l.plan.Rooms[i.slot]) {
				add(i)
			}
		}
	}
	if home := s.context.home; home != nil && home.spec.Pool == s.pool.name && int(home.slot) < len(l.plan.Rooms) {
		if role := s.placer.role(nowS, home); role != plan.Out && role != plan.Barred && role != plan.Capped {
			add(home)
		}
	}
	draw(l.market.busy, busyQuotes)
	draw(l.market.vacant, vacantQuotes)
	draw(l.market.empty, emptyQuotes)
	slices.SortStableFunc(quotes, func(a, b quote) int { return cmp.Compare(a.joules, b.joules) })
	return quotes
}

// mayFit spares a proposal to an instance that the last plan shows to lack the memory or the slack.
func (s *Search) mayFit(i *instance, room *plan.Room) bool {
	if room.LeftTokens == 0 {
		return true
	}
	return s.job.PromptTokens < float32(room.FreeTokens) && (!usesSlack || i.spec.Profile.PrefillS(s.readTokensOn(i)) < float64(room.SlackS))
}

// cachedTokens is how much of the prompt its earlier turns have left at its home.
func (s *Search) cachedTokens() float64 {
	if s.context.home == nil {
		return 0
	}
	return float64(s.savedTokens()) / float64(max(s.request.PromptTokens, 1)) * float64(s.job.PromptTokens)
}

func (s *Search) readTokensOn(i *instance) float64 {
	if i == s.context.home {
		return float64(s.job.PromptTokens) - s.cachedTokens()
	}
	return float64(s.job.PromptTokens)
}

// joulesOn is the energy that the request would add on an instance, now and through the contexts that it pushes out.
func (s *Search) joulesOn(nowS float64, l *lanes, i *instance) float64 {
	profile, room, packing := &i.spec.Profile, &l.plan.Rooms[i.slot], float64(l.market.prices.Packing)
	ownTokens, readTokens := float64(s.job.Answer.Tokens), s.readTokensOn(i)
	joules := plan.ReadJ(profile, readTokens) + pushWeight*float64(room.Crowding)*plan.ReadJ(profile, readTokens+ownTokens)

	// Of two answers with exponential lengths, one outlasts the other by this share of its own length.
	aloneShare := ownTokens / (ownTokens + float64(room.LeftTokens))
	stepJ := plan.AwakeJ(profile, 1)
	switch {
	case s.placer.role(nowS, i) == plan.Closed:
		joules += plan.AwakeShare * stepJ * ownTokens * aloneShare
	case room.LeftTokens > 0:
		joules += plan.AwakeShare * packing * stepJ * ownTokens * aloneShare
	}
	joules += (1 - packing) * readyWeight * stepJ * float64(s.job.Answer.PastTokens) * aloneShare
	// Outside the deepest cut, the time that the request and its neighbours lose to each other counts too.
	return joules + (1-packing)*delayWeight*stepJ*ownTokens*float64(s.placer.load(nowS, i))/float64(plan.FullLoad)
}
