package router_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

const answerTokens = 12

// ask is a request. The zero value streams a large answer of answerTokens from the first router.
type ask struct {
	router, tenant int
	class, key     string
	whole, repeat  bool
	extra          map[string]any
	header         http.Header
	// after is the reply that this request resumes. withoutText leaves its content out.
	after       *reply
	withoutText bool
	ctx         context.Context
}

// reply is what a client has received, over a request and those that it resumes.
type reply struct {
	*http.Response
	events *sse.Reader

	text, lastID, model string
	ids                 map[string]bool
	roles, finishes     int
	done                bool
	// failure is an error response or event, and broken a connection that ended without one.
	failure *chat.Error
	broken  error
}

func (s *site) request(a ask) *http.Request {
	fields := map[string]any{
		"model": cmp.Or(a.class, "large"), "stream": !a.whole, "length": answerTokens,
		"messages": []map[string]string{{"role": "user", "content": "a private question"}},
	}
	maps.Copy(fields, a.extra)
	header := http.Header{"Authorization": {"Bearer " + s.secrets[a.tenant]}}
	maps.Copy(header, a.header)
	if a.key != "" {
		header.Set(chat.HeaderIdempotencyKey, a.key)
	}
	if a.repeat {
		header.Set(chat.HeaderRepeat, "1")
	}
	if a.after != nil && a.after.lastID != "" {
		header.Set(chat.HeaderLastEventID, a.after.lastID)
		if !a.withoutText {
			fields[chat.ReceivedField] = a.after.text
		}
	}
	body, _ := json.Marshal(fields)
	ctx := cmp.Or(a.ctx, s.t.Context())
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, s.routers[a.router].url+"/v1/chat/completions", strings.NewReader(string(body)))
	request.Header = header
	return request
}

// send returns once the status has arrived. Any goroutine may call it.
func (s *site) send(a ask) *reply {
	r := &reply{ids: map[string]bool{}}
	if a.after != nil {
		*r = reply{text: a.after.text, lastID: a.after.lastID, ids: maps.Clone(a.after.ids), roles: a.after.roles, finishes: a.after.finishes}
	}
	return r.open(s.client.Do(s.request(a)))
}

func (r *reply) open(response *http.Response, err error) *reply {
	if r.Response, r.broken = response, err; err != nil {
		return r
	}
	if strings.HasPrefix(r.Header.Get("Content-Type"), "text/event-stream") {
		r.events = sse.NewReader(r.Body)
		return r
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if r.broken = err; r.StatusCode != http.StatusOK {
		r.failure = chat.ParseError(r.StatusCode, body)
		return r
	}
	r.take(gjson.ParseBytes(body), "message")
	r.done = true
	return r
}

func (r *reply) take(chunk gjson.Result, part string) {
	r.text += chunk.Get("choices.0." + part + ".content").Str
	r.ids[chunk.Get("id").Str], r.model = true, chunk.Get("model").Str
	if chunk.Get("choices.0." + part + ".role").Exists() {
		r.roles++
	}
	if chunk.Get("choices.0.finish_reason").Str != "" {
		r.finishes++
	}
}

func (r *reply) tokens() []string { return strings.Fields(r.text) }

// readTo reads until the client has so many tokens, or the stream ends.
func (r *reply) readTo(tokens int) *reply {
	for r.events != nil && (tokens < 0 || len(r.tokens()) < tokens) {
		event, err := r.events.Next()
		switch {
		case err != nil:
			if !errors.Is(err, io.EOF) {
				r.broken = err
			}
			r.events = nil
			r.Body.Close()
		case string(event.Data) == chat.Done:
			r.done = true
		case gjson.GetBytes(event.Data, "error").Exists():
			r.failure = chat.ParseError(0, event.Data)
		default:
			r.lastID = string(event.ID)
			r.take(gjson.ParseBytes(event.Data), "delta")
		}
	}
	return r
}

func (r *reply) readAll() *reply { return r.readTo(-1) }

// requireWhole checks that the client has one answer: every token once, from one sampled run, in one envelope.
func (r *reply) requireWhole(t testing.TB, tokens int) {
	t.Helper()
	r.readAll()
	require.NoError(t, r.broken)
	require.Nil(t, r.failure)
	require.True(t, r.done, "the stream ended without [DONE]")
	got := r.tokens()
	require.Len(t, got, tokens)
	_, tag, _ := strings.Cut(got[0], ".")
	for k, token := range got {
		require.Equal(t, fmt.Sprintf("%d.%s", k, tag), token)
	}
	assert.Len(t, r.ids, 1, "ids")
	assert.Equal(t, 1, r.roles, "role chunks")
	assert.Equal(t, 1, r.finishes, "finish reasons")
}

func (r *reply) requireError(t *testing.T, status int, code string) {
	t.Helper()
	r.readAll()
	require.NoError(t, r.broken)
	require.NotNil(t, r.failure, "got the answer %q", r.text)
	assert.Equal(t, status, r.StatusCode)
	assert.Equal(t, code, r.failure.Code, r.failure.Message)
	if code == chat.CodeOverloaded || code == chat.CodeUnavailable || code == chat.CodeInterrupted {
		assert.NotEmpty(t, r.failure.Reason, "clients decide by the reason: %s", r.failure.Message)
	}
	assert.False(t, r.done)
}

// sendAll sends requests at once. Each reply arrives on the channel with its status.
func (s *site) sendAll(count int, each func(i int) ask) <-chan *reply {
	replies := make(chan *reply, count)
	for i := range count {
		go func() { replies <- s.send(each(i)) }()
	}
	return replies
}
