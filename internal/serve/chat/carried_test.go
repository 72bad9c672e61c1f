package chat_test

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAFieldThatAContinuationMayLoseHasTheAnswerWrittenAfresh(t *testing.T) {
	for _, members := range []string{
		`,"bad_words":["the"]`, `,"seed":5`, `,"frequency_penalty":1`, `,"presence_penalty":-1`, `,"logits_processors":["a.b"]`,
		`,"thinking_token_budget":0`,
	} {
		samplings := []string{`,"temperature":0`}
		if strings.Contains(members, "penalty") {
			samplings = append(samplings, "", sampled)
		} else if strings.Contains(members, "seed") {
			samplings = []string{"", sampled}
		}
		for _, sampling := range samplings {
			engine := vllm{script: tokenize(shown)}
			_, second, firstBody := engine.move(t, body(streamed+members+sampling), 4)
			assert.JSONEq(t, firstBody.Raw, string(second.EngineBody()), members)
			assert.Equal(t, members == `,"seed":5`, firstBody.Get("seed").Exists(), "a seed can kill vLLM on a CPU")
		}
	}
}

func TestAnUnknownFieldStaysAtItsOwnEndpoint(t *testing.T) {
	const unknown = `,"a_later_releases_field":{}`
	engine := vllm{reasoning: "qwen3", tools: "hermes", script: tokenize("<think>" + thinking + shown + tagCall)}
	_, second, firstBody := engine.move(t, body(streamed+unknown+`,"temperature":0`), 14)
	assert.JSONEq(t, firstBody.Raw, string(second.EngineBody()))
	for _, members := range []string{"", offersTool} {
		_, second, _ = engine.move(t, body(streamed+unknown+sampled+members), 14)
		assert.Equal(t, chat.Chat.Path(), second.Path())
		assert.Contains(t, string(second.EngineBody()), unknown[1:])
		engine.eachBreak(t, unknown+sampled+members, func(want, got outcome, where string) {
			got.Restarts = 0
			require.Equal(t, want, got, where)
		})
	}
}

func TestCommonFieldsStillGoOnFromIDs(t *testing.T) {
	for _, members := range []string{
		sampled + `,"top_p":0.9,"top_k":40,"min_p":0.05,"repetition_penalty":1.1,"logit_bias":{"1":2},"user":"u","metadata":{"a":"b"}`,
		`,"frequency_penalty":0.0,"presence_penalty":0,"bad_words":[],"seed":-1,"a_later_releases_field":null`,
		`,"temperature":0,"seed":5`,
	} {
		engine := vllm{script: tokenize(shown)}
		_, second, _ := engine.move(t, body(streamed+members), 4)
		assert.Equal(t, chat.Completions.Path(), second.Path(), members)
	}
}

func TestAfterARepeatDiffersOnlyAnAnswerWithNoRuleGoesOn(t *testing.T) {
	for members, fails := range map[string]bool{`,"bad_words":["the"]`: true, `,"presence_penalty":1`: false} {
		engine := vllm{script: tokenize(shown), grammarField: chat.VLLMRegexField}
		c, second, _ := engine.move(t, body(streamed+`,"temperature":0`+members), 4)
		_, err := c.play(second, text("Other"))
		if fails {
			assert.ErrorContains(t, err, "wrote another")
			continue
		}
		engine.lookUp(c, second)
		assert.Equal(t, chat.Completions.Path(), second.Path())
		assert.NotContains(t, string(second.EngineBody()), "regex", "a grammar would ban the model's added tokens")
	}
}

func TestSampledTextIsHeldBackIfNoMoveCouldKeepItsRules(t *testing.T) {
	for _, members := range []string{`,"bad_words":["no"]`, `,"presence_penalty":-1`} {
		engine := vllm{script: tokenize(shown), grammarField: chat.VLLMRegexField}
		c, _, _ := engine.move(t, body(streamed+sampled+members), 6)
		assert.Zero(t, c.progress().TextBytes, members)
	}
}

func TestAFrequencyPenaltyGoesOnAsABias(t *testing.T) {
	engine := vllm{tools: "hermes", script: tokenize("So it it is the value.")}
	members := fmt.Sprintf(`,"frequency_penalty":0.5,"logit_bias":{"%d":3}`, engine.id(" it"))
	c, second, _ := engine.move(t, body(streamed+offersTool+sampled+members), 4)
	_, _ = c.play(second, text("Other"))
	engine.lookUp(c, second)
	assert.JSONEq(t, fmt.Sprintf(`{"%d":2,"%d":-0.5}`, engine.id(" it"), engine.id("So")), gjson.GetBytes(second.EngineBody(), "logit_bias").Raw)
}

