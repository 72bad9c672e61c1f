package scenario_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestARepeatedFaultStrikesOtherMachinesEachTime(t *testing.T) {
	s := read(t, withEvents("at_s: 10, delay: machine/3%, delay_ms: 500, back_after_s: 5, times: 3", "at_s: 12, release: true"))
	require.NoError(t, s.Complete(), "a second call adds no more")
	var startsS []float64
	for _, event := range s.Events {
		startsS = append(startsS, event.AtS)
	}
	require.Equal(t, []float64{10, 12, 15, 20}, startsS)
	assert.Equal(t, scenario.Event{AtS: 20, Delay: scenario.Targets{"machine/3%"}, DelayMs: 500, BackAfterS: 5}, s.Events[3])
	assert.Len(t, s.Nodes(2, 0), 3)
	assert.NotEqual(t, s.Nodes(0, 0), s.Nodes(2, 0))
	assert.NotEqual(t, s.Nodes(2, 0), s.Nodes(3, 0))
}

func TestARepeatThatCannotBePlayedIsRefused(t *testing.T) {
	for want, event := range map[string]string{
		"times: needs back_after_s":         "at_s: 1, kill: router/1, times: 2",
		"times: is -1":                      "at_s: 1, kill: router/1, back_after_s: 1, times: -1",
		"times: is 20000":                   "at_s: 1, kill: router/1, back_after_s: 0.001, times: 20000",
		"would begin at 201 s":              "at_s: 1, kill: router/1, back_after_s: 100, times: 3",
		"times: has no meaning for release": "at_s: 1, release: true, times: 2",
	} {
		_, err := scenario.Read(strings.NewReader(withEvents(event)), ".")
		assert.ErrorContains(t, err, want)
	}
}
