package membership

import "github.com/ebbgate/ebbgate/internal/core/plan"

// Each plan says how far the wait for the last old router's answers has come, so that an election does not begin it again.

// electionS bounds the time with no leader over which that count is trusted.
const electionS = 10.0

// NoOldRouterS is for the next plan.
func (t *Tracker) NoOldRouterS(nowS float64) float64 {
	if nowS-t.oldRouterAtS > KeysHeldS+electionS {
		return 0
	}
	return nowS - t.oldRouterAtS
}

// ResumeHold takes that count from the last plan, unless an old router may still have been running then. Call it before Hear.
func (t *Tracker) ResumeHold(last plan.Held) {
	if last.Plan == nil || last.Plan.NoOldRouterS < LiveS {
		return
	}
	if unledS := t.sinceS - last.MadeAtS + float64(last.Version().Interim)*plan.PeriodS; unledS < electionS {
		t.oldRouterAtS = min(last.MadeAtS, t.sinceS) - last.Plan.NoOldRouterS
	}
}
