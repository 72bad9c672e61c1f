package resume_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

func TestTheVercelSDKDoesNotRepeatAnAnswerThatCannotBeTranslated(t *testing.T) {
	const badCall = `{"choices":[{"message":{"tool_calls":[{"id":"a","type":"function","function":{"name":"f","arguments":"[1"}}]},"finish_reason":"tool_calls"}]}`
	site := scripted(func(*http.Request) (*http.Response, error) { return reply(http.StatusOK, badCall), nil })
	transport, err := resume.New(resume.Config{Routers: []string{"http://r0"}, Base: site})
	require.NoError(t, err)
	for agent, status := range map[string]int{"ai/6.0.357 ai-sdk/provider-utils/4.0.0": http.StatusFailedDependency, "curl/8": http.StatusBadGateway} {
		const body = `{"model":"large","max_tokens":9,"messages":[{"role":"user","content":"hi"}]}`
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://r0/v1/messages", strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("User-Agent", agent)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, status, response.StatusCode, agent)
	}
}

func TestAnUnsafeKeysCallIsTranslatedAsItComes(t *testing.T) {
	const events = `data: {"choices":[{"index":0,"delta":{"role":"assistant","tool_calls":[{"index":0,"id":"a","type":"function",` +
		`"function":{"name":"f","arguments":"{\"first_half\":"}}]}}]}` + "\n\n" + `data: {"error":{"code":"answer_failed","message":"no"}}` + "\n\n"
	for _, unsafe := range []string{"", "1"} {
		site := scripted(func(*http.Request) (*http.Response, error) {
			response := reply(http.StatusOK, events)
			response.Header = http.Header{"Content-Type": {"text/event-stream"}, chat.HeaderStreamUnsafe: {unsafe}}
			return response, nil
		})
		transport, err := resume.New(resume.Config{Routers: []string{"http://r0"}, Base: site})
		require.NoError(t, err)
		const body = `{"model":"large","stream":true,"max_tokens":9,"messages":[{"role":"user","content":"hi"}]}`
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://r0/v1/messages", strings.NewReader(body))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		text, _ := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, unsafe != "", strings.Contains(string(text), "first_half"), "%s", text)
	}
}
