package dialect_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

var apis = []string{dialect.ResponsesPath, dialect.MessagesPath}

func TestOnlyAWholeAnswerEndsNormally(t *testing.T) {
	for ending, want := range map[string][2]string{
		`"finish_reason":"stop","stop_reason":"END"`:         {`["completed"]`, `["stop_sequence","END"]`},
		`"finish_reason":"stop","matched_stop":"<|im_end|>"`: {`["completed"]`, `["end_turn",null]`},
		`"finish_reason":"length"`:                           {`["incomplete","max_output_tokens"]`, `["max_tokens",null]`},
		`"finish_reason":"content_filter"`:                   {`["incomplete","content_filter"]`, `["refusal",null]`},
		`"finish_reason":"repetition","stop_reason":"END"`:   {`["incomplete","repetition"]`, `["max_tokens",null,"repetition"]`},
		`"finish_reason":"timeout"`:                          {`["incomplete","timeout"]`, `["max_tokens",null,"timeout"]`},
	} {
		response := `{"choices":[{"message":{"content":"a"},` + ending + `}]}`
		assert.Equal(t, want[0], whole(t, dialect.For(dialect.ResponsesPath), response).Get("[status,incomplete_details.reason]").Raw)
		translator, _ := ask(t, dialect.MessagesPath, `"stop_sequences":["END"],"messages":[`+hello+`]`)
		assert.Equal(t, want[1], whole(t, translator, response).Get("[stop_reason,stop_sequence,"+dialect.FinishReasonField+"]").Raw)
	}
}

func TestEveryTokenOfTheTextKeepsItsScore(t *testing.T) {
	score := func(tokens ...string) string {
		return `,"logprobs":{"content":[{"token":"` + strings.Join(tokens, `"},{"token":"`) + `"}]}`
	}
	stream := chunk(`"reasoning":"ab"`, score("ab")+open) + chunk(`"content":""`, score("a")+open) + chunk(`"content":"ab"`, score("b")+open) +
		chunk("", score("c")+`,"finish_reason":"length"}]`) + "data: [DONE]\n\n"
	events := translateStream(t, dialect.ResponsesPath, stream)
	assert.Equal(t, `["a","b","c"]`, events.Get(`#(type=="response.output_text.delta")#.logprobs.#.token|@flatten`).Raw)
	assert.Equal(t, `["a","b","c"]`, events.Get(`@reverse.0.response.output.1.content.0.logprobs.#.token`).Raw)

	response := `{"choices":[{"message":{"reasoning":"ab","content":"ab"}` + score("ab", "</think>", "a", "b") + `}]}`
	assert.Equal(t, `["a","b"]`, whole(t, dialect.For(dialect.ResponsesPath), response).Get("output.1.content.0.logprobs.#.token").Raw)
}

func TestAMessageStartsWithTheEnginesCountOfThePrompt(t *testing.T) {
	counted := func(tokens string) string { return open + `,"` + chat.PromptTokensField + `":` + tokens }
	events := translateStream(t, dialect.MessagesPath, chunk(`"role":"assistant"`, counted("40"))+chunk(`"content":"a"`, counted("43")))
	assert.EqualValues(t, 43, events.Get("0.message.usage.input_tokens").Int())
}

// The client sends back what it was given, and the model gets the reasoning that led to the answer, and none that was void.
func TestReasoningComesBack(t *testing.T) {
	const thought = `messages.0.reasoning_content`
	for _, display := range []string{"summarized", "omitted"} {
		translator, _ := ask(t, dialect.MessagesPath, `"thinking":{"type":"adaptive","display":"`+display+`"},"messages":[`+hello+`]`)
		stream := events(t, translator.Lines(nil, []byte(chatStream)))
		assert.Equal(t, display == "summarized", strings.Contains(stream.Raw, `"hm"`))
		var blocks []string
		for place, signature := range stream.Get("#(delta.signature)#.delta.signature").Array() {
			shown := stream.Get("#(delta.thinking)#.delta.thinking").Get(string(rune('0' + place))).Str
			blocks = append(blocks, `{"type":"thinking","thinking":"`+shown+`","signature":`+signature.Raw+`}`)
		}
		_, request := ask(t, dialect.MessagesPath, `"messages":[{"role":"assistant","content":[`+strings.Join(blocks, ",")+`]}]`)
		assert.Equal(t, "hm", request.Get(thought).Str, display)
	}
	// Clients keep different members of a reasoning item.
	for asked, kept := range map[string]string{
		`"store":false`: "content", `"reasoning":{"summary":"auto"}`: "summary", `"include":["reasoning.encrypted_content"]`: "id",
	} {
		translator, _ := ask(t, dialect.ResponsesPath, `"input":"hi",`+asked)
		output := events(t, translator.Lines(nil, []byte(chatStream))).Get(`@reverse.0.response.output.#(type=="reasoning")#`)
		_, request := ask(t, dialect.ResponsesPath, `"input":`+output.Get("#.{type,encrypted_content,"+kept+"}").Raw)
		assert.Equal(t, "hm", request.Get(thought).Str, asked)
	}
}

func TestAFailedResponseSaysWhy(t *testing.T) {
	last := translateStream(t, dialect.ResponsesPath, chunk(`"content":"a"`, open)+string(chat.Failed("gone").Event())).Get("@reverse.0")
	assert.Equal(t, `["response.failed","failed","gone","incomplete"]`,
		last.Get("[type,response.status,response.error.message,response.output.0.status]").Raw)
}

func TestAQuietStreamHasEvents(t *testing.T) {
	piece := chunk(`"tool_calls":[{"index":0,"function":{"arguments":"a"}}]`, open)
	for api, event := range map[string]string{dialect.ResponsesPath: "keepalive", dialect.MessagesPath: "ping"} {
		for _, quiet := range []string{chat.Heartbeat, piece} {
			synctest.Test(t, func(t *testing.T) {
				translator := dialect.For(api)
				out := translator.Lines(nil, []byte(chunk(`"role":"assistant"`, open)))
				for range 70 {
					time.Sleep(500 * time.Millisecond)
					before := len(out)
					out = translator.Lines(out, []byte(quiet))
					assert.Greater(t, len(out), before)
				}
				kinds := events(t, out).Get("#.type")
				assert.Len(t, kinds.Get(`#(=="`+event+`")#`).Array(), 3, kinds.Raw)
			})
		}
	}
}

func TestTokensAreCountedWithoutACap(t *testing.T) {
	translator, _ := ask(t, dialect.CountPath, `"messages":[`+hello+`]`)
	assert.JSONEq(t, `{"input_tokens":7}`, whole(t, translator, `{"usage":{"prompt_tokens":7}}`).Raw)
}
