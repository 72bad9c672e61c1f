//go:build long

package e2e_test

import (
	"testing"

	"github.com/go-rod/rod/lib/launcher"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

func TestTheDashboardShowsTheMachinesThatItsCeilingRests(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	s := startRestingSite(t)
	startSteadyLoad(t, s.Cluster, restClockScale, 0.2)
	s.awaitStatus("machines could rest", 120, func(status api.Status) bool { return len(status.Rest.CouldRest) > 0 })
	b := openTab(t, s.Cluster, s.Controllers[0].URL+"/#token="+s.OperatorToken)
	b.sees("#rests", `At rest\s+none\s+Rest could save \d`)
	b.click("#ceiling")
	b.enter("#cut", "1kW")
	b.enter("#hold", "10h")
	b.click("#review")
	b.sees("#confirm-body", "Expect a shortfall")
	b.click("#confirm")
	s.awaitStatus("a machine is off", 180, func(status api.Status) bool { return status.Rest.Count(rest.Off) > 0 })
	b.sees("#rests", `(?s)Off\s+\d\s+gate-\d.*Wake, unless renewed.*Awake in large\s+\d, reserve \d`)
	b.sees("#nodes", `Gates \d up, \d resting`)
	b.capture("rests")
}
