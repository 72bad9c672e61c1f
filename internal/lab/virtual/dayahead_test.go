//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestADaysCeilingsAreEachMetAtTheirStart(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/day-ahead", 0.05)
	report := play(t, s)
	assert.Empty(t, report.Violations)
	for _, event := range s.Events {
		ceiling := event.Curtail
		startS := int(event.AtS + ceiling.StartInS)
		assert.LessOrEqual(t, report.PowerKW[startS], ceiling.LimitKW, "the first second from %d s", startS)
	}
}

func TestNoMachineWakesIntoTheNextCeiling(t *testing.T) {
	t.Parallel()
	const limitKW, secondS = 3200 * restScale, 1000
	report := playRest(t, func(s *scenario.Scenario) {
		s.DurationS = secondS + 150
		s.Events = []scenario.Event{
			{AtS: 90, Curtail: &scenario.Command{LimitKW: limitKW, StartInS: 300, ForS: 150}},
			{AtS: 90, Curtail: &scenario.Command{LimitKW: limitKW, StartInS: secondS - 90, ForS: 150}},
		}
	})
	assert.LessOrEqual(t, tenSecondsKW(report, secondS), limitKW)
}
