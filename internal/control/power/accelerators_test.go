package power

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// dcgmPage has a partitioned GPU 1 and a blank reading for GPU 2.
func dcgmPage(refresh int) []byte {
	return fmt.Appendf(nil, `# HELP DCGM_FI_DEV_POWER_USAGE Power draw (in W).
# TYPE DCGM_FI_DEV_POWER_USAGE gauge
DCGM_FI_DEV_POWER_USAGE{gpu="0",modelName="NVIDIA H100 80GB HBM3"} 400.5
DCGM_FI_DEV_POWER_USAGE{gpu="1",GPU_I_ID="1"} 100
DCGM_FI_DEV_POWER_USAGE{gpu="1",GPU_I_ID="2"} 100
DCGM_FI_DEV_POWER_USAGE{gpu="2"} 140737488355328
DCGM_FI_DEV_TOTAL_ENERGY_CONSUMPTION{gpu="0"} %d
`, refresh)
}

func TestAcceleratorsArePolled(t *testing.T) {
	var polls atomic.Int64
	c := clock.New(20)
	a := NewAccelerators(serve(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(dcgmPage(int(polls.Add(1))))
	}), c, slog.New(slog.DiscardHandler))
	go a.Run(t.Context())
	require.Eventually(t, func() bool { return a.Watts(c.NowS(), []int{0, 1}) == 500.5 }, 20*time.Second, 5*time.Millisecond)
}

func TestOnlyWholeFreshReadingsCount(t *testing.T) {
	a := NewAccelerators("unused", clock.New(1), slog.New(slog.DiscardHandler))
	require.NoError(t, a.observe(100, dcgmPage(1)))
	assert.Zero(t, a.Watts(100, []int{0}), "the first page could be of any age")
	require.NoError(t, a.observe(101, dcgmPage(2)))
	assert.Equal(t, float32(400.5), a.Watts(101, []int{0}))
	assert.Zero(t, a.Watts(101, []int{0, 2}))
	assert.Zero(t, a.Watts(101, []int{0, 3}))
	assert.Zero(t, a.Watts(104, []int{0}))
	assert.ErrorContains(t, a.observe(102, []byte("<html>")), "no metric DCGM_FI_DEV_POWER_USAGE")

	none := NewAccelerators("", clock.New(1), nil)
	assert.Zero(t, none.Watts(101, []int{0}))
	assert.False(t, none.TooSlow(101))
}

func TestSlowExporterIsNamedOnce(t *testing.T) {
	for periodS, slow := range map[int]bool{1: false, 2: false, 30: true} {
		var logged strings.Builder
		a := NewAccelerators("unused", clock.New(1), slog.New(slog.NewTextHandler(&logged, nil)))
		for atS := 30; atS <= 200; atS++ {
			require.NoError(t, a.observe(float64(atS), dcgmPage(atS/periodS)))
		}
		assert.Equal(t, slow, a.TooSlow(200))
		assert.Equal(t, slow, a.Watts(200, []int{0}) == 0)
		assert.Equal(t, slow, strings.Count(logged.String(), "refreshes too slowly") == 1)
	}
}

func TestAcceleratorsAreNamedOnceTheExporterAnswers(t *testing.T) {
	var up, told atomic.Bool
	a := NewAccelerators(serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if up.Load() {
			_, _ = fmt.Fprint(w, `DCGM_FI_DEV_POWER_USAGE{gpu="0",UUID="GPU-a"} 100`+"\n"+`DCGM_FI_DEV_POWER_USAGE{gpu="1"} 100`+"\n")
		}
	}), clock.New(20), slog.New(slog.DiscardHandler))
	a.Identify(t.Context())
	assert.Empty(t, a.UUIDs([]int{0}))

	a.Identified = func() { told.Store(true) }
	up.Store(true)
	go a.Run(t.Context())
	require.Eventually(t, told.Load, 20*time.Second, 5*time.Millisecond)
	assert.Equal(t, []string{"GPU-a"}, a.UUIDs([]int{0}))
	assert.Empty(t, a.UUIDs([]int{0, 1}), "one has no name")
}
