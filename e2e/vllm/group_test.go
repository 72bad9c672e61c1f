//go:build long

package vllm_test

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
	"github.com/ebbgate/ebbgate/profiles"
)

const longTokens = 5500

func TestTwoDataParallelRanks(t *testing.T) {
	t.Parallel()
	const rankTokens = 16384
	flags := []string{"--data-parallel-size", "2", "--num-gpu-blocks-override", strconv.Itoa(rankTokens / 16), "--max-model-len", "8192"}
	engines := vllm.Start(t, vllm.Options{Flags: flags}, vllm.Options{})
	group, alone := engines[0], engines[1]
	// The profile has the memory of both ranks, and does not say that there are two.
	describeGroup := func(c *config.Config) {
		engine := &c.Gates["gate-0"].Engines[0]
		profile, err := profiles.Load(engine.Profile)
		require.NoError(t, err)
		profile.KVTokens, engine.Profile = 2*rankTokens, filepath.Join(t.TempDir(), "group.yaml")
		require.NoError(t, profiles.Save(engine.Profile, profile, "Two ranks."))
	}
	t.Run("long prompts do not overfill one rank", func(t *testing.T) {
		site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines[:1], Edit: describeGroup})
		alternateLongAndShort(t, site, group)
		awaitStatus(t, operatorOf(site), "status to tell of the ranks", func(s api.Status) bool {
			return warns(s, "picks among its 2 data-parallel ranks") && len(s.Pools) > 0 && s.Pools[0].Ranks == 2
		})
	})
	t.Run("a rank's death moves the answers of both", func(t *testing.T) {
		killARank(t, vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Edit: describeGroup}), group, alone)
	})
	t.Run("named ranks each get a long prompt", func(t *testing.T) {
		group.Options.Flags = append(group.Options.Flags, "--middleware", "rank_header.RankHeader")
		group.Restart(t)
		gauges := alternateLongAndShort(t, vllm.StartSite(t, vllm.SiteOptions{Engines: engines[:1], Edit: describeGroup}), group)
		emptierShare := 2*gauges.MeanKVShare - gauges.KVShare
		assert.Greater(t, emptierShare*rankTokens, float64(longTokens))
	})
}

// alternateLongAndShort makes vLLM, which balances by count, give every long prompt to one rank. A third would wait there for an answer to end.
// It returns the group's gauges while all that were accepted still run.
func alternateLongAndShort(t *testing.T, site *vllm.Site, group *vllm.Engine) health.Gauges {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	var ended atomic.Int32
	var served [2]int
	for i := range 8 {
		question := userSays(vllm.Class, strconv.Itoa(i)+strings.Repeat(" the", []int{longTokens, 5}[i%2]))
		question.MaxCompletionTokens = openai.Int(1200)
		stream := chatClient(site.URL, site.APIKey).NewStreaming(ctx, question, option.WithMaxRetries(0))
		if !stream.Next() {
			refusal, answered := errors.AsType[*openai.Error](stream.Err())
			require.True(t, answered, stream.Err())
			require.Equal(t, http.StatusTooManyRequests, refusal.StatusCode)
			continue
		}
		served[i%2]++
		require.Zero(t, ended.Load(), "request %d had no token until another had ended", i)
		readers.Go(func() {
			for stream.Next() {
				continue
			}
			ended.Add(1)
		})
		time.Sleep(300 * time.Millisecond) // vLLM balances by counts that its ranks send every 100 ms
	}
	assert.NotContains(t, served, 0, "some of each length are served")
	engine, err := upstream.New(group.URL, "")
	require.NoError(t, err)
	defer engine.Close()
	gauges, err := engine.Gauges(ctx)
	require.NoError(t, err)
	return gauges
}

func killARank(t *testing.T, site *vllm.Site, group, alone *vllm.Engine) {
	const onBothRanks, words = 4, 800
	var asked errgroup.Group
	var texts []*strings.Builder
	question := func(model string, i int) openai.ChatCompletionNewParams {
		question := userSays(model, strconv.Itoa(i)+vllm.Ramble(words))
		question.MaxCompletionTokens = openai.Int(words + 1)
		return question
	}
	await(t, "both ranks to have answers", func() bool {
		i, text := len(texts), new(strings.Builder)
		texts = append(texts, text)
		stream := chatClient(site.URL, site.APIKey).NewStreaming(t.Context(), question(vllm.Class, i))
		asked.Go(func() error {
			for stream.Next() {
				text.WriteString(stream.Current().Choices[0].Delta.Content)
			}
			return stream.Err()
		})
		return group.Running(t.Context()) >= onBothRanks
	})
	group.KillRank(t, 1)
	wanted := make([]string, len(texts))
	for i := range wanted {
		asked.Go(func() error {
			direct, err := chatClient(alone.URL, "none").New(t.Context(), question(vllm.Model, i))
			if err == nil {
				wanted[i] = direct.Choices[0].Message.Content
			}
			return err
		})
	}
	require.NoError(t, asked.Wait())
	for i, text := range texts {
		assert.Equal(t, wanted[i], text.String())
	}
	// vLLM stops listening, but keeps its streams open. So the gate goes by their silence, unless the server exits first.
	assert.GreaterOrEqual(t, runsEndedBy(t, site, fleet.CauseEngineSilent)+movedAnswers(t, site), onBothRanks)
}
