package engine_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

func TestARequestCountsAsEvictedOnlyUntilItsNextToken(t *testing.T) {
	for _, resumes := range []bool{false, true} {
		config := engine.Config{Physics: physics.Larkspur()[larkspur.Large]}
		config.Physics.KVTokens = 1000
		e := engine.New(0, config)
		elder, newer := &engine.Request{PromptTokens: 10, OutputTokens: 900}, &engine.Request{PromptTokens: 10, OutputTokens: 900}
		require.NoError(t, e.Submit(0, elder))
		require.NoError(t, e.Submit(0, newer))
		leftS := 12.0
		if resumes {
			leftS = 18
		}
		require.True(t, e.Abort(leftS, newer))
		require.Positive(t, newer.Evictions)
		assert.Equal(t, !resumes, newer.Evicted())
	}
}
