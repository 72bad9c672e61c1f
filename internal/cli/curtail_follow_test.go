package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestAStatusThatKnowsNoCommandDeliversNone(t *testing.T) {
	cut := command.Command{Request: command.Request{ID: "a", CutKW: new(10.0)}, Outcome: command.Active, Start: time.Now(), ClockScale: 100}
	cut.Baseline.KW = 50
	var polls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = cut
		if r.URL.Path == "/v1/status" {
			status := planner.Status{State: planner.Normal, PowerKW: 50} // a new leader's first, with no baseline yet
			if polls.Add(1) > 1 {
				status = planner.Status{State: planner.Short, CommandID: "a", PowerKW: 50, BaselineKW: 50, TargetKW: 10}
			}
			reply = api.Status{Status: status, At: time.Now()}
		}
		assert.NoError(t, json.NewEncoder(w).Encode(reply))
	}))
	defer server.Close()
	result := curtailResult{Command: cut}
	assert.Error(t, result.follow(t.Context(), api.NewClient([]string{server.URL}, "", nil), io.Discard))
	assert.Equal(t, "shortfall", result.Result)
}

func TestACutSharesTheCorrectionOfTheCeilingWhoseBaselineItKeeps(t *testing.T) {
	var status api.Status
	status.Command = &command.Command{Baseline: command.Frozen{KW: 58}}
	status.BaselineKW, status.DeliveredKW = 48, 4
	for baselineKW, deliveredKW := range map[float64]float64{58: 4, 46: 2} {
		cut := command.Command{Request: command.Request{CutKW: new(9.0)}, Baseline: command.Frozen{KW: baselineKW}}
		assert.InDelta(t, deliveredKW, restated(status, cut).DeliveredKW, 1e-9)
	}
}
