package chat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// redraw streams an answer, changes the engine, and returns how the answer ends once it has been checked.
func (v *vllm) redraw(t *testing.T, members string, change func()) (*client, error) {
	c := &client{t: t}
	answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+members)), v.settings(), chat.Progress{})
	events, _ := v.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
	_, _ = c.play(answer, events...)
	change()
	require.True(t, v.run(c, answer, -1))
	out, err := answer.End()
	c.take(out, nil)
	return c, err
}

func TestAWholeAnswerGivesWayToNoDrawThatWasCutOff(t *testing.T) {
	engine := vllm{tools: "hermes", spoils: "0.75", script: tokenize(paymentCall)}
	_, err := engine.redraw(t, sampled, func() { engine.capTokens, engine.script = len(engine.script)+4, tokenize(paymentCall+paymentCall) })
	assert.ErrorContains(t, err, "may have changed a tool call")
}

func TestNoCallIsReadAgainFromAPromptThatLacksATag(t *testing.T) {
	for tag, fails := range map[string]bool{"": false, specialToken: true} {
		engine := vllm{tools: "hermes", spoils: "0.75", perChunk: 3, script: tokenize("So" + tag + " it is the one.\n" + paymentCall)}
		_, err := engine.redraw(t, sampled, func() { engine.drifts = true })
		assert.Equal(t, fails, err != nil, tag)
		assert.Equal(t, 1, engine.replies, "with the tag, only the client's own request is tried")
	}
}

func TestAGreedyAnswerLosesNoCallToTheGatesOwnReading(t *testing.T) {
	engine := vllm{tools: "hermes", script: tokenize(spacedCall + "<call look_up text=bob>")}
	_, _, err := engine.checkStream(t, `,"temperature":0`, "tool_calls", streamedCall{openCall, payment}, streamedCall{spacedCall, `{"text":"bob"}`})
	assert.ErrorContains(t, err, "may have changed a tool call")
}

func TestATagOfSeveralTokensStaysOutOfTheClientsCount(t *testing.T) {
	start := tokenize("So it is.")
	engine := vllm{tools: "hermes", script: append(append(start[:len(start):len(start)], "<", "tool", "_", "call", ">"), tokenize(strings.TrimPrefix(paymentCall, openCall))...)}
	c, _, _ := engine.move(t, body(streamed+offersTool+sampled+`,"stop":["END"]`), len(start)+6)
	assert.Equal(t, "So it is.", c.progress().Text)
	assert.LessOrEqual(t, c.progress().Tokens, len(start))
}

func TestACallThatSwallowedJSONQuotesIsNoCall(t *testing.T) {
	const plain = `{"avoid":{"step":{"name":"look_up","parameters":{"text":"a"}}}}`
	engine := vllm{tools: "llama3_json", losesCalls: true, script: tokenize(plain), misreads: `[{"function":{"name":"look_up","arguments":"{\"text\":\"a\"}"}}]`}
	got, _ := engine.ask(t, offersTool+sampled)
	assert.Equal(t, plain, got.Text) //nolint:testifylint // its layout is the model's too
	assert.Equal(t, "stop", got.Finish)
}

// redrawn returns what a client has once a second draw has taken the place of swallowed output.
func (v *vllm) redrawn(t *testing.T, members, first, second string) outcome {
	v.losesCalls, v.script = true, tokenize(first)
	c, err := v.redraw(t, members, func() { v.script = tokenize(second) })
	require.NoError(t, err, second)
	whole, _ := c.read()
	got := outcome{Text: whole.Choices[0].Message.Content, Finish: whole.Choices[0].FinishReason}
	for _, call := range whole.Choices[0].Message.ToolCalls {
		got.Calls += call.Function.Name
	}
	return got
}

const refusalInJSON, bareCall = `{"answer":"I will not pay"}`, `{"name":"look_up","arguments":` + payment + "}"

