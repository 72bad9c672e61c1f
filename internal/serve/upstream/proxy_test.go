package upstream_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// newProxy is an address that chooses a pod for each request.
func newProxy(t *testing.T, choose func(*http.Request) pod) *service {
	return &service{engine: serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if p := choose(r); r.Method == http.MethodGet {
			fmt.Fprintf(w, `{"model_path":%[1]q,"data":[{"root":%[1]q,"id":%q,"owned_by":%q}]}`, p.path, p.model, p.maker)
		} else {
			fmt.Fprint(w, p.model)
		}
	})}
}

func TestASurveyFindsAProxyThatRotatesOverTwoModels(t *testing.T) {
	pods := []pod{{"sglang", "large", "/a"}, {"sglang", "small", "/b"}}
	var requests atomic.Int64
	s := newProxy(t, func(*http.Request) pod { return pods[(requests.Add(1)-1)%2] })
	s.engine.Survey(t.Context())
	_, err := s.engine.Models(t.Context())
	assert.ErrorContains(t, err, "different models or weights")
}

func TestAMovedAnswerMeetsNoWeightsThatAProxyHasJustSwitchedTo(t *testing.T) {
	for _, maker := range []string{"vllm", "llamacpp", "sglang"} {
		var version atomic.Int64
		wanted := newProxy(t, func(*http.Request) pod { return pod{maker, "large", fmt.Sprint(version.Load())} }).first(t)
		version.Add(1)
		_, err := whoAnswers(t, wanted.Doubting())
		assert.ErrorIs(t, err, upstream.ErrUnconfirmed, maker)
	}
}

func TestAProxyThatRemovesSGLangsCORSHeaderIsFoundIfItNamesItself(t *testing.T) {
	for header, proxied := range map[[2]string]bool{{"Server", "nginx/1.22.1"}: true, {"Server", "istio-envoy"}: true, {"Via", "1.1 edge"}: true, {"Server", "granian"}: false} {
		for _, maker := range []string{"sglang", "vllm"} {
			engine := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(header[0], header[1])
				fmt.Fprintf(w, `{"data":[{"id":"large","owned_by":%q}]}`, maker)
			})
			_, err := engine.Models(t.Context())
			require.NoError(t, err)
			assert.Equal(t, proxied && maker == "sglang", engine.CheckUnproxied(t.Context()) != nil, "%s %s", maker, header)
		}
	}
}

func TestNoAnswerIsTakenFromAnSGLangThatAProxyHidesFromEveryList(t *testing.T) {
	s := newProxy(t, func(r *http.Request) pod {
		if r.Method == http.MethodPost {
			return pod{"sglang", "small", "/b"}
		}
		return pod{"sglang", "large", "/a"}
	})
	s.engine.Survey(t.Context())
	who, _ := whoAnswers(t, s.first(t))
	knownbug.Expect(t, "WA5", func(t knownbug.T) { require.NotEqual(t, "small", who) })
}
