package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// The engine's memory holds far more than its streams explain, and any prompt is taken to be that long.
func TestAStalledStreamLeavesInTimeAfterAShortPromptsClientHasLeft(t *testing.T) {
	r := newRig(t, countsTokens)
	r.reservesTokens = kvTokens / 10
	r.crowd(2)
	j := r.midAnswer(plain, streaming)
	r.pass(2)
	j.doing = nothing
	r.pass(0.3)
	prompt := r.start(plain, nothing)
	r.pass(0.15)
	r.End(r.now, &prompt.Run, fleet.CauseAbandoned)
	tookS := 0.45 + r.endsWithin(20, j, fleet.CauseStalled)
	knownbug.Expect(t, "X4806", func(t knownbug.T) { assert.Less(t, tookS, fleet.RecoveryGapS) })
}
