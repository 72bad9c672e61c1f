package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

// offerBeside is the offer of a site at which one instance reports a prompt every 4 s. Any unread tokens are taken back after some reports.
func offerBeside(promptTokens, unreadTokens, afterReports uint32) float64 {
	const everyReports, reportMS = 20, 200
	s, reports, told := newSite(), uint32(0), report.Started{PromptTokens: promptTokens}
	s.amend = func(machine int, state *report.Instance) {
		if machine > 0 {
			return
		}
		if reports%everyReports == 0 {
			state.Started = append(state.Started, told)
		} else if reports%everyReports == afterReports && unreadTokens > 0 {
			state.Unread = []report.Unread{{Told: told, ToldMS: afterReports * reportMS, Tokens: unreadTokens}}
		}
		reports++
	}
	s.run(60)
	return s.last.Status.AvailableKW
}

func TestAPromptThatIsTakenBackCountsForWhatWasRead(t *testing.T) {
	wholeKW, readKW := offerBeside(100_000, 0, 0), offerBeside(30_000, 0, 0)
	for _, afterReports := range []uint32{1, 10} {
		takenBackKW := offerBeside(100_000, 70_000, afterReports)
		t.Logf("the offer is %.1f kW, against %.1f with whole prompts and %.1f with short ones", takenBackKW, wholeKW, readKW)
		assert.Greater(t, takenBackKW, wholeKW+0.6*(readKW-wholeKW))
		assert.LessOrEqual(t, takenBackKW, readKW+0.1, "the offer must not be overstated")
	}
}
