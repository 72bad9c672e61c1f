//go:build long

package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheCallsThatContinueOneWordAreOneRun(t *testing.T) {
	for _, c := range []struct {
		name       string
		callTokens int
		moved      bool
		// machines are those of the starts after the first, which is on machine 0.
		machines []int
		ranTwice bool
	}{
		{"moved after one word", 2, true, []int{1, 1, 1}, false},
		{"a fourth call", 2, true, []int{1, 1, 1, 1}, true},
		{"a call on another machine", 2, true, []int{1, 2}, true},
		{"two words", 1, true, []int{1, 1}, true},
		{"no word", 3, true, []int{1, 1}, true},
		{"no tool call", 0, true, []int{1, 1}, true},
		{"run again in place with no fault", 2, false, []int{0}, true},
		{"continued in place with no fault", 2, false, []int{0, 0, 0}, true},
		{"moved with no fault", 2, false, []int{1, 1, 1}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			history := cleanHistory()
			history.Requests[0].CallTokens = c.callTokens
			if c.moved {
				history.Faults = []Fault{{Span{1.12, 2}, kill, Gate, 0}}
			}
			for i, machine := range c.machines {
				history.Starts = append(history.Starts, Start{1.13 + 0.01*float64(i), 1, machine, "large"})
			}
			slices.Reverse(history.Starts) // logs are read machine by machine, not by time
			breaches := Check(history, testAccelerators).Breaches
			assert.Equal(t, c.ranTwice, slices.ContainsFunc(breaches, func(b Breach) bool { return b.Rule == "ran_twice" }), "%v", breaches)
		})
	}
}
