//go:build long

package prefill_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAGateThatReturnsToAnOldDirectoryWaitsOutAnothersFetch(t *testing.T) {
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
	require.NoError(t, gate.WaitReady(t.Context()))
	r.requireAsFrom(t, s.worker)
	await(t, "the worker to free its blocks", func() bool { return !s.worker.HoldsBlocks(t) })
}
