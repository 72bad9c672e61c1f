package admit

import "github.com/ebbgate/ebbgate/internal/core/plan"

// keepsFromGuest reports whether a request from another site would take room that this site's own may need. A guest can still go elsewhere.
// So it gets no instance that is busy with prompts, which a burst uses up first, and beyond its lanes it gets only a roomy one.
// A turn at its home is exempt, since it would add far more work at any other instance. So is a moved answer, which outranks all new requests.
func (a *Account) keepsFromGuest(proposal *Proposal) bool {
	if !proposal.Guest || proposal.Home || proposal.Recovery {
		return false
	}
	return a.promptLoad() > busyPromptLoad || proposal.Overflow && float64(a.Load()) > roomyShare*float64(plan.FullLoad)
}
