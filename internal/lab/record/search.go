package record

// Search is what finding room cost a request, at all the routers that it tried, until its first commit or its refusal.
type Search struct {
	// RoundTrips counts the times that a router waited for gates, and Proposals the gates that it asked. Declines of those said no.
	RoundTrips int `json:"round_trips"`
	Proposals  int `json:"proposals"`
	Declines   int `json:"declines,omitempty"`
	// Woke is set if the request was committed to an instance that the plan had closed, and that had no other work.
	Woke bool `json:"woke,omitempty"`
}

// Add counts the search at one more router.
func (s *Search) Add(more Search) {
	*s = Search{s.RoundTrips + more.RoundTrips, s.Proposals + more.Proposals, s.Declines + more.Declines, s.Woke || more.Woke}
}
