package chat_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// body returns a request with more members, each after a comma.
func body(more string) string {
	return `{"model":"large","messages":[{"role":"user","content":"hi"}]` + more + `}`
}

func withMessages(messages string) string { return `{"model":"flex","messages":[` + messages + `]}` }

func parse(t testing.TB, text string) *chat.Request {
	t.Helper()
	request, err := chat.Parse([]byte(text))
	require.Nil(t, err)
	return request
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	for text, cause := range map[string]string{
		``:                           "malformed JSON",
		`{"model":"large",}`:         "malformed JSON at byte 18",
		body("") + "{}":              "malformed JSON",
		`[]`:                         "JSON object",
		body(`,"user":"` + "\xff\""): "UTF-8",
		`{"messages":[]}`:            "model is required",
		`{"model":"large"}`:          "messages is required",
		withMessages(""):             "at least one message",
		withMessages(`{"role":"user","content":"a","content":"b"}`): "messages[0].content appears twice",
		withMessages(`{"content":""}`):                              "messages[0].role is required",
		withMessages(`{"role":"user"},{"role":"user","content":4}`): "messages[1].content must be a string",
		body(`,"model":"small"`):                                    `"model" appears twice`,
		body(`,"mod\u0065l":"small"`):                               `"model" appears twice`,
		body(`,"Model":"small"`):                                    `must be spelled "model"`,
		body(`,"stream":"true"`):                                    "true or false",
		body(`,"stream_options":1`):                                 "must be an object",
		body(`,"max_tokens":0`):                                     "max_tokens must be a whole number",
		body(`,"max_tokens":"5"`):                                   "max_tokens must be a whole number",
		body(`,"max_tokens":1e99`):                                  "max_tokens must be a whole number",
		body(`,"n":1.5`):                                            "n must be a whole number",
		body(`,"n":129`):                                            "from 1 to 128",
		body(`,"ebbgate_received":[]`):                              "must be a string",
		strings.Repeat("[", 1<<20):                                  "deeper than 128",
	} {
		_, err := chat.Parse([]byte(text))
		if assert.NotNil(t, err, "%.80s", text) {
			assert.Contains(t, err.Message, cause)
			assert.Equal(t, http.StatusBadRequest, err.Status)
		}
	}
}

func TestReadBodyHoldsTheSizeLimitWithOrWithoutALength(t *testing.T) {
	read := func(size int, declared bool) *chat.Error {
		var text io.Reader = strings.NewReader(body(strings.Repeat(" ", size-len(body("")))))
		if !declared {
			text = io.MultiReader(text)
		}
		_, err := chat.ReadBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", text))
		return err
	}
	for _, declared := range []bool{true, false} {
		assert.Nil(t, read(chat.MaxBodyBytes, declared))
		assert.Equal(t, http.StatusRequestEntityTooLarge, read(chat.MaxBodyBytes+1, declared).Status)
	}
}

func TestPromptEstimate(t *testing.T) {
	image := `{"type":"image_url","image_url":{"url":"data:image/png;base64,` + strings.Repeat("A", 1<<20) + `"}}`
	for text, tokens := range map[string]int{
		withMessages(`{"role":"system","content":"abcd"},{"role":"user","content":"efghi"}`):    3,
		withMessages(`{"role":"user","content":"\u4e16\u754c\n\n"}`):                            2,
		withMessages(`{"role":"user","content":[{"type":"text","text":"abcd"},` + image + `]}`): 1 + chat.MediaPartTokens,
		body(`,"tools":["` + strings.Repeat("x", 394) + `"]`):                                   100,
		"\ufeff" + body(""): 1,
	} {
		assert.Equal(t, tokens, parse(t, text).PromptTokens, "%.120s", text)
	}
}

func TestTheCapThatEnginesObeyIsTheOneAdmitted(t *testing.T) {
	for more, tokens := range map[string]int{
		`,"max_tokens":null`:                        0,
		`,"max_completion_tokens":9,"max_tokens":5`: 9,
		`,"max_tokens":5,"n_predict":900`:           900,
		`,"max_tokens":5,"n_predict":-1`:            5,
	} {
		request := parse(t, body(more))
		assert.Equal(t, tokens, request.MaxTokens, more)
		sent := gjson.ParseBytes(start(t, request, chat.Progress{}).EngineBody())
		assert.EqualValues(t, tokens, sent.Get("max_tokens").Int())
		assert.False(t, sent.Get("n_predict").Exists() || sent.Get("max_completion_tokens").Exists())
	}
}

func TestEveryEngineIsAskedForTheChoicesAdmitted(t *testing.T) {
	request := parse(t, body(`,"n":1,"n_cmpl":3`))
	sent := gjson.ParseBytes(start(t, request, chat.Progress{}).EngineBody())
	assert.Equal(t, 3, request.Choices)
	assert.EqualValues(t, 3, sent.Get("n").Int())
	assert.False(t, sent.Get("n_cmpl").Exists())
}

func TestWhatCanBeContinued(t *testing.T) {
	prefilled := `{"role":"user","content":"hi"},{"role":"assistant","content":"Well"}`
	for text, want := range map[string]bool{
		body(`,"logprobs":false,"response_format":{"type":"text"},"n":1`):            true,
		body(`,"tools":[{}],"tool_choice":"auto"`):                                   true,
		body(`,"tool_choice":"required"`):                                            false,
		body(`,"tool_choice":{"type":"function"}`):                                   false,
		body(`,"response_format":{"type":"json_schema"}`):                            false,
		body(`,"grammar":"root ::= \"a\""`):                                          false,
		body(`,"logprobs":true`):                                                     true,
		body(`,"include_reasoning":false`):                                           true,
		body(`,"n":2`):                                                               true,
		withMessages(`{"role":"assistant","content":[]}`):                            false,
		withMessages(prefilled):                                                      true,
		`{"model":"m","continue_final_message":true,"messages":[` + prefilled + `]}`: true,
	} {
		assert.Equal(t, want, parse(t, text).Continuable, text)
	}
}

