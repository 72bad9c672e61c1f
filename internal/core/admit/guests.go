package admit

import "github.com/ebbgate/ebbgate/internal/core/plan"

// keepsFromGuest reports whether a request from another site would take room that this site's own need as a last resort.
// A guest that fits in no lane can still go elsewhere, so it gets only an instance that is roomy.
func (a *Account) keepsFromGuest(proposal *Proposal) bool {
	return proposal.Guest && proposal.Overflow && !proposal.Home && float64(a.Load()) > roomyShare*float64(plan.FullLoad)
}
