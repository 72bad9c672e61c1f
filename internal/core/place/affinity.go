package place

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// A request first tries its home, the instance that was last sent the start of its prompt, if the prefill
// that this saves is worth more than what going there costs.
//
// That is the rule for short contexts, and for all once plans have stopped. price.go places the rest.

const (
	// A first turn looks like any lone request. A directory is told of a short one only
	// where later turns make up returningShare of the last recentRequests' tokens.
	returningShare, recentRequests = 0.2, 100
	// A request is taken to return if over this share of its kind's prompts had been sent before, and lately.
	keptShare = 0.45
	// A short context's home is crowded above crowdedFactor times the mean load of the fullest lane,
	// plus crowdedSlack, which one long prompt must not fill. A prefix that many share then spills.
	crowdedFactor, crowdedSlack = 1.5, 128
	// bytesPerToken is the routers' guess at the size of a token.
	bytesPerToken = 4
)

// affinity is what a placer remembers of recent requests.
type affinity struct {
	links                         links
	recentTokens, returningTokens float64
}

// Follows counts a new request. It reports whether to ask a directory for its home, and whether to tell one where it goes.
func (p *Placer) Follows(nowS float64, class *fleet.Class, promptTokens int, returning bool) (asks, tells bool) {
	first := p.poolNamed(class.Pools[0]).readers()
	if !first.caches {
		return false, false
	}
	const keep = 1 - 1.0/recentRequests
	a := &p.affinity
	a.recentTokens = keep*a.recentTokens + float64(promptTokens)
	a.returningTokens *= keep
	if returning {
		a.returningTokens += float64(promptTokens)
	}
	if returning && first.long(promptTokens) {
		a.links.addTurn(nowS, p.held.Plan)
	}
	asks = returning || first.long(promptTokens)
	return asks, asks || a.returningTokens > returningShare*a.recentTokens
}

func (p *pool) long(tokens int) bool {
	return len(p.instances) > 0 && prefix.Long(&p.instances[0].spec.Profile, tokens)
}

// context is what a search knows of its prompt's earlier turns.
type context struct {
	// home is nil if there is none.
	home *instance
	// keep is set if it is long, and likely to be sent again.
	keep bool
	// lost is set once its home has said that it no longer has the context, and no tier is known that would.
	lost bool
	// waits is set once the search has ended, so that its home can be asked again shortly.
	waits bool
	// grouped is set if it goes by its opening, which openingShare of recent requests had.
	grouped      bool
	openingShare float64
	// canaryHash chooses its revision. It is 0 until a pool with canaries needs it.
	canaryHash uint64
}

// findContext looks up the request's home, and decides whether its context is worth keeping.
func (s *Search) findContext() {
	found := &s.request.Found
	s.context.keep = s.pool.readers().keeps(&s.request, &s.expect.Profile)
	home := s.placer.instanceAt(found.Place)
	s.context.home = home
	if home != nil && found.AgeS < prefix.KeepS(&home.spec.Profile) {
		s.expect.ReturnedTokens = uint32(s.savedTokens())
	}
	// A kept conversation is not moved to a cheaper pool: its instance stays open anyway, and the other would read it all again.
	if s.context.keep && home != nil && home.spec.Pool.Served() == s.first.name && s.request.Recovery == nil {
		s.pool = s.first
	}
}

// savedTokens is how much of the prompt its home would have: what it was sent, and the answer that it gave.
func (s *Search) savedTokens() int {
	r := &s.request
	if !r.Returning {
		return r.Found.Tokens
	}
	return min(r.Found.Tokens+cmp.Or(r.Traits.LastAnswerBytes/bytesPerToken, int(s.job.Answer.Tokens)), r.PromptTokens)
}

// home returns the request's home if that is worth going to, or else nil.
func (s *Search) home(nowS float64, l *lanes, lane plan.Role) *instance {
	home := s.context.home
	if home == nil || home.spec.Pool != s.pool.name || !s.usable(nowS, home) {
		return nil
	}
	if s.request.Recovery == nil && home.canary != s.canary() {
		return nil
	}
	// A second of prefill draws more than one of decoding.
	profile := &home.spec.Profile
	savedJ := (profile.PrefillW - profile.IdleW) * profile.PrefillSpanS(0, float64(s.savedTokens()))
	if leaveJ, known := s.leaveJ(); known { // so it wakes its home just when the forecast takes it to be tied there
		savedJ = leaveJ / awakeShare
	}
	if savedJ < max(profile.DecodeW(1)-profile.IdleW, 1)*s.homeCostS(nowS, l, lane) {
		return nil
	}
	return home
}

// formerHome returns the instance to ask first for a long answer that comes back from another site, or nil.
// It may still have the turns from before the conversation left, and no other could read them in time.
func (s *Search) formerHome(nowS float64) *instance {
	home := s.context.home
	if s.request.Recovery == nil || len(s.tried) > 0 || home == nil || !s.pool.long(s.request.Found.Tokens) {
		return nil
	}
	if home.spec.Pool != s.pool.name || !s.usable(nowS, home) || s.placer.role(nowS, home) == plan.Out {
		return nil
	}
	return home
}

// awaitsHome reports whether a home that has refused is worth asking again. Room comes and goes within a second or two,
// while going elsewhere reads the whole context again, which takes the room of several other turns.
func (s *Search) awaitsHome(refusal fleet.Refusal) bool {
	full := refusal == fleet.RefusedPrefill || refusal == fleet.RefusedMemory || refusal == fleet.RefusedBatch
	return full && s.request.WaitsForHome && s.worthWaiting()
}

// homeCostS is how much longer instances would be busy, in a cut, if the request went home and not to its lane.
func (s *Search) homeCostS(nowS float64, l *lanes, lane plan.Role) float64 {
	p, home := s.placer, s.context.home
	role, load := p.role(nowS, home), p.load(nowS, home)
	switch {
	case role == plan.Out || role == plan.Barred || role == plan.Capped:
		return math.Inf(1)
	case !s.pool.long(s.request.Found.Tokens) && float64(load) > l.crowdedLoad(nowS, p, s.pool):
		return math.Inf(1)
	case s.request.Decoder != nil: // a worker that is woken is soon empty again
		return 0
	case role == plan.Open || role == plan.Heavy: // it stays open, so the prefill is saved in a cut too
		return 0
	case role == plan.Closed && (load == 0 || p.held.CommandID(nowS) != ""):
		return home.spec.Profile.DecodeS(1) * float64(s.job.Answer.Tokens)
	case l.terms == nil:
		return 0
	}
	price := l.terms.Price(&s.job, s.blur)
	if role == plan.Solo && l.terms.SoloPrice(&price) < float64(l.terms.SoloBelow) { // it would fill some vacancy anyway
		return 0
	}
	return l.terms.On(&price, role) - l.terms.On(&price, lane)
}

// crowdedLoad is the load above which a short context does better elsewhere. It goes by the lane that is fullest on average:
// the Open lane is that in a cut, but on a busy pool of short answers it may be empty while the Quick lane is full.
func (l *lanes) crowdedLoad(nowS float64, p *Placer, pool *pool) float64 {
	if l.crowded > 0 {
		return l.crowded
	}
	for _, lane := range [][]int32{l.byRole[plan.Open], l.byRole[plan.Quick]} {
		sum := 0
		for _, at := range lane {
			sum += int(p.load(nowS, pool.instances[at]))
		}
		l.crowded = max(l.crowded, crowdedFactor*float64(sum)/float64(max(len(lane), 1))+crowdedSlack)
	}
	return l.crowded
}
