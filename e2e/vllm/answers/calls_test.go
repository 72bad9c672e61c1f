package answers_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

// assertCalls asks with no fault, and reports whether the model had to write anything twice.
func (c *comparison) assertCalls(q question, written ...string) (reread bool) {
	c.turns <- struct{}{}
	defer func() { <-c.turns }()
	q.API, q.Stream, q.Tools = chatAPI, true, true
	var want []toolCall
	for _, arguments := range written {
		want = append(want, toolCall{"run", gjson.Get(arguments, "@ugly").Raw})
	}
	id := c.site.Tap.Watch()
	got := c.askSite(q, id)
	assert.Empty(c.t, got.Error, "%+v", q)
	for _, choice := range got.Choices {
		assert.Equal(c.t, want, choice.Calls, "%+v", q)
		assert.Equal(c.t, "tool_calls", choice.Finish, "%+v", q)
	}
	return slices.ContainsFunc(c.site.Tap.Calls(id)[1:], func(call vllm.Call) bool { return strings.HasSuffix(call.Path, "/completions") })
}

// checkArguments has each kind of call sampled, after digits that no repeat would give again.
func (c *comparison) checkArguments(m model) {
	digits := strings.Repeat(vllm.AnyDigit, 6)
	var text []string
	if m.ToolParser == "hermes" { // the others find no call after text
		text = []string{"It is " + digits + ".\n"}
	}
	var all sync.WaitGroup
	for _, written := range arguments {
		all.Go(func() {
			c.assertCalls(question{Thinks: true, Sampling: members{"temperature": 0.7}, Script: m.script(true, digits, text, written)}, written)
		})
	}
	all.Wait()
}

func TestAStreamedCallHasTheArgumentsThatItsModelWrote(t *testing.T) {
	t.Parallel()
	const sound = `{"city": "Oslo", "note": "it is"}`
	c, spoilt := newComparison(t, models["hermes and qwen3"].Options), arguments[1]
	assert.False(t, c.assertCalls(question{Script: vllm.Say(tagged(sound))}, sound))
	assert.False(t, c.assertCalls(question{Thinks: true, Script: vllm.Say("<think>\nHm.\n</think>\n\nSo.\n", tagged(sound), "\n", tagged(sound))}, sound, sound))
	assert.True(t, c.assertCalls(question{Script: vllm.Say(tagged(spoilt))}, spoilt))
	c.assertCalls(question{Script: vllm.Say("So.\n", tagged(sound), "\n", tagged(spoilt))}, sound, spoilt)
	c.assertCalls(question{Choices: 2, Script: vllm.Say("So.\n", tagged(spoilt))}, spoilt)
	c.assertCalls(question{Logprobs: true, Sampling: members{"temperature": 0.7}, Script: vllm.Say("So.\n", tagged(spoilt))}, spoilt)
	for _, written := range arguments {
		schema := members{"name": "run", "parameters": members{"type": "object", "additionalProperties": true}}
		required := members{"tool_choice": "required", "tools": []members{{"type": "function", "function": schema}}}
		c.assertCalls(question{Sampling: required, Script: vllm.Say(`[{"name": "run", "parameters": ` + written + "}]")}, written)
	}
}
