//go:build long

package prefill_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

func TestAGateThatReturnsToAnOldDirectoryKeepsItsDecoderOutUntilThatRestarts(t *testing.T) {
	oldDir, newDir := t.TempDir(), t.TempDir()
	s := startSite(t)
	for _, dir := range []string{oldDir, newDir} {
		for _, gate := range s.Gates()[1:] {
			gate.Stop(t.Context())
			gate.Edit(func(argv []string) []string { return append(argv, "--data-dir", dir) })
			require.NoError(t, gate.Start())
		}
		s.awaitWorkerInUse(t)
	}
	s.restartGateIn(t, oldDir)
}

// restartGateIn cuts off a stalled fetch, and gives the decoder's next gate a directory that has no record of it.
func (s *site) restartGateIn(t *testing.T, dir string) {
	resume := s.worker.StallTransfers(t)
	r := s.send(t.Context(), newPrompt())
	decoder, _ := s.awaitDecoder(t, r)
	await(t, "the fetch to begin", func() bool { return decoder.Waiting(t.Context()) > 0 })
	gate := s.Gates()[1]
	if decoder != s.decoders[0] {
		gate = s.Gates()[2]
	}
	gate.Kill()
	gate.Edit(func(argv []string) []string { return append(argv, "--data-dir", dir) })
	require.NoError(t, gate.Start())
	isOut := func() bool {
		page, err := gate.Get(t.Context(), "/readyz")
		return err != nil && strings.Contains(page+err.Error(), "no record in --data-dir")
	}
	await(t, "the new gate to doubt its engine", isOut)
	assert.Never(t, func() bool { return !isOut() }, 3*time.Second, 100*time.Millisecond)
	resume()
	r.requireAsFrom(t, s.worker)
	assert.Never(t, func() bool { return !isOut() }, 3*time.Second, 100*time.Millisecond)
	decoder.Restart(t)
	require.NoError(t, gate.WaitReady(t.Context()))
}

// No record says how long a prompt was that the decoder read itself, so only the count of tiny prompts can clear the engine.
func TestADecoderServesOnAfterItsGateIsKilledInAPrompt(t *testing.T) {
	engines := vllm.Start(t, vllm.Options{Role: config.RolePrefill}, vllm.Options{Role: config.RoleDecode})
	s := &site{vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true}), engines[0], engines[1:]}
	s.awaitWorkerInUse(t)
	decoder, err := upstream.New(engines[1].URL, "")
	require.NoError(t, err)
	defer decoder.Close()
	gate := s.Gates()[1]
	gate.Kill()
	// This stands for a prompt that the gate's death has cut off.
	await(t, "a prompt to be cut off", func() bool {
		ctx, cutOff := context.WithTimeout(t.Context(), 150*time.Millisecond)
		defer cutOff()
		_, _ = decoder.Reply(ctx, upstream.Call{Endpoint: chat.Completions, Body: fmt.Appendf(nil, `{"prompt":%q}`, rand.Text()+strings.Repeat(" the", 16000))})
		time.Sleep(time.Second)
		process, err := decoder.Process(t.Context())
		return err == nil && process.UnreadTokens > 0 && process.TinyPrompts == 1
	})
	require.NoError(t, gate.Start())
	require.NoError(t, gate.WaitReady(t.Context()))
	s.awaitWorkerInUse(t)
}
