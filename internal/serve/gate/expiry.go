package gate

import (
	"cmp"
	"slices"

	core "github.com/ebbgate/ebbgate/internal/core/run"
)

// A worker frees a context at a timeout of its own, which no API shows, and a decoder then fetches whatever those blocks hold.
// But vLLM gives out a freed block only after every block that was free before it. So a context stays whole, expired or not,
// until the prompts beside and after it have filled the worker's memory. Its gate sends none that could, while a decoder may trust it.

const (
	// trustedShare of the memory leaves room for the gate's own calls.
	trustedShare = 0.95
	// blockTokens is the most by which an engine rounds up a prompt, and templateTokens the most that a template is taken to add.
	blockTokens, templateTokens = 128, 2048
)

// offers has a worker's contexts that are being read, or that a decoder may still trust. The instance's mutex guards it.
type offers struct {
	live []*heldContext
	// engineKVTokens is the engine's own word on its memory, or 0.
	engineKVTokens int
	// transferredS is when a fetch from the worker last ended. After a stall, it gets no prompts until closedUntilS. Both are on the awake clock.
	transferredS, closedUntilS float64
}

// offer is a context's part of that.
type offer struct {
	rank int
	// tokens is the most that it takes. turnoverTokens sums those of all prompts that have had memory since its reply, and its own.
	tokens, turnoverTokens int
	// repliedS is on the awake clock, if replied is set.
	repliedS float64
	replied  bool
	// unwanted is set once its router has gone.
	unwanted bool
}

func (o *offers) drop(held *heldContext) {
	o.live = slices.DeleteFunc(o.live, func(live *heldContext) bool { return live == held })
}

// sparesOffers reports whether a prompt can be read on a rank without reaching the blocks of another context. The caller holds mu.
func (in *instance) sparesOffers(now core.Now, rank, tokens int) bool {
	o, profile := &in.offers, &in.spec.Profile
	o.live = slices.DeleteFunc(o.live, func(live *heldContext) bool {
		return live.replied && live.unwanted && now.AwakeS > live.repliedS+core.HoldS
	})
	var heldTokens, turnoverTokens int
	for _, live := range o.live {
		if live.rank == rank {
			heldTokens, turnoverTokens = heldTokens+live.tokens, max(turnoverTokens, live.turnoverTokens)
		}
	}
	kvTokens := profile.KVTokens / profile.NamedRanks()
	kvTokens = min(kvTokens, cmp.Or(o.engineKVTokens/profile.RankCount(), kvTokens))
	return heldTokens == 0 || float64(max(heldTokens, turnoverTokens)+tokens+blockTokens) <= trustedShare*float64(kvTokens)
}

// begin reports whether the engine may be sent the context's prompt, which has at most so many tokens.
func (h *heldContext) begin(tokens int) (may bool) {
	h.in.update(func(now core.Now) {
		if may = h.in.sparesOffers(now, h.rank, tokens); may {
			h.in.offers.live = append(h.in.offers.live, h)
			h.resize(tokens)
		}
	})
	return may
}

// resize takes a better count of the context's tokens. The caller holds the instance's mutex, as for noteReply.
func (h *heldContext) resize(tokens int) {
	added := tokens + blockTokens - h.tokens
	h.tokens += added
	for _, live := range h.in.offers.live {
		if live.replied && live.rank == h.rank {
			live.turnoverTokens += added
		}
	}
}

func (h *heldContext) noteReply(now core.Now, tokens int) {
	if tokens > 0 {
		h.resize(tokens)
	}
	h.replied, h.repliedS = true, now.AwakeS
	for _, live := range h.in.offers.live {
		if live.rank == h.rank {
			h.turnoverTokens += live.tokens
		}
	}
}
