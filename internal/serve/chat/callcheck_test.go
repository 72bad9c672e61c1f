package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const (
	payment     = `{"text":"bob","amount":1250.75}`
	paymentCall = openCall + `{"name":"look_up","arguments":` + payment + "}" + closeCall
	spacedCall  = openCall + `{"name": "look_up", "arguments": ` + payment + "}" + closeCall
)

func TestACallIsAskedForAgainOnlyIfItsStreamSpoiltIt(t *testing.T) {
	for name, engine := range map[string]vllm{
		"a call alone":                  {script: tokenize(paymentCall)},
		"after text":                    {script: tokenize("So.\n" + paymentCall)},
		"after reasoning":               {reasoning: "qwen3", script: tokenize(openThink + thinking + "So.\n" + paymentCall)},
		"labelled as reasoning":         {reasoning: "deepseek_r1", opening: openThink, script: tokenize(thinking + "So.\n" + paymentCall)},
		"with no template of its own":   {distrusts: true, namesAll: true, script: tokenize("So.\n" + paymentCall)},
		"with several tokens to a step": {perChunk: 3, script: tokenize("So.\n" + paymentCall)},
	} {
		for _, spoils := range []string{"", "0.75", "5"} {
			for _, sampling := range []string{`,"temperature":0`, sampled} {
				engine.tools, engine.spoils, engine.replies = "hermes", spoils, 0
				got, _ := engine.ask(t, offersTool+sampling)
				assert.Equal(t, `["look_up"]`, gjson.Get(got.Calls, "#.name").Raw, name)
				assert.Equal(t, payment, gjson.Get(got.Calls, "0.arguments").Str, name) //nolint:testifylint // its layout is the model's too
				assert.Equal(t, "tool_calls", got.Finish, name)
				assert.EqualValues(t, len(engine.script)+1, got.Tokens, name)
				assert.Equal(t, min(len(spoils), 1), engine.replies, name)
			}
		}
	}
}

func TestASpoiltCallThatCannotBeReplacedIsAnError(t *testing.T) {
	for _, unsafe := range []bool{false, true} {
		engine, c := vllm{tools: "hermes", spoils: "0.75", script: tokenize("So.\n" + paymentCall)}, &client{t: t}
		settings := engine.settings()
		settings.StreamUnsafe = unsafe
		answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+sampled)), settings, chat.Progress{})
		events, _ := engine.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
		_, _ = c.play(answer, events...)
		if !unsafe {
			engine.script = tokenize("So.\nI will not.")
		}
		require.True(t, engine.run(c, answer, -1))
		_, err := answer.End()
		require.ErrorContains(t, err, "may have changed a tool call")
		assert.Equal(t, unsafe, strings.Contains(strings.Join(c.events, ""), "125"))
		assert.NotContains(t, strings.Join(c.events, ""), `"finish_reason":"`)
	}
}

func TestACallThatItsStreamSwallowedWholeIsFound(t *testing.T) {
	engine := vllm{tools: "hermes", losesCalls: true, script: tokenize("So.\n" + paymentCall)}
	got, _ := engine.ask(t, offersTool+sampled)
	assert.JSONEq(t, payment, gjson.Get(got.Calls, "0.arguments").Str)
	assert.Equal(t, "tool_calls", got.Finish)
}

// streamedCall is a chunk with the arguments of a call, which comes with the last token of some text.
type streamedCall struct{ after, arguments string }

