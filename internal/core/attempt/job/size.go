package job

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// A router only estimates a prompt's length, and the estimate can be far off either way. So
// it steers by the estimate, but only an engine with the longest context can say "too long".

const (
	// DensestFactor times the estimate is a token for each byte.
	DensestFactor = 4
	// templateTokens allows for what a chat template adds, such as a default system prompt.
	templateTokens = 512
	// unboundedTokens is longer than any context.
	unboundedTokens = 1 << 28
)

// LongestContext is that of the instances which may serve the rest of the answer, or 0 if there are none.
func (j *Job) LongestContext() int {
	if j.Begun() {
		return j.Site.ModelContext(*j.Progress.Model)
	}
	return j.Site.LongestContext(j.Class, j.NeverDowngrade)
}

// MostTokens bounds the prompt with its answer, or is 0 if nothing does.
func (j *Job) MostTokens() int {
	if j.MaxTokens == 0 || j.MaxTokens > unboundedTokens || j.Traits.Media {
		return 0
	}
	return DensestFactor*j.PromptTokens + templateTokens + j.MaxTokens
}

// MeetHomeContext keeps a request from any downgrade that could end its answer for its length, where its client's own site would not.
// It reports false if this site could end the answer so even then.
func (j *Job) MeetHomeContext() bool {
	switch {
	case len(j.HomeContextTokens) == 0:
	case j.Begun():
		return !j.shorterThanHome(j.Progress.Model.Pool)
	case j.shorterThanHome(j.Pool()):
		return false
	case !j.NeverDowngrade && slices.ContainsFunc(j.Class.Pools[1:], j.shorterThanHome):
		j.NeverDowngrade = true
		return j.Site.PoolContext(j.Pool()) > 0
	}
	return true
}

// shorterThanHome compares one pool. Where either site lacks it, the longest context that could serve the request there stands in.
func (j *Job) shorterThanHome(pool fleet.Pool) bool {
	homeTokens := j.HomeContextTokens[pool]
	if homeTokens == 0 && !j.Begun() && !j.NeverDowngrade {
		homeTokens = slices.Max(slices.Collect(maps.Values(j.HomeContextTokens)))
	}
	tokens := cmp.Or(j.Site.PoolContext(pool), j.LongestContext())
	return tokens > 0 && tokens < min(homeTokens, cmp.Or(j.MostTokens(), unboundedTokens))
}

// Foresee is what the placer expects of the request.
func (j *Job) Foresee() place.Foresight {
	return j.Site.Placer.Foresee(place.Request{Class: j.Class, PromptTokens: j.PromptTokens, Traits: j.Traits, Returning: j.Returning, Found: j.Cached})
}

// Size is the request's expected work, given its kind's profile.
func (j *Job) Size(profile *estimate.Profile) report.Arrivals {
	_, likely, _ := profile.PromptTokens(j.PromptTokens)
	if longest := j.LongestContext() * max(j.Prompts, 1); longest > 0 && (!j.Batch || j.Prompts > 1) { // no engine reads more
		likely = min(likely, longest)
	}
	prompt, tokens := float32(likely), float32(max(j.Choices, 1))*profile.Means.Tokens
	prefill := prompt * (1 - profile.Returned*profile.CachedShare)
	return report.Arrivals{
		Class: j.Class.Name, Tier: profile.Tier, Waits: j.Traits.Waits, Requests: 1, PromptTokens: prompt, PrefillTokens: prefill,
		Positions: prefill * (prompt - prefill/2), AnswerTokens: tokens, KVReads: tokens * (prompt + profile.Means.AgeTokens),
	}
}
