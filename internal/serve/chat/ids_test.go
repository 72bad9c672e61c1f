package chat_test

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// outcome is what a client makes of a stream.
type outcome struct {
	Reasoning, Text, Calls, Scored, Finish string
	PromptTokens, Tokens                   int64
	// Restarts counts the times that its reasoning began again.
	Restarts int
}

// ask runs a request to its end. Each of breaks is the number of events after which one more engine dies. As at another
// router, the next has only the client's last event id and text. It returns how many of the breaks came to pass.
func (v *vllm) ask(t *testing.T, members string, breaks ...int) (got outcome, broken int) {
	request, c := parse(t, body(streamed+members)), &client{t: t}
	for ; ; broken++ {
		answer, problem := chat.NewAnswer(request, v.settings(), c.progress())
		require.Nil(t, problem)
		if v.run(c, answer, append(breaks[broken:len(breaks):len(breaks)], -1)[0]) {
			c.take(answer.End())
			break
		}
	}
	whole, roles := c.read()
	require.Equal(t, 1, roles)
	events := gjson.Parse("[" + strings.Join(c.events[:len(c.events)-1], ",") + "]")
	return outcome{
		Reasoning: c.reasoning(), Text: whole.Choices[0].Message.Content, Finish: whole.Choices[0].FinishReason,
		Calls:        events.Get("#.choices.0.delta.tool_calls.#.function|@flatten").Raw,
		Scored:       events.Get("#.choices.0.logprobs.content.#.token|@flatten").Raw,
		PromptTokens: whole.Usage.PromptTokens, Tokens: whole.Usage.CompletionTokens,
		Restarts: len(events.Get("#." + chat.RestartField).Array()),
	}, broken
}

// run makes an answer's calls, and reports false if the engine died first.
func (v *vllm) run(c *client, answer *chat.Answer, eventsLeft int) (ended bool) {
	for next := answer.EngineBody(); next != nil; {
		generates := !answer.LooksUp()
		events, cause := v.serve(answer.Path(), gjson.ParseBytes(next))
		for events = trimmed(answer, events); cause == nil && len(events) > 0; events = events[1:] {
			if generates && eventsLeft == 0 {
				return false
			} else if generates {
				eventsLeft--
			}
			var out chat.Output
			out, cause = answer.Feed([]byte(events[0]))
			c.take(out, nil)
		}
		next, _ = answer.Next(cmp.Or(cause, io.EOF))
	}
	return true
}

// eachBreak compares an unbroken answer with the same one broken after each event, and then once more soon after.
func (v *vllm) eachBreak(t *testing.T, members string, compare func(want, got outcome, where string)) {
	want, _ := v.ask(t, members)
	for at, broken := 0, 1; broken > 0; at++ {
		for _, breaks := range [][]int{{at, 2}, {at}} {
			var got outcome
			got, broken = v.ask(t, members, breaks...)
			compare(want, got, fmt.Sprintf("%s, broken after %v", members, breaks))
		}
	}
}

const (
	prose    = `<b>end</b> of a {value} in [one] list: {"name":"look_up"} and so on.`
	thinking = "\nI should check the value.\n</think>\n\n"
	jsonCall = `{"name":"look_up","arguments":{"amount":1250.75}}`
	tagCall  = "<tool_call>\n" + jsonCall + "\n</tool_call>"
	stops    = `,"stop":["and so on"]`
)

func TestAMovedAnswerIsTheOneThatItsEngineWouldHaveGiven(t *testing.T) {
	longtest.Only(t)
	qwen := vllm{reasoning: "qwen3", tools: "hermes"}
	switchedOff := vllm{reasoning: "qwen3", tools: "hermes", opening: "<think>\n\n</think>"}
	always := vllm{reasoning: "deepseek_r1", tools: "hermes", opening: "<think>"}
	for name, test := range map[string]struct {
		engine vllm
		script string
	}{
		"prose":                             {vllm{tools: "hermes"}, prose},
		"a call after text":                 {vllm{tools: "hermes"}, "Let me check.\n" + tagCall},
		"a call after one word":             {vllm{tools: "hermes"}, "Sure" + tagCall},
		"a parser that goes by the start":   {vllm{tools: "llama3_json"}, prose + " " + tagCall},
		"its call":                          {vllm{tools: "llama3_json"}, jsonCall},
		"thinking":                          {qwen, "<think>" + thinking + prose},
		"thinking and a call":               {qwen, "<think>" + thinking + tagCall},
		"thinking, text and a call":         {qwen, "<think>" + thinking + "Let me check.\n" + tagCall},
		"thinking switched off":             {switchedOff, "Let me check.\n" + tagCall},
		"a model that always thinks":        {always, thinking + prose},
		"its call after text":               {always, thinking + "Let me check.\n" + tagCall},
		"its call alone":                    {always, thinking + tagCall},
		"a first token taken for reasoning": {vllm{reasoning: "deepseek_r1", tools: "hermes", opening: switchedOff.opening}, prose},
		"reasoning with no tags":            {vllm{reasoning: "deepseek_r1"}, prose},
		"the engine's own cap":              {vllm{capTokens: 12}, prose},
	} {
		t.Run(name, func(t *testing.T) {
			engine := test.engine
			engine.script = tokenize(test.script)
			for _, members := range []string{"", offersTool, offersTool + `,"max_tokens":20`, stops, `,"stop":["END"]`} {
				engine.eachBreak(t, members, func(want, got outcome, where string) {
					if strings.Contains(members, "stop") { // reasoning that came through the engine's buffer is not what the model wrote
						got.Restarts = 0
					}
					require.Equal(t, want, got, where)
				})
			}
		})
	}
}

