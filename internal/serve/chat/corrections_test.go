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

func TestAClientThatTakesOneCallGetsOnlyTheFirst(t *testing.T) {
	got := callsAndReasons(t, fourTools+`,"parallel_tool_calls":false`,
		piece(0, `"name":"get","arguments":"{}"`), piece(0, `"name":"now"`), piece(0, `"arguments":"{}"`), delta(0, "", "tool_calls"))
	assert.Equal(t, "[[[[get,{}]],tool_calls]]", got)
}

func TestACallThatLacksARequiredArgumentIsNotPassedOn(t *testing.T) {
	for _, arguments := range []string{`{}`, `{"other":1}`} {
		answer, c := start(t, parse(t, body(streamed+fourTools)), chat.Progress{}), &client{t: t}
		_, err := c.play(answer, piece(0, fmt.Sprintf(`"name":"delete","arguments":%q`, arguments)), delta(0, "", "tool_calls"))
		assert.ErrorContains(t, err, "without the arguments that it requires")
	}
}

func TestAReplysUsageCoversEveryChoiceThatHasLogprobs(t *testing.T) {
	const choice = `{"index":%d,"message":{"content":"ab"},"logprobs":{"content":[{"token":"a"},{"token":"b"}]},"finish_reason":"length"}`
	answer := start(t, parse(t, body(`,"n":2,"logprobs":true`)), chat.Progress{})
	_, err := answer.Feed([]byte(counted(fmt.Sprintf(`{"choices":[`+choice+","+choice+"]}", 0, 1), 5, 2)))
	require.NoError(t, err)
	out, err := answer.End()
	require.NoError(t, err)
	assert.EqualValues(t, 4, gjson.GetBytes(out.Bytes, "usage.completion_tokens").Int())
}

func TestACharacterThatAMoveSplitsIsCountedAndDescribedOnce(t *testing.T) {
	engine := vllm{}
	request, c := parse(t, body(streamed+sampled+`,"return_token_ids":true`)), &client{t: t}
	const promptTokens = 3
	chunk := func(content, ids string, given, made int) string {
		return counted(fmt.Sprintf(`{"choices":[{"index":0,"delta":{"content":%q},"token_ids":[%s]}]}`, content, ids), promptTokens+given, made)
	}
	first, _ := chat.NewAnswer(request, engine.settings(), chat.Progress{})
	c.feed(first, counted(role, promptTokens, 0), chunk("Ok", "1,2,3", 0, 3)) // with two of the next character's three tokens
	second, _ := chat.NewAnswer(request, engine.settings(), c.progress())
	engine.lookUp(c, second)
	c.finish(second, counted(role, promptTokens+1, 0), chunk("", "2", 1, 1), chunk("世", "3,4", 1, 3))
	c.requireText("Ok世", promptTokens, 4)
	events := "[" + strings.Join(c.events[:len(c.events)-1], ",") + "]"
	assert.Equal(t, "[1,2,3,4]", gjson.Get(events, "#.choices.0.token_ids|@flatten").Raw)
}

func TestAConversationKeepsItsNameWhenItsClientMovesACacheMark(t *testing.T) {
	marked := parse(t, withMessages(`{"role":"user","content":[{"type":"text","text":"hi","cache_control":{"type":"ephemeral"}}]}`))
	later := parse(t, withMessages(`{"role":"user","content":"hi"},{"role":"assistant","content":"yes"},{"role":"user","content":"so"}`))
	assert.Equal(t, marked.Conversation, later.Conversation)
	require.Len(t, later.Turns, 2)
	assert.Equal(t, marked.Turns, later.Turns[:1])
}
