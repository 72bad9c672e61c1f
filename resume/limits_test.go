package resume_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/resume"
)

func TestALargeReplyIsWholeOrAnError(t *testing.T) {
	mebibyte := bytes.Repeat([]byte(" "), 1<<20)
	for mebibytes, status := range map[int]int{chat.MaxReplyBytes >> 20: http.StatusOK, chat.MaxReplyBytes>>20 + 2: http.StatusBadGateway} {
		var tries atomic.Int32
		transport, err := resume.New(resume.Config{Routers: []string{"http://r0"}, Notice: time.Hour, Base: scripted(func(request *http.Request) (*http.Response, error) {
			arrive(request)
			tries.Add(1)
			parts := make([]io.Reader, mebibytes)
			for i := range parts {
				parts[i] = bytes.NewReader(mebibyte)
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(io.MultiReader(parts...))}, nil
		})})
		require.NoError(t, err)
		response, err := (&http.Client{Transport: transport}).Post("http://r0/v1/embeddings", "application/json", strings.NewReader("{}"))
		require.NoError(t, err)
		got, err := io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, status, response.StatusCode)
		assert.Equal(t, status == http.StatusOK, got == int64(mebibytes)<<20)
		assert.EqualValues(t, 1, tries.Load())
	}
}

func TestASlowUploadIsASignOfLife(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells what was acknowledged")
	}
	const notice = 2 * time.Second
	var tries atomic.Int32
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet { // as if it waited behind the upload
			<-r.Context().Done()
			return
		}
		tries.Add(1)
		for end := time.Now().Add(notice); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			_, _ = io.CopyN(io.Discard, r.Body, 32<<10)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, "{}")
	}))
	defer slow.Close()
	transport, err := resume.New(resume.Config{Routers: []string{slow.URL, slow.URL + "/v1"}, Notice: notice, Patience: notice})
	require.NoError(t, err)
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Post(slow.URL+"/v1/chat/completions", "application/json", bytes.NewReader(make([]byte, 15<<20)))
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusOK, response.StatusCode)
	assert.EqualValues(t, 1, tries.Load())
}

func TestOnlyWhatIsSafeToRepeatOrWasNeverSentGoesToAnotherRouter(t *testing.T) {
	for _, test := range []struct {
		path         string
		sent, goesOn bool
	}{{dialect.CountPath, false, true}, {dialect.CountPath, true, true}, {"/v1/other", false, true}, {"/v1/other", true, false}} {
		site := scripted(func(request *http.Request) (*http.Response, error) {
			if request.URL.Host != "r0" {
				return reply(http.StatusOK, "{}"), nil
			}
			if test.sent {
				arrive(request)
			}
			return nil, io.ErrUnexpectedEOF
		})
		transport, err := resume.New(resume.Config{Routers: []string{"http://r0", "http://r1"}, Base: site})
		require.NoError(t, err)
		response, err := (&http.Client{Transport: transport}).Post("http://r0"+test.path, "application/json", strings.NewReader("{}"))
		if assert.Equal(t, test.goesOn, err == nil, "%+v", test) && err == nil {
			assert.NoError(t, response.Body.Close())
		}
	}
}

func TestTheProxyEndsAStreamAtItsErrorEvent(t *testing.T) {
	for _, path := range []string{chat.Chat.Path(), dialect.MessagesPath} {
		transport := newTransport(t, resume.Config{}, newRouter(t, 3, say(chat.Failed("the reason"))))
		proxy := httptest.NewServer(transport.Proxy(slog.New(slog.DiscardHandler)))
		t.Cleanup(proxy.Close)
		response, err := http.Post(proxy.URL+path, "application/json", strings.NewReader(`{"max_tokens":99,`+streamedBody[1:]))
		require.NoError(t, err)
		got, err := io.ReadAll(response.Body)
		require.NoError(t, err, "an abort would make some clients drop the event")
		require.NoError(t, response.Body.Close())
		assert.Contains(t, string(got), "the reason")
		assert.NotContains(t, string(got), chat.Done)
	}
}

func TestARequestOfTheLargestSizeCanBeResumed(t *testing.T) {
	const frame = `{"model":"large","stream":true,"messages":[{"role":"user","content":"%s"}]}`
	body := fmt.Sprintf(frame, strings.Repeat("x", chat.MaxBodyBytes-len(frame)+len("%s")))
	first := newRouter(t, 4, die)
	client := &http.Client{Transport: newTransport(t, resume.Config{}, first, newRouter(t, 0, nil))}
	response, err := client.Post(first.URL+"/v1/chat/completions", "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Equal(t, answerTokens, strings.Count(string(got), "é"))
}
