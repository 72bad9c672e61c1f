//go:build long

package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestACommandsTimelineOutlivesItsLeader(t *testing.T) {
	cluster := startCluster(t)
	leader, _ := settledLeader(t, cluster)
	operator := operatorOf(cluster, cluster.Controllers...)
	_, err := operator.Curtail(t.Context(), hourLongCut("a"))
	require.NoError(t, err)
	everywhere := func(d timeline.Delivery) bool {
		return d.Gates.Done == len(cluster.Machines) && d.Routers.Done == len(cluster.Routers)
	}
	var got *timeline.Timeline
	await := func(done func() bool) {
		require.Eventually(t, func() bool {
			got, err = operator.Timeline(t.Context(), "a")
			return err == nil && got != nil && done()
		}, patience, poll)
	}
	await(func() bool { return everywhere(got.Delivery) })
	require.NotNil(t, got.DurableS)
	assert.IsNonDecreasing(t, []float64{0, *got.DurableS, got.PlannedS, *got.AcknowledgedS})
	assert.IsNonDecreasing(t, []float64{got.PlannedS, *got.Gates.HalfS, *got.Gates.AllS})

	leader.Terminate()
	await(func() bool { return len(got.Takeovers) > 0 && everywhere(got.Takeovers[len(got.Takeovers)-1].Delivery) })
	assert.Equal(t, leader.Name, got.Leader)
	output, code := ebbgate(t, "report", "a", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	assert.Regexp(t, `(?s)Timeline .*Takeover.*Gates +2 of 2 reported the plan: half after `, output)
}

// keepBusy runs answers that outlast the test, on every large instance. Their ids begin with essay.
func keepBusy(t *testing.T, cluster *local.Cluster) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	body := `{"model": "large", "stream": true, "sim_output_tokens": 20000, "messages": [{"role": "user", "content": "essay %d"}]}`
	for i := range 8 {
		running.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(poll) {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions",
					strings.NewReader(fmt.Sprintf(body, i)))
				request.Header = http.Header{"Authorization": {"Bearer " + cluster.APIKey}, "X-Request-Id": {fmt.Sprint("essay-", i)}}
				if response, err := sendRequest(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}
		})
	}
}

func TestASlowCutIsExplainedThroughAChangeOfLeader(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, editSite(func(site *config.Config) { site.Placement = config.Spread }))
	leader, _ := settledLeader(t, cluster)
	operator, slow := operatorOf(cluster, cluster.Controllers...), cluster.Machines[1]
	keepBusy(t, cluster)
	b := openTab(t, cluster, leader.URL+"/#token="+cluster.OperatorToken)
	require.Eventually(t, func() bool {
		list, err := operator.Machines(t.Context())
		return err == nil && list.Machines[0].Answers > 0 && list.Machines[1].Answers > 0 && list.Machines[0].Answers+list.Machines[1].Answers == 8
	}, patience, poll)
	code, reply := call(t, http.MethodPost, slow.Sim.URL+"/fault", "", `{"kind": "slow", "factor": 1.8}`)
	require.Less(t, code, http.StatusMultipleChoices, reply)
	b.sees("#slow", slow.Gate.Name+` is slow\s+\d\.\d× the step time`)
	b.sees("#map", "Slow: large/")
	assert.Regexp(t, `\nSlow +`+slow.Gate.Name+": the steps of", operate(t, cluster, "status")+operate(t, cluster, "machines"))

	operate(t, cluster, "curtail", "1MW", "--for", "1h", "--id", "deep", "--no-wait")
	b.click(`[data-id="deep"] .timeline`)
	b.sees("#timeline-body", `(?s)Durable.*Planned by `+leader.Name+`.*On the gates\s+2 of 2.*Still busy.*client.*essay-\d`)
	leader.Kill()
	b.sees("#timeline-body", `(?s)Planned by `+leader.Name+`.*took over.*What held it back.*the key client.*Still busy.*tokens in .*essay-\d`)
	b.capture("timeline")

	got, err := operator.Timeline(t.Context(), "deep")
	require.NoError(t, err)
	assert.True(t, slices.ContainsFunc(got.HeldBy, func(share timeline.Share) bool { return share.APIKey == "client" }), got.HeldBy)
	assert.Regexp(t, `Held by +the machine `+slow.Gate.Name+`: its steps, \d\.\d times`, operate(t, cluster, "report", "deep"))
	assert.Regexp(t, `(?s)Still busy +large/\d on gate-\d, after .* of the key client, \d+ tokens in .*request essay-\d.*Held by +the key client`,
		operate(t, cluster, "report", "deep"))
}
