package api_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// failedAdvances counts the log's lines about starts and ends that could not be recorded.
type failedAdvances struct{ atomic.Int64 }

func (f *failedAdvances) Write(line []byte) (int, error) {
	if strings.Contains(string(line), `level=WARN msg="cannot record that a command has started or ended" error=`) {
		f.Add(1)
	}
	return len(line), nil
}

func TestEachRunOfFailuresToRecordAStartIsLoggedOnce(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		var logged failedAdvances
		s.Log = slog.New(slog.NewTextHandler(&logged, nil))
		s.Stop(s.Names...)
		for _, name := range s.Names {
			s.Start(name)
		}
		name, _ := s.Leader()
		leader := s.Node(name)
		// While gates tell of a start, every period has something to record.
		leader.Stale.Store(&loop.Account{Status: planner.Status{State: planner.Normal}, Roster: &plan.Roster{}, Started: []command.Start{{ID: "a"}}})
		for _, step := range []struct {
			fails bool
			lines int64
		}{{false, 0}, {true, 1}, {false, 1}, {true, 2}} {
			leader.Stalled.Store(step.fails)
			time.Sleep(3 * time.Second)
			assert.Equal(t, step.lines, logged.Load())
		}
	})
}