func TestThatBiasHasEveryTokenAndTheAnswerFailsIfItIsRejected(t *testing.T) {
	const message = "logit_bias is not supported with speculative decoding"
	for name, reject := range map[string]func(*vllm, *client, *chat.Answer){
		"in the stream": func(_ *vllm, c *client, answer *chat.Answer) {
			_, _ = c.play(answer, `{"error":{"message":"`+message+`","code":400}}`)
		},
		"with HTTP 400": func(_ *vllm, _ *client, answer *chat.Answer) {
			_, _ = answer.Next(chat.Errorf(http.StatusBadRequest, "engine_error", message))
		},
		"with an HTTP 400 whose message does not name it": func(engine *vllm, c *client, answer *chat.Answer) {
			for range 2 { // from ids, and as a message
				engine.lookUp(c, answer)
				_, _ = answer.Next(chat.Invalid("logit_bias", "not supported"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var long strings.Builder
			for r := '一'; r < '一'+1100; r++ {
				long.WriteRune(r)
			}
			engine, request, c := &vllm{}, parse(t, body(streamed+sampled+`,"frequency_penalty":1`)), &client{t: t}
			first, _ := chat.NewAnswer(request, engine.settings(), chat.Progress{})
			c.feed(first, counted(role, 3, 0), counted(text(long.String()), 3, 1))
			second, _ := chat.NewAnswer(request, engine.settings(), c.progress())
			_, _ = c.play(second, text("Other"))
			engine.lookUp(c, second)
			require.Equal(t, 1100, len(gjson.GetBytes(second.EngineBody(), "logit_bias").Map())) //nolint:testifylint // Len would print them all
			reject(engine, c, second)
			c.requireOnlyARepeat(second, "penalties would start again")
		})
	}
}

// requireOnlyARepeat checks that the next call writes the answer from its start, and that the answer fails for a reason if that differs.
func (c *client) requireOnlyARepeat(answer *chat.Answer, reason string) {
	c.t.Helper()
	require.Equal(c.t, chat.Chat.Path(), answer.Path())
	require.EqualValues(c.t, 1, gjson.GetBytes(answer.EngineBody(), "messages.#").Int())
	sent := len(c.events)
	next, err := c.play(answer, text("Other"))
	require.False(c.t, next.Exists())
	require.ErrorContains(c.t, err, reason)
	require.Len(c.t, c.events, sent)
}

func TestOutputUnderTheEmptySchemaIsHeldBack(t *testing.T) {
	for _, name := range []string{"guided_json", "json_schema"} {
		assert.False(t, parse(t, body(streamed+`,"`+name+`":{}`)).Continuable, name)
	}
	assert.True(t, parse(t, body(streamed+`,"grammar":"","json_schema":null`)).Continuable)
}

func TestEveryCallOfAMovedAnswerHasTheFirstEnginesIDs(t *testing.T) {
	const script = "Let me check it.\n" + tagCall
	asking := func(messages string) string { return `{"model":"m"` + streamed + `,"messages":[` + messages + "]" }
	question := `{"role":"user","content":"Run rm -r build ./cache"}`
	for name, test := range map[string]struct {
		engine  vllm
		request string
		afresh  bool
	}{
		"spaces that a detokenizer drops": {vllm{}, asking(question) + offersTool, false},
		"the same with logprobs":          {vllm{}, asking(question) + `,"logprobs":true`, false},
		"an effort that chat ignores":     {vllm{printsEffort: true}, asking(question) + `,"reasoning_effort":"high"`, false},
		"a space that the tokenizer adds": {vllm{addsSpace: true}, asking(question), true},
		"a prefill that joins the answer": {
			vllm{}, asking(question+`,{"role":"assistant","content":"L"}`) + `,"continue_final_message":true,"logprobs":true`, true,
		},
	} {
		for _, sampling := range []string{"", sampled} {
			engine := test.engine
			engine.tools, engine.script = "hermes", tokenize(script)
			c, second, _ := engine.move(t, test.request+sampling+"}", 3)
			require.True(t, engine.run(c, second, -1))
			c.take(second.End())
			made := slices.Concat(engine.prompts[0], engine.rest(strings.Join(engine.prompts[0], "")))
			for _, prompt := range engine.prompts[1:] {
				assert.Equal(t, made[:len(prompt)], prompt, name)
				assert.Equal(t, test.afresh, len(prompt) == len(engine.prompts[0]), name)
			}
		}
	}
}

func TestAMovedAnswerShowsJustTheTagsThatItsEngineWould(t *testing.T) {
	tags := []string{openThink, closeThink}
	for name, test := range map[string]struct {
		hidden          []string
		script, members string
	}{
		"thinking tags in text":        {nil, thinking + "Use sub('<think>.*</think>') for it.", offersTool},
		"a special closing tag":        {tags, thinking + shown, ""},
		"the same with tools":          {tags, thinking + "It is </think> the value.", offersTool},
		"a special token in text":      {[]string{"<pad>"}, thinking + "It is<pad> the value.", offersTool},
		"a special token in reasoning": {[]string{"<pad>"}, "So<pad> then" + thinking + shown, offersTool},
	} {
		for _, sampling := range []string{"", sampled} {
			engine := vllm{reasoning: "deepseek_r1", tools: "hermes", opening: openThink, hidden: test.hidden, script: tokenize(test.script)}
			want, _ := engine.ask(t, test.members+sampling)
			got, broken := engine.ask(t, test.members+sampling, 2)
			got.Restarts = 0
			assert.Equal(t, 1, broken)
			assert.Equal(t, want, got, name+sampling)
		}
	}
}

func TestACallIsWholeAfterAStopStringOnlyIfThatClosesIt(t *testing.T) {
	for stop, want := range map[string]string{"Observation:": "length", "</parameter>": "length", "</tool_call>": "tool_calls", "<|eom_id|>": "tool_calls"} {
		answer := start(t, parse(t, body(offersTool+`,"stop":"`+stop+`"`)), chat.Progress{})
		_, err := answer.Feed([]byte(`{"choices":[{"message":{"tool_calls":[{"function":{"name":"look_up","arguments":"{\"text\":\"print('\"}"}}]},` +
			`"finish_reason":"tool_calls","stop_reason":"` + stop + `"}]}`))
		require.NoError(t, err)
		out, err := answer.End()
		require.NoError(t, err)
		assert.Equal(t, want, gjson.GetBytes(out.Bytes, "choices.0.finish_reason").Str, stop)
	}
}

func TestAGreedyAnswerGoesOnAsAMessageOnlyAtItsOwnLength(t *testing.T) {
	for promptTokens, afresh := range map[int]bool{7: true, 8: false, 11: true} {
		answer, c := moved(t, chat.Seam{Text: true}, `,"temperature":0`, counted(text("One"), 5, 1), counted(text(" two"), 5, 3))
		next, _ := c.play(answer, counted(text(" three"), promptTokens, 1))
		assert.Equal(t, afresh, next.Exists(), promptTokens)
		if afresh {
			assert.False(t, next.Get("continue_final_message").Bool())
			next, _ = c.play(answer, text("Other"))
			assert.Equal(t, "One two", next.Get("messages.1.content").Str, "it has no one right text after all")
			_, _ = c.play(answer, counted(text(" three"), promptTokens, 1))
			c.requireOnlyARepeat(answer, "chat template")
		}
	}
}

func TestASampledMessageGoesOnFromTheFirstEnginesPrompt(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, sampled, counted(text("One"), 5, 1), counted(text(" two"), 5, 3))
	_, _ = c.play(answer, counted(text(" three"), 11, 1)) // its template has added three tokens
	assert.NotContains(t, strings.Join(c.events, ""), "three")
	c.requireOnlyARepeat(answer, "chat template")
}

func TestASampledAnswerSurvivesCodeThatOnlyLooksLikeACall(t *testing.T) {
	requireSurvivesAnyMove(t, sampled, "So use this:\nhooks: list[Callable] = []\nasyncio.look_up(main())\n")
}

func TestASampledMoveKeepsASpecialTokenThatHadAStepOfItsOwn(t *testing.T) {
	const thought = openThink + "So" + specialToken + " then" + closeThink
	for _, members := range []string{"", offersTool, `,"logprobs":true`} {
		for start, parser := range map[string]string{"": "", thought: "qwen3"} {
			engine, request := vllm{reasoning: parser, tools: "hermes", script: tokenize(start + skipping)}, body(streamed+sampled+members)
			c, second, _ := engine.move(t, request, len(engine.script)-5)
			require.False(t, engine.run(c, second, 2))
			third, _ := chat.NewAnswer(parse(t, request), engine.settings(), c.progress())
			require.True(t, engine.run(c, third, -1))
			require.Len(t, engine.prompts, 3)
			for _, prompt := range engine.prompts[1:] {
				assert.Contains(t, strings.Join(prompt, ""), start+"It is"+specialToken+" the", members)
			}
		}
	}
}

func TestASampledAnswerGoesOnWithTheTokensThatItsStreamLeftOut(t *testing.T) {
	for name, test := range map[string]struct {
		engine          vllm
		script, members string
	}{
		"first in a step":           {vllm{perChunk: 2}, skipping, ""},
		"last in a step":            {vllm{perChunk: 3}, skipping, ""},
		"before a wide character":   {vllm{}, "It is" + specialToken + "世 the value of it and no more.", ""},
		"beside a stop string":      {vllm{}, skipping, `,"stop":["END"]`},
		"first, with a stop string": {vllm{}, specialToken + "It is the value of it and no more.", `,"stop":["ped"]`},
	} {
		engine := test.engine
		engine.script = tokenize(test.script)
		c, second, _ := engine.move(t, body(streamed+sampled+test.members), 8/max(engine.perChunk, 1)+1)
		require.True(t, engine.run(c, second, -1))
		start, _, _ := strings.Cut(test.script, " the")
		assert.Contains(t, strings.Join(engine.prompts[1], ""), start, name)
	}
}

func TestASampledAnswerNeverGoesOnWithOtherTagsThanItMade(t *testing.T) {
	for name, test := range map[string]struct {
		engine  vllm
		members string
	}{
		"inside a step":     {vllm{perChunk: 4, script: tokenize(skipping)}, ""},
		"in text that lags": {vllm{script: tokenize(skipping)}, `,"stop":["ped"]`},
		"spelt out":         {vllm{script: slices.Concat([]string{"It", " is", "<|", "skipped", "|>"}, tokenize(" the value of it and no more."))}, ""},
		"too many":          {vllm{perChunk: 4, script: tokenize(strings.Repeat(specialToken, 20) + shown + shown)}, ""},
	} {
		for _, drifts := range []bool{false, true} {
			engine := test.engine
			engine.grammarField = chat.VLLMRegexField
			c, second, _ := engine.move(t, body(streamed+sampled+test.members), (len(engine.script)-2)/max(engine.perChunk, 1)+1)
			engine.drifts = drifts
			require.True(t, engine.run(c, second, -1))
			_, err := second.End()
			assert.Equal(t, drifts, err != nil, name)
			assert.Equal(t, [][]string{engine.prompts[0]}, engine.prompts[1:], "%s: only a repeat is tried", name)
		}
	}
}

// movePenalized returns an answer whose client has "So it", and whose repeat has differed.
func movePenalized(t *testing.T, engine *vllm, members string) (*client, *chat.Answer) {
	engine.script = tokenize("So it is the value.")
	c, second, _ := engine.move(t, body(streamed+`,"temperature":0.5,"presence_penalty":0.5`+members), 3)
	_, _ = c.play(second, text("Other"))
	engine.lookUp(c, second)
	return c, second
}

func TestTheGateAppliesAPresencePenaltyAfterAMove(t *testing.T) {
	const answers, script = 500, "So it is it is."
	var kept float64
	for range answers {
		engine := vllm{tools: "hermes"}
		c, second := movePenalized(t, &engine, offersTool)
		require.JSONEq(t, fmt.Sprintf(`{"logit_bias":{"%d":-0.5,"%d":-0.5}}`, engine.id("So"), engine.id(" it")),
			gjson.GetBytes(second.EngineBody(), "{presence_penalty,logit_bias}").Raw)
		engine.script = tokenize(script)
		require.True(t, engine.run(c, second, -1))
		c.take(second.End())
		c.requireText(script, int64(len(engine.prompts[0])), int64(len(engine.script)+1))
		if last := engine.prompts[len(engine.prompts)-1]; len(engine.prompts) == 2 {
			kept++
		} else {
			require.Equal(t, tokenize("So it is it"), last[len(engine.prompts[0]):], "only the token that had no penalty is drawn again")
		}
	}
	assert.InDelta(t, 1/math.E, kept/answers, 0.14) // over six standard errors
}

func TestAPresencePenaltyOutlastsTheMoveOfASampledAnswer(t *testing.T) {
	const script = "So it is the one of a kind, as it is the one of a kind, as it is the one of a kind."
	for _, members := range []string{`,"logprobs":true`, `,"a_later_releases_field":1`, `,"return_token_ids":true`, `,"stop":["##"]`, offersTool + `,"a_later_releases_field":1`} {
		engine := vllm{tools: "hermes", script: tokenize(script)}
		c, second, _ := engine.move(t, body(streamed+`,"temperature":0.05,"presence_penalty":2`+members), 5)
		_, _ = c.play(second, text("Other"))
		engine.lookUp(c, second)
		sent := gjson.ParseBytes(second.EngineBody())
		assert.EqualValues(t, -2, sent.Get(fmt.Sprint("logit_bias.", engine.id(" it"))).Num, members)
		assert.False(t, sent.Get("presence_penalty").Exists(), members)
		require.True(t, engine.run(c, second, -1))
		c.take(second.End())
		c.requireText(script, int64(len(engine.prompts[0])), int64(len(engine.script)+1))
		assert.Greater(t, len(engine.prompts), 2, "%s: a token that came twice was drawn again", members)
	}
}

func TestAPresencePenaltyReachesAToolCallAfterAMove(t *testing.T) {
	engine := vllm{tools: "hermes"}
	c, second := movePenalized(t, &engine, offersTool)
	_, _ = c.play(second, `{"choices":[{"index":0,"text":"`+openCall+`"}]}`)
	engine.lookUp(c, second)
	require.Equal(t, chat.Chat.Path(), second.Path(), "the parser has taken over")
	assert.InDelta(t, -0.5, gjson.GetBytes(second.EngineBody(), fmt.Sprint("logit_bias.", engine.id("So"))).Num, 0)
}

func TestAPresencePenaltyOutlastsALongContextAndAWorkerOnAnEngineWithACache(t *testing.T) {
	const script = "So it is the one of a kind, as it is the one of a kind."
	for name, words := range map[string]int{"a long context": 7000, "a worker": 1} {
		for _, caches := range []bool{true, false} {
			engine := vllm{script: tokenize(script)}
			with := engine.settings()
			with.ContextTokens, with.CapTokens, with.CachesPrompts = 10_000, 0, caches
			asked := `{"model":"m"` + streamed + `,"temperature":0.05,"presence_penalty":2,"messages":[{"role":"user","content":"` + strings.Repeat(" a", words) + `"}]}`
			request, c := parse(t, asked), &client{t: t}
			first, _ := chat.NewAnswer(request, with, chat.Progress{})
			require.False(t, engine.run(c, first, 3))
			second, _ := chat.NewAnswer(request, with, c.progress())
			if words == 1 {
				second.HandedOver(&chat.Handover{})
			}
			_, _ = c.play(second, text("Other"))
			if !caches { // each new draw would read the whole context again
				engine.lookUp(c, second)
				c.requireOnlyARepeat(second, "penalties would start again")
				continue
			}
			require.True(t, engine.run(c, second, -1))
			c.take(second.End())
			c.requireText(script, int64(len(engine.prompts[0])), int64(len(engine.script)+1))
			assert.Greater(t, len(engine.prompts), 2, "%s: a token that came twice was drawn again", name)
		}
	}
}

// moveAsMessage returns an answer with a frequency penalty whose repeat has differed, on an engine that goes on only from messages.
func moveAsMessage(t *testing.T) (*client, *chat.Answer) {
	with := settings
	with.Tokenizes = true
	request, c := parse(t, body(streamed+sampled+`,"frequency_penalty":0.5,"logit_bias":{"8":3}`)), &client{t: t}
	first, _ := chat.NewAnswer(request, with, chat.Progress{})
	c.feed(first, role, text("So it it"))
	second, _ := chat.NewAnswer(request, with, c.progress())
	next, _ := c.play(second, text("Other"))
	require.Equal(t, chat.TokenizePath, second.Path())
	require.Equal(t, "So it it", next.Get("prompt").Str)
	return c, second
}

func TestAFrequencyPenaltyGoesOnWithAMessage(t *testing.T) {
	c, second := moveAsMessage(t)
	next, _ := c.play(second, `{"tokens":[7,8,8],"count":3}`)
	assert.JSONEq(t, `{"continue_final_message":true,"frequency_penalty":0.5,"logit_bias":{"7":-0.5,"8":2}}`,
		next.Get("{continue_final_message,frequency_penalty,logit_bias}").Raw)
}

func TestAMessageNeverGoesOnWithoutThatBias(t *testing.T) {
	reject := func(answer *chat.Answer, status int) {
		_, err := answer.Next(chat.Errorf(status, "engine_error", "no"))
		require.NoError(t, err)
	}
	for name, fail := range map[string]func(*client, *chat.Answer){
		"no tokenizer":   func(_ *client, answer *chat.Answer) { reject(answer, http.StatusNotFound) },
		"one that fails": func(_ *client, answer *chat.Answer) { reject(answer, http.StatusInternalServerError) },
		"a page":         func(c *client, answer *chat.Answer) { _, _ = c.play(answer, "<html>") },
		"no ids":         func(c *client, answer *chat.Answer) { _, _ = c.play(answer, `{"tokens":[{"id":7}]}`) },
		"a rejected bias": func(c *client, answer *chat.Answer) {
			_, _ = c.play(answer, `{"tokens":[7]}`)
			reject(answer, http.StatusBadRequest)
		},
	} {
		c, second := moveAsMessage(t)
		fail(c, second)
		assert.JSONEq(t, `{"8":3}`, gjson.GetBytes(second.EngineBody(), "logit_bias").Raw, name)
		c.requireOnlyARepeat(second, "penalties would start again")
	}
}

func TestAVLLMThatContinuesNothingGetsNoSeedAndNoGrammarInsideThinking(t *testing.T) {
	with := settings
	with.Seam, with.SeamKnown, with.GrammarField = chat.Seam{}, true, chat.VLLMRegexField
	for sent, bound := range map[string]bool{"<think>So": false, "<think>So</think>It": true} {
		request, c := parse(t, body(streamed+sampled)), &client{t: t}
		first, _ := chat.NewAnswer(request, with, chat.Progress{})
		assert.Empty(t, seedOf(first))
		c.feed(first, role, text(sent))
		second, _ := chat.NewAnswer(request, with, c.progress())
		next, err := c.play(second, text("Other"))
		assert.Equal(t, bound, next.Get("guided_regex").Exists(), sent)
		assert.Equal(t, bound, err == nil, sent)
	}
}

func TestOneOfSeveralChoicesThatTheCapCutDoesNotLookWhole(t *testing.T) {
	const choice = `{"index":%d,"message":{"tool_calls":[{"function":{"name":"look_up","arguments":"{\"text\":\"a\"}"}}]},"finish_reason":"tool_calls","token_ids":%s}`
	answer, _ := chat.NewAnswer(parse(t, body(offersTool+`,"n":2,"max_tokens":4`)), (&vllm{}).settings(), chat.Progress{})
	assert.True(t, gjson.GetBytes(answer.EngineBody(), "return_token_ids").Bool())
	_, err := answer.Feed(fmt.Appendf(nil, `{"choices":[`+choice+","+choice+`],"prompt_token_ids":[1],"usage":{"prompt_tokens":1,"completion_tokens":6}}`, 0, "[1,2]", 1, "[1,2,3,4]"))
	require.NoError(t, err)
	out, err := answer.End()
	require.NoError(t, err)
	assert.JSONEq(t, `["tool_calls","length"]`, gjson.GetBytes(out.Bytes, "choices.#.finish_reason").Raw)
	assert.NotContains(t, string(out.Bytes), `token_ids":[`)
}

func TestOfTwoStopStringsThatSpanAMoveTheFirstListedEndsTheAnswer(t *testing.T) {
	answer, c := moved(t, chat.Seam{Text: true}, `,"include_stop_str_in_output":true,"stop":["One two","One t"]`, text("One"))
	_, _ = c.play(answer, text(" two"))
	c.take(answer.End())
	whole, _ := c.read()
	assert.Equal(t, "One two", whole.Choices[0].Message.Content)
}
