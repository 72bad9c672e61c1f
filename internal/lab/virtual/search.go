package virtual

import "github.com/ebbgate/ebbgate/internal/lab/record"

// countSearch adds what finding room has cost at this router, until the request's first commit at any.
func (c *call) countSearch() {
	if r, cost := c.client, c.Status().Search; !r.placed {
		r.Search.Add(record.Search{RoundTrips: cost.Rounds, Proposals: cost.Proposals, Declines: cost.Declines, Woke: cost.Woke})
	}
}