// checkStream gives an answer such chunks, and a finish at the end of the script. It returns what the client has once they have been checked.
func (v *vllm) checkStream(t *testing.T, members, finish string, calls ...streamedCall) (arguments []string, reason string, err error) {
	c := &client{t: t}
	v.endTag = "<|end|>"
	answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+members)), v.settings(), chat.Progress{})
	events, made := []string{counted(role, 3, 0)}, 0
	for place, call := range calls {
		made += len(tokenize(call.after))
		piece := fmt.Sprintf(`{"index":%d,"id":"call_00000000%[1]d","function":{"name":"look_up","arguments":%q}}`, place, call.arguments)
		events = append(events, counted(`{"choices":[{"index":0,"delta":{"tool_calls":[`+piece+`]},"token_ids":`+v.ids(v.script[made-1:made])+"}]}", 3, made))
	}
	last := fmt.Sprintf(`{"choices":[{"index":0,"delta":{},"finish_reason":%q,"token_ids":[%d]}]}`, finish, v.id(v.endTag))
	_, _ = c.play(answer, append(events, counted(last, 3, len(v.script)+1))...)
	require.True(t, v.run(c, answer, -1))
	out, err := answer.End()
	if err != nil {
		return nil, "", err
	}
	c.take(out, nil)
	for _, event := range c.events {
		reason += gjson.Get(event, "choices.0.finish_reason").Str
		require.False(t, reason != "" && gjson.Get(event, "choices.0.delta.tool_calls.0.id").Exists(), "openai-python takes no call for done that begins in the last chunk")
		for _, piece := range gjson.Get(event, "choices.0.delta.tool_calls").Array() {
			if int(piece.Get("index").Int()) == len(arguments) {
				arguments = append(arguments, "")
			}
			require.EqualValues(t, len(arguments)-1, piece.Get("index").Int(), "clients take a call for whole once the next begins")
			arguments[piece.Get("index").Int()] += piece.Get("function.arguments").Str
		}
	}
	return arguments, reason, nil
}

func TestAnAnswerThatIsCutOffKeepsEveryWholeCall(t *testing.T) {
	const begun, spoilt = `{"te`, `{"text":"bob","amount":125`
	for name, test := range map[string]struct {
		first, second string
		sound         bool
	}{
		"both are sound":       {payment, payment, true},
		"a brace is lost":      {strings.TrimSuffix(payment, "}"), payment, true},
		"the second is spoilt": {payment, spoilt, false},
		"the first is spoilt":  {spoilt + "}", payment, false},
	} {
		for call, printsIDs := range map[string]bool{paymentCall: false, spacedCall: true} {
			for _, sampling := range []string{sampled, `,"temperature":0`} {
				head, _, _ := strings.Cut(call, ",")
				next := call[len(head):] + head
				engine := vllm{tools: "hermes", printsIDs: printsIDs, script: tokenize(head + next + next + `,"arguments":` + begun)}
				engine.capTokens = len(engine.script)
				got, reason, err := engine.checkStream(t, sampling, "length", streamedCall{head, test.first}, streamedCall{next, test.second}, streamedCall{next, begun})
				require.NoError(t, err, name)
				proved, want := test.sound && !printsIDs, []string{payment, payment, begun} // a space beside its number casts a doubt
				if !proved && sampling == sampled {
					want = want[:2] // the unfinished one was of another draw
				}
				assert.Equal(t, want, got, name)
				assert.Equal(t, proved, engine.replies == 0, name)
				assert.Equal(t, "length", reason, name)
			}
		}
	}
}

func TestAnIDThatOnlyTheTemplatePrintsCastsNoDoubt(t *testing.T) {
	const written = `{"text":"bob","amount":"1250.75"}`
	for sent, rereads := range map[string]int{written: 0, strings.Replace(written, "0.75", "", 1): 1} {
		engine := vllm{tools: "hermes", printsIDs: true, script: tokenize(strings.Replace(spacedCall, payment, written, 1))}
		got, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{openCall + `{"name`, sent})
		require.NoError(t, err)
		assert.Equal(t, []string{written}, got)
		assert.Equal(t, rereads, engine.replies)
	}
}

func TestASpaceThatOnlyTheTemplateWritesHidesNoLostDigit(t *testing.T) {
	const written = `{"text":100}`
	engine := vllm{tools: "hermes", script: tokenize(strings.Replace(paymentCall, payment, written, 1))}
	got, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{openCall + `{"name`, `{"text": 10}`})
	require.NoError(t, err)
	assert.Equal(t, []string{written}, got)
}

func TestATemplatesLongerOpeningHidesNoLostToken(t *testing.T) {
	const written = `{"text":"bob jones"}`
	engine := vllm{tools: "hermes", script: tokenize(`{"name":"look_up","arguments":` + written + "}" + closeCall)}
	got, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{strings.Join(engine.script, ""), `{"text":"bob jones jones"}`})
	require.NoError(t, err)
	assert.Equal(t, []string{written}, got)
}

