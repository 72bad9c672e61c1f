//go:build long

package audit

import (
	"cmp"
	"slices"
)

// callsAfterOneWord is how often a gate may call its engine to continue an answer whose text is one word and whose rest is a tool call.
// The continuation opens with the call, which a parser may have misread. No earlier word exists, so the gate asks from
// the start, and then from the end again if the model has written another word.
const callsAfterOneWord = 3

// runs returns the start that began each run. The first run has one start, and so has any other but in that one case.
func (q *Request) runs(starts []Start) []Start {
	if q.CallTokens == 0 || q.OutputTokens-q.CallTokens != 1 {
		return starts
	}
	var runs []Start
	calls := 0
	for _, start := range slices.SortedFunc(slices.Values(starts), func(a, b Start) int { return cmp.Compare(a.AtS, b.AtS) }) {
		if len(runs) > 1 && start.Machine == runs[len(runs)-1].Machine && calls < callsAfterOneWord {
			calls++
			continue
		}
		runs, calls = append(runs, start), 1
	}
	return runs
}
