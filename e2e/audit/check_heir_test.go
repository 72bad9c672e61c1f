//go:build long

package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnAnswerIsLostWithItsHeirOnlyIfThatCanHaveHadIt(t *testing.T) {
	stops, killed := Fault{Span{2, 3}, restart, Gate, 0}, Fault{Span{4, 6}, kill, Gate, 1}
	for _, c := range []struct {
		name    string
		faults  []Fault
		message string
		fails   bool
	}{
		{"its gate stops, and then another is killed", []Fault{stops, killed}, textLost, false},
		{"under another error", []Fault{stops, killed}, "broken", true},
		{"its gate only stops", []Fault{stops}, textLost, true},
		{"another is only killed", []Fault{killed}, textLost, true},
		{"the other only stops", []Fault{stops, {killed.Span, restart, Gate, 1}}, textLost, true},
		{"an engine is killed", []Fault{stops, {killed.Span, kill, Sim, 1}}, textLost, true},
		{"the kill comes first", []Fault{stops, {Span{1.5, 6}, kill, Gate, 1}}, textLost, true},
		{"the kill comes after the error", []Fault{stops, {Span{5.5, 6}, kill, Gate, 1}}, textLost, true},
		{"a third gate stops", []Fault{{stops.Span, restart, Gate, 2}, killed}, textLost, true},
		{"its gate stopped before the run", []Fault{{Span{0, 0.5}, restart, Gate, 0}, killed}, textLost, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			history := cleanHistory()
			answer := history.Requests[0].Answers[0]
			history.Faults, answer.ToS, answer.Outcome, answer.Error = c.faults, 5, Failed, "answer_failed: "+c.message
			breaches := Check(history, testAccelerators).Breaches
			assert.Equal(t, c.fails, slices.ContainsFunc(breaches, func(b Breach) bool { return b.Rule == "failed" }), "%v", breaches)
		})
	}
}
