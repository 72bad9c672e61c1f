package router_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// api is how one API asks for an answer, and where its replies hold the text.
type api struct {
	path         string
	input        map[string]any
	piece, whole string
	lastEvent    string
}

var (
	// Responses repeats its instructions in three events, so the smallest event of chat becomes a large one.
	instructed = map[string]any{"input": "hi", "instructions": strings.Repeat("be brief ", 30_000)}
	question   = []map[string]string{{"role": "user", "content": "hi"}}

	apis = []api{
		{"/v1/chat/completions", map[string]any{"messages": question}, "choices.0.delta.content", "choices.0.message.content", "[DONE]"},
		{"/v1/completions", map[string]any{"prompt": "hi", "max_tokens": 9999}, "choices.0.text", "choices.0.text", "[DONE]"},
		{"/v1/messages", map[string]any{"messages": question, "max_tokens": 9999}, "delta.text", "content.0.text", "message_stop"},
		{"/v1/responses", instructed, "delta", "output.0.content.0.text", "response.completed"},
	}
)

// ethernet gives a connection the segments of a real network. With loopback's, a new socket takes megabytes at once.
func ethernet(_, _ string, conn syscall.RawConn) (err error) {
	failed := conn.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1448) })
	return cmp.Or(failed, err)
}

// secure serves the first router over TLS too, and returns a client for that.
func (s *site) secure(http2 bool) (client *http.Client, listener *trackingListener) {
	issuer := httptest.NewUnstartedServer(nil) // for its certificate, and the client that trusts it
	issuer.EnableHTTP2 = http2
	issuer.StartTLS()
	s.t.Cleanup(issuer.Close)

	n, err := node.NewStandalone(node.Flags{LogLevel: "error"}, 1)
	require.NoError(s.t, err)
	n.PublicTLS = issuer.TLS
	s.routers[0].Register(n.Mux)
	listener = s.listen("")
	go func() { _ = n.ServeOn(s.t.Context(), listener) }()
	s.routers[0].url = "https://" + listener.Addr().String()
	return issuer.Client(), listener
}

// slowReader stops for a while after each 64 KB.
type slowReader struct {
	io.Reader
	bytes int
}

func (r *slowReader) Read(into []byte) (int, error) {
	n, err := r.Reader.Read(into)
	if r.bytes += n; r.bytes > 64<<10 {
		r.bytes = 0
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

// This test is on real sockets, so that spools meet the kernel's partial writes.
func TestLargeAnswersAreWholeOnEveryAPIForFastAndSlowReaders(t *testing.T) {
	longtest.Only(t)
	const tokens = 160
	for _, protocol := range []string{"plain", "TLS", "HTTP 2"} {
		t.Run(protocol, func(t *testing.T) {
			s := newSite(t, layout{machines: 1})
			client := &http.Client{Transport: new(http.Transport)}
			if protocol != "plain" {
				client, _ = s.secure(protocol == "HTTP 2")
			}
			transport := client.Transport.(*http.Transport)
			transport.DialContext, transport.DisableKeepAlives = (&net.Dialer{Control: ethernet}).DialContext, true
			for _, a := range apis {
				for _, stream := range []bool{true, false} {
					for _, slow := range []bool{true, false} {
						name := fmt.Sprintf("%s, streamed %t, slow %t", a.path, stream, slow)
						words := strings.Fields(a.ask(s, client, stream, slow, tokens))
						require.Len(t, words, tokens, name)
						for k, word := range words {
							require.True(t, strings.HasPrefix(word, fmt.Sprint(k, ".")), "%s: token %d is %q", name, k, word)
						}
					}
				}
			}
		})
	}
}

// ask returns the text of an answer that has a kilobyte in each token.
func (a api) ask(s *site, client *http.Client, stream, slow bool, tokens int) string {
	fields := map[string]any{"model": "large", "stream": stream, "length": tokens, "padding": 1000}
	maps.Copy(fields, a.input)
	body, _ := json.Marshal(fields)
	request, _ := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.routers[0].url+a.path, strings.NewReader(string(body)))
	request.Header.Set("Authorization", "Bearer "+s.secrets[0])
	response, err := client.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	var reader io.Reader = response.Body
	if slow {
		reader = &slowReader{Reader: reader}
	}
	reply, err := io.ReadAll(reader)
	require.NoError(s.t, err, a.path)
	require.Equal(s.t, http.StatusOK, response.StatusCode, "%.200s", reply)
	if !stream {
		return gjson.GetBytes(reply, a.whole).Str
	}
	var text strings.Builder
	var last string
	events := sse.NewReader(strings.NewReader(string(reply)))
	for event, err := events.Next(); err == nil; event, err = events.Next() {
		text.WriteString(gjson.GetBytes(event.Data, a.piece).Str)
		last = cmp.Or(gjson.GetBytes(event.Data, "type").Str, string(event.Data))
	}
	assert.Equal(s.t, a.lastEvent, last)
	return text.String()
}
