//go:build long

package vllm_test

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
	"github.com/ebbgate/ebbgate/internal/tools/calibrate"
)

// The config has one revision for all, as it does in a rollout. The weights have one path too, so only what the engines compute tells them apart.
func TestARolloutMovesNoAnswerBetweenWeights(t *testing.T) {
	t.Parallel()
	unmerged := []string{"UNMERGED_STEPS=1"} // or a busy server may send too few events for the break
	old := vllm.Options{Weights: "old", Env: unmerged}
	engines := vllm.Start(t, old, old, vllm.Options{Weights: "new", Env: unmerged})
	site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true, Edit: func(c *config.Config) {
		for _, gate := range c.Gates {
			gate.Engines[0].Revision = "v1"
		}
	}})
	engineAt := func(url string) *vllm.Engine {
		return engines[slices.IndexFunc(engines, func(e *vllm.Engine) bool { return e.URL == url })]
	}
	// breakAnswers sends answers that each break once, until every engine has begun some.
	breakAnswers := func() {
		begun := map[*vllm.Engine]int{}
		await(t, "each engine to begin three answers", func() bool {
			var asked errgroup.Group
			ids, texts := make([]string, 12), make([]string, 12)
			question := func(model string, i int) openai.ChatCompletionNewParams {
				return userSays(model, strconv.Itoa(i)+vllm.Ramble(40))
			}
			for i := range ids {
				ids[i] = site.Tap.Watch(10)
				asked.Go(func() error {
					stream := chatClient(site.URL, site.APIKey).NewStreaming(t.Context(), question(vllm.Class, i), option.WithHeader("X-Request-Id", ids[i]))
					for stream.Next() {
						texts[i] += stream.Current().Choices[0].Delta.Content
					}
					return stream.Err()
				})
			}
			require.NoError(t, asked.Wait())
			for i, id := range ids {
				calls := site.Tap.Calls(id)
				first := engineAt(calls[slices.IndexFunc(calls, func(call vllm.Call) bool { return call.Broken })].Engine)
				direct, err := chatClient(first.URL, "none").New(t.Context(), question(vllm.Model, i))
				require.NoError(t, err)
				require.Equal(t, direct.Choices[0].Message.Content, texts[i])
				begun[first]++
			}
			return !slices.ContainsFunc(engines, func(e *vllm.Engine) bool { return begun[e] < 3 })
		})
	}
	breakAnswers()
	awaitStatus(t, operatorOf(site), "status to name the lone revision", func(s api.Status) bool { return warns(s, "gate-2/0: no other engine has") })
	engines[0].Options.Weights = "new"
	engines[0].Restart(t) // under the same gate
	breakAnswers()

	engines[1].Pause()
	awaitStatus(t, operatorOf(site), "status to name the paused engine", func(s api.Status) bool { return warns(s, "gate-1: engine 0 takes no work") })
	engines[1].Resume()
	awaitStatus(t, operatorOf(site), "status to name no engine", func(s api.Status) bool { return !warns(s, ": engine 0 ") })
}

func TestAnEngineThatOnlyEmbedsIsCalibratedAndServed(t *testing.T) {
	t.Parallel()
	engines := vllm.Start(t, vllm.Options{Flags: []string{"--runner", "pooling", "--convert", "embed"}})
	engine, err := upstream.New(engines[0].URL, "")
	require.NoError(t, err)
	defer engine.Close()
	result, err := calibrate.Run(t.Context(), calibrate.Options{Engine: engine, Clock: clock.New(1), Settings: calibrate.Settings{MaxRunning: 64}})
	require.NoError(t, err)
	profile := filepath.Join(t.TempDir(), "embeds.yaml")
	require.NoError(t, result.Save(profile))

	site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Edit: func(c *config.Config) { c.Gates["gate-0"].Engines[0].Profile = profile }})
	embed := func(url, key, model string, inputs []string) (vectors [][]float64) {
		client := openai.NewClient(option.WithBaseURL(url+"/v1"), option.WithAPIKey(key), option.WithMaxRetries(8))
		reply, err := client.Embeddings.New(t.Context(), openai.EmbeddingNewParams{Model: model, Input: openai.EmbeddingNewParamsInputUnion{OfArrayOfStrings: inputs}})
		require.NoError(t, err)
		for _, item := range reply.Data {
			vectors = append(vectors, item.Embedding)
		}
		return vectors
	}
	for _, inputs := range [][]string{{"hi"}, {"a", "b c"}, slices.Repeat([]string{strings.Repeat("the value ", 500)}, 40)} {
		want, got := embed(engines[0].URL, "none", vllm.Model, inputs), embed(site.URL, site.APIKey, vllm.Class, inputs)
		require.Len(t, got, len(inputs))
		for i := range want {
			assert.InDeltaSlice(t, want[i], got[i], 1e-5)
		}
	}
}
