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
	assert.ErrorContains(t, a.observe(102, []byte("<html>")), "no metric DCGM_FI_DEV_BOARD_POWER_WATTS or DCGM_FI_DEV_POWER_USAGE")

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
		assert.Equal(t, slow, a.Unreadable(200, []int{0}) != nil)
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

func TestThePresentExportersNamesAreRead(t *testing.T) {
	a := NewAccelerators("unused", clock.New(1), slog.New(slog.DiscardHandler))
	for atS := 100; atS <= 120; atS++ { // Power is level, so only the energy shows each refresh.
		require.NoError(t, a.observe(float64(atS), fmt.Appendf(nil, `DCGM_FI_DEV_BOARD_POWER_WATTS{gpu="0",UUID="GPU-a"} 400
DCGM_FI_DEV_GPU_ENERGY_JOULES_TOTAL{gpu="0",UUID="GPU-a"} %d
`, 400*atS)))
	}
	assert.Equal(t, float32(400), a.Watts(120, []int{0}))
	assert.Equal(t, []string{"GPU-a"}, a.UUIDs([]int{0}))
	assert.NoError(t, a.Unreadable(120, []int{0}))
}

func TestAnExporterThatCannotBeReadSaysWhy(t *testing.T) {
	var page atomic.Value
	a := NewAccelerators(serve(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(page.Load().([]byte))
	}), clock.New(1), slog.New(slog.DiscardHandler))
	after := func(polls int, text []byte, gpus ...int) error {
		page.Store(text)
		for range polls {
			a.Identify(t.Context())
		}
		return a.Unreadable(a.clock.NowS(), gpus)
	}
	otherFields := []byte(`DCGM_FI_DEV_GPU_TEMP{gpu="0"} 40` + "\n")
	assert.NoError(t, after(0, otherFields, 0), "it has not been asked")
	assert.ErrorContains(t, after(1, otherFields, 0), "no metric DCGM_FI_DEV_BOARD_POWER_WATTS")
	assert.NoError(t, after(1, dcgmPage(1), 0, 1))
	assert.ErrorContains(t, after(1, dcgmPage(2), 0, 2, 3), "no reading for GPUs [2 3]")
	assert.NoError(t, after(failedPolls-1, otherFields, 0), "it may be restarting")
	assert.Error(t, after(1, otherFields, 0))
}
