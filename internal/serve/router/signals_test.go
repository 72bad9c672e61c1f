package router_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// tellingTable is what a leader learns if a key's requests with some traits get long answers, and its plain ones short.
func tellingTable(telling *estimate.Traits, promptTokens int) (table *estimate.Table) {
	var learner estimate.Learner
	plain := &estimate.Traits{Key: telling.Key, MaxTokens: telling.MaxTokens, Effort: telling.Effort}
	for range 600 {
		for _, traits := range []*estimate.Traits{plain, plain, telling} {
			growth := estimate.Growth{Lineage: table.Predict("large", traits, promptTokens).Lineage, ToTokens: 10}
			if traits == telling {
				growth.ToTokens = 1000
			}
			learner.End(&growth)
		}
		table = learner.Table(1, []float32{500}, func(estimate.Known) {})
	}
	return table
}

func TestEveryAPIsSignalsChooseTheKindThatTheGateReports(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const messages = `"messages":[{"role":"user","content":"hi"}]`
		ann := xxhash.Sum64String("ann")
		user, cacheKey, hinted := estimate.Traits{UserHash: ann}, estimate.Traits{CacheKeyHash: ann}, estimate.Traits{HintTokens: 900}
		s := newSite(t, layout{machines: 1, routers: 1})
		for _, test := range []struct {
			path, fields string
			traits       estimate.Traits
		}{
			{"chat/completions", messages + `,"user":"ann","safety_identifier":"bo"`, user},
			{"chat/completions", messages + `,"safety_identifier":"ann"`, user},
			{"chat/completions", messages + `,"prompt_cache_key":"ann"`, cacheKey},
			{"chat/completions", messages, hinted},
			{"completions", `"prompt":"hi","user":"ann"`, user},
			{"responses", `"input":"hi","user":"ann"`, user},
			{"responses", `"input":"hi","safety_identifier":"ann"`, user},
			{"responses", `"input":"hi","prompt_cache_key":"ann"`, cacheKey},
			{"responses", `"input":"hi"`, hinted},
			{"messages", messages + `,"metadata":{"user_id":"ann"}`, user},
			{"messages", messages, hinted},
		} {
			test.traits.Key, test.traits.MaxTokens = s.keys[0].Name, 16
			if test.path == "messages" { // there a model thinks only if it is asked to
				test.traits.Effort = uint8(chat.EffortNone)
			}
			table := tellingTable(&test.traits, 1)
			want := table.Predict("large", &test.traits, 1)
			require.Zero(t, want.Profile.Curve.Drop(estimate.PointOf(100), false), "the signal has no kind of its own")
			s.routers[0].feed.change(func(view *feed.View) { view.Kinds = table })

			limit := `"max_tokens":16,`
			if test.path == "responses" {
				limit = `"max_output_tokens":16,`
			}
			body := `{"model":"large",` + limit + test.fields + "}"
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+"/v1/"+test.path, strings.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+s.secrets[0])
			if test.traits.HintTokens > 0 {
				request.Header.Set(chat.HeaderExpectedTokens, "900")
			}
			response, err := s.client.Do(request)
			require.NoError(t, err)
			answer, _ := io.ReadAll(response.Body)
			response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", body, answer)

			var reported estimate.Lineage
			s.await("the gate to report the answer", func() bool {
				for _, finished := range s.machines[0].gate.Report(s.clock.NowS())[0].Finished {
					reported = finished.Growth.Lineage
				}
				return reported[0] != 0
			})
			assert.Equal(t, want.Lineage[0], reported[0], "%s %s", test.path, body)
		}
	})
}

func TestABadHintIsRejectedBeforeAnyWork(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 1})
		for _, hint := range []string{"long", "-1", "1.5", "2147483648"} {
			request := s.request(ask{})
			request.Header.Set(chat.HeaderExpectedTokens, hint)
			got := new(reply).open(s.client.Do(request))
			assert.Equal(t, http.StatusBadRequest, got.StatusCode)
			assert.ErrorContains(t, got.failure, chat.HeaderExpectedTokens)
		}
		assert.Zero(t, s.runs.Load())
	})
}
