//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func withSimArgs(args ...string) func(*local.Options) {
	return func(o *local.Options) { o.SimArgs = func(int) []string { return args } }
}

func TestEnginesThatDoNotDoAsTheyShow(t *testing.T) {
	adapter := editSite(func(site *config.Config) {
		small := site.Classes["small"]
		small.Adapters = []string{"sql"}
		site.Classes["small"] = small
	})
	site := startTappedSite(t, laxTargets, adapter, withSimArgs("--new-turn", "--adapters=sql", "--adapters-after-model"))
	thinks := option.WithJSONSet("sim_reasoning_tokens", 5)
	inText := runScript{stop: stopByReset, after: 9}

	t.Run("a new turn that says the same is joined on", func(t *testing.T) {
		whole, err := streamWhole(t.Context(), site.client, site.ask(t, inText), nil, thinks, simTokens(40))
		require.NoError(t, err)
		assert.Equal(t, simText("S", "twelve bytes", 40), whole.Choices[0].Message.Content)
		runs := site.tap.runs(t.Name())
		require.Len(t, runs, 2)
		assert.NotContains(t, runs[1], "continue_final_message")
	})
	t.Run("one that says something else is an error", func(t *testing.T) {
		_, err := streamWhole(t.Context(), site.client, site.ask(t, inText), nil, thinks, simTokens(40), option.WithJSONSet("sim_sampled", true))
		assert.ErrorContains(t, err, "cannot continue an answer")
	})
	t.Run("an adapter is asked for by the name that is heeded", func(t *testing.T) {
		whole, err := site.client.New(t.Context(), question("sql", "twelve bytes"), simTokens(3))
		require.NoError(t, err)
		assert.Equal(t, simText("A", "twelve bytes", 3), whole.Choices[0].Message.Content)
		assert.Equal(t, "sql", whole.Model)
	})
	t.Run("a client cannot choose one behind the router's back", func(t *testing.T) {
		_, err := site.client.New(t.Context(), question("small", "hi"), option.WithJSONSet("lora_path", "sql"))
		assert.Equal(t, "lora_path", requireStatus(t, err, http.StatusBadRequest).Param)
	})
	t.Run("a 400 in mid-answer runs only once more", func(t *testing.T) {
		params := site.ask(t)
		params.MaxTokens = openai.Int(100)
		_, err := streamWhole(t.Context(), site.client, params, nil,
			option.WithJSONSet("sim_error_status", 400), option.WithJSONSet("sim_error_after_tokens", 2))
		require.ErrorContains(t, err, "sim_error_status")
		assert.Len(t, site.tap.runs(t.Name()), 2)
	})
}

func TestAnEngineThatResetsKeptConnectionsFailsNothing(t *testing.T) {
	cluster := startCluster(t, laxTargets, oneController, withSimArgs("--reset-connections"))
	for n := range 60 {
		body := strings.Replace(chatBody("large", 2), "hello", fmt.Sprint(n), 1)
		code, reply := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, body)
		require.Equal(t, http.StatusOK, code, reply)
		require.Len(t, strings.Fields(gjson.Get(reply, "choices.0.message.content").Str), 2)
	}
	assert.Zero(t, gateRuns(t, cluster, fleet.CauseErrored)+gateRuns(t, cluster, fleet.CauseEngineFailed))
}
