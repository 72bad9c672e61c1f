//go:build long

package prefill_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/config"
)

// Blocks are reused at once here, so a context that was freed or written at the wrong moment would change another's answer.
func TestAGroupFetchesBesideClientsThatLeave(t *testing.T) {
	const clients = 12
	engines := vllm.Start(t, vllm.Options{Role: config.RolePrefill},
		vllm.Options{Role: config.RoleDecode, Flags: []string{"--data-parallel-size", "2", "--middleware", "rank_header.RankHeader"}})
	s := &site{vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true}), engines[0], engines[1:]}
	var stayed []*request
	for i := range clients {
		stayed = append(stayed, s.send(t.Context(), newPrompt()))
		ctx, hangUp := context.WithTimeout(t.Context(), time.Duration(i)*40*time.Millisecond)
		<-s.send(ctx, newPrompt()).done
		hangUp()
	}
	handed := 0
	for _, r := range stayed {
		if <-r.done; s.decoders[0].PromptTokensRead(t, r.id) == 1 {
			handed++
		}
	}
	assert.Greater(t, handed, clients/2)
	await(t, "every context to be freed", func() bool { return !s.worker.HoldsBlocks(t) })
	for _, r := range stayed {
		r.requireAsFrom(t, s.worker)
	}
}
