package admit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

type sweptAnswer struct {
	ticket                   *admit.Ticket
	promptLeft, left, unread int
	begun                    bool
}

// sweptEngine steps exactly as its profile says. Its first tokens are read at once, and the rest in sweeps.
type sweptEngine struct {
	*rig
	profile model.Profile
	answers []*sweptAnswer
	// stepping are in the step that ends at stepEndS.
	stepping []*sweptAnswer
	stepEndS float64
}

func (e *sweptEngine) add(promptTokens, tokens int) {
	if ticket, _ := e.proposal(admit.Proposal{PromptTokens: promptTokens, MaxTokens: tokens}); ticket != nil {
		e.Commit(e.nowS, ticket)
		e.answers = append(e.answers, &sweptAnswer{ticket: ticket, promptLeft: promptTokens, left: tokens})
	}
}

func (e *sweptEngine) step() {
	profile := &e.profile
	for _, a := range e.stepping {
		if a.left, a.unread = a.left-1, a.unread+1; !a.begun {
			e.Tokens(e.nowS, a.ticket, 1)
			a.begun, a.unread = true, 0
		}
	}
	e.stepping = nil
	prefilled := 0
	for _, a := range e.answers {
		part := min(a.promptLeft, profile.PrefillTokensPerStep-prefilled)
		if a.promptLeft, prefilled = a.promptLeft-part, prefilled+part; a.promptLeft == 0 && a.left > 0 {
			e.stepping = append(e.stepping, a)
		}
	}
	if e.stepEndS = e.nowS; len(e.stepping)+prefilled > 0 {
		e.stepEndS += profile.DecodeS(float64(max(len(e.stepping), 1))) + profile.PrefillS(float64(prefilled))
	}
}

func (e *sweptEngine) sweep() {
	e.answers = slices.DeleteFunc(e.answers, func(a *sweptAnswer) bool {
		e.Tokens(e.nowS, a.ticket, a.unread)
		if a.unread = 0; a.left == 0 {
			e.Finish(e.nowS, a.ticket)
		}
		return a.left == 0
	})
}

func TestSweepsDoNotMakeAnEngineSeemSlow(t *testing.T) {
	for name, c := range map[string]struct{ running, everyMs, promptTokens, tokens int }{
		"short answers": {0, 700, 20, 10},
		"long prompts":  {8, 3070, 9000, 50},
		"many prompts":  {8, 470, 1500, 50},
	} {
		worst := map[int]float64{}
		for _, sweepMs := range []int{1, 48, 144} {
			e := sweptEngine{rig: newRig(plan.Open, 0), profile: profiles.Larkspur(fleet.Large)}
			for range c.running {
				e.add(10, 5000)
			}
			for ms := 1; ms < 60_000; ms++ {
				if e.nowS += 0.001; ms%c.everyMs == 0 {
					e.add(c.promptTokens, c.tokens)
				}
				if e.nowS >= e.stepEndS {
					e.step()
				}
				if ms%sweepMs == 0 {
					e.sweep()
				}
				if ms%200 == 0 {
					worst[sweepMs] = max(worst[sweepMs], float64(e.Report(e.nowS).Slowdown))
				}
			}
			assert.Less(t, worst[sweepMs], 1.05*worst[1], "%s, read every %d ms", name, sweepMs)
		}
		t.Log(name, worst)
	}
}