func TestACallAmongProseIsNoCallUnlessOneWasStreamed(t *testing.T) {
	for _, second := range []string{
		bareCall + " is what I will not send", "[Example, not to be run] " + bareCall, "[Example] " + bareCall, "<b>Never send</b> " + bareCall,
		"```json\n" + bareCall + "\n``` is what I will not send", bareCall + " or [else] " + bareCall, "[look_up(text=-3)] is what I will not send",
	} {
		engine := vllm{tools: "llama3_json"}
		assert.Equal(t, outcome{Text: second, Finish: "stop"}, engine.redrawn(t, sampled, refusalInJSON, second))
	}
}

func TestACallAmongTagsAndSeparatorsIsRead(t *testing.T) {
	for _, second := range []string{
		paymentCall, "[TOOL_CALLS] [" + bareCall + "]", "<|python_tag|>" + bareCall + ";\n", "```json\n" + bareCall + "\n```", "[look_up(text='a b')]\n",
		"<｜tool▁call▁begin｜>function<｜tool▁sep｜>look_up\n```json\n" + payment + "\n```<｜tool▁call▁end｜>", "<｜tool▁call▁begin｜>look_up<｜tool▁sep｜>" + payment,
		"<|tool_calls_section_begin|><|tool_call_begin|>functions.look_up:0<|tool_call_argument_begin|>" + payment + "<|tool_call_end|>",
	} {
		engine := vllm{tools: "llama3_json"}
		assert.Equal(t, outcome{Calls: "look_up", Finish: "tool_calls"}, engine.redrawn(t, sampled, refusalInJSON, second), second)
		assert.Equal(t, 1, engine.replies, second)
	}
}

func TestAGreedyRepeatThatDiffersLendsNoCallToTheFirstText(t *testing.T) {
	const text = "I will not pay, only note it.\n"
	engine := vllm{tools: "hermes"}
	got := engine.redrawn(t, `,"temperature":0,"stop":["END"]`, text+openCall+`{"name":"note","arguments":{"text":"a"}}`+closeCall, "Paying now.\n"+paymentCall)
	assert.Equal(t, outcome{Text: text, Finish: "stop"}, got)
}

func TestADrawOfProseGivesItsModelNoSecondChanceToCall(t *testing.T) {
	engine := vllm{tools: "llama3_json"}
	assert.Equal(t, outcome{Text: "I will not pay.", Finish: "stop"}, engine.redrawn(t, sampled, refusalInJSON, "I will not pay."))
	assert.Equal(t, 1, engine.replies)
}

const foundCall = `[{"function":{"name":"look_up","arguments":"{\"text\":\"bob\"}"}}]`

func TestACallThatOnlyTheUnstreamedParserFindsAmongProseIsNoCall(t *testing.T) {
	for _, second := range []string{"[Example, not to be run] " + bareCall, "I will not send " + bareCall, "Never send:\n```json\n" + bareCall + "\n```"} {
		engine := vllm{tools: "llama3_json", misreads: foundCall}
		assert.Equal(t, outcome{Text: second, Finish: "stop"}, engine.redrawn(t, sampled, refusalInJSON, second))
		assert.LessOrEqual(t, engine.replies, 2)
	}
}

func TestAQuotedCallIsAnErrorWhereNoRawTextCanTakeItsPlace(t *testing.T) {
	for _, second := range []string{"I will not send " + bareCall, `{"avoid":` + bareCall + "}"} {
		engine := vllm{tools: "llama3_json", losesCalls: true, script: tokenize(refusalInJSON), misreads: foundCall}
		_, err := engine.redraw(t, sampled+`,"a_later_releases_field":1`, func() { engine.script = tokenize(second) })
		assert.ErrorContains(t, err, "may have changed a tool call", second)

		engine = vllm{tools: "llama3_json", misreads: foundCall}
		assert.Equal(t, outcome{Text: second, Finish: "stop"}, engine.redrawn(t, sampled+`,"logprobs":true`, refusalInJSON, second), "logprobs rule out no raw text")
	}
}

