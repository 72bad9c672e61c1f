//go:build long

package answers_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

// Each question is put to vLLM directly and through a site, whose connection to the engine may break. The answers must be equal,
// with whatever faults vLLM's parsers have in that mode. Only a stream's tool calls must be what the model wrote.

// model is an engine's parsers, and the syntax that they read.
type model struct {
	vllm.Options
	call func(arguments string) string
}

func tagged(arguments string) string {
	return "<tool_call>\n" + `{"name": "run", "arguments": ` + arguments + "}\n</tool_call>"
}

var models = map[string]model{
	"hermes and qwen3":       {vllm.Options{Template: vllm.ThinkingSwitch, ToolParser: "hermes", ReasoningParser: "qwen3"}, tagged},
	"hermes and deepseek_r1": {vllm.Options{Template: vllm.AlwaysThinking, ToolParser: "hermes", ReasoningParser: "deepseek_r1"}, tagged},
	"llama3_json": {vllm.Options{Template: vllm.Trimming, ToolParser: "llama3_json"}, func(arguments string) string {
		return `{"name": "run", "parameters": ` + arguments + "}"
	}},
	"mistral": {vllm.Options{ToolParser: "mistral"}, func(arguments string) string {
		return `[TOOL_CALLS][{"name": "run", "arguments": ` + arguments + "}]"
	}},
	"pythonic": {vllm.Options{ToolParser: "pythonic", Flags: []string{"--override-generation-config", `{"max_new_tokens": 70}`}}, func(arguments string) string {
		var named []string
		for name, value := range gjson.Parse(arguments).ForEach {
			named = append(named, name.Str+"="+value.Raw)
		}
		return "[run(" + strings.Join(named, ", ") + ")]"
	}},
}

var (
	thoughts  = []string{"I should check.", "First this.\n\nThen {that}, à 世界."}
	arguments = []string{`{"city": "Paris"}`, `{"amount": 1250.75, "to": "bob"}`, `{"cmd": "awk '{print $1}' f"}`, `{"q": {"a": [1, 2]}}`}
	stops     = [][]string{{"END"}, {"and the end", "Observation:"}}
	// Each text is in parts, which are tokenized alone.
	texts = [][]string{
		{"Let me check the value.\n"},
		{"Sure"},
		{"<b>end</b> of it:\n\n  - one \n  - 世界 🙂 END and the end."},
		{"Use ", "{", `"name": "run"} or `, "[", "run(a=1)] in a [function] call."},
		{"The v", "al", "ue is re", "tur", "ned.\n"},
	}
)

// script has the model think if it can and is asked to, and then write a text, a call, or both.
func (m model) script(thinks bool, thought string, text []string, call string) string {
	var parts []string
	if thinks && m.ReasoningParser != "" || m.Template == vllm.AlwaysThinking {
		parts = append(parts, "<think>\n"+thought+"\n</think>\n\n")
	}
	if parts = append(parts, text...); call != "" {
		parts = append(parts, m.call(call))
	}
	return vllm.Say(parts...)
}

func (m model) draw(dice *rand.Rand) question {
	oneIn := func(n int) bool { return dice.IntN(n) == 0 }
	q := question{API: pick(dice, []string{chatAPI, chatAPI, chatAPI, completionsAPI, messagesAPI, responsesAPI}), Stream: !oneIn(3), Thinks: oneIn(2)}
	q.Tools, q.MaxTokens = q.API != completionsAPI && !oneIn(3), pick(dice, []int{200, 200, 200, 17})
	q.Logprobs = !q.translated() && oneIn(4)
	if oneIn(3) && q.API != responsesAPI {
		q.Stop = pick(dice, stops)
	}
	if oneIn(5) && !q.translated() && (!q.Stream || !q.Tools) { // vLLM's choices share one streaming tool parser, which mixes them up
		q.Choices = 2
	}
	text, call := pick(dice, texts), ""
	if q.Tools && !oneIn(4) {
		call, q.MaxTokens = pick(dice, arguments), 200
		if oneIn(2) {
			text = nil
		}
	}
	q.Script, q.Written = m.script(q.Thinks, pick(dice, thoughts), text, call), call
	return q
}

func pick[T any](dice *rand.Rand, from []T) T { return from[dice.IntN(len(from))] }

