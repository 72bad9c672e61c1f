package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func TestARequestBringsDownAtMostSixMachines(t *testing.T) {
	for _, cause := range []fleet.Cause{fleet.CauseLinkBroken, fleet.CauseLinkSilent} {
		for comesBack, want := range map[bool]int{false: 6, true: 15} {
			s := newSite(20, 1)
			r := s.begin(attempt.Spec{PromptTokens: 100})
			runs := 0
			for r.State == proposing && runs < 15 {
				s.reply(r, fleet.Admitted)
				runs++
				s.nowS++
				gate := r.Gate
				r.Advanced(s.nowS)
				r.Failed(s.nowS, event.Failure{Cause: cause}, event.Progress{Model: &big, Tokens: 50 * runs})
				if r.State == attaching {
					r.Unanswered(s.nowS, reach.DialRefused)
				}
				if comesBack {
					s.Reach.Ponged(gate, 0.001)
				}
			}
			assert.Equal(t, want, runs, "%s, and each comes back: %t", cause, comesBack)
			assert.Equal(t, !comesBack, r.End.Outcome == wire.Failed)
		}
	}
}
