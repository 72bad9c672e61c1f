package place

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Before a request is refused, every instance that may be half empty is asked. Load does not show whether one has the slack
// for a prompt, so that can take many proposals. A router remembers refusals briefly, so that its requests do not all repeat them.
const (
	// emptiestWindow is how many instances a proposal is drawn from, so that routers do not crowd the same one.
	emptiestWindow = 16
	// roomyLoad is nine tenths and not a half, since a load is up to a plan old and prompts pass quickly.
	roomyLoad = 230
	// An instance that has refused a prompt is taken to refuse any as long for refusedS.
	refusedS = 0.1
	// lastResortS bounds the time that a refusal takes.
	lastResortS = 0.25
	// mostAvoided bounds the proposals to gates that failed a moment ago.
	mostAvoided = 4
)

// The first proposals are drawn from so many of the emptiest, however full they seem. Answers that began together may have just ended.
var blindWindows = [...]int{emptiestWindow, emptiestWindow / 4, 1, 1}

// lastResorts counts a search's proposals of that kind in one pool, since fromS.
type lastResorts struct {
	proposals int
	fromS     float64
	// passed counts the emptiest instances in which a search of a full pool has found no room.
	passed int
	// suspectsToo is set once the gates that have probably failed may be asked.
	suspectsToo bool
	// avoided counts the draws among the gates that did fail. Once they have begun, no other gate is usable.
	avoided int
}

// refused is an instance's latest refusal of a last resort.
type refused struct {
	tokens int
	untilS float64
}

// lastResort draws among the emptiest instances, and returns nil once no other is worth asking.
func (s *Search) lastResort(nowS float64) *instance {
	order := s.placer.emptiestOf(nowS, s.pool)
	if s.last.proposals == 0 {
		s.last.fromS, s.retryable = nowS, len(s.tried)
	}
	s.last.proposals++
	if s.last.proposals > len(blindWindows) {
		s.last.suspectsToo = true
		if !s.shortened(nowS) {
			return s.roomy(nowS, order)
		}
		return s.roomyInFull(nowS, order)
	}
	window := blindWindows[s.last.proposals-1]
	chosen := s.fromWindow(nowS, order, window)
	if chosen == nil {
		s.last.suspectsToo = true
		chosen = s.fromWindow(nowS, order, window)
	}
	yielded := func(i *instance) bool {
		return s.serves(i) && (s.placer.load(nowS, i) > waitingLoad || s.waitsForPower(nowS, i))
	}
	if chosen == nil && s.request.Traits.Waits && s.request.Recovery == nil && slices.ContainsFunc(order, yielded) {
		s.refusal = fleet.RefusedBatch
		return nil
	}
	if chosen != nil || len(s.tried) > 0 || s.guestIn > 0 {
		return chosen
	}
	// Rather than refuse without having asked anyone, it tries a gate that failed a moment ago.
	if at := slices.IndexFunc(order, s.serves); at >= 0 {
		return order[at]
	}
	if s.request.Recovery == nil && slices.ContainsFunc(order, s.hasModel) {
		s.refusal = fleet.RefusedContext
	}
	return nil
}

// roomyInFull scans the order fullScanned instances at a time. All routers fill the emptiest first, so room may be left further down.
// A stretch with none counts as a proposal, which keeps the cost fixed.
func (s *Search) roomyInFull(nowS float64, order []*instance) *instance {
	for last := &s.last; last.proposals <= fullLastResorts && last.passed < len(order); last.proposals++ {
		if chosen := s.roomy(nowS, order[last.passed:min(len(order), last.passed+fullScanned)]); chosen != nil {
			return chosen
		}
		last.passed += fullScanned
	}
	return nil
}

func (s *Search) roomy(nowS float64, order []*instance) (chosen *instance) {
	if nowS > s.last.fromS+lastResortS {
		return nil
	}
	seen := 0
	for _, i := range order {
		hasRefused := nowS < i.refused.untilS && s.request.contextTokens() >= i.refused.tokens
		if hasRefused || s.placer.load(nowS, i) > roomyLoad || s.placer.role(nowS, i) == plan.Out || !s.usable(nowS, i) {
			continue
		}
		seen++
		if s.placer.random.IntN(seen) == 0 {
			chosen = i
		}
		if seen == emptiestWindow {
			break
		}
	}
	return chosen
}

// avoided draws a gate that failed a moment ago, since it may have restarted. Those that the plan has at work come first.
func (s *Search) avoided(nowS float64) *instance {
	if nowS >= s.placer.avoidsUntilS || s.last.avoided == mostAvoided {
		return nil
	}
	s.last.avoided++
	s.last.suspectsToo = true
	return s.fromWindow(nowS, s.placer.emptiestOf(nowS, s.pool), emptiestWindow)
}

// emptiestOf lists every instance that may take work, the emptiest first and the doubtful last. Each router breaks ties its own way.
func (p *Placer) emptiestOf(nowS float64, pool *pool) []*instance {
	l := p.lanesOf(nowS, pool)
	if l.emptiest != nil {
		return l.emptiest
	}
	type ranked struct {
		*instance
		rank int
	}
	all := make([]ranked, 0, len(pool.instances))
	for _, i := range pool.instances {
		if role := p.role(nowS, i); role == plan.Out {
			all = append(all, ranked{i, int(plan.FullLoad) + 1})
		} else if role != plan.Barred {
			all = append(all, ranked{i, int(p.load(nowS, i))})
		}
	}
	slices.SortFunc(all, func(a, b ranked) int {
		return cmp.Or(a.rank-b.rank, cmp.Compare(mix(p.salt^uint64(a.slot)), mix(p.salt^uint64(b.slot))))
	})
	l.emptiest = make([]*instance, len(all))
	for at, i := range all {
		l.emptiest[at] = i.instance
	}
	return l.emptiest
}
