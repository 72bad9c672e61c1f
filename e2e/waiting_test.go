//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/resume"
)

// waitingClasses adds a class whose requests may wait for an hour, and one whose requests may for two seconds.
var waitingClasses = editSite(func(site *config.Config) {
	class := site.Classes["large"]
	class.Pools = []fleet.Pool{fleet.Large}
	for name, mayWaitS := range map[string]float64{"jobs": 3600, "hasty": 2} {
		class.MayWaitS = mayWaitS
		site.Classes[name] = class
	}
})

func TestJobsWaitOutACutAndTheLossOfTheirRouters(t *testing.T) {
	cluster := startCluster(t, oneController, laxTargets, waitingClasses, func(options *local.Options) { options.Fleet.Routers = 3 })
	control := cluster.Controllers[0].URL
	// No work could run under this ceiling, which is below the site's idle power.
	code, reply := call(t, http.MethodPost, control+"/v1/curtailments", cluster.OperatorToken, `{"id":"dark","limit_kw":1,"for_s":3600,"release_s":1}`)
	require.Equal(t, http.StatusCreated, code, reply)

	chat := cluster.Routers[2].URL + "/v1/chat/completions"
	require.Eventually(t, func() bool {
		code, reply = callOnce(t, http.MethodPost, chat, cluster.APIKey, chatBody("hasty", 2))
		return code == http.StatusTooManyRequests
	}, patience, poll)
	assert.Contains(t, reply, "may_wait_s")
	code, reply = call(t, http.MethodPost, chat, cluster.APIKey, chatBody("large", 2))
	assert.Equal(t, http.StatusOK, code, "power is no reason to refuse what cannot wait: %s", reply)

	const jobs, tokens = 12, 5
	transport, err := resume.New(resume.Config{Routers: []string{cluster.Routers[0].URL, cluster.Routers[1].URL, cluster.Routers[2].URL}})
	require.NoError(t, err)
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey, option.WithHTTPClient(&http.Client{Transport: transport}), option.WithMaxRetries(0))
	results := make(chan error, jobs)
	for job := range jobs {
		go func() {
			text := fmt.Sprint("job ", job)
			answer, err := streamWhole(t.Context(), client, question("jobs", text), nil, simTokens(tokens), option.WithJSONSet("max_tokens", tokens+1))
			if err == nil && answer.Choices[0].Message.Content != simText("L", text, tokens) {
				err = fmt.Errorf("%s got %q", text, answer.Choices[0].Message.Content)
			}
			results <- err
		}()
	}
	awaitBacklog := func(requests int64) {
		require.Eventually(t, func() bool {
			_, status := call(t, http.MethodGet, control+"/v1/status", cluster.OperatorToken, "")
			return gjson.Get(status, "backlog.requests").Int() == requests
		}, patience, poll)
	}
	awaitBacklog(jobs)
	cluster.Routers[0].Kill()
	cluster.Routers[1].Terminate()
	require.Eventually(t, func() bool {
		page, _ := cluster.Routers[2].Get(t.Context(), "/metrics")
		return strings.Contains(page, fmt.Sprintf("\nebbgate_router_waiting_requests %d\n", jobs))
	}, patience, poll)
	awaitBacklog(jobs)
	assert.Empty(t, results)

	code, reply = call(t, http.MethodDelete, control+"/v1/curtailments/dark", cluster.OperatorToken, "")
	require.Equal(t, http.StatusOK, code, reply)
	for range jobs {
		require.NoError(t, <-results)
	}
	awaitBacklog(0)
}
