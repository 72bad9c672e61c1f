package report

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// pastSeconds covers a baseline.
	pastSeconds = int(plan.DefaultBaselineS)
	// retellS is how long a gate goes on telling its past once plans return, in case a report is lost.
	retellS = 1.0
)

// Reporter makes one gate's reports. It remembers the machine's power, so that
// a leader that follows a spell with none can still give a command its true baseline.
type Reporter struct {
	pastW               []float32
	lastS, sinceS       float64
	joules, tellsUntilS float64
	unled               *Unled
	unledUntilS         float64
	last                plan.Held
}

// Report wraps the instances' states. Call it each plan.PeriodS, whether or not a controller listens.
func (r *Reporter) Report(nowS float64, held plan.Held, instances []Instance) Gate {
	if r.lastS == 0 || nowS-r.lastS > 1 {
		*r = Reporter{lastS: nowS, sinceS: nowS}
	}
	for i := range instances {
		r.joules += float64(instances[i].ModelW) * (nowS - r.lastS)
	}
	r.lastS = nowS
	if spanS := nowS - r.sinceS; spanS > 1-plan.PeriodS/2 {
		r.pastW = slices.Insert(r.pastW[:min(len(r.pastW), pastSeconds-1)], 0, float32(r.joules/spanS))
		r.sinceS, r.joules = nowS, 0
	}

	gate := Gate{PlanVersion: held.Version(), Instances: instances}
	if held.Stale(nowS) {
		r.tellsUntilS = nowS + retellS
	}
	if nowS < r.tellsUntilS {
		gate.PastW = slices.Clone(r.pastW)
	}
	if held.Plan != nil && (nowS-held.MadeAtS > plan.OverdueS || held.Plan.Version.Interim > 0) {
		r.tell(nowS, held)
	} else if r.last.Plan != nil && held.Version().Epoch > r.last.Version().Epoch || forgetsStart(held, r.last) {
		r.tell(nowS, r.last) // A recovery or a restore, however quick, may have lost its commands or their starts.
	}
	r.last = held
	if nowS < r.unledUntilS {
		gate.Unled = r.unled
	}
	return gate
}

func (r *Reporter) tell(nowS float64, held plan.Held) {
	r.unled = &Unled{Version: held.Plan.Version, Digest: held.Plan.Digest, Marks: held.Plan.Marks, Starts: held.Started(nowS)}
	r.unled.MadeAtMS, r.unled.AgeS = held.Plan.MadeAtMS, nowS-held.MadeAtS
	r.unledUntilS = nowS + retellS
}

// forgetsStart reports whether a new leader's plan lacks a start that the last one had made, or has it later.
func forgetsStart(next, last plan.Held) bool {
	const slackS = 1.0
	if next.Version().Term == last.Version().Term {
		return false
	}
	kept := next.Started(next.MadeAtS)
	return slices.ContainsFunc(last.Started(last.MadeAtS), func(was plan.Start) bool {
		return !slices.ContainsFunc(kept, func(is plan.Start) bool { return is.CommandID == was.CommandID && is.AheadS > was.AheadS-slackS })
	})
}
