package engine

import "iter"

type state uint8

const (
	ended state = iota
	waiting
	prefilling
	running
	// held is a request that a prefill worker has finished, and whose context it keeps.
	held
)

// Request is one sequence to generate. It is submitted once.
type Request struct {
	PromptTokens int
	OutputTokens int
	// Blocks name the successive pieces of the prompt, and if known of the
	// answer, each of BlockTokens tokens. Two blocks have the same name only if
	// all text up to their ends is the same. Tokens past the last name still take
	// room in the cache. With no BlockTokens, the engine has no cache.
	Blocks      []uint64
	BlockTokens int
	// Received is set if a prefill worker has read the prompt and handed its context over. The engine then computes
	// only its last token, unless it evicts the request. The handover's time is the caller's to wait: see physics.HandOverS.
	Received bool
	// Owner is for the caller to find its own record in callbacks.
	Owner any

	// The engine sets the rest.

	// FirstTokenS is when token 0 came.
	FirstTokenS float64
	// CachedTokens is how much of the prompt the engine did not have to read. LoadedTokens of that came from its tier.
	CachedTokens, LoadedTokens int
	// Evictions counts the times the request lost its KV memory.
	Evictions int

	engine         *Engine
	state          state
	load           loadStage
	previous, next *Request
	heapIndex      int
	prefillLeft    int
	// While running, it gets a token from each step from fromStep on.
	fromStep     int
	tokensBefore int // those of earlier stints
	// evictedTokens is how many it had at its last eviction.
	evictedTokens int
	stints        []stint
	pinned        pins
	// foundTokens were in KV memory when the tier was last asked, and the tier has been given writtenTokens.
	foundTokens, writtenTokens int
}

// contextTokens is the KV memory that the request needs when a stint starts.
func (r *Request) contextTokens() int { return r.PromptTokens + r.tokensBefore }

// Ended reports whether the request has finished or was dropped.
func (r *Request) Ended() bool { return r.state == ended || r.state == held }

// Evicted reports whether the request has lost its KV memory, and has had no token since. It stays true after an Abort.
func (r *Request) Evicted() bool { return r.Evictions > 0 && r.Tokens() == r.evictedTokens }

// Tokens counts the tokens made up to the time to which the engine was last advanced.
func (r *Request) Tokens() int {
	if r.state != running {
		return r.tokensBefore
	}
	return r.tokensBefore + r.engine.step() - r.fromStep
}

// Burst is a series of tokens that came EveryS apart on average. Each gap is a few microseconds longer than the last.
type Burst struct {
	// First is the index in the answer of the token that came at FirstS.
	First, Count   int
	FirstS, EveryS float64
	growthS        float64
}

// AtS is when the burst's token k came, counting from 0.
func (b *Burst) AtS(k int) float64 {
	return b.FirstS + float64(k)*(b.EveryS-b.growthS*float64(b.Count-1-k)/2)
}

// LastS is when the burst's last token came.
func (b *Burst) LastS() float64 { return b.FirstS + float64(b.Count-1)*b.EveryS }

// Bursts gives the exact time of each of Tokens, also after the request has
// ended. There is one burst for each change of the batch, not one a token.
func (r *Request) Bursts() iter.Seq[Burst] {
	return func(yield func(Burst) bool) {
		index := 0
		visit := func(s stint) bool {
			for i := range s.runs {
				run := &s.runs[i]
				from, to := max(s.from, run.first), min(s.to, run.first+run.steps)
				if to <= from {
					continue
				}
				everyS := run.stepS + run.growthS*(float64(from+to)/2-float64(run.first))
				if !yield(Burst{First: index, Count: to - from, FirstS: run.endS(from), EveryS: everyS, growthS: run.growthS}) {
					return false
				}
				index += to - from
			}
			return true
		}
		for _, s := range r.stints {
			if !visit(s) {
				return
			}
		}
		if e := r.engine; r.state == running && visit(stint{e.history.since(r.fromStep), r.fromStep, e.run.first}) {
			visit(stint{[]run{e.run}, r.fromStep, e.step()})
		}
	}
}