// swept are the questions that are broken after every event.
func (m model) swept() (all []question) {
	for _, q := range []question{
		{API: chatAPI, Tools: true, Script: m.script(true, thoughts[0], texts[0], arguments[0])},
		{API: chatAPI, Tools: true, Script: m.script(true, thoughts[0], nil, arguments[1])},
		{API: chatAPI, Tools: true, Script: m.script(true, thoughts[0], texts[3], "")},
		{API: chatAPI, Tools: true, Script: m.script(true, thoughts[0], []string{strings.Join(texts[3], "")}, "")}, // only this spelling is continued
		{API: chatAPI, Tools: true, Stop: stops[1], Script: m.script(true, thoughts[0], texts[0], arguments[0])},
		{API: chatAPI, Stop: stops[1], Script: m.script(true, thoughts[0], texts[2], "")},
		{API: chatAPI, Logprobs: true, Script: m.script(true, thoughts[0], texts[4], "")},
		{API: chatAPI, Script: vllm.Ramble(12)},
		{API: completionsAPI, Script: vllm.Ramble(30), MaxTokens: 8, Logprobs: true},
		// The first chunk of a completion has a token, and here no text.
		{API: completionsAPI, Script: vllm.Say("世界 is it."), Logprobs: true},
		{API: completionsAPI, Script: vllm.Say("It is and the end."), Logprobs: true, Stop: stops[1]},
		{API: completionsAPI, Script: vllm.Say("世界 is it.")},
		{API: responsesAPI, Tools: true, Script: m.script(true, thoughts[0], texts[4], arguments[0])},
		{API: messagesAPI, Tools: true, MaxTokens: 16, Script: m.script(true, thoughts[0], texts[2], "")},
	} {
		q.Stream, q.Thinks = true, true
		all = append(all, q)
	}
	return all
}

// comparison puts questions to one engine and to its site.
type comparison struct {
	t      *testing.T
	engine *vllm.Engine
	site   *vllm.Site
	// turns bounds the requests at once.
	turns                         chan struct{}
	directs, asked, moved, afresh atomic.Int32
}

func newComparison(t *testing.T, options vllm.Options) *comparison {
	options.Env = []string{"UNMERGED_STEPS=1"}
	engines := vllm.Start(t, options)
	site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true})
	return &comparison{t: t, engine: engines[0], site: site, turns: make(chan struct{}, 16)}
}

// askUnlagged asks the engine directly. A stop string makes a stream's text lag behind its tokens, and a site keeps that from the parsers
// of chat. So there the answer must be the one with no stop string, or else the one that keeps its string, without that.
func (c *comparison) askUnlagged(q question) answer {
	ask := func(q question) answer {
		return q.ask(c.engine.URL, "none", vllm.Model, fmt.Sprint("direct-", c.directs.Add(1)))
	}
	if !q.Stream || q.API == completionsAPI || q.Stop == nil {
		return ask(q)
	}
	keeping := q
	keeping.Sampling = members{"include_stop_str_in_output": true}
	maps.Copy(keeping.Sampling, q.Sampling)
	kept := ask(keeping)
	if kept.Error != "" {
		return kept
	}
	for _, stop := range q.Stop {
		if strings.HasSuffix(kept.Choices[0].Text, stop) {
			for i := range kept.Choices {
				kept.Choices[i].Text = strings.TrimSuffix(kept.Choices[i].Text, stop)
			}
			return kept
		}
	}
	q.Stop = nil
	return ask(q)
}

func (c *comparison) direct(q question) answer {
	c.turns <- struct{}{}
	defer func() { <-c.turns }()
	translated := q.translated()
	if translated { // vLLM 0.10.2 has no Messages API, and its own Responses API has no parsers
		q.API = chatAPI
	}
	want := c.askUnlagged(q)
	if !assert.Empty(c.t, want.Error, "%+v", q) {
		return want
	}
	if first := &want.Choices[0]; q.Stream && first.Finish == "tool_calls" && q.Written != "" {
		first.Calls = []toolCall{{"run", gjson.Get(q.Written, "@ugly").Raw}}
	} else if q.Stream && first.Finish == "tool_calls" {
		q.Stream = false
		whole := q.ask(c.engine.URL, "none", vllm.Model, fmt.Sprint("direct-", c.directs.Add(1)))
		whole.compactCalls()
		first.Calls = whole.Choices[0].Calls
	}
	for _, choice := range want.Choices {
		for place, call := range choice.Calls { // a tool that requires no arguments always gets an object
			choice.Calls[place].Arguments = cmp.Or(call.Arguments, "{}")
		}
	}
	if translated {
		return want.asTranslated()
	}
	return want
}

