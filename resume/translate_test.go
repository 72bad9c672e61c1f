package resume_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
