package place

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

var (
	// A search prices the request's home, and so many busy, vacant and empty instances, drawn at random.
	busyQuotes, vacantQuotes, emptyQuotes = int(trial.Knob("QUOTES", 48)), 2, 4
	// It proposes to the cheapest pricedProposals of them before it overflows.
	pricedProposals = int(trial.Knob("PROPOSALS", 16))

	pushWeight      = trial.Knob("PUSH", 1)
	delayWeight     = trial.Knob("DELAY", 1)
	queueW          = trial.Knob("QUEUE_W", 100)
	stallW          = trial.Knob("STALL_W", 100)
	homeIsFree      = trial.On("HOME_FREE", true)
	leastDelay      = trial.Knob("LEAST_DELAY", 0)
	alonePower      = trial.Knob("ALONE_POWER", 1)
	waitsUnderShare = trial.Knob("WAITS_UNDER", 0.5)
	trustsTier      = trial.On("TRUST", false)
	readyWeight     = trial.Knob("READY", 0.4)
	usesSlack       = trial.On("SLACK", true)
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
	case role == plan.Open || role == plan.Heavy || role == plan.Cohort || role == plan.Batch: // a packed lane soon pushes any context out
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
		for _, sibling := range home.gate.instances {
			if sibling != home && sibling.spec.Pool == s.pool.name && s.placer.role(nowS, sibling) >= plan.Closed && s.mayFit(sibling, &l.plan.Rooms[sibling.slot]) {
				add(sibling)
			}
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
	readTokens := float64(s.job.PromptTokens)
	if trustsTier {
		readTokens -= float64(s.fetchOn(i).Share) * s.cachedTokens()
	}
	return s.job.PromptTokens < float32(room.FreeTokens) && (!usesSlack || i.spec.Profile.PrefillS(readTokens) < float64(room.SlackS))
}

// cachedTokens is how much of the prompt its earlier turns have left at its home.
func (s *Search) cachedTokens() float64 {
	if s.context.home == nil || s.context.lost {
		return 0
	}
	return float64(s.savedTokens()) / float64(max(s.request.PromptTokens, 1)) * float64(s.job.PromptTokens)
}

// fetchOn is what a tier is likely to give an instance of the request's context.
func (s *Search) fetchOn(i *instance) plan.Fetch {
	switch prices, home := s.pool.lanes.market.prices, s.context.home; {
	case prices == nil || home == nil || home.spec.Pool != i.spec.Pool:
		return plan.Fetch{}
	case home.gate == i.gate:
		return prices.Near
	case !s.crossesLinks():
		return plan.Fetch{}
	default:
		return prices.Far
	}
}

// moveJ is the energy of giving another instance the request's context. No tier has the part that its home has yet to read.
func (s *Search) moveJ(profile *model.Profile, fetch plan.Fetch) float64 {
	found := &s.request.Found
	unreadTokens := s.cachedTokens() * numeric.Ratio(float64(found.Tokens-found.Read.Tokens), float64(found.Tokens))
	return fetch.J(profile, s.cachedTokens()-unreadTokens) + plan.ReadJ(profile, unreadTokens)
}

// farJ is moveJ for another machine.
func (s *Search) farJ(prices *plan.Prices) float64 {
	if !s.crossesLinks() {
		return s.moveJ(&s.context.home.spec.Profile, plan.Fetch{})
	}
	return s.moveJ(&s.context.home.spec.Profile, prices.Far)
}

// tied reports whether moving the request's context to another machine costs more than waking its home.
func (s *Search) tied() bool {
	prices := s.pool.lanes.market.prices
	return s.priced() && s.farJ(prices) > plan.AwakeShare*plan.AwakeJ(&s.context.home.spec.Profile, float64(s.job.Answer.Tokens))
}

// worthWaiting reports whether a turn that its home has no room for would have to be read again, for the most part, elsewhere.
func (s *Search) worthWaiting() bool {
	prices := s.pool.lanes.market.prices
	return !s.priced() || s.farJ(prices) > waitsUnderShare*plan.ReadJ(&s.context.home.spec.Profile, s.cachedTokens())
}

// joulesOn is the energy that the request would add on an instance, now and through the contexts that it pushes out.
func (s *Search) joulesOn(nowS float64, l *lanes, i *instance) float64 {
	profile, room, prices := &i.spec.Profile, &l.plan.Rooms[i.slot], l.market.prices
	ownTokens, packing := float64(s.job.Answer.Tokens), float64(prices.Packing)
	joules, addedTokens := 0.0, ownTokens+float64(s.job.PromptTokens)-s.cachedTokens()
	if i != s.context.home {
		joules, addedTokens = s.moveJ(profile, s.fetchOn(i)), addedTokens+s.cachedTokens()
	}
	if i != s.context.home && s.fetchOn(i).Share > 0 && i.gate != s.context.home.gate {
		joules += queueW * float64(room.LoadingS)
	}
	// The request's prompt holds up every answer that is running there.
	readTokens := addedTokens - ownTokens
	if i != s.context.home {
		readTokens -= float64(s.fetchOn(i).Share) * s.cachedTokens()
	}
	joules += stallW * profile.PrefillS(readTokens) * float64(profile.KVTokens-int(room.FreeTokens)) / 65000
	joules += pushWeight * float64(room.Crowding) * prices.Near.J(profile, addedTokens)

	// Of two answers with exponential lengths, one outlasts the other by this share of its own length.
	aloneShare := math.Pow(ownTokens/(ownTokens+float64(room.LeftTokens)), alonePower)
	awakeJ := plan.AwakeShare * plan.AwakeJ(profile, ownTokens)
	switch {
	case i == s.context.home && homeIsFree && !s.context.lost:
		joules += packing * awakeJ * aloneShare
	case s.placer.role(nowS, i) == plan.Closed:
		joules += awakeJ * aloneShare
	case room.LeftTokens > 0:
		joules += packing * awakeJ * aloneShare
	case i == s.context.home || s.context.home == nil || s.context.lost: // no context moves only to keep an instance awake
		joules -= float64(prices.FillWorth) * awakeJ
	}
	joules += (1 - packing) * readyWeight * plan.AwakeJ(profile, float64(s.job.Answer.PastTokens)) * aloneShare
	// Outside the deepest cut, the time that the request and its neighbours lose to each other counts too.
	return joules + max(1-packing, leastDelay)*delayWeight*awakeJ*float64(s.placer.load(nowS, i))/float64(plan.FullLoad)
}

// priced reports whether the request is placed by price, and not by its lane.
func (s *Search) priced() bool {
	prices := s.pool.lanes.market.prices
	return prices != nil && (s.context.keep || !prices.ContextsOnly)
}
