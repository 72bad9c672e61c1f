package power

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

func TestAPodReadsOnlyItsOwnAccelerators(t *testing.T) {
	page := func(pod string, watts int) []byte {
		return fmt.Appendf(nil, `DCGM_FI_DEV_POWER_USAGE{gpu="0",UUID="GPU-a",container="",namespace="",pod=""} 70
DCGM_FI_DEV_POWER_USAGE{gpu="1",UUID="GPU-b",container="vllm",namespace="other",pod="mine"} 700
DCGM_FI_DEV_POWER_USAGE{gpu="10",UUID="GPU-d",container="vllm",namespace="llm",pod=%q} %d
DCGM_FI_DEV_POWER_USAGE{gpu="5",UUID="GPU-c",container="vllm",namespace="llm",pod=%[1]q} 300
`, pod, watts)
	}
	a := NewAccelerators("unused", clock.New(1), slog.New(slog.DiscardHandler))
	a.Pod = "llm/mine"
	assert.ErrorContains(t, a.observe(99, page("its-predecessor", 100)), "llm/mine")
	assert.Empty(t, a.UUIDs([]int{0, 1}))

	require.NoError(t, a.observe(100, page("mine", 100)))
	require.NoError(t, a.observe(101, page("mine", 200)))
	assert.Equal(t, []string{"GPU-c", "GPU-d"}, a.UUIDs([]int{0, 1}))
	assert.Equal(t, float32(500), a.Watts(101, []int{0, 1}))
}