func TestTheUnstreamedParsersCallStandsIfItsOutputOpensWithOne(t *testing.T) {
	for _, second := range []string{
		bareCall + " is on its way", "functools[" + bareCall + "]", "So. " + paymentCall, "[look_up(text={\"parameters\":{}})]",
		openThink + "Not {this}" + closeThink + bareCall, "look_up" + payment,
	} {
		engine := vllm{tools: "llama3_json", misreads: foundCall}
		assert.Equal(t, outcome{Calls: "look_up", Finish: "tool_calls"}, engine.redrawn(t, sampled+`,"a_later_releases_field":1`, refusalInJSON, second), second)
	}
}

func TestACallThatIsOnlyANameIsReadIfItWasStreamed(t *testing.T) {
	const nameAlone = `{"name":"look_up"}`
	engine := vllm{tools: "llama3_json"}
	assert.Equal(t, outcome{Text: nameAlone, Finish: "stop"}, engine.redrawn(t, sampled, refusalInJSON, nameAlone))

	engine = vllm{tools: "hermes", misreads: "[]", script: tokenize(openCall + `{"name":"now"}` + closeCall)}
	c := &client{t: t}
	answer, _ := chat.NewAnswer(parse(t, body(streamed+sampled+`,"tools":[{"type":"function","function":{"name":"now"}}]`)), engine.settings(), chat.Progress{})
	require.True(t, engine.run(c, answer, -1))
	c.take(answer.End())
	whole, _ := c.read()
	require.Len(t, whole.Choices[0].Message.ToolCalls, 1)
	assert.Equal(t, "{}", whole.Choices[0].Message.ToolCalls[0].Function.Arguments)
}

// rereadAfterImage returns the arguments of a spoilt call that followed an image, and reasoning that no repeat would give.
func rereadAfterImage(t *testing.T, readsThought bool) (arguments string, err error) {
	engine := vllm{reasoning: "qwen3", tools: "hermes", spoils: "0.75", readsThought: readsThought, script: tokenize(openThink + thinking + paymentCall)}
	c := &client{t: t}
	answer, _ := chat.NewAnswer(parse(t, strings.TrimSuffix(imageRequest, "}")+offersTool+sampled+"}"), engine.settings(), chat.Progress{})
	events, _ := engine.serve(answer.Path(), gjson.ParseBytes(answer.EngineBody()))
	_, _ = c.play(answer, events...)
	engine.drifts = true
	require.True(t, engine.run(c, answer, -1))
	out, err := answer.End()
	if err != nil {
		return "", err
	}
	c.take(out, nil)
	whole, _ := c.read()
	return whole.Choices[0].Message.ToolCalls[0].Function.Arguments, nil
}

func TestACallAfterSampledReasoningIsReadAgainFromAMessageOfTheRightLength(t *testing.T) {
	arguments, err := rereadAfterImage(t, true)
	require.NoError(t, err)
	assert.JSONEq(t, payment, arguments)
}

func TestACallAfterSampledReasoningIsReadAgainUnderAnyTemplate(t *testing.T) {
	arguments, err := rereadAfterImage(t, false)
	require.Empty(t, arguments, "its template has put an empty block before the reasoning, so that prompt must not count")
	knownbug.Expect(t, "X9203", func(t knownbug.T) { assert.NoError(t, err) })
}

