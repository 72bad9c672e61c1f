package upstream_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// pod is one engine behind an address.
type pod struct{ maker, model, path string }

// service is an address that gives each new connection to the next of its pods, as a Kubernetes Service does.
type service struct {
	*httptest.Server
	engine       *upstream.Engine
	conns, lists atomic.Int64
}

func newService(t *testing.T, pods ...pod) *service {
	type podKey struct{}
	s := &service{}
	s.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch p := r.Context().Value(podKey{}).(pod); {
		case r.URL.Path == "/model_info":
			fmt.Fprintf(w, `{"model_path":%q}`, p.path)
		case r.URL.Path == "/v1/models" && p.maker == "sglang":
			s.lists.Add(1)
			fmt.Fprintf(w, `{"data":[{"id":%q,"owned_by":"sglang","root":%[1]q}]}`, p.model)
		case r.URL.Path == "/v1/models":
			s.lists.Add(1)
			fmt.Fprintf(w, `{"data":[{"id":%q,"owned_by":%q,"root":%q,"created":%d}]}`, p.model, p.maker, p.path, s.lists.Load())
		default:
			_, _ = io.Copy(io.Discard, r.Body)
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, p.model, p.path)
		}
	}))
	s.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, podKey{}, pods[int(s.conns.Add(1)-1)%len(pods)])
	}
	s.Start()
	t.Cleanup(s.Close)
	var err error
	s.engine, err = upstream.New(s.URL, "")
	require.NoError(t, err)
	t.Cleanup(s.engine.Close)
	return s
}

// first returns a client that wants what the first pod serves.
func (s *service) first(t *testing.T) *upstream.Engine {
	models, err := s.engine.Models(t.Context())
	require.NoError(t, err)
	return s.engine.Serving(upstream.Wanted{Model: models[0].Name, Weights: models[0].Weights, Patience: time.Minute})
}

// whoAnswers makes a call, and returns the model and path of its pod.
func whoAnswers(t *testing.T, engine *upstream.Engine) (string, error) {
	stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte("{}")})
	if err != nil {
		return "", err
	}
	defer stream.Close()
	reply, err := stream.Next()
	return string(reply), err
}

func TestOnlyTheCheckedModelAndWeightsAnswerAtASharedAddress(t *testing.T) {
	for _, maker := range []string{"vllm", "sglang"} {
		for _, other := range []pod{{maker, "small", "/v1"}, {maker, "large", "/v2"}} {
			s := newService(t, pod{maker, "large", "/v1"}, other)
			wanted := s.first(t)
			var served, refused atomic.Int64
			for range 8 {
				var burst sync.WaitGroup
				for range 4 {
					burst.Go(func() {
						if who, err := whoAnswers(t, wanted); err == nil {
							served.Add(1)
							assert.Equal(t, "large/v1", who)
						} else {
							refused.Add(1)
							assert.ErrorIs(t, err, upstream.ErrUnconfirmed)
						}
					})
				}
				burst.Wait()
				s.engine.Close()
			}
			assert.Positive(t, min(served.Load(), refused.Load()))
			for range 2 { // whichever pod is asked
				_, err := s.engine.Models(t.Context())
				assert.ErrorContains(t, err, "different models or weights")
			}
		}
	}
}

func TestAListIsReadForEachCallOnlyWhereRepliesDoNotNameTheModel(t *testing.T) {
	for maker, lists := range map[string]int64{"vllm": 1, "llamacpp": 1, "sglang": 6, "unknown": 6} {
		s := newService(t, pod{maker, "large", "/v1"})
		wanted := s.first(t)
		for range 5 {
			_, err := whoAnswers(t, wanted)
			require.NoError(t, err)
		}
		assert.Equal(t, []int64{1, lists}, []int64{s.conns.Load(), s.lists.Load()}, maker)
	}
}

func TestWithoutKeepAliveOnlyAnEngineThatNamesItsModelServes(t *testing.T) {
	s := newService(t, pod{"vllm", "large", "/v1"})
	s.Config.SetKeepAlivesEnabled(false)
	_, err := whoAnswers(t, s.first(t))
	assert.NoError(t, err)

	s = newService(t, pod{"sglang", "large", "/v1"})
	s.Config.SetKeepAlivesEnabled(false)
	_, err = s.engine.Models(t.Context())
	assert.ErrorContains(t, err, "keep-alive")
}

func TestOnlyOutputOrAFullCapPassesAStrictCanary(t *testing.T) {
	for choice, want := range map[string]string{
		`{"delta":{"reasoning":"Hm"}}`:                        "",
		`{"delta":{"tool_calls":[{"index":0}]}}`:              "",
		`{"delta":{},"finish_reason":"length"}`:               "",
		`{"delta":{"content":""},"finish_reason":"stop"}`:     "no text",
		`{"delta":{"tool_calls":[]},"finish_reason":"abort"}`: "abort",
	} {
		err := serve(t, reply(200, `data: {"choices":[`+choice+"]}\n\n")).Canary(t.Context(), upstream.Canary{Model: "m", Strict: true})
		if want == "" {
			assert.NoError(t, err, choice)
		} else {
			assert.ErrorContains(t, err, want)
		}
	}
}
