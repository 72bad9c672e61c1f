//go:build long

// Package prefill_test fails real vLLM servers while they serve as prefill worker and decoder.
// It is a package of its own because it starts many engines, and go test allows each package ten minutes.
package prefill_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/config"
)

func TestMain(m *testing.M) { vllm.Main(m) }

const promptTokens, words = 3000, 200

type site struct {
	*vllm.Site
	worker   *vllm.Engine
	decoders []*vllm.Engine
}

// request is one call of the official client. Its other fields are set once done is closed.
type request struct {
	id, prompt string
	done       chan struct{}
	whole      openai.ChatCompletionAccumulator
	cached     int64
	raw        string
	err        error
}

func newPrompt() string {
	return rand.Text() + strings.Repeat(" the", promptTokens) + vllm.Ramble(words)
}

func send(ctx context.Context, url, key, model, id, prompt string) *request {
	r := &request{id: id, prompt: prompt, done: make(chan struct{})}
	client := openai.NewClient(option.WithBaseURL(url+"/v1"), option.WithAPIKey(key), option.WithMaxRetries(0), option.WithHeader("X-Request-Id", id))
	go func() {
		defer close(r.done)
		stream := client.Chat.Completions.NewStreaming(ctx, openai.ChatCompletionNewParams{
			Model: model, Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(prompt)},
			StreamOptions: openai.ChatCompletionStreamOptionsParam{IncludeUsage: openai.Bool(true)},
		})
		for stream.Next() {
			r.whole.AddChunk(stream.Current())
			r.raw, r.cached = r.raw+stream.Current().RawJSON(), stream.Current().Usage.PromptTokensDetails.CachedTokens
		}
		r.err = stream.Err()
	}()
	return r
}

func (s *site) send(ctx context.Context, prompt string) *request {
	return send(ctx, s.URL, s.APIKey, vllm.Class, s.Tap.Watch(), prompt)
}

// requireAsFrom waits for the answer, which must be the one that an engine gives by itself.
func (r *request) requireAsFrom(t *testing.T, alone *vllm.Engine) {
	t.Helper()
	<-r.done
	require.NoError(t, r.err)
	want := send(t.Context(), alone.URL, "none", vllm.Model, rand.Text(), r.prompt)
	<-want.done
	require.NoError(t, want.err)
	require.Len(t, strings.Fields(want.whole.Choices[0].Message.Content), words)
	assert.Equal(t, want.whole.Choices[0].Message.Content, r.whole.Choices[0].Message.Content)
	assert.Equal(t, want.whole.Usage.PromptTokens, r.whole.Usage.PromptTokens)
	assert.Equal(t, want.whole.Usage.CompletionTokens, r.whole.Usage.CompletionTokens)
	assert.NotContains(t, r.raw, "kv_transfer_params")
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	// vLLM itself frees blocks after 120 s, which must not pass for a release.
	for begun := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		require.Less(t, time.Since(begun), 90*time.Second, "waiting for %s", what)
	}
}

// awaitDecoder returns the decoder that has been sent the request, and the other one.
func (s *site) awaitDecoder(t *testing.T, r *request) (chosen, other *vllm.Engine) {
	await(t, "a decoder to be called", func() bool { return len(s.Tap.Calls(r.id)) >= 2 })
	at := slices.IndexFunc(s.decoders, func(e *vllm.Engine) bool { return e.URL == s.Tap.Calls(r.id)[1].Engine })
	return s.decoders[at], s.decoders[1-at]
}

func (s *site) restart(t *testing.T, engine *vllm.Engine) {
	engine.Restart(t)
	s.awaitWorkerInUse(t)
}

func (s *site) awaitWorkerInUse(t *testing.T) {
	for _, gate := range s.Gates() {
		require.NoError(t, gate.WaitReady(t.Context()))
	}
	await(t, "routers to use the worker", func() bool {
		r := s.send(t.Context(), newPrompt())
		<-r.done
		return s.worker.PromptTokensRead(t, r.id) > 0
	})
}

// startSite has one worker and two decoders.
func startSite(t *testing.T) *site {
	flags := []string{"--enable-prompt-tokens-details"}
	decodes := vllm.Options{Role: config.RoleDecode, Flags: flags}
	engines := vllm.Start(t, vllm.Options{Role: config.RolePrefill, Flags: flags}, decodes, decodes)
	return &site{vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true}), engines[0], engines[1:]}
}

func TestSeparatePrefill(t *testing.T) {
	emptyDir := t.TempDir()
	s := startSite(t)
	for _, step := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"the decoder reads one token of the prompt", s.handOver},
		{"a gate restarts with no data in a stalled fetch", func(t *testing.T) { s.restartGateIn(t, emptyDir) }},
		{"the client leaves while the worker has the prompt", s.leave},
		{"the decoder dies in mid-answer", s.killDecoding},
		{"the decoder dies as it fetches", s.killFetching},
		{"the worker dies with the prompt", s.killReading},
		{"the worker dies as it is fetched from", s.killHolding},
	} {
		require.True(t, t.Run(step.name, step.run), "later steps need every engine")
	}
}

