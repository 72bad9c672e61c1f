package chat_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

var settings = chat.Settings{
	Pool: fleet.Small, Model: "org/model 8B", Revision: "r1", CreatedUnix: 1700000000, EventIDs: true,
	Seam: chat.Seam{Text: true},
}

const streamed = `,"stream":true,"stream_options":{"include_usage":true}`

func start(t testing.TB, request *chat.Request, from chat.Progress) *chat.Answer {
	t.Helper()
	return startOn(t, chat.Seam{Text: true}, request, from)
}

func startOn(t testing.TB, seam chat.Seam, request *chat.Request, from chat.Progress) *chat.Answer {
	t.Helper()
	settings := settings
	settings.Seam = seam
	answer, err := chat.NewAnswer(request, settings, from)
	require.Nil(t, err)
	return answer
}

// delta is an engine's chunk with no token counts.
func delta(index int, members, finish string) string {
	reason := "null"
	if finish != "" {
		reason = `"` + finish + `"`
	}
	return fmt.Sprintf(`{"id":"engine-1","object":"chat.completion.chunk","created":5,"model":"org/model 8B",`+
		`"choices":[{"index":%d,"delta":{%s},"logprobs":null,"finish_reason":%s}]}`, index, members, reason)
}

func text(content string) string { return delta(0, `"content":"`+content+`"`, "") }

var role = delta(0, `"role":"assistant","content":""`, "")

// counted adds vLLM's running usage to a chunk.
func counted(chunk string, prompt, completion int) string {
	return fmt.Sprintf(`%s,"usage":{"prompt_tokens":%d,"total_tokens":%d,"completion_tokens":%d}}`,
		chunk[:len(chunk)-1], prompt, prompt+completion, completion)
}

// client is what one client has been sent, by any number of runs.
type client struct {
	t      *testing.T
	ids    []string
	events []string
	// routed is the text that its router has, at mark.
	routed, mark []byte
}

func (c *client) take(out chat.Output, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
	if len(out.Mark) > 0 {
		c.routed, c.mark = chat.AppendText(c.routed, c.mark, out), slices.Clone(out.Mark)
	}
	for reader := sse.NewReader(bytes.NewReader(out.Bytes)); ; {
		event, err := reader.Next()
		if err != nil {
			require.ErrorIs(c.t, err, io.EOF)
			return
		}
		c.ids, c.events = append(c.ids, string(event.ID)), append(c.events, string(event.Data))
	}
}

func (c *client) feed(answer *chat.Answer, chunks ...string) {
	c.t.Helper()
	for _, chunk := range chunks {
		c.take(answer.Feed([]byte(chunk)))
	}
}

// upTo is the client as it was after its first count events.
func (c *client) upTo(count int) *client {
	return &client{t: c.t, ids: c.ids[:count:count], events: c.events[:count:count]}
}

// read assembles the events, and counts those that give a role.
func (c *client) read() (whole assembled, roles int) {
	c.t.Helper()
	chunks := c.events
	if end := slices.Index(chunks, chat.Done); end >= 0 {
		chunks = chunks[:end]
	}
	for _, chunk := range chunks {
		for _, choice := range gjson.Get(chunk, "choices").Array() {
			if choice.Get("delta.role").Str != "" {
				roles++
			}
		}
	}
	return assemble(c.t, chunks), roles
}

// reasoning is what the client has of it since the last restart.
func (c *client) reasoning() (reasoning string) {
	for _, event := range c.events {
		if gjson.Get(event, chat.RestartField).Exists() {
			reasoning = ""
		}
		reasoning += cmp.Or(gjson.Get(event, "choices.0.delta.reasoning").Str, gjson.Get(event, "choices.0.delta.reasoning_content").Str)
	}
	return reasoning
}

func (c *client) progress() chat.Progress {
	c.t.Helper()
	if len(c.ids) == 0 {
		return chat.Progress{}
	}
	whole, _ := c.read()
	progress, err := chat.ParseProgress(c.ids[len(c.ids)-1], c.reasoning()+whole.Choices[0].Message.Content)
	require.Nil(c.t, err)
	return progress
}

// atRouter is the progress that a router which has stayed up gives the next gate.
func (c *client) atRouter() chat.Progress {
	c.t.Helper()
	progress, err := chat.ParseProgress(string(c.mark), string(c.routed))
	require.Nil(c.t, err)
	return progress
}

// requireText checks for one whole, well-formed answer.
func (c *client) requireText(content string, prompt, completion int64) {
	c.t.Helper()
	whole, roles := c.read()
	require.Equal(c.t, content, whole.Choices[0].Message.Content)
	require.NotEmpty(c.t, whole.Choices[0].FinishReason)
	require.Equal(c.t, 1, roles)
	require.Equal(c.t, settings.Model, whole.Model)
	require.Equal(c.t, []int64{prompt, completion, prompt + completion},
		[]int64{whole.Usage.PromptTokens, whole.Usage.CompletionTokens, whole.Usage.TotalTokens})
	require.Equal(c.t, chat.Done, c.events[len(c.events)-1])
}
