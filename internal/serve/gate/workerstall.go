package gate

import (
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A worker's transfers can stall while its API answers. Every decoder that then fetches from it waits, and exits if the worker dies.
// So it gets no prompts once a decoder has waited stallS for a context, and no fetch from it has ended since that context was ready.
// A decoder that is merely busy seldom closes a busy worker, since others' fetches end meanwhile. The next fetch that ends opens it again.

const (
	stallS = 2.0
	// A worker stays closed for failedStallS if the stalled context's release fails, since each further try could cost a decoder.
	failedStallS = 600.0
)

// transfersStall reports whether the worker is closed for that. The caller holds mu.
func (in *instance) transfersStall(now core.Now) bool {
	for _, live := range in.offers.live {
		if live.replied && !live.unwanted && now.AwakeS > live.repliedS+stallS && in.offers.transferredS < live.repliedS &&
			live.outages == in.outages.Load() { // any other is never released, so nothing would end its stall
			in.stalledOn.CompareAndSwap(nil, live)
		}
	}
	return in.stalledOn.Load() != nil || now.AwakeS < in.offers.closedUntilS
}

// endStall is told that a fetch from the worker has ended, or that its engine has gone. The caller holds mu.
func (in *instance) endStall(now core.Now) {
	in.offers.transferredS, in.offers.closedUntilS = now.AwakeS, 0
	in.stalledOn.Store(nil)
}

// failRelease leaves the worker's contexts to expire. The caller holds mu.
func (in *instance) failRelease(now core.Now) {
	in.outages.Add(1)
	if in.stalledOn.Swap(nil) != nil {
		in.offers.closedUntilS = now.AwakeS + failedStallS
	}
}

// takesPrompt reports whether a worker can hand over one more context. The caller holds mu.
func (in *instance) takesPrompt(now core.Now, proposal *wire.Proposal) bool {
	// Among several ranks, begin decides, once the rank is known.
	spares := in.spec.Profile.NamedRanks() > 1 || in.sparesOffers(now, 0, proposal.PromptTokens+proposal.Generated)
	// A decoder whose gate is of 0.7.0 releases nothing while it awaits a fence, so that fence may be all that can end the stall.
	return spares && (proposal.Fence || !in.transfersStall(now) && now.AwakeS >= in.symptoms.noConnectorUntilS)
}