func TestADecoderWithNoConnectorIsHandedNothing(t *testing.T) {
	engines := vllm.Start(t, vllm.Options{Role: config.RolePrefill}, vllm.Options{Role: config.RoleDecode, NoConnector: true})
	s := &site{vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true}), engines[0], engines[1:]}
	for i := range 3 {
		r := s.send(t.Context(), newPrompt())
		r.requireAsFrom(t, s.decoders[0])
		assert.Equal(t, i == 0, s.worker.PromptTokensRead(t, r.id) > 0, "only the first prompt goes to the worker")
		for _, call := range s.Tap.Calls(r.id) {
			assert.NotContains(t, string(call.Body), "remote_block_ids")
		}
	}
}

func (s *site) handOver(t *testing.T) {
	first := s.send(t.Context(), newPrompt())
	decoder, _ := s.awaitDecoder(t, first)
	first.requireAsFrom(t, s.worker)
	assert.EqualValues(t, first.whole.Usage.PromptTokens, s.worker.PromptTokensRead(t, first.id))
	assert.Equal(t, 1, decoder.PromptTokensRead(t, first.id))
	assert.Zero(t, first.cached, "the decoder counts all that it fetched as cached")

	longer := s.send(t.Context(), first.prompt+newPrompt())
	longer.requireAsFrom(t, s.worker)
	assert.Greater(t, longer.cached, int64(promptTokens))
	assert.EqualValues(t, longer.whole.Usage.PromptTokens-longer.cached, s.worker.PromptTokensRead(t, longer.id))
	assert.False(t, s.worker.HoldsBlocks(t))
}

// sendToPausedWorker returns once the worker has been sent a prompt that it cannot read yet.
func (s *site) sendToPausedWorker(ctx context.Context, t *testing.T) *request {
	s.worker.PauseCore(t)
	r := s.send(ctx, newPrompt())
	await(t, "the worker to be called", func() bool { return len(s.Tap.Calls(r.id)) > 0 })
	require.Equal(t, s.worker.URL, s.Tap.Calls(r.id)[0].Engine)
	return r
}

func (s *site) leave(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	r := s.sendToPausedWorker(ctx, t)
	hangUp()
	await(t, "the router to notice", func() bool {
		page, _ := s.Routers[0].Get(t.Context(), "/metrics")
		return strings.Contains(page, "ebbgate_router_open_requests 0")
	})
	s.worker.Resume()
	releaser, _ := s.awaitDecoder(t, r)
	await(t, "the context to be freed", func() bool { return !s.worker.HoldsBlocks(t) })
	assert.Greater(t, s.worker.PromptTokensRead(t, r.id), promptTokens)
	assert.LessOrEqual(t, releaser.PromptTokensRead(t, r.id), 1)
}

func (s *site) killDecoding(t *testing.T) {
	r := s.send(t.Context(), newPrompt())
	chosen, other := s.awaitDecoder(t, r)
	await(t, "the answer to begin", func() bool { return chosen.Running(t.Context()) > 0 })
	chosen.Kill()
	r.requireAsFrom(t, other)
	assert.Equal(t, 1, other.PromptTokensRead(t, r.id))
	assert.False(t, s.worker.HoldsBlocks(t))
	s.restart(t, chosen)
}

func (s *site) killFetching(t *testing.T) {
	resume := s.worker.StallTransfers(t)
	r := s.send(t.Context(), newPrompt())
	chosen, other := s.awaitDecoder(t, r)
	chosen.Kill()
	await(t, "the request to move", func() bool { return len(s.Tap.Calls(r.id)) > 2 })
	require.True(t, s.worker.HoldsBlocks(t))
	resume()
	r.requireAsFrom(t, other)
	await(t, "the dead decoder's context to be freed", func() bool { return !s.worker.HoldsBlocks(t) })
	s.restart(t, chosen)
}

func (s *site) killReading(t *testing.T) {
	r := s.sendToPausedWorker(t.Context(), t)
	s.worker.Kill()
	r.requireAsFrom(t, s.decoders[0])
	for _, decoder := range s.decoders {
		assert.False(t, decoder.HoldsBlocks(t))
	}
	s.restart(t, s.worker)
}

// In vLLM 0.10.2 the decoder then waits for ever, or exits.
func (s *site) killHolding(t *testing.T) {
	s.worker.StallTransfers(t)
	r := s.send(t.Context(), newPrompt())
	_, other := s.awaitDecoder(t, r)
	s.worker.Kill()
	r.requireAsFrom(t, other)
	assert.False(t, other.HoldsBlocks(t))
}
