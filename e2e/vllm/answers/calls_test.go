//go:build long

package answers_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	if !assert.Empty(c.t, got.Error, "%+v", q) {
		return false
	}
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
	for _, written := range append([]string{`{"n": -3}`}, arguments...) {
		all.Go(func() {
			c.assertCalls(question{Thinks: true, Sampling: members{"temperature": 0.7}, Script: m.script(true, digits, text, written)}, written)
		})
	}
	if m.ToolParser == "llama3_json" {
		all.Go(c.checkPlainJSON)
	}
	all.Wait()
}

// checkCutCalls has a cap inside a second call.
func (c *comparison) checkCutCalls(first string) {
	q := question{API: chatAPI, Stream: true, Tools: true, Script: vllm.Say(tagged(first), "\n", tagged(`{"note": "it is the value of it"}`))}
	q.MaxTokens = int(c.direct(q).Tokens) - 7
	got := c.broken(q)
	require.Empty(c.t, got.Error)
	require.Len(c.t, got.Choices[0].Calls, 2)
	assert.Equal(c.t, toolCall{"run", gjson.Get(first, "@ugly").Raw}, got.Choices[0].Calls[0])
	assert.Equal(c.t, "length", got.Choices[0].Finish)
}

// checkStoppedCalls has a stop string after a whole call, and then inside a second one.
func (c *comparison) checkStoppedCalls(first string) {
	for after, finish := range map[string]string{"\nObservation: sunny": "tool_calls", "\n" + tagged(`{"note": "it is Observation: sunny"}`): "length"} {
		for _, stream := range []bool{true, false} {
			got := c.broken(question{API: chatAPI, Stream: stream, Tools: true, Stop: []string{"Observation:"}, Script: vllm.Say(tagged(first), after)})
			require.Empty(c.t, got.Error)
			if len(got.Choices[0].Calls) > 0 || finish != "length" { // unstreamed, hermes gives all as text if any call is cut
				assert.Equal(c.t, finish, got.Choices[0].Finish, "%+v", got)
				assert.JSONEq(c.t, first, got.Choices[0].Calls[0].Arguments)
			}
		}
	}
}

// checkTagsBesideStops has answers in which text that lagged would tear a call's tag, or look as if it had.
func (c *comparison) checkTagsBesideStops(arguments string) {
	c.assertCalls(question{Stop: []string{"### END OF THE ANSWER, THANK YOU ###"}, Script: vllm.Say(tagged("{}"))}, "{}")
	q := question{API: chatAPI, Stream: true, Tools: true, Stop: []string{"END"}, Script: vllm.Say("x = a [TEND")}
	assert.Equal(c.t, []choice{{Text: "x = a [T", Finish: "stop"}}, c.broken(q).Choices)
	q.Stop, q.Sampling, q.Script = []string{"<|im_end|>"}, members{"parallel_tool_calls": false}, vllm.Say("Sure.\n", tagged(arguments), "\n", tagged(arguments))
	got := c.broken(q)
	require.Empty(c.t, got.Error)
	assert.Equal(c.t, "Sure.", strings.TrimSpace(got.Choices[0].Text))
}

// checkPlainJSON has an answer that the streaming parser of llama3_json swallows, and calls a call.
func (c *comparison) checkPlainJSON() {
	for _, plain := range []string{`{"answer": "it is the value", "more": [1, 2]}`, `{"name": "Bob", "age": 30}`} {
		for _, temperature := range []float64{0, 0.7} {
			got := c.broken(question{API: chatAPI, Stream: true, Tools: true, Sampling: members{"temperature": temperature}, Script: vllm.Say(plain)})
			assert.Equal(c.t, []choice{{Text: plain, Finish: "stop"}}, got.Choices, got.Error)
		}
	}
	// With an unknown field only the unstreamed parser can read the output again, and it takes the inner object for a call.
	got := c.broken(question{API: chatAPI, Stream: true, Tools: true, Sampling: members{"a_later_releases_field": 1}, Script: vllm.Say(`{"avoid": {"name": "run", "parameters": {"a": 1}}}`)})
	assert.Contains(c.t, got.Error, "may have changed a tool call")
}

func TestAStreamedCallHasTheArgumentsThatItsModelWrote(t *testing.T) {
	t.Parallel()
	const sound = `{"city": "Oslo", "note": "it is"}`
	c, spoilt := newComparison(t, models["hermes and qwen3"].Options), arguments[1]
	assert.False(t, c.assertCalls(question{Script: vllm.Say(tagged(sound))}, sound))
	assert.False(t, c.assertCalls(question{Thinks: true, Script: vllm.Say("<think>\nHm.\n</think>\n\nSo.\n", tagged(sound), "\n", tagged(sound))}, sound, sound))
	assert.True(t, c.assertCalls(question{Script: vllm.Say(tagged(spoilt))}, spoilt))
	c.assertCalls(question{Script: vllm.Say("So.\n", tagged(sound), "\n", tagged(spoilt))}, sound, spoilt)
	// The template's space makes up for the digit that hermes drops from each of these.
	for _, written := range []string{`{"amount":100}`, `{"amount":11851}`} {
		c.assertCalls(question{Script: vllm.Say(tagged(written))}, written)
	}
	c.checkCutCalls(spoilt)
	c.checkStoppedCalls(sound)
	c.checkTagsBesideStops(sound)
	stopped := question{API: chatAPI, Stream: true, Tools: true, Stop: stops[1], Sampling: members{"temperature": 0.7}, Script: vllm.Say(tagged(sound), "\n", tagged(spoilt))}
	c.assertCalls(stopped, sound, spoilt)
	assert.Empty(t, strings.TrimSpace(c.broken(stopped).Choices[0].Text), "no part of a tag comes as text")
	stopped.Choices = 2
	got := c.broken(stopped)
	assert.Len(t, got.Choices, 2, got.Error)
	for _, choice := range got.Choices {
		assert.Empty(t, strings.TrimSpace(choice.Text), "nor in a later choice")
	}
	c.assertCalls(question{Choices: 2, Script: vllm.Say("So.\n", tagged(spoilt))}, spoilt)
	c.assertCalls(question{Logprobs: true, Sampling: members{"temperature": 0.7}, Script: vllm.Say("So.\n", tagged(spoilt))}, spoilt)
	joining := "\n" + strings.Repeat(vllm.AnyDigit, 6) + ".\n" // its line break joins the prompt's last
	c.assertCalls(question{Logprobs: true, Sampling: members{"temperature": 0.7}, Script: vllm.Say(joining, tagged(spoilt))}, spoilt)
	for _, written := range arguments {
		schema := members{"name": "run", "parameters": members{"type": "object", "additionalProperties": true}}
		required := members{"tool_choice": "required", "tools": []members{{"type": "function", "function": schema}}}
		c.assertCalls(question{Sampling: required, Script: vllm.Say(`[{"name": "run", "parameters": ` + written + "}]")}, written)
	}
}
