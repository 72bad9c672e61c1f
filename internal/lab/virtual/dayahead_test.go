//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
