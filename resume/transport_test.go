package resume_test

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

const streamedBody = `{"model":"large","stream":true,"messages":[{"role":"user","content":"hi"}]}`

func newTransport(t testing.TB, config resume.Config, routers ...*fakeRouter) *resume.Transport {
	for _, router := range routers {
		config.Routers = append(config.Routers, router.URL+"/v1")
	}
	config.Base = network(routers)
	config.Notice = cmp.Or(config.Notice, time.Minute)
	transport, err := resume.New(config)
	require.NoError(t, err)
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

func TestAStreamThatCannotBeFinishedNeverEndsCleanly(t *testing.T) {
	for _, second := range []fault{closeCleanly, say(chat.Failed("lost")), say(chat.Overloaded("full", time.Second))} {
		first := newRouter(t, 4, die)
		config := resume.Config{Notice: time.Second, Patience: 100 * time.Millisecond}
		client := &http.Client{Transport: newTransport(t, config, first, newRouter(t, 0, second))}
		response, err := client.Post(first.URL+"/v1/chat/completions", "application/json", strings.NewReader(streamedBody))
		require.NoError(t, err)
		got, err := io.ReadAll(response.Body)
		assert.Error(t, err)
		assert.Contains(t, string(got), `data: {"error":`)
		assert.NotContains(t, string(got), chat.Done)
	}
}

func TestHeartbeatsReachTheCaller(t *testing.T) {
	quiet := newRouter(t, 1, func(_ *fakeRouter, w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, ": ping\n\n") })
	client := &http.Client{Transport: newTransport(t, resume.Config{}, quiet, newRouter(t, 0, nil))}
	response, err := client.Post(quiet.URL+"/v1/chat/completions", "application/json", strings.NewReader(streamedBody))
	require.NoError(t, err)
	got, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Contains(t, string(got), "\n\n:\nid: ", "a comment with a blank line of its own would crash openai-python")
}

func TestClosingAStreamStopsItsRouterAndTriesNoOther(t *testing.T) {
	stopped := make(chan struct{})
	first := newRouter(t, 1, func(_ *fakeRouter, _ http.ResponseWriter, r *http.Request) { <-r.Context().Done(); close(stopped) })
	spare := newRouter(t, 0, nil)
	client := &http.Client{Transport: newTransport(t, resume.Config{}, first, spare)}
	response, err := client.Post(first.URL+"/v1/chat/completions", "application/json", strings.NewReader(streamedBody))
	require.NoError(t, err)
	time.AfterFunc(20*time.Millisecond, func() { _ = response.Body.Close() })
	_, err = io.ReadAll(response.Body)
	assert.ErrorIs(t, err, context.Canceled)
	<-stopped
	assert.Empty(t, spare.seenKeys())
}

func TestBadConfigs(t *testing.T) {
	for cause, config := range map[string]resume.Config{
		"at least one router":   {},
		"write it like http://": {Routers: []string{"localhost:8080"}},
		"must be positive":      {Routers: []string{"http://localhost"}, ClockScale: -1},
	} {
		_, err := resume.New(config)
		assert.ErrorContains(t, err, cause)
	}
}
