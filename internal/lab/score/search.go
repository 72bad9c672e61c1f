package score

import "github.com/ebbgate/ebbgate/internal/lab/record"

// Searches says what finding room cost. It judges nothing.
type Searches struct {
	// Before is normal operation, once the fleet has filled. During is for the requests that were sent under a command.
	Before SearchCost `json:"before"`
	During SearchCost `json:"during"`
}

// SearchCost describes the requests for which any gate was asked, refused ones too.
type SearchCost struct {
	Requests int `json:"requests"`
	// These three are means for one request.
	RoundTrips float64 `json:"round_trips"`
	GatesAsked float64 `json:"gates_asked"`
	Declines   float64 `json:"declines"`
	// Wakes counts the requests that woke a closed instance.
	Wakes int `json:"wakes"`
}

type searchSums struct{ requests, roundTrips, proposals, declines, wakes int }

type searchTally struct {
	run            *record.Run
	orders         *orders
	before, during searchSums
}

func (t *searchTally) add(r *record.Request) {
	switch {
	case r.Search.Proposals == 0:
	case t.orders.inForce(r.SentS) != nil:
		t.during.add(&r.Search)
	case r.SentS >= settledS(t.run) && r.SentS < t.orders.firstS():
		t.before.add(&r.Search)
	}
}

func (s *searchSums) add(search *record.Search) {
	s.requests++
	s.roundTrips += search.RoundTrips
	s.proposals += search.Proposals
	s.declines += search.Declines
	if search.Woke {
		s.wakes++
	}
}

func (s *searchSums) cost() SearchCost {
	return SearchCost{
		Requests: s.requests, Wakes: s.wakes,
		RoundTrips: share(s.roundTrips, s.requests), GatesAsked: share(s.proposals, s.requests), Declines: share(s.declines, s.requests),
	}
}

// report is nil for a run that recorded no search.
func (t *searchTally) report() *Searches {
	if t.before.requests+t.during.requests == 0 {
		return nil
	}
	return &Searches{Before: t.before.cost(), During: t.during.cost()}
}

func (p *page) searches(s *Searches) {
	if s == nil {
		return
	}
	p.line("\n%-22s %12s %12s %9s %26s", "Finding room, each", "round trips", "gates asked", "declines", "closed instances woken")
	row := func(when string, cost SearchCost) {
		if cost.Requests > 0 {
			p.line("  %-20s %12.2f %12.2f %9.2f %26d", when, cost.RoundTrips, cost.GatesAsked, cost.Declines, cost.Wakes)
		}
	}
	row("before", s.Before)
	row("during a cut", s.During)
}
