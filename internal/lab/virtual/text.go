package virtual

import (
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Requests have no text in virtual time. These stand for what engines and routers would find in the text that a load generator sends:
// a system prompt that many share, then a session's own history, then a question.

const (
	// questionTokens end each turn of a session, and are never sent again.
	questionTokens = 4
	// cacheBlockTokens is the size of a block in an engine's prefix cache.
	cacheBlockTokens = 64
)

// pieces returns a hash of the request's system prompt, and one of all that its session's turns have in common.
func pieces(a *traffic.Arrival) (system, session uint64) {
	if a.SystemTokens > 0 {
		system = xxhash.Sum64String(a.Key + "system " + a.SystemPrompt) // each key has its own cache salt
	}
	return system, system ^ xxhash.Sum64String(a.Session)
}

// blocks names the pieces of the request that another may share, for an engine's prefix cache. salt is the gate's.
func (r *request) blocks(salt uint64) (names []uint64, blockTokens int) {
	if r.ownBlockTokens > 0 {
		return prefix.Chain(r.ownBlocks).Salted(salt), r.ownBlockTokens
	}
	if !r.world.scenario.Engines.PrefixCache {
		return nil, 0
	}
	system, session := pieces(&r.arrival)
	losses, _ := slices.BinarySearch(r.world.options.CachesLostAtS, r.world.nowS)
	salt += xxhash.Sum64String(r.arrival.Key) + uint64(losses)<<32 // no key finds another's blocks, even in a session of the same name
	systemBlocks := r.arrival.SystemTokens / cacheBlockTokens
	system, session = system+salt, session+salt+uint64(systemBlocks)<<44 // a name stands for all the text before it too
	count := systemBlocks
	if r.arrival.Session != "" {
		count = (r.PromptTokens + r.WantTokens) / cacheBlockTokens
	}
	names = make([]uint64, count)
	for i := range names {
		names[i] = session + uint64(i)
		if i < systemBlocks {
			names[i] = system + uint64(i)
		}
	}
	return names, cacheBlockTokens
}

// chain stands for the hashes of the request's text. Each is that of the piece of text in which its block ends.
func (r *request) chain() prefix.Chain {
	a := &r.arrival
	estimated := a.EstimatedTokens()
	chain := make(prefix.Chain, prefix.Blocks(estimated))
	system, session := pieces(a)
	// Engines here keep no name for a lone request's text. So it is new text once its client has gone to another site,
	// or a gate that has run it as a guest would count on a cache hit that only a real engine would give.
	lone := ^r.ID ^ uint64(len(r.Sites))<<56
	for at := range chain {
		end, piece := prefix.Tokens(at+1), lone
		own := (end*a.PromptTokens/estimated - 1) / max(r.ownBlockTokens, 1)
		switch {
		case r.ownBlockTokens > 0:
			if own < len(r.ownBlocks) {
				piece = r.ownBlocks[own]
			}
		case end*traffic.BytesPerToken <= a.SystemBytes():
			piece = system
		case a.Session != "" && end*traffic.BytesPerToken <= a.PromptBytes-questionTokens*traffic.BytesPerToken:
			piece = session
		}
		chain[at] = rand.NewPCG(piece, uint64(at)).Uint64()
	}
	return chain
}
