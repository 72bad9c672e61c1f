package place

import "github.com/ebbgate/ebbgate/internal/core/plan"

// A brief request needs an instance where no other prompt stalls it, so it goes to a closed one. That costs least
// if the instance is awake anyway, with the last answers of a lane that it has left, or with another brief request.

const (
	// A brief request is proposed to so many instances that are awake, and then to so many that seem empty.
	awakeProposals, emptyProposals = 4, 3
	// Each proposal takes up to briefDraws draws.
	briefDraws = 4
	// An instance at quietLoad or more would be too slow for a brief request.
	quietLoad = plan.FullLoad / 4
)

// closedFor draws a closed instance, if the request is brief. The gate knows whether that is still quiet enough.
func (s *Search) closedFor(nowS float64, l *lanes) *instance {
	closed := l.byRole[plan.Closed]
	if l.brief == nil || l.terms == nil || len(closed) == 0 || !l.brief.Covers(new(l.terms.Price(&s.job, s.blur))) {
		return nil
	}
	if len(s.tried) < awakeProposals {
		if awake := s.awakeFor(nowS, l); awake != nil {
			return awake
		}
	}
	for range briefDraws {
		if drawn := s.pool.instances[closed[s.placer.random.IntN(len(closed))]]; s.placer.load(nowS, drawn) == 0 && s.usable(nowS, drawn) {
			return drawn
		}
	}
	return nil
}

// awakeFor draws a closed instance that has answers. It prefers a fuller one, which will stay awake for longer.
func (s *Search) awakeFor(nowS float64, l *lanes) (best *instance) {
	p := s.placer
	if l.awake == nil {
		l.awake = []int32{}
		for _, at := range l.byRole[plan.Closed] {
			if load := p.load(nowS, s.pool.instances[at]); load > 0 && load < quietLoad {
				l.awake = append(l.awake, at)
			}
		}
	}
	for range min(briefDraws, 2*len(l.awake)) {
		drawn := s.pool.instances[l.awake[p.random.IntN(len(l.awake))]]
		if s.usable(nowS, drawn) && (best == nil || p.load(nowS, drawn) > p.load(nowS, best)) {
			best = drawn
		}
	}
	return best
}
