//go:build long

package answers_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

// qwen3_coder finds a call by its tokens and reads it from the text, so text that lags for a stop string would mislead it.
func TestAStopStringThatIsNotMetChangesNoAnswerWithCalls(t *testing.T) {
	t.Parallel()
	const text, call = "I will now go and look it up for you.\n", "<tool_call>\n<function=run>\n<parameter=city>\nOslo\n</parameter>\n</function>\n</tool_call>"
	c := newComparison(t, vllm.Options{ToolParser: "qwen3_coder"})
	var all sync.WaitGroup
	for _, parts := range [][]string{{call}, {"So.\n", call}, {text, call}, {text, call, "\n", call, "\n", call}, {text, call, "\n", call, "\nThat is all."}} {
		q := question{API: chatAPI, Stream: true, Tools: true, Script: vllm.Say(parts...)}
		want := c.direct(q)
		assert.Len(t, want.Choices[0].Calls, strings.Count(strings.Join(parts, ""), call))
		for _, q.Stop = range stops {
			stopped := q
			all.Go(func() { c.compare(stopped, want) })
			all.Go(func() { c.compare(stopped, want, 7) })
		}
	}
	all.Wait()
}