// afterCalls returns the text of an answer whose stream had some more after a first call, and then the call again.
func afterCalls(t *testing.T, members, arguments, more string) string {
	engine, c := vllm{tools: "hermes", script: tokenize("So.\n" + paymentCall)}, &client{t: t}
	engine.misreads = fmt.Sprintf(`[{"function":{"name":"look_up","arguments":%q}},{"function":{"name":"look_up","arguments":%[1]q}}]`, payment)
	answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+sampled+members)), engine.settings(), chat.Progress{})
	call := func(index int) string {
		return fmt.Sprintf(`"tool_calls":[{"index":%d,"id":"call_%[1]d","function":{"name":"look_up","arguments":%q}}]`, index, arguments)
	}
	events := []string{counted(role, 3, 0)}
	for made, delta := range []string{`"content":"So.\n"},`, call(0) + "},", fmt.Sprintf(`"content":%q},`, more), call(1) + "},", `},"finish_reason":"tool_calls",`} {
		events = append(events, counted(`{"choices":[{"index":0,"delta":{`+delta+`"token_ids":[0]}]}`, 3, made+1))
	}
	if strings.Contains(members, `"n"`) {
		events = append(events, counted(`{"choices":[{"index":1,"delta":{"content":"No."},"finish_reason":"stop","token_ids":[0]}]}`, 3, 1))
	}
	_, _ = c.play(answer, events...)
	require.True(t, engine.run(c, answer, -1))
	c.take(answer.End())
	whole, _ := c.read()
	require.Len(t, whole.Choices[0].Message.ToolCalls, 2)
	return whole.Choices[0].Message.Content
}

func TestTextAmongCallsIsDroppedOnlyIfItIsTheirMarkup(t *testing.T) {
	const stops = `,"stop":["END"]`
	assert.Equal(t, "So.\n", afterCalls(t, `,"n":2`, `{"text":"spoilt"}`, closeCall))
	for _, members := range []string{"", `,"n":2`} {
		assert.Equal(t, "So.\nAnd then", afterCalls(t, members, `{"text":"spoilt"}`, "And then"), "no reread gives that text again")
	}
	assert.Equal(t, "So.\n", afterCalls(t, stops, payment, "l_c"))
	assert.Equal(t, "So.\nAnd then", afterCalls(t, stops, payment, "And then"))
}

func TestAStopStringCutsACallOnlyIfItCameInsideOne(t *testing.T) {
	for script, cut := range map[string]bool{
		bareCall + "\nObservation: sunny": false, bareCall + `; {"name":"look_up","arguments":{"text":"Observation:"}}`: true,
		openCall + "<parameter=text>a</parameter>" + closeCall + "Observation:": false, openCall + "<parameter=text>a" + closeCall + "Observation:": true,
	} {
		for _, mode := range []string{streamed, streamed + sampled, ""} {
			engine, c := vllm{tools: "llama3_json", misreads: foundCall, script: tokenize(script)}, &client{t: t}
			answer, _ := chat.NewAnswer(parse(t, body(mode+offersTool+`,"stop":["Observation:"]`)), engine.settings(), chat.Progress{})
			if mode != "" { // the mock's parser finds no call that text follows
				call := `{"choices":[{"index":0,"token_ids":[0],"delta":{"tool_calls":` + foundCall + `},"finish_reason":"tool_calls","stop_reason":"Observation:"}]}`
				_, _ = c.play(answer, counted(role, 3, 0), counted(call, 3, 1))
			}
			require.True(t, engine.run(c, answer, -1))
			out, err := answer.End()
			require.NoError(t, err)
			assert.Equal(t, cut, strings.Contains(string(out.Bytes), `"finish_reason":"length"`), script+mode)
			assert.NotContains(t, string(out.Bytes), `token_ids":[`)
		}
	}
}

func TestACallAfterAPrefillIsReadAgainWithNoTagsThatItsModelDidNotWrite(t *testing.T) {
	const prefill = `{"model":"m","continue_final_message":true,"messages":[{"role":"user","content":"x"},{"role":"assistant","content":"So now I will"}]`
	engine := vllm{reasoning: "deepseek_r1", tools: "hermes", spoils: "0.75", script: tokenize(closeThink + "So now I will look it up.\n" + paymentCall)}
	c := &client{t: t}
	answer, _ := chat.NewAnswer(parse(t, prefill+streamed+offersTool+sampled+"}"), engine.settings(), chat.Progress{})
	require.True(t, engine.run(c, answer, -1))
	c.take(answer.End())
	whole, _ := c.read()
	assert.JSONEq(t, payment, whole.Choices[0].Message.ToolCalls[0].Function.Arguments)
	assert.Equal(t, 1, engine.replies, "the first way goes on from the model's own prompt")
}

