package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// cohorts describes the Cohort lane.
type cohorts struct {
	// filling instances collect a cohort, and instances counts them with those that are still finishing one.
	filling   int
	instances float64
	// size is a cohort's on an instance of the pool's mean speed, and late how many still arrive once it is closed.
	size, late float64
}

// cohortsFor sizes the lane so that a cohort adds slowerS to each token. It is empty if the load is too thin.
func cohortsFor(p *forecast.Pool, load forecast.Load, slowerS float64) (c cohorts) {
	const (
		// prefillShare is the most of the time for collecting a cohort that its prompts may take.
		prefillShare = 0.55
		// A cohort's last answer is about lastFactor times as long as its mean one.
		lastFactor = 2
	)
	if load.Tokens < 1 || slowerS <= 0 {
		return c
	}
	room := p.RoomAt(p.PackedS())
	workS := load.WorkS(&p.Profile) + plan.CohortPrefillWeight*load.PrefillS(&p.Profile)
	mostRunning := min(room.Running, room.KVTokens*load.Tokens/load.KVReads)
	c.size = numeric.Clamp(slowerS*load.Tokens/workS, 1, mostRunning)
	windowS := max(plan.CohortWindowS, c.size*load.PrefillS(&p.Profile)/load.Requests/prefillShare)
	perS := load.Requests / c.size
	if perS*forecast.DeadlineS < 1 { // one would take so long to fill that its members would not end together
		return cohorts{}
	}
	c.filling = int(math.Ceil(perS * windowS))
	c.late = vacancyS * load.Requests / float64(c.filling)
	c.instances = perS * (windowS + load.Tokens/load.Requests*(lastFactor*p.Profile.DecodeS(0)+slowerS))
	return c
}
