package prefill_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// restartGateBare cuts off a stalled fetch, of which the decoder's next gate has no record.
func (s *site) restartGateBare(t *testing.T, emptyDir string) {
	resume := s.worker.StallTransfers(t)
	r := s.send(t.Context(), newPrompt())
	decoder, _ := s.awaitDecoder(t, r)
	await(t, "the fetch to begin", func() bool { return decoder.Waiting(t.Context()) > 0 })
	gate := s.Gates()[1]
	if decoder != s.decoders[0] {
		gate = s.Gates()[2]
	}
	gate.Kill()
	gate.Edit(func(argv []string) []string { return append(argv, "--data-dir", emptyDir) })
	require.NoError(t, gate.Start())
	isOut := func() bool {
		page, err := gate.Get(t.Context(), "/readyz")
		return err != nil && strings.Contains(page+err.Error(), "no record in --data-dir")
	}
	await(t, "the new gate to doubt its engine", isOut)
	assert.Never(t, func() bool { return !isOut() }, 3*time.Second, 100*time.Millisecond)
	resume()
	require.NoError(t, gate.WaitReady(t.Context()))
	r.requireAsFrom(t, s.worker)
	await(t, "the worker to free its blocks", func() bool { return !s.worker.HoldsBlocks(t) })
}
