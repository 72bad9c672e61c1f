package score

import (
	"math"

	"gonum.org/v1/gonum/stat"
)

// The methods here judge a run against another on the same traffic. Each adds
// what it finds to the report, and returns whether the rule held.

const (
	releaseOverShare = 0.01
	// backlogOverShare is what work that has waited may add, once the ramp has ended.
	backlogOverShare = 0.03
	// releaseTailS is the time after the ramp in which a rebound would still show.
	releaseTailS = 30
	// Cooling lags, so up to a fifth of a cut is left when the ramp has ended.
	releasedLeftShare = 0.25
	// A quarter of the way up a straight ramp, three quarters of the cut is left.
	rampLeftShare = 0.4
)

// CompareRelease checks each release against the same traffic with no command:
// it is a ramp, it ends, and it is never 1% above. After the ramp a backlog may add 3%, for as long as it lasts.
func (r *Report) CompareRelease(uncut *Report) bool {
	held := true
	for i := range r.Commands {
		command := &r.Commands[i]
		untilS := min(max(command.EndS+command.ReleaseS, r.Requests.LastWaitEndS)+releaseTailS, float64(min(len(r.PowerKW), len(uncut.PowerKW))))
		if i+1 < len(r.Commands) {
			untilS = min(untilS, r.Commands[i+1].AtS)
		}
		from, until := int(command.EndS), int(untilS)
		if from < until {
			held = r.checkRelease(command, r.PowerKW[from:until], uncut.PowerKW[from:until]) && held
		}
	}
	return held
}

func (r *Report) checkRelease(command *Command, powerKW, uncutKW []float64) bool {
	overShare, rebounded := math.Inf(-1), false
	for i := range powerKW {
		allowedShare := releaseOverShare
		if float64(i) >= command.ReleaseS && r.Requests.LastWaitEndS >= command.EndS {
			allowedShare = backlogOverShare
		}
		share := powerKW[i]/uncutKW[i] - 1
		overShare, rebounded = max(overShare, share), rebounded || share > allowedShare
	}
	command.ReleaseOverShare = &overShare

	const spanS = 3
	leftKW := func(afterS float64) float64 { // NaN, which fails no test, past the run's end
		from := int(afterS)
		if from+spanS > len(powerKW) {
			return math.NaN()
		}
		return stat.Mean(uncutKW[from:from+spanS], nil) - stat.Mean(powerKW[from:from+spanS], nil)
	}
	startKW := leftKW(0)
	earlyKW := leftKW(command.ReleaseS / 4)
	endKW := leftKW(command.ReleaseS + releaseTailS/2)
	noise := noiseKW(&r.Run)
	switch {
	case rebounded:
		r.miss(BadRelease, "command %s: power rebounded to %.2f%% above the run with no command", command.ID, 100*overShare)
	case earlyKW < rampLeftShare*startKW-noise:
		r.miss(BadRelease, "command %s: only %.0f of %.0f kW was left a quarter of the way up the ramp", command.ID, earlyKW, startKW)
	case endKW > releasedLeftShare*startKW+noise:
		r.miss(BadRelease, "command %s: %.0f of %.0f kW was still cut after the ramp", command.ID, endKW, startKW)
	default:
		return true
	}
	return false
}

// CompareFloor notes, beside the first command, its result when nothing is admitted after it.
func (r *Report) CompareFloor(floor *Report) {
	if len(r.Commands) > 0 && len(floor.Commands) > 0 {
		r.Commands[0].Floor = &Floor{T90S: floor.Commands[0].T90S, At10KW: floor.Commands[0].At10KW}
	}
}

// CompareReadiness notes the power kept on only for readiness, given a run that keeps none on.
func (r *Report) CompareReadiness(unready *Report) {
	r.ReadinessKW = new(r.Normal.TrueKW - unready.Normal.TrueKW)
}

// CompareDepth checks that a lasting shortfall is 90% of the deepest cut that
// any rival held without refusing, losing or delaying a request.
func (r *Report) CompareDepth(rivals ...*Report) bool {
	held := true
	for i, command := range r.Commands {
		for _, rival := range rivals {
			served := rival.Requests.Completed == rival.Requests.Sent && rival.Requests.Late+rival.Requests.Misrouted == 0
			if !served || i >= len(rival.Commands) {
				continue
			}
			if deepestKW := min(rival.Commands[i].MeanKW, command.CutKW); command.MeanKW < reachedShare*deepestKW {
				held = false
				r.miss(ShallowCut, "command %s held %.0f kW, but policy %q held %.0f", command.ID, command.MeanKW, rival.Run.Policy, deepestKW)
			}
		}
	}
	return held
}
