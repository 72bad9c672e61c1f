package router_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAPlainKeyedAnswerOutlastsAShortOutageOfEveryGateWithNoController(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 1})
		s.paceFirstRun()
		r := s.send(ask{key: "k", extra: map[string]any{"length": 500}})
		for _, m := range s.machines {
			m.kill()
		}
		s.clock.Sleep(t.Context(), 3)
		for _, m := range s.machines {
			m.start()
		}
		r.requireWhole(t, 500)
	})
}

func TestAKeyedClientThatCannotResumeOutlastsItsRoutersIsolation(t *testing.T) {
	for name, whole := range map[string]bool{"an official SDK's stream": false, "unstreamed": true} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 2, clockScale: 1})
			request := s.request(ask{key: "k", whole: whole, extra: map[string]any{"length": 500}})
			if !whole {
				request.Header.Set("X-Stainless-Lang", "python")
			}
			serving, replies := s.paceFirstRun(), make(chan *reply, 1)
			go func() { replies <- (&reply{ids: map[string]bool{}}).open(s.client.Do(request)) }()
			<-serving
			s.isolateRoutersFor(3.5)
			(<-replies).requireWhole(t, 500)
		})
	}
}

func TestOnlyAKeyedRequestMayBeRepeatedAfterAnInterruption(t *testing.T) {
	for key, want := range map[string]string{"k": "true", "": "false"} {
		header := http.Header{}
		chat.Interrupted("cut off").For(http.Header{chat.HeaderIdempotencyKey: {key}}).SetHeaders(header)
		assert.Equal(t, want, header.Get("X-Should-Retry"))
	}
}

// Only chat's own streams can be resumed at a router.
func TestAKeyedStreamOfMessagesOrResponsesOutlastsItsRoutersIsolation(t *testing.T) {
	for path, prompt := range map[string]string{
		"/v1/messages":  `"max_tokens": 9999, "messages": [{"role": "user", "content": "hi"}]`,
		"/v1/responses": `"input": "hi"`,
	} {
		sockettest.RunOnFakeTime(t, path, func(t *testing.T) {
			s := newSite(t, layout{machines: 2, clockScale: 1})
			body := strings.NewReader(`{"model": "large", "stream": true, "length": 500, ` + prompt + "}")
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+path, body)
			require.NoError(t, err)
			request.Header = s.request(ask{key: "k"}).Header
			s.paceFirstRun()
			response, err := s.client.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			s.isolateRoutersFor(3.5)
			events, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			assert.Regexp(t, `message_stop|response\.completed`, string(events))
			assert.NotContains(t, string(events), chat.CodeInterrupted)
		})
	}
}

func (s *site) isolateRoutersFor(seconds float64) {
	for _, m := range s.machines {
		defer m.isolate()()
	}
	s.clock.Sleep(s.t.Context(), seconds)
}
