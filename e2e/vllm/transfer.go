package vllm

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// connector gives an engine that has a Role vLLM's NixlConnector: see python/cpu_nixl.py.
const connector = `{"kv_connector":"CpuNixlConnector","kv_connector_module_path":"cpu_nixl","kv_role":"kv_both","kv_buffer_device":"cpu"}`

// PromptTokensRead is how many the model of an engine with a Role or a Store has computed itself, for the request with this X-Request-Id.
func (e *Engine) PromptTokensRead(t *testing.T, requestID string) (tokens int) {
	t.Helper()
	log, err := os.ReadFile(e.logPath())
	require.NoError(t, err)
	for _, line := range regexp.MustCompile(`read (\d+) prompt tokens of \S*`+requestID).FindAllSubmatch(log, -1) {
		read, _ := strconv.Atoi(string(line[1])) // they are digits
		tokens += read
	}
	return tokens
}

// HoldsBlocks reports whether any of the engine's KV memory is in use. It first makes the engine take a step,
// since an idle vLLM neither hears from decoders nor updates its gauges.
func (e *Engine) HoldsBlocks(t *testing.T) bool {
	t.Helper()
	client, _ := upstream.New(e.URL, "") // the URL is well formed
	defer client.Close()
	require.NoError(t, client.Canary(t.Context(), upstream.Canary{Model: e.model()}))
	gauges, err := client.Gauges(t.Context())
	require.NoError(t, err)
	unused := 1.0 // vLLM counts one block that it never uses
	if e.Options.Role == config.RoleDecode {
		unused++ // and may still keep the one from the test of its connector
	}
	return gauges.KVShare*blocks > unused+0.5
}

// Waiting counts the requests that are queued or fetching. It is 0 if the engine does not answer.
func (e *Engine) Waiting(ctx context.Context) int {
	client, _ := upstream.New(e.URL, "") // the URL is well formed
	defer client.Close()
	gauges, _ := client.Gauges(ctx)
	return gauges.Waiting
}

// StallTransfers keeps decoders from fetching anything from a worker, until resume is called or the test ends.
func (e *Engine) StallTransfers(t *testing.T) (resume func()) {
	path := filepath.Join(e.dir, "stall-transfers")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	resume = func() { _ = os.Remove(path) } // it may have been called before
	t.Cleanup(resume)
	return resume
}