func TestNoCallIsTakenFromAParserThatEndsItAtAQuotedTag(t *testing.T) {
	for inside, fails := range map[string]bool{"use " + closeCall + " here": true, "bob": false} {
		engine := vllm{tools: "hermes", misreads: foundCall, script: tokenize(openCall + "<look_up>" + inside + closeCall)}
		_, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{openCall, `{"text":"use ` + closeCall + `"`})
		assert.Equal(t, fails, err != nil, inside)
	}
}

func TestJSONThatIsOnlyANameBecomesNoCallOfItsOwn(t *testing.T) {
	for name, want := range map[string][]string{"Bob": {payment}, "look_up": nil} {
		engine := vllm{tools: "hermes", misreads: `[{"function":{"name":"other"}}]`, script: tokenize(paymentCall + "\n```json\n" + `{"name":"` + name + `"}` + "\n```")}
		got, _, err := engine.checkStream(t, sampled, "tool_calls", streamedCall{openCall, `{"text":"spoilt"}`})
		assert.Equal(t, want, got, name)
		assert.Equal(t, want == nil, err != nil, name)
	}
}

func TestABracketJustBeforeAStopStringStaysInTheText(t *testing.T) {
	with, c := settings, &client{t: t}
	with.HoldsForStops = true
	answer, _ := chat.NewAnswer(parse(t, body(streamed+offersTool+`,"stop":["END"]`)), with, chat.Progress{})
	c.feed(answer, role, text("See ["), `{"choices":[{"index":0,"delta":{"content":""},"finish_reason":"stop","stop_reason":"END"}]}`)
	c.take(answer.End())
	whole, _ := c.read()
	assert.Equal(t, "See [", whole.Choices[0].Message.Content)
}

func TestARereadFromAMessageHasNoBiasThatItsEngineCouldRefuse(t *testing.T) {
	engine, c := vllm{tools: "hermes", spoils: "0.75", script: tokenize("So it is.\n" + paymentCall)}, &client{t: t}
	answer, _ := chat.NewAnswer(parse(t, strings.TrimSuffix(imageRequest, "}")+offersTool+sampled+`,"frequency_penalty":1}`), engine.settings(), chat.Progress{})
	for next := answer.EngineBody(); next != nil; next = answer.EngineBody() {
		require.NotContains(t, string(next), "logit_bias")
		events, _ := engine.serve(answer.Path(), gjson.ParseBytes(next))
		_, _ = c.play(answer, events...)
	}
	c.take(answer.End())
	assert.Equal(t, 1, engine.replies)
}

func TestAMovedAnswerAfterAPrefillKeepsTheClosingTagThatItsModelWrote(t *testing.T) {
	const prefill = `{"model":"m","continue_final_message":true,"messages":[{"role":"user","content":"x"},{"role":"assistant","content":"So now I will"}]`
	engine := vllm{reasoning: "deepseek_r1", script: tokenize(closeThink + "So now I will look" + closeThink + shown)}
	_, second, _ := engine.move(t, prefill+streamed+sampled+"}", 6)
	assert.Contains(t, strings.Join(engine.prompt(gjson.ParseBytes(second.EngineBody())), ""), " look"+closeThink+"It")
}

