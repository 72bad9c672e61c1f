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

// suspectOldRouter keeps the hold from running out while most gates are unheard. An old router may be cut off with them, and go on
// answering keys. Those gates stay in the roster for slowDropS, or the rest would soon pass for most.
func (t *Tracker) suspectOldRouter(nowS float64, heardGates int) {
	if t.record.KeysHeld && 2*heardGates < len(t.record.Gates) && nowS-t.sinceS > LiveS {
		t.oldRouterAtS, t.heardFewAtS = nowS, nowS
	}
}
