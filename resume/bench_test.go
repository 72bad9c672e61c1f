package resume_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/resume"
)

// BenchmarkFailover reports the longest gap that a client sees, with the default settings.
func BenchmarkFailover(b *testing.B) {
	for name, fail := range map[string]fault{"killed": die, "hung": hang} {
		b.Run(name, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				var failedAt time.Time
				first := newRouter(b, 4, func(f *fakeRouter, w http.ResponseWriter, r *http.Request) {
					failedAt = time.Now()
					fail(f, w, r)
				})
				first.before = func(http.ResponseWriter) { time.Sleep(rand.N(resume.DefaultNotice / 5)) } // any phase of the watch
				client := &http.Client{Transport: newTransport(b, resume.Config{Notice: resume.DefaultNotice}, first, newRouter(b, 0, nil))}
				response, err := client.Post(first.URL+"/v1/chat/completions", "application/json", strings.NewReader(streamedBody))
				require.NoError(b, err)
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(b, err)
				longest = max(longest, time.Since(failedAt))
			}
			b.ReportMetric(longest.Seconds(), "longest-gap-s")
		})
	}
}

type cannedStream string

func (c cannedStream) RoundTrip(*http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {"text/event-stream"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader(string(c)))}, nil
}

func BenchmarkEvent(b *testing.B) {
	const events = 1000
	event := "id: e1t.12.98.3735928559." + strings.Repeat("x", 80) + "\n" +
		`data: {"id":"chatcmpl-5Em34MeZT5Uw6oDJ","object":"chat.completion.chunk","created":1799149127,"model":"larkspur-large",` +
		`"choices":[{"index":0,"delta":{"content":"L11.8f43 "},"logprobs":null,"finish_reason":null}]}` + "\n\n"
	transport, err := resume.New(resume.Config{Routers: []string{"http://router.invalid"}, Base: cannedStream(strings.Repeat(event, events) + "data: [DONE]\n\n")})
	require.NoError(b, err)
	client := &http.Client{Transport: transport}
	for b.Loop() {
		response, err := client.Post("http://router.invalid/v1/chat/completions", "application/json", strings.NewReader(streamedBody))
		require.NoError(b, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/event")
}