func TestCallsThatTheUnstreamedParserMisreadsAreReadFromTheRawText(t *testing.T) {
	const first = `{"function":{"name":"look_up","arguments":"{}"}}`
	for _, misread := range []string{first, first + `,{"function":{"name":"delete","arguments":"{}"}}`} {
		for _, sampling := range []string{sampled, `,"temperature":0`} {
			engine := vllm{tools: "hermes", misreads: "[" + misread + "]", script: tokenize(spacedCall + spacedCall)}
			got, _, err := engine.checkStream(t, sampling, "tool_calls", streamedCall{openCall, payment}, streamedCall{spacedCall, payment})
			require.NoError(t, err)
			assert.Equal(t, []string{payment, payment}, got)
		}
	}
}

func TestOnlyAnOutermostObjectIsReadAsACall(t *testing.T) {
	const inner = `{"x":{"name":"now","parameters":{}}}`
	for _, written := range []string{`{"parameters":` + inner + `,"name":"look_up"}`, `{"name":"look_up","type":"function","parameters":` + inner + "}"} {
		engine := vllm{tools: "hermes", script: tokenize(written)}
		got, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{"{", inner})
		require.NoError(t, err)
		assert.Equal(t, []string{inner}, got)
	}
	engine := vllm{tools: "hermes", script: tokenize(`{"avoid":"look_up","parameters":{"text":"a"}}`)}
	got, reason, err := engine.checkStream(t, sampled, "tool_calls")
	require.NoError(t, err)
	assert.Empty(t, got)
	assert.Equal(t, "stop", reason)
}

func TestAQuotedCallIsNoCall(t *testing.T) {
	const outer = `{"items":{"name":"look_up","parameters":{"text":"inner"}},"amount":1}`
	engine := vllm{
		tools: "hermes", misreads: `[{"function":{"name":"look_up","arguments":"{\"text\":\"inner\"}"}}]`,
		script: tokenize(`{"name":"look_up","parameters":` + outer + `} I will not use {"name":"look_up","parameters":{}}`),
	}
	got, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{"{", outer})
	require.NoError(t, err)
	assert.Equal(t, []string{outer}, got)
}

func TestAStopStringHidesNoSwallowedOutput(t *testing.T) {
	const stop = `,"stop":["an observation that is longer than the answer has tokens"]`
	for _, start := range []string{"", strings.Repeat("So it is. ", 7) + "So."} {
		engine := vllm{tools: "hermes", losesCalls: true, script: tokenize(start + openCall + `{"name":"look_up","arguments":{"text":"a"}}` + closeCall)}
		got, _ := engine.ask(t, offersTool+sampled+stop)
		assert.Equal(t, start, got.Text)
		assert.Equal(t, "tool_calls", got.Finish)
	}
	engine := vllm{tools: "llama3_json", losesCalls: true, script: tokenize(`{"a":1} is so, as END says.`)}
	got, _ := engine.ask(t, offersTool+sampled+`,"stop":["END"]`)
	assert.Equal(t, `{"a":1} is so, as `, got.Text)
	assert.Equal(t, "stop", got.Finish)
}

func TestATagInHiddenReasoningFailsNoReread(t *testing.T) {
	engine := vllm{reasoning: "qwen3", tools: "hermes", spoils: "0.75", script: tokenize(openThink + "So <pad> it" + thinking + "So.\n" + paymentCall)}
	c := &client{t: t}
	answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+sampled+`,"include_reasoning":false`)), engine.settings(), chat.Progress{})
	events, _ := engine.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
	_, _ = c.play(answer, events...)
	engine.drifts = true
	require.True(t, engine.run(c, answer, -1))
	c.take(answer.End())
	assert.Contains(t, strings.Join(c.events, ""), "1250.75")
}

func TestAStopStringLetsNoPartOfACallsTagIntoTheText(t *testing.T) {
	for _, sampling := range []string{sampled, `,"temperature":0`} {
		for _, stop := range []string{"END", "Observation:"} {
			engine := vllm{tools: "hermes", script: tokenize("So a <b.\n" + paymentCall)}
			got, _ := engine.ask(t, offersTool+sampling+`,"stop":["`+stop+`"]`)
			assert.Equal(t, "So a <b.\n", got.Text, stop)
			assert.JSONEq(t, payment, gjson.Get(got.Calls, "0.arguments").Str, stop)
		}
	}
}