func TestAnAnswerWhosePrefillOpensThinkingMovesWhole(t *testing.T) {
	const begun, thought = openThink + "So now I", " will look it up"
	const prefill = `{"model":"m","continue_final_message":true,"messages":[{"role":"user","content":"x"},{"role":"assistant","content":"` + begun + `"}]`
	for where, events := range map[string]int{"before the closing tag": 3, "after it": 8} {
		engine := vllm{reasoning: "qwen3", script: tokenize(closeThink + begun + thought + closeThink + shown)}
		c, second, _ := engine.move(t, prefill+streamed+sampled+"}", events)
		engine.drifts, engine.opening = true, openThink+"\n\n"+closeThink+begun // a new draw from the client's prompt has other words
		require.True(t, engine.run(c, second, -1))
		got := ""
		out, err := second.End()
		if err == nil {
			c.take(out, nil)
			whole, _ := c.read()
			got = whole.Choices[0].Message.Content
		}
		assert.Equal(t, thought+shown, got, "%s: %v", where, err)
	}
}

func TestAnAnswerWhosePrefillOpensThinkingIsTheSameAfterEachBreak(t *testing.T) {
	const thought = " will look it up"
	for _, begun := range []string{openThink, openThink + "So now I"} {
		prefill := `{"model":"m","continue_final_message":true,"messages":[{"role":"user","content":"x"},{"role":"assistant","content":"` + begun + `"}]`
		for parser, want := range map[string]string{"qwen3": thought + shown, "": thought + closeThink + shown} {
			for _, members := range []string{sampled, `,"temperature":0`, sampled + stops} {
				engine := vllm{reasoning: parser, script: tokenize(closeThink + begun + thought + closeThink + shown)}
				if parser == "" {
					engine.script, engine.prefillsThinking = engine.script[1:], true
				} else if strings.Contains(members, stops) { // that parser then swallows other text than the tag
					continue
				}
				for events := 2; events < len(tokenize(thought+shown)); events++ {
					c, second, _ := engine.move(t, prefill+streamed+members+"}", events)
					sent := c.progress().TextBytes
					require.True(t, engine.run(c, second, -1))
					c.take(second.End())
					whole, _ := c.read()
					assert.Equal(t, want, whole.Choices[0].Message.Content, "%q%s, broken after %d", begun, members, events)
					if !strings.Contains(members, stops) && (parser == "" || events <= len(tokenize(thought))) {
						assert.Len(t, tokenize(want[:sent]), events-1, "all but what follows a swallowed tag streams")
					}
				}
			}
		}
	}
}

func TestBesideAStopStringOnlyASwallowedClosingTagHoldsTextBack(t *testing.T) {
	const prefill = `{"model":"m","continue_final_message":true,"messages":[{"role":"user","content":"x"},{"role":"assistant","content":"` + openThink + `"}]`
	for _, thought := range []string{"So", "So now I will look it up"} { // the first is shorter than the lag
		script := tokenize(openThink + thought + closeThink + "It is" + strings.Repeat(" so", 20))
		for _, engine := range []vllm{{prefillsThinking: true}, {reasoning: "qwen3"}, {reasoning: "qwen3", namesAll: true}} {
			if engine.script = script; engine.reasoning != "" {
				engine.script = append([]string{closeThink}, script...)
			}
			c, _, _ := engine.move(t, prefill+streamed+sampled+stops+"}", len(script)-4)
			streamedOn := c.progress().TextBytes > len(thought+closeThink)
			assert.Equal(t, engine.reasoning == "", streamedOn, "%q, parser %q, all ids named: %t", thought, engine.reasoning, engine.namesAll)
		}
	}
}

func TestJSONWithANameThatIsNoToolsComesAsText(t *testing.T) {
	const plain = `{"name":"Bob","age":30}`
	for _, draw := range []string{sampled, `,"temperature":0`} {
		engine := vllm{tools: "llama3_json", misreads: "[]", script: tokenize(plain)}
		got, _ := engine.ask(t, offersTool+draw)
		assert.Equal(t, plain, got.Text) //nolint:testifylint // its layout is the model's too
		assert.False(t, gjson.Get(got.Calls, "0").Exists())
		assert.Equal(t, "stop", got.Finish)
	}
}
