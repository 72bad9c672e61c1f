package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Load is the work that arrives each second, in units that no hardware changes.
type Load struct {
	Requests float64
	// PrefillTokens are the prompt tokens that miss the cache, and Positions the sum of their places in their prompts.
	PrefillTokens, Positions float64
	// StallTokens are those beyond what a young answer has the slack to wait for.
	StallTokens float64
	// CachedTokens are the prompt tokens that are expected to hit the cache. Only loads that routers have summed up have any.
	CachedTokens float64
	// Tokens are generated, and KVReads is the KV memory that they read.
	Tokens, KVReads float64
}

// LoadOf is the load of the requests that a router has summed up.
func LoadOf(a *report.Arrivals) Load {
	return Load{
		Requests: float64(a.Requests), PrefillTokens: float64(a.PrefillTokens), Positions: float64(a.Positions),
		Tokens: float64(a.AnswerTokens), KVReads: float64(a.KVReads), CachedTokens: float64(max(a.PromptTokens-a.PrefillTokens, 0)),
	}
}

// Add counts in a share of another load.
func (l *Load) Add(other *Load, share float64) {
	l.Requests += share * other.Requests
	l.PrefillTokens += share * other.PrefillTokens
	l.Positions += share * other.Positions
	l.StallTokens += share * other.StallTokens
	l.CachedTokens += share * other.CachedTokens
	l.Tokens += share * other.Tokens
	l.KVReads += share * other.KVReads
}

// Over is the ratio of each of the load's parts to another's.
func (l Load) Over(other Load) Load {
	return Load{
		Requests:      numeric.Ratio(l.Requests, other.Requests),
		PrefillTokens: numeric.Ratio(l.PrefillTokens, other.PrefillTokens),
		Positions:     numeric.Ratio(l.Positions, other.Positions),
		StallTokens:   numeric.Ratio(l.StallTokens, other.StallTokens),
		Tokens:        numeric.Ratio(l.Tokens, other.Tokens),
		KVReads:       numeric.Ratio(l.KVReads, other.KVReads),
	}
}

// Scale multiplies each part by its own factor.
func (l *Load) Scale(by *Load) {
	l.Requests *= by.Requests
	l.PrefillTokens *= by.PrefillTokens
	l.Positions *= by.Positions
	l.StallTokens *= by.StallTokens
	l.Tokens *= by.Tokens
	l.KVReads *= by.KVReads
}

// Times scales the load.
func (l Load) Times(factor float64) (scaled Load) {
	scaled.Add(&l, factor)
	return scaled
}

// PrefillS is the engine time a second that the prompts take.
func (l Load) PrefillS(profile *model.Profile) float64 {
	position := numeric.Ratio(l.Positions, l.PrefillTokens)
	return l.PrefillTokens * profile.PrefillSpanS(position-0.5, position+0.5)
}

// StallS is the time a second that instances go without new work, so that their answers have the slack for long prompts.
func (l Load) StallS(profile *model.Profile) float64 {
	return l.PrefillS(profile) * numeric.Ratio(l.StallTokens, l.PrefillTokens)
}

// WorkS is the engine time a second beyond the fixed part of each step. Steps stretch to make room for it.
func (l Load) WorkS(profile *model.Profile) float64 {
	return l.PrefillS(profile) + l.Tokens*profile.PerRequestMs/1000 + profile.ReadKVS(l.KVReads)
}

// TokenS is the mean time a token on so many instances that share the load evenly. It is infinite at saturation.
func (l Load) TokenS(profile *model.Profile, instances float64) float64 {
	return profile.DecodeS(0) / max(1-numeric.Ratio(l.WorkS(profile), instances), 0)
}

// Running is the mean number of requests under way, at tokenS a token.
func (l Load) Running(profile *model.Profile, tokenS float64) float64 {
	return l.Tokens*tokenS + l.PrefillS(profile)
}

// Needs is the room that the load takes at tokenS a token.
func (l Load) Needs(profile *model.Profile, tokenS float64) Room {
	return Room{WorkS: l.WorkS(profile), KVTokens: l.KVReads * tokenS, Running: l.Tokens * tokenS}
}

// Room is what instances can hold, or what a load needs: work by the pool's typical profile, KV memory and batch.
type Room struct{ WorkS, KVTokens, Running float64 }

// Plus is the room of both.
func (r Room) Plus(other Room) Room {
	return Room{r.WorkS + other.WorkS, r.KVTokens + other.KVTokens, r.Running + other.Running}
}

// Times scales the room.
func (r Room) Times(factor float64) Room {
	return Room{factor * r.WorkS, factor * r.KVTokens, factor * r.Running}
}

// Over is how many times the other room it takes to hold this one.
func (r Room) Over(other Room) float64 {
	if other.WorkS <= 0 {
		return math.Inf(1)
	}
	return max(r.WorkS/other.WorkS, r.KVTokens/other.KVTokens, r.Running/other.Running)
}

const (
	// packedFill is the share of its KV memory and batch that a packed instance uses on average.
	// Its gate keeps the rest for growth and chance.
	packedFill = 0.8
	// leastWorkS is the room of an engine that is too slow for any work, since others divide by it.
	leastWorkS = 1e-6
)

// roomOf is an instance's room at tokenS a token. workRatio is its time for the pool's work over the typical profile's.
func roomOf(profile *model.Profile, slowdown, workRatio, tokenS, kvFill float64) Room {
	return Room{
		WorkS:    max(1-slowdown*profile.DecodeS(0)/tokenS, leastWorkS) / (slowdown * workRatio),
		KVTokens: kvFill * float64(profile.KVTokens),
		Running:  max(packedFill*float64(profile.MaxRunning), 1),
	}
}