func TestAStopStringLetsNoPartOfACallsTagIntoALaterChoice(t *testing.T) {
	with, c := settings, &client{t: t}
	with.HoldsForStops = true
	answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+`,"n":3,"stop":["END"]`)), with, chat.Progress{})
	const call = `"tool_calls":[{"index":0,"id":"a","function":{"name":"look_up","arguments":"{\"text\":\"a\"}"}}]`
	c.feed(answer, role, delta(1, `"content":"So.<tool_c"`, ""), delta(2, `"content":"If a <"`, ""), delta(1, `"content":"al"`, ""), delta(1, call, ""),
		delta(2, `"content":" b <"`, "stop"), delta(1, "", "tool_calls"), delta(0, `"content":"No."`, "stop"))
	c.take(answer.End())
	whole, _ := c.read()
	assert.Equal(t, "So.", whole.Choices[1].Message.Content)
	assert.Equal(t, "If a < b <", whole.Choices[2].Message.Content)
}

// vLLM's pythonic parser takes a minus sign for an expression, and finds no call in either mode.
func TestAShortPythonicCallThatItsParserSwallowsIsRead(t *testing.T) {
	engine := vllm{tools: "hermes", script: []string{"[look_up(", "text=", "-3", ")]"}}
	got, reason, err := engine.checkStream(t, sampled, "stop")
	require.NoError(t, err)
	assert.Equal(t, []string{`{"text": -3}`}, got)
	assert.Equal(t, "tool_calls", reason)
}

func TestAPythonicListThatWasCutOffKeepsItsWholeCalls(t *testing.T) {
	engine := vllm{tools: "hermes", script: tokenize(`[look_up(text=1250), look_up(text='a`)}
	engine.capTokens = len(engine.script)
	got, reason, err := engine.checkStream(t, sampled, "length", streamedCall{"[look_up(", `{"text":125}`}, streamedCall{"text=1250), look_up(", `{"te`})
	require.NoError(t, err)
	assert.Equal(t, []string{`{"text": 1250}`}, got)
	assert.Equal(t, "length", reason)
}

func TestAPythonicCallIsReadWhateverFollowsIt(t *testing.T) {
	engine := vllm{tools: "hermes", script: tokenize(`[look_up(text='it\'s "f(a=1)]"', more=[True, None, {"a": -1250.75}])]` + "\nI've asked (twice).")}
	got, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{"[look_up(", `{"text":"it"}`})
	require.NoError(t, err)
	assert.Equal(t, []string{`{"text": "it's \"f(a=1)]\"", "more": [true, null, {"a": -1250.75}]}`}, got)
	assert.Equal(t, 1, engine.replies)
}

func TestRereadsEndOnceTheSameUnreadableCallHasComeTwice(t *testing.T) {
	engine := vllm{tools: "hermes", script: tokenize("<call look_up text=bob>")}
	_, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{"<call", `{"text":"bo"}`})
	require.ErrorContains(t, err, "may have changed a tool call")
	assert.Equal(t, 2, engine.replies)
}

// A run that failed here would be made again, and the client would get that draw too.
func TestSwallowedOutputGivesWayToOneWholeDraw(t *testing.T) {
	const plain, likeACall = `{"answer":"I will not pay"}`, `{"job":"build","parameters":{"a":1}}`
	for second, want := range map[string]outcome{
		plain:     {Text: plain, Finish: "stop"},
		likeACall: {Text: likeACall, Finish: "stop"},
		`{"name":"look_up","arguments":` + payment + "}": {Calls: `["look_up"]`, Finish: "tool_calls"},
	} {
		engine, c := vllm{tools: "llama3_json", losesCalls: true, script: tokenize(plain)}, &client{t: t}
		answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+sampled)), engine.settings(), chat.Progress{})
		events, _ := engine.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
		_, _ = c.play(answer, events...)
		engine.script = tokenize(second)
		require.True(t, engine.run(c, answer, -1))
		c.take(answer.End())
		whole, _ := c.read()
		got := outcome{Text: whole.Choices[0].Message.Content, Finish: whole.Choices[0].FinishReason}
		for _, call := range whole.Choices[0].Message.ToolCalls {
			got.Calls += fmt.Sprintf("[%q]", call.Function.Name)
		}
		assert.Equal(t, want, got)
		assert.Equal(t, 1, engine.replies, "no draw is turned down for having no call")
	}
}