// compare breaks the answer's first stream after breaks[0] events, its second after breaks[1], and so on.
func (c *comparison) compare(q question, want answer, breaks ...int) {
	c.turns <- struct{}{}
	defer func() { <-c.turns }()
	id := c.site.Tap.Watch(breaks...)
	got := c.askSite(q, id)
	if q.translated() {
		got = got.asTranslated()
	}
	if c.asked.Add(1); slices.ContainsFunc(c.site.Tap.Calls(id), func(call vllm.Call) bool { return call.Broken }) {
		c.moved.Add(1)
	}
	if c.wroteAfresh(id) {
		c.afresh.Add(1)
	}
	assert.Equal(c.t, want, got, "%+v, broken after %v events", q, breaks)
}

// wroteAfresh reports whether the engine was sent a request's first call again.
func (c *comparison) wroteAfresh(id string) bool {
	calls := c.site.Tap.Calls(id)
	return len(calls) > 1 && slices.ContainsFunc(calls[1:], func(call vllm.Call) bool { return slices.Equal(call.Body, calls[0].Body) })
}

// checkDrift has the model write other digits in each run, as a GPU may. So only an answer that is truly continued can be whole.
func (c *comparison) checkDrift(m model) {
	digits := strings.Repeat(vllm.AnyDigit, 8)
	q := question{API: chatAPI, Stream: true, Thinks: true, Tools: true}
	q.Script = m.script(true, "Of "+digits+".", []string{"It is " + digits + strings.Repeat(", and the value", 8) + ".\n"}, "")
	got := c.askSite(q, c.site.Tap.Watch(40))
	require.Empty(c.t, got.Error)
	assert.Regexp(c.t, `^\s*It is \d{8}(, and the value){8}\.\n$`, got.Choices[0].Text)
}

// checkGrammar cuts the prompt, so that the answer cannot be continued. A fresh run then writes other digits, unless a grammar holds it.
func (c *comparison) checkGrammar() {
	q := question{API: chatAPI, Stream: true, Script: vllm.Say("It is (" + strings.Repeat(vllm.AnyDigit, 8) + ") à \"世界\".\nAnd that is the value of it.")}
	q.TruncateTokens = int(c.direct(q).PromptTokens) - 1
	id := c.site.Tap.Watch(28)
	got := c.askSite(q, id)
	require.Empty(c.t, got.Error)
	assert.Regexp(c.t, `^It is \(\d{8}\) à "世界"\.\nAnd that is the value of it\.$`, got.Choices[0].Text)
	calls := c.site.Tap.Calls(id)
	assert.Contains(c.t, string(calls[len(calls)-1].Body), "guided_regex")
}

func TestAClientGetsWhatItsEngineWouldHaveGivenItDirectly(t *testing.T) {
	t.Parallel()
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, m.Options)
			var all sync.WaitGroup
			for seed := range uint64(60) {
				all.Go(func() {
					dice := rand.New(rand.NewPCG(seed, 44))
					q := m.draw(dice)
					want := c.direct(q)
					c.compare(q, want)
					c.compare(q, want, dice.IntN(int(want.Tokens)+1))
				})
			}
			for _, q := range m.swept() {
				all.Go(func() {
					want := c.direct(q)
					for events := range int(want.Tokens) + 2 {
						all.Go(func() { c.compare(q, want, events) })
					}
				})
			}
			all.Go(func() { c.checkArguments(m) })
			all.Wait()
			c.checkDrift(m)
			if m.ReasoningParser == "" {
				c.checkGrammar()
			}
			long := question{API: chatAPI, Stream: true, Script: vllm.Ramble(60)}
			c.compare(long, c.direct(long), 15, 15, 15)
			t.Logf("%d answers, of which %d moved and %d were written afresh", c.asked.Load(), c.moved.Load(), c.afresh.Load())
			require.Greater(t, c.moved.Load(), c.asked.Load()/2)
		})
	}
}
