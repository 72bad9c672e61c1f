package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/place"
)

// A prompt can have more tokens than its kind's Most allows for. A gate's margins cover that error in a short prompt, but in a long one
// it makes the young answers beside it late. So a long prompt gets a stranger's allowance wherever Most is in doubt.
const (
	// A kind whose Most is over variedFactor times its mean mixes several sorts of text. Its prompts are long from variedPromptS of prefill.
	variedFactor, variedPromptS = 1.25, 0.5
	// Until it has sent variedPrompts, a wide Most shows only that it is new.
	variedPrompts = 50
	// A kind's first youngPrompts may all be a few tenants', and then bound nobody else's. Its prompt is long from youngPromptS for
	// the text that no instance has seen, or from the slack that an answer of its class starts with, if that is less.
	// There is no evidence against Most, so a last resort is not refused for this. journal/unforeseen-work.md has the price of wider rules.
	youngPrompts, youngPromptS = 150, 1.0
	// A guest's kind was learned from this site's own clients, whose text may be half as dense. Its prompt is long from guestPromptS.
	guestPromptS = 0.15
)

// expectAt is what a gate is told to expect of the request.
func (r *Request) expectAt(candidate *place.Candidate) estimate.Prediction {
	expect := candidate.Expect
	kind := &expect.Profile
	_, likely, _ := kind.PromptTokens(r.PromptTokens)
	prefillS := candidate.Member.Instances[candidate.Index].Profile.PrefillS(float64(likely))
	varied := kind.Prompts >= variedPrompts && kind.Most > variedFactor*kind.Mean
	unseenS := prefillS * (1 - numeric.Ratio(float64(expect.ReturnedTokens), float64(r.PromptTokens)))
	switch {
	case r.guest != nil && prefillS >= guestPromptS,
		varied && prefillS >= variedPromptS,
		kind.Prompts < youngPrompts && unseenS >= min(youngPromptS, r.Class.FirstS) && !candidate.LastResort:
		kind.Most = kind.WithStrangers().Most
	}
	return expect
}