func TestConversationIsStableAcrossTurns(t *testing.T) {
	of := func(text string) uint64 { return parse(t, text).Conversation }
	system := `{"role":"system","content":"Be brief."},`
	first := system + `{"role":"user","content":"café"}`
	later := system + `{"content":"caf\u00e9", "role":"user"},{"role":"assistant","content":"Yes"},{"role":"user","content":"and?"}`
	assert.Equal(t, of(withMessages(first)), of(withMessages(later)))
	assert.NotEqual(t, of(withMessages(first)), of(withMessages(system+`{"role":"user","content":"tea"}`)))
	assert.NotEqual(t, of(body(`,"prompt_cache_key":"a"`)), of(body(`,"prompt_cache_key":"b"`)))
	assert.False(t, parse(t, withMessages(first)).Returning)
	assert.True(t, parse(t, withMessages(later)).Returning)
	assert.True(t, parse(t, body(`,"session_id":"a"`)).Returning)
}

func TestACacheKeyNamesASharedPrefixAndNotAConversation(t *testing.T) {
	ask := func(key string, turns ...string) *chat.Request {
		messages := []string{`{"role":"system","content":"` + strings.Repeat("rule ", 500) + `"}`}
		for i, turn := range turns {
			messages = append(messages, `{"role":"`+[]string{"user", "assistant"}[i%2]+`","content":"`+turn+`"}`)
		}
		return parse(t, `{"model":"m","prompt_cache_key":"`+key+`","messages":[`+strings.Join(messages, ",")+`]}`)
	}
	tea, coffee := ask("support-bot", "tea"), ask("support-bot", "coffee")
	assert.NotEqual(t, tea.Conversation, coffee.Conversation, "an application's requests are not one conversation")
	assert.NotEqual(t, tea.Turns, coffee.Turns, "so they are shared out among revisions")
	assert.False(t, tea.Returning)
	assert.Equal(t, tea.Chain.Opening(), coffee.Chain.Opening(), "they still look for the prefix that they share")

	// A coding agent has a key for each session, and opens all of a repository's sessions with the same messages.
	first, later, other := ask("one", "the repository"), ask("one", "the repository", "Yes?", "go on"), ask("two", "the repository")
	assert.Equal(t, first.Conversation, later.Conversation)
	assert.Equal(t, first.Turns[0], later.Turns[0])
	assert.True(t, later.Returning)
	assert.NotEqual(t, first.Conversation, other.Conversation)
	assert.Equal(t, first.SystemHash, other.SystemHash)
}

func TestDigestIgnoresOnlyLayoutAndReceivedText(t *testing.T) {
	original := parse(t, body(`,"seed":1`)).Digest()
	repeat := parse(t, `{"seed": 1, "ebbgate_received":"abc", "messages":[ {"role":"user", "content":"hi"} ],"model":"large"}`)
	assert.Equal(t, original, repeat.Digest())
	assert.Equal(t, "abc", repeat.Received)
	assert.NotContains(t, string(repeat.Body), chat.ReceivedField)
	assert.NotEqual(t, original, parse(t, body(`,"seed":2`)).Digest())
}

func TestOnlyRefusalsInviteARetry(t *testing.T) {
	for err, retry := range map[*chat.Error]string{
		chat.Overloaded("full", 1200*time.Millisecond): "true",
		chat.Unavailable("none", time.Second):          "true",
		chat.Failed("lost"):                            "false",
		chat.Interrupted("cut off"):                    "false",
		chat.Invalid("n", "bad \"\n<n>"):               "false",
	} {
		response := httptest.NewRecorder()
		err.Write(response)
		assert.Equal(t, retry, response.Header().Get("X-Should-Retry"))
		read := chat.ParseError(response.Code, response.Body.Bytes())
		read.RetryAfter = err.RetryAfter
		assert.Equal(t, err, read)
		if err.Code == chat.CodeOverloaded {
			assert.Equal(t, "2", response.Header().Get("Retry-After"))
			assert.Equal(t, "1200", response.Header().Get("Retry-After-Ms"))
		}
	}
}

// Whatever is accepted must mean the same to an engine with an ordinary decoder.
func FuzzParseAgreesWithEncodingJSON(f *testing.F) {
	f.Add(body(`,"max_tokens":7,"stream_options":{"x":1},"ebbgate_received":"a"`))
	f.Add(body(`,"MAX_TOKENS":7,"ſtream":false`))
	f.Fuzz(func(t *testing.T, text string) {
		request, err := chat.Parse([]byte(text))
		if err != nil {
			return
		}
		var sent struct {
			Model     string
			Stream    bool
			MaxTokens int `json:"max_tokens"`
		}
		require.NoError(t, json.Unmarshal(start(t, request, chat.Progress{}).EngineBody(), &sent))
		require.Equal(t, settings.Model, sent.Model)
		require.Equal(t, request.MaxTokens, sent.MaxTokens)
		require.Equal(t, request.Stream, sent.Stream)
	})
}
