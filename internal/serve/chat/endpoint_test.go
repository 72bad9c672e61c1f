package chat_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func completion(t *testing.T, members string) *chat.Request {
	t.Helper()
	request, err := chat.Completions.Parse([]byte(`{"model":"m",` + members + `}`))
	require.Nil(t, err)
	return request
}

func TestTheShapesOfACompletion(t *testing.T) {
	for members, want := range map[string]string{ // prompt tokens, sequences, whether it streams, and the engine's n and cap
		`"prompt":"12345678"`:                           "2 1 true [16]",
		`"prompt":["1234"],"logprobs":0,"max_tokens":3`: "1 1 true [3]",
		`"prompt":[ 1,2,3],"max_tokens":null`:           "3 1 false [16]",
		`"prompt":[[1,2],[3]],"n":2`:                    "3 4 false [2,16]",
		`"prompt":"1234","echo":true,"max_tokens":0`:    "1 1 false [0]",
	} {
		request := completion(t, members)
		sent := gjson.GetBytes(start(t, request, chat.Progress{}).EngineBody(), "[n,max_tokens]")
		assert.Equal(t, want, fmt.Sprint(request.PromptTokens, request.Choices, request.Continuable, " ", sent.Raw), members)
	}
	for _, bad := range []string{`"x":1`, `"prompt":[]`, `"prompt":[1,"a"]`, `"prompt":["a",1]`, `"prompt":[[]]`, `"prompt":["a","b"],"n":65`} {
		_, err := chat.Completions.Parse([]byte(`{"model":"m",` + bad + `}`))
		assert.True(t, err != nil && err.Param == "prompt", bad)
	}
}

func TestACompletionIsContinuedAndReplayed(t *testing.T) {
	request, c := completion(t, `"prompt":"Say: ","stream":true`), &client{t: t}
	c.feed(start(t, request, chat.Progress{}), `{"choices":[{"index":0,"text":"a "}]}`)
	var received chat.Received
	received.Add([]byte(c.events[0]))
	repeat, _ := chat.Completions.Parse(received.Body(request.Body))
	from, err := chat.ParseProgress(c.ids[0], repeat.Received)
	require.Nil(t, err)

	rest := startOn(t, chat.Seam{Trims: true}, repeat, from)
	assert.Equal(t, `["Say: a ",15]`, gjson.GetBytes(rest.EngineBody(), "[prompt,max_tokens]").Raw)
	c.feed(rest, `{"choices":[{"index":0,"text":" b"}]}`)
	c.take(rest.Replay(chat.Progress{}))
	assert.Equal(t, `["text_completion","a  b"]`, gjson.Get(c.events[len(c.events)-1], "[object,choices.0.text]").Raw)
}

func TestANewCompletionTakesOneCallWhateverAMoveWouldLose(t *testing.T) {
	for _, field := range []string{`"seed":1`, `"presence_penalty":1`, `"frequency_penalty":1`, `"temperature":0,"unknown":1`} {
		for members, n := range map[string]string{`"prompt":["a","b"]`: "1", `"prompt":["a","b"],"n":2`: "2", `"prompt":"a","n":3`: "3"} {
			request := completion(t, `"stream":true,`+members+","+field)
			assert.Equal(t, n, gjson.GetBytes(start(t, request, chat.Progress{}).EngineBody(), "n").Raw, "%s, %s", members, field)
		}
	}
}
