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
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestACanaryGetsItsWeight(t *testing.T) {
	const conversations, weight = 1000, 0.1
	cluster := startCluster(t, laxTargets, oneController, func(o *local.Options) { o.Fleet.Large, o.Fleet.Machines = 9, 3 },
		editSite(func(site *config.Config) {
			for name, gate := range site.Gates {
				for i := range gate.Engines {
					gate.Engines[i].Revision = map[bool]string{false: "v1", true: "v2"}[name == "gate-0"]
				}
			}
		}))
	operator := operatorOf(cluster, cluster.Controllers...)
	await := func(what string, holds func(api.Status) bool) {
		require.Eventually(t, func() bool {
			status, err := operator.Status(t.Context())
			return err == nil && holds(status)
		}, patience, poll, what)
	}
	// ask sends a turn of a conversation, and returns the label of its reply's revision.
	ask := func(conversation, turn int, options ...option.RequestOption) string {
		params := question("large", fmt.Sprint("question ", conversation))
		for range turn {
			params.Messages = append(params.Messages, openai.AssistantMessage("yes"), openai.UserMessage("go on"))
		}
		var response *http.Response
		client := officialClient(cluster.Routers[turn%2].URL, cluster.APIKey, option.WithMaxRetries(8))
		_, err := streamWhole(t.Context(), client, params, nil, append(options, simTokens(2), option.WithResponseInto(&response))...)
		if !assert.NoError(t, err) {
			return ""
		}
		label, _, _ := strings.Cut(response.Header.Get(chat.HeaderRevision), "@")
		return label
	}
	// drawn lists the conversations whose turn the canary answers.
	drawn := func(turn, count int) (onCanary []int) {
		var asking errgroup.Group
		asking.SetLimit(8)
		labels := make([]string, count)
		for i := range labels {
			asking.Go(func() error {
				// Where gates are short of CPU, a request that they refuse can land on the canary. It seldom does so twice.
				if labels[i] = ask(i, turn); labels[i] != "v1" {
					labels[i] = ask(i, turn)
				}
				return nil
			})
		}
		require.NoError(t, asking.Wait())
		for i, label := range labels {
			if label != "v1" {
				require.Equal(t, "v2", label)
				onCanary = append(onCanary, i)
			}
		}
		return onCanary
	}
	await("every engine takes work", func(s api.Status) bool { return len(s.Pools) > 0 && s.Pools[0].Open+s.Pools[0].Idle == 9 })
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	site.Canaries = map[fleet.Pool]map[string]float64{fleet.Large: {"v2": weight}}
	require.NoError(t, site.Write(cluster.ConfigPath, "Changed."))
	await("the leader has the weight", func(s api.Status) bool { return len(s.Canaries) == 1 && len(s.ConfigDiffers) == 0 })
	drawn(0, 100) // while the plan reaches the routers

	before := drawn(0, conversations)
	require.InEpsilon(t, weight*conversations, len(before), 0.2)
	for range 2 {
		assert.Equal(t, "v2", ask(before[0], 0, option.WithHeader(chat.HeaderIdempotencyKey, "job")), "a repeat names it too")
	}

	_, err = operator.Curtail(t.Context(), commands.Request{ID: "deepest", CutKW: new(20.0), ForS: 600})
	require.NoError(t, err)
	await("the cut begins", func(s api.Status) bool { return s.CommandID != "" })
	during := drawn(1, conversations)
	assert.InEpsilon(t, weight*conversations, len(during), 0.2)
	t.Logf("the canary had %d conversations before the cut, and %d in it", len(before), len(during))

	cluster.Gates()[0].Kill()
	assert.Empty(t, drawn(2, 100))
	await("status says that the weight is not kept", func(s api.Status) bool {
		return strings.Contains(fmt.Sprint(s.Warnings), "its weight of 10.0% cannot be kept: it has no instance")
	})
}
