package e2e_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/e2e/stall"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// stallLogs has the stalls of each running test's processes, by its name.
var stallLogs sync.Map

func watchStalls(t *testing.T) {
	stallLogs.Store(t.Name(), stall.Watch(t.Context(), filepath.Dir(t.TempDir())))
}

// stallsIn asks the log of the test, or of the nearest parent that has one.
func stallsIn(t *testing.T, from, to time.Time) stall.Stalls {
	for name := t.Name(); name != ""; name = name[:max(0, strings.LastIndex(name, "/"))] {
		if log, watched := stallLogs.Load(name); watched {
			return log.(*stall.Log).Between(from, to)
		}
	}
	return stall.Stalls{}
}

// mayBeStrained reports whether a node can have been short of CPU at that time. It takes
// a mean lag of 10 ms in 20 samples a second, and so 0.2 s of waiting at the very least.
func mayBeStrained(t *testing.T, at time.Time) bool {
	const memory, leastWait = 3 * time.Second, 200 * time.Millisecond
	return stallsIn(t, at.Add(-memory), at).ThreadsWaited >= leastWait
}

// unexplained lists a drill's violations, but those of timing that the host's stalls, measured at that time, are long enough to explain.
func unexplained(t *testing.T, report *score.Report) (left []string) {
	onHost := func(siteS float64) time.Duration {
		return time.Duration(siteS / report.Run.ClockScale * float64(time.Second))
	}
	for _, found := range report.Violations {
		t.Logf("%v", found)
		if len(found.Timings) < found.Count {
			left = append(left, found.String())
			continue
		}
		for _, timing := range found.Timings {
			to := report.Run.Start.Add(onHost(timing.ToS))
			stalls := stallsIn(t, report.Run.Start.Add(onHost(timing.FromS)), to)
			explained := stalls.Delay
			if found.Kind == score.Dishonest { // short stalls add up to a delay, but never to a wrong figure
				explained = stalls.Longest
			}
			if explained < onHost(timing.OverS) && (found.Kind != score.NeedlessRefusal || !mayBeStrained(t, to)) {
				left = append(left, fmt.Sprintf("%s %+v, with stalls of %+v", found.Kind, timing, stalls))
			}
		}
	}
	return left
}

func TestOnlyAMeasuredStallExplainsAViolation(t *testing.T) {
	report := &score.Report{}
	report.Run.Start, report.Run.ClockScale = time.Now(), 1
	for _, kind := range []score.Kind{score.Late, score.NeedlessRefusal, score.Dishonest, score.NoStatus, score.InvalidRun} {
		report.Violations = append(report.Violations, score.Finding{Kind: kind, Count: 1, Examples: []string{""}, Timings: []score.Timing{{OverS: 0.001}}})
	}
	report.Violations = append(report.Violations, score.Finding{Kind: score.Lost, Count: 1, Examples: []string{""}})
	assert.Len(t, unexplained(t, report), len(report.Violations))
}
