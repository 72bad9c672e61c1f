// Package straintest gives tests a monitor whose lag they set, whatever the machine is doing.
package straintest

import (
	"sync"
	"testing"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

// Lag is a monitor that samples a set lag until the test ends.
type Lag struct {
	*strain.Monitor
	mu   sync.Mutex
	lagS float64
}

// New returns a monitor with no lag.
func New(t testing.TB, clk clock.Clock) *Lag {
	l := &Lag{Monitor: strain.New(clk)}
	go clk.Every(t.Context(), 0.05*max(clk.Scale(), 1), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.Observe(l.lagS)
	})
	return l
}

// Set makes it as if the lag had long been lagS.
func (l *Lag) Set(lagS float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lagS = lagS
	for range 200 {
		l.Observe(lagS)
	}
}
