package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/place"
)

// A prompt can have more tokens than its kind's Most allows for. A gate's margins cover that error in a short prompt, but in a long one
// it makes the young answers beside it late. So a long prompt gets a stranger's allowance wherever Most is in doubt.
const (
	// A kind whose Most is over variedFactor times its mean mixes several sorts of text. Its prompts are long from variedPromptS of prefill.
	variedFactor, variedPromptS = 1.25, 0.5
	// Until it has sent variedPrompts, a wide Most shows only that it is new, and is allowance enough.
	variedPrompts = 50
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
	if r.guest != nil && prefillS >= guestPromptS || varied && prefillS >= variedPromptS {
		kind.Most = kind.WithStrangers().Most
	}
	return expect
}
