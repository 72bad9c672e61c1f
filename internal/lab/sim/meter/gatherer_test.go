package meter

import (
	"context"
	"math"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

func TestMachinesJoinDieAndReturnThroughAGatherer(t *testing.T) {
	c := clock.New(20)
	m := New(Config{Clock: c, Site: physics.Site{}, Machines: 2})
	go m.Run(t.Context())
	far := httptest.NewServer(m)
	t.Cleanup(far.Close)
	farURL, err := url.Parse(far.URL)
	require.NoError(t, err)
	g := NewGatherer(c, farURL)
	go g.Run(t.Context())
	near := httptest.NewServer(g)
	t.Cleanup(near.Close)
	await := func(wantKW float64) { // by way of the gatherer too
		t.Helper()
		require.Eventually(t, func() bool { return math.Abs(readKW(near.URL+"/truth")-wantKW) < 0.02 }, 20*time.Second, time.Millisecond)
	}
	push := func(name string) context.CancelFunc {
		ctx, kill := context.WithCancel(t.Context())
		go func() {
			_ = Push(ctx, c, near.URL, Hello{Name: name, IdleW: PoolW{400, 100}}, func() PoolW { return PoolW{2000, 500} })
		}()
		return kill
	}
	kill := push("a")
	push("b")
	await(5)
	kill()
	await(3)
	push("a")
	await(5)
}
