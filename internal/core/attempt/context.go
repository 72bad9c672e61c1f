package attempt

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A router only estimates a prompt's length, and the estimate can be far off either way. So
// it steers by the estimate, but only an engine with the longest context can say "too long".

// densestFactor times the estimate is a token for each byte.
const densestFactor = 4

type modelContext struct {
	Model
	tokens int
	// profile is that of one of its instances.
	profile *model.Profile
}

// has reports whether an answer is of this model. The answer's revision has any adapter's version too.
func (c *modelContext) has(answer Model) bool {
	return c.Pool == answer.Pool && c.Name == answer.Name && fleet.Continues(c.Revision, answer.Revision)
}

func newContexts(roster *plan.Roster) (longest []modelContext) {
	for i := range roster.Members {
		for index := range roster.Members[i].Instances {
			instance := &roster.Members[i].Instances[index]
			served := Model{Pool: instance.Pool, Name: instance.Model, Revision: instance.Revision}
			at := slices.IndexFunc(longest, func(known modelContext) bool { return known.Model == served })
			if at < 0 {
				at = len(longest)
				longest = append(longest, modelContext{Model: served, profile: &instance.Profile})
			}
			longest[at].tokens = max(longest[at].tokens, instance.Profile.ContextTokens)
		}
	}
	return longest
}

// LongestContext is that of the instances which may serve a new request of a class, or 0 if there are none.
func (rt *Router) LongestContext(class *fleet.Class, neverDowngrade bool) int {
	r := Request{router: rt}
	r.Class, r.NeverDowngrade = class, neverDowngrade
	return r.longestContext()
}

// longestContext is that of the instances which may serve the rest of the answer, or 0 if there are none.
func (r *Request) longestContext() (tokens int) {
	for i := range r.router.contexts {
		known := &r.router.contexts[i]
		serves := known.Pool == r.Class.Pools[0] || !r.NeverDowngrade && r.Class.Allows(known.Pool)
		if begun := r.progress.Model; begun != nil {
			serves = known.has(*begun)
		}
		if serves {
			tokens = max(tokens, known.tokens)
		}
	}
	return tokens
}

const shorterReason = "this site's context is shorter than that of the request's own, and could cut its answer short"

// meetsHomeContext keeps a request from any downgrade that could end its answer for its length, where its client's own site would not.
// It reports false if this site could do so even then.
func (r *Request) meetsHomeContext() bool {
	switch {
	case len(r.HomeContextTokens) == 0:
	case r.progress.Model != nil:
		return !r.shorterThanHome(r.progress.Model.Pool)
	case r.shorterThanHome(r.Class.Pools[0]):
		return false
	case !r.NeverDowngrade && slices.ContainsFunc(r.Class.Pools[1:], r.shorterThanHome):
		r.NeverDowngrade = true
		return r.router.PoolContext(r.Class.Pools[0]) > 0
	}
	return true
}

// shorterThanHome compares one pool. Where either site lacks it, the longest that could serve the request there stands in.
func (r *Request) shorterThanHome(pool fleet.Pool) bool {
	homeTokens := r.HomeContextTokens[pool]
	if homeTokens == 0 && r.progress.Model == nil && !r.NeverDowngrade {
		homeTokens = slices.Max(slices.Collect(maps.Values(r.HomeContextTokens)))
	}
	tokens := cmp.Or(r.router.PoolContext(pool), r.longestContext())
	return tokens > 0 && tokens < min(homeTokens, cmp.Or(r.mostTokens(), unboundedTokens))
}

// noteContexts takes a new roster's.
func (rt *Router) noteContexts(roster *plan.Roster) {
	if rt.lastContexts == nil {
		rt.lastContexts = map[fleet.Pool]int{}
	}
	rt.contexts = newContexts(roster)
	for i := range rt.contexts {
		rt.lastContexts[rt.contexts[i].Pool] = rt.PoolContext(rt.contexts[i].Pool)
	}
}

// LastPoolContext is PoolContext, or what that was before the pool's gates all left.
func (rt *Router) LastPoolContext(pool fleet.Pool) int { return rt.lastContexts[pool] }

// PoolContext is the longest context of a pool's instances, or 0 if it has none.
func (rt *Router) PoolContext(pool fleet.Pool) (tokens int) {
	for i := range rt.contexts {
		if rt.contexts[i].Pool == pool {
			tokens = max(tokens, rt.contexts[i].tokens)
		}
	}
	return tokens
}

// placedPromptTokens is the length to place the request by: past any context that has proved too short, and within the longest.
func (r *Request) placedPromptTokens() int {
	tokens := max(r.PromptTokens, r.tooShortTokens-r.progress.Tokens)
	if longest := r.longestContext(); longest > 0 {
		return min(tokens, max(longest-r.progress.Tokens-1, 1))
	}
	return tokens
}

// leastPromptTokens is the least that the prompt can be, by its estimate and by the contexts that it and its cap did not fit.
func (r *Request) leastPromptTokens() int {
	return min(r.placedPromptTokens(), max(r.PromptTokens, r.tooShortTokens-max(r.MaxTokens, r.progress.Tokens)))
}

// mayFitElsewhere reports whether the last engine may have rejected the request for its context, and another has a longer one.
// Engines have many ways to say so, and no code for it. So it is enough that the prompt and the cap could have been too long.
func (r *Request) mayFitElsewhere(pastContext bool) bool {
	if r.ranOn != nil {
		contextTokens := r.ranOn.Profile.ContextTokens
		if !pastContext && densestFactor*r.PromptTokens+max(r.MaxTokens, r.progress.Tokens) < contextTokens {
			return false
		}
		r.tooShortTokens = max(r.tooShortTokens, contextTokens)
	} else if !pastContext {
		return false
	}
	return r.tooShortTokens < r.longestContext()
}

// rolledOut reports whether the answer's pool has instances, but none with its weights.
func (r *Request) rolledOut() bool {
	begun := r.progress.Model
	return begun != nil && r.router.profileOf(begun.Pool) != nil && !slices.ContainsFunc(r.router.contexts, func(known modelContext) bool {
		// An adapter's version makes the answer's revision the longer, and an upgrade the instance's.
		return known.Pool == begun.Pool && (fleet.Continues(known.Revision, begun.Revision) || fleet.Continues(begun.Revision, known.Revision))
	})
}