func TestTokensThatTheTokenizerWouldNotChooseAreCountedAsTheyWereMade(t *testing.T) {
	engine := vllm{tools: "hermes", script: slices.Concat([]string{"L", "et", " m", "e", " ch", "eck", ".", "\n"}, tokenize(tagCall))}
	for _, members := range []string{"", offersTool, stops} {
		engine.eachBreak(t, members, func(want, got outcome, where string) { require.Equal(t, want, got, where) })
	}
}

func TestLogprobsAreExactAcrossAMove(t *testing.T) {
	engine := vllm{reasoning: "deepseek_r1", tools: "hermes", opening: "<think>", script: tokenize(thinking + "Let me check.\n" + tagCall)}
	for _, members := range []string{"", offersTool, stops} {
		engine.eachBreak(t, `,"logprobs":true`+members, func(want, got outcome, where string) {
			if got.Restarts > 0 { // the client discards those of the reasoning before the restart
				got.Scored, got.Restarts = "["+got.Scored[len(got.Scored)-len(want.Scored)+1:], 0
			}
			require.Equal(t, want, got, where)
		})
	}
}

func TestChunksOfSeveralTokensNeverRaiseTheUsageOrPassTheCap(t *testing.T) {
	for perChunk := 2; perChunk <= 3; perChunk++ {
		engine := vllm{reasoning: "qwen3", tools: "hermes", perChunk: perChunk, script: tokenize("<think>" + thinking + "Let me check it for you now.\n" + tagCall)}
		engine.eachBreak(t, offersTool, func(want, got outcome, where string) {
			require.Equal(t, []string{want.Calls, want.Finish}, []string{got.Calls, got.Finish}, where)
			assert.LessOrEqual(t, got.Tokens, want.Tokens, where)
			assert.GreaterOrEqual(t, got.Tokens, want.Tokens-int64(perChunk), where)
		})
		engine.eachBreak(t, `,"max_tokens":14`, func(_, got outcome, where string) {
			assert.LessOrEqual(t, len(tokenize(strings.TrimPrefix(got.Reasoning, "<think>")+"</think>"+got.Text))+1, 14, where)
		})
	}
}

func TestAnEngineThatTakesNoTemplateFromARequestIsGivenAMessage(t *testing.T) {
	engine := vllm{tools: "hermes", distrusts: true, script: tokenize("Let me check.\n" + tagCall)}
	engine.eachBreak(t, offersTool, func(want, got outcome, where string) { require.Equal(t, want, got, where) })
}

func TestAPromptThatTheTokenizerRendersOtherwiseIsNotContinuedFromIDs(t *testing.T) {
	engine := vllm{script: tokenize(prose)}
	request, c := parse(t, body(streamed)), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), counted(role, 99, 0), text("<b>"))
	answer, _ := chat.NewAnswer(request, engine.settings(), c.progress())
	reply, _ := engine.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
	next, err := c.play(answer, reply...)
	require.NoError(t, err)
	assert.Len(t, next.Get("messages").Array(), 1, "only a repeat can be exact")
	next, _ = c.play(answer, text("Other"))
	require.True(t, next.Get("messages").Exists(), "the prompt is looked up again")
	engine.lookUp(c, answer)
	assert.True(t, gjson.GetBytes(answer.EngineBody(), "continue_final_message").Bool())
}

func TestAFirstChoicesTextThatAStopStringCutsInsideATokenWaitsForTheOthers(t *testing.T) {
	engine := vllm{script: tokenize("One two three four five and so on")}
	request, c := parse(t, body(streamed+stops+`,"n":2`)), &client{t: t}
	first, _ := chat.NewAnswer(request, engine.settings(), chat.Progress{})
	events, _ := engine.serve(first.Path(), gjson.ParseBytes(first.EngineBody()))
	c.feed(first, events...) // the second choice has had no token
	sent := c.progress()
	require.NotEmpty(t, sent.Text)
	assert.Equal(t, strings.Join(engine.script[:sent.Tokens], ""), sent.Text)
}

func TestProseThatAParserSwallowsAfterAHandOverIsNeverLost(t *testing.T) {
	engine := vllm{script: tokenize("See the [function] list")}
	request, c := parse(t, body(streamed+offersTool)), &client{t: t}
	first, _ := chat.NewAnswer(request, engine.settings(), chat.Progress{})
	events, _ := engine.serve(first.Path(), gjson.ParseBytes(first.EngineBody()))
	c.feed(first, events[:3]...)
	second, _ := chat.NewAnswer(request, engine.settings(), c.progress())
	for next := gjson.ParseBytes(second.EngineBody()); next.Exists(); {
		events, _ = engine.serve(second.Path(), next)
		if second.Path() == chat.Chat.Path() { // the model never writes a word again, and its parser keeps what follows a bracket
			events = []string{counted(stop, len(engine.prompt(next)), 5)}
		}
		next, _ = c.play(second, events...)
	}
	_, err := second.End()
	assert.Error(t, err)
}
