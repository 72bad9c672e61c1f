//go:build long

package answers_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

// The other tests' prompts are split between steps by chance, when many come at once.
func TestTheTestsEngineOutlivesASeededPromptThatTakesTwoSteps(t *testing.T) {
	t.Parallel()
	engine := vllm.Start(t, vllm.Options{Flags: []string{"--max-num-batched-tokens", "256"}})[0]
	q := question{API: chatAPI, Sampling: members{"temperature": 0.5, "seed": 7}, Script: strings.Repeat("the value ", 400) + vllm.Say("So.")}
	got := q.ask(engine.URL, "none", vllm.Model, "seeded")
	assert.Empty(t, got.Error)
	assert.Greater(t, got.PromptTokens, int64(256))
}
