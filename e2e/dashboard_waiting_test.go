//go:build long

package e2e_test

import (
	"net/http"
	"testing"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/stretchr/testify/require"
)

func TestTheDashboardShowsTheBacklog(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, oneController, laxTargets, waitingClasses)
	control, router := cluster.Controllers[0].URL, cluster.Routers[0].URL
	b := openTab(t, cluster, control+"/#token="+cluster.OperatorToken)
	code, reply := call(t, http.MethodPost, control+"/v1/curtailments", cluster.OperatorToken, `{"id":"dark","limit_kw":1,"for_s":3600,"release_s":1}`)
	require.Equal(t, http.StatusCreated, code, reply)
	require.Eventually(t, func() bool {
		code, _ = callOnce(t, http.MethodPost, router+"/v1/chat/completions", cluster.APIKey, chatBody("hasty", 2))
		return code == http.StatusTooManyRequests
	}, patience, poll)
	b.sees("#requests", "Refused: waited as long as it may")

	answered := make(chan error, 1)
	go func() {
		_, err := streamWhole(t.Context(), officialClient(router, cluster.APIKey), question("jobs", "a job"), nil, simTokens(5))
		answered <- err
	}()
	b.sees("#requests", `Waiting\s*1\s*Longest wait\s*[0-9.]+\s*s\s*Held back\s*100%`)
	code, reply = call(t, http.MethodDelete, control+"/v1/curtailments/dark", cluster.OperatorToken, "")
	require.Equal(t, http.StatusOK, code, reply)
	require.NoError(t, <-answered)
}
