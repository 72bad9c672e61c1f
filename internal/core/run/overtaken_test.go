package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// An engine queues an image only once it has prepared it, so a later prompt can be read first.
func TestAWorkerTakesNoLongPromptThatCouldOvertakeAnImage(t *testing.T) {
	picture := admit.Proposal{Prefill: true, PromptTokens: 200, MaxTokens: 1, Media: true}
	long := admit.Proposal{Prefill: true, PromptTokens: 40_000, MaxTokens: 1}

	r := newWorkerRig(t)
	j, refusal := r.proposal(picture)
	require.Equal(t, fleet.Admitted, refusal)
	_, refusal = r.proposal(long)
	require.Equal(t, fleet.RefusedPrefill, refusal, "the image would be late behind it")

	require.True(t, r.Commit(r.now, &j.Run, image))
	r.pass(2 * stepS)
	_, refusal = r.proposal(long)
	knownbug.Expect(t, "X10701", func(t knownbug.T) { assert.Equal(t, fleet.RefusedPrefill, refusal) })
}
