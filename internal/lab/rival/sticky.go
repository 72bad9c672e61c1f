package rival

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// sessions has the instance of each session's last turn. All routers of one run share it, at no cost.
type sessions map[string]place.Candidate

func (last sessions) newPlacer(seed uint64, _, _ int) virtual.Placer {
	return &stickyPlacer{ShippedPlacer: virtual.ShippedPlacer{Placer: place.New(seed)}, last: last}
}

// stickyPlacer is told each request's session. Where engines have prefix caches, it sends a turn
// back to its instance whenever that gate finds that it would be on time. The rest go by two choices.
type stickyPlacer struct {
	virtual.ShippedPlacer
	last sessions
}

// Follows implements virtual.Placer. It needs no directory.
func (*stickyPlacer) Follows(float64, *fleet.Class, int, bool) (asks, tells bool) {
	return false, false
}

// BeginFor implements virtual.ArrivalPlacer.
func (p *stickyPlacer) BeginFor(nowS float64, request place.Request, arrival traffic.Arrival) virtual.Search {
	request.Opening = 0
	search := p.Begin(nowS, request)
	if arrival.Session == "" || request.Recovery != nil {
		return search
	}
	return &stickySearch{Search: search, last: p.last, session: arrival.Session}
}

type stickySearch struct {
	virtual.Search
	last    sessions
	session string
	// spread is the first choice of two, which waits while the session's instance is asked.
	spread *place.Candidate
	begun  bool
}

func (s *stickySearch) Next(nowS float64) (place.Candidate, bool) {
	if waiting := s.spread; waiting != nil {
		s.spread = nil
		return *waiting, true
	}
	candidate, ok := s.Search.Next(nowS)
	own, known := s.last[s.session]
	first := !s.begun
	s.begun = true
	if !ok || !first || !known || own.Slot == candidate.Slot || own.Member.Instances[own.Index].Profile.NoPrefixCache {
		return candidate, ok
	}
	if own.Member.Instances[own.Index].Pool != candidate.Member.Instances[candidate.Index].Pool {
		return candidate, true
	}
	s.spread = &candidate
	back := place.Candidate{Slot: own.Slot, Member: own.Member, Index: own.Index}
	back.Expect, back.InheritShare = candidate.Expect, candidate.InheritShare
	return back, true
}

// Also adds nothing, so that the last gate to accept is the one that runs the turn.
func (*stickySearch) Also(float64) (place.Candidate, bool) { return place.Candidate{}, false }

// Unheard has nothing to learn from the session's instance, which the shipped search did not draw.
func (*stickySearch) Unheard(float64, place.Candidate) {}

func (s *stickySearch) Heard(nowS float64, candidate place.Candidate, refusal fleet.Refusal, load plan.Load) {
	if refusal == fleet.Admitted {
		s.last[s.session] = candidate
	}
	if s.spread == nil {
		s.Search.Heard(nowS, candidate, refusal, load)
	}
}
