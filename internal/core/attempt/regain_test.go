package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAKeyHasOneAnswerIfControllersThatStartedEmptyRegainARoster(t *testing.T) {
	for gates := 1; gates <= 5; gates++ {
		h, second := newHistory(1, gates), func() { require.Fail(t, "a second answer", "%d gates", gates) }
		h.pass(10, second)
		h.loseDisks(h.gates...)
		h.beginAfresh()
		for range 2 {
			h.backup = h.shared.roster
			h.join("")
			h.pass(10, second)
			h.recoverAfter(func() {})
		}
		h.pass(plan.TrustS+attempt.KeepS+3*historyStepS, second)
		assert.True(t, h.serves(h.routers[0]), "%d gates", gates)
	}
}
