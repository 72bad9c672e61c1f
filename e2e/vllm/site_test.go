//go:build long

package vllm_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// await bounds the wait for something that should take seconds. It is no speed limit.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	begun := time.Now()
	for !done() {
		require.Less(t, time.Since(begun), 5*time.Minute, "waiting for %s", what)
		time.Sleep(200 * time.Millisecond)
	}
	t.Logf("waited %.1f s for %s", time.Since(begun).Seconds(), what)
}

func operatorOf(site *vllm.Site) *api.Client {
	return api.NewClient(local.URLs(site.Controllers), site.OperatorToken, nil)
}

func awaitStatus(t *testing.T, operator *api.Client, what string, done func(api.Status) bool) {
	t.Helper()
	var status api.Status
	var err error
	defer func() {
		if t.Failed() {
			t.Logf("the last status: %+v, %v", status, err)
		}
	}()
	await(t, what, func() bool {
		status, err = operator.Status(t.Context())
		return err == nil && done(status)
	})
}

func warns(status api.Status, words string) bool {
	return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, words) })
}

// movedAnswers counts the runs that ended because their engine had died.
func movedAnswers(t *testing.T, site *vllm.Site) int {
	return runsEndedBy(t, site, fleet.CauseEngineFailed)
}

func runsEndedBy(t *testing.T, site *vllm.Site, cause fleet.Cause) (runs int) {
	for _, gate := range site.Gates() {
		page, err := gate.Get(t.Context(), "/metrics")
		require.NoError(t, err)
		samples, err := promtext.Samples([]byte(page), "ebbgate_gate_runs_total")
		require.NoError(t, err)
		for _, sample := range samples {
			if sample.Labels["outcome"] == string(cause) {
				runs += int(sample.Value)
			}
		}
	}
	return runs
}
