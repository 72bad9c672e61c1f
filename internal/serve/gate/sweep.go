package gate

import (
	"context"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// maxPumps keeps a sweep to a few milliseconds, and lets a large machine's gate use more than one core.
const maxPumps = 256

// swept is something that has a turn in each sweep, of which count is the number. It must not wait.
type swept interface {
	sweep(count int, batch *gatelink.Batch) (stays bool)
}

// sweepers give each pump to the first of them that has room.
type sweepers struct {
	clock clock.Clock
	mu    sync.Mutex
	all   []*sweeper
}

// sweeper reads the answers that can wait, on one timer and one goroutine. Waking for a token costs
// far more than reading it, and what one sweep finds leaves in one write for each router.
type sweeper struct {
	// The sweepers' mutex guards these. pumps counts those that are joining too.
	joining []swept
	pumps   int
}

func (s *sweepers) add(pump swept) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.IndexFunc(s.all, func(one *sweeper) bool { return one.pumps < maxPumps })
	if at < 0 {
		at, s.all = len(s.all), append(s.all, new(sweeper))
		go s.run(s.all[at])
	}
	one := s.all[at]
	one.joining = append(one.joining, pump)
	one.pumps++
}

// run sweeps until no pump is left.
func (s *sweepers) run(one *sweeper) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var pumps []swept
	var batch gatelink.Batch
	count := 0
	s.clock.Every(ctx, core.SweepS, func() {
		s.mu.Lock()
		pumps, one.joining = append(pumps, one.joining...), nil
		one.pumps = len(pumps)
		if one.pumps == 0 {
			s.all = slices.DeleteFunc(s.all, func(other *sweeper) bool { return other == one })
			stop()
		}
		s.mu.Unlock()
		count++
		pumps = slices.DeleteFunc(pumps, func(pump swept) bool { return !pump.sweep(count, &batch) })
		batch.Flush()
	})
}
