package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Where a pool's revisions have weights, only the heaviest that has instances enough is steered. The others are its canaries.
// Each keeps its weight's share of the pool open, in a cut too. They are set aside from the forecast, so no offer counts on them.

const (
	// A weight is kept while its revision's share is within weightTolerance of it, or within weightDeviations by chance.
	weightTolerance, weightDeviations = 0.2, 4
	// The main revision takes what the others cannot, so it must have leastMainShare of the instances that its weight would give it.
	leastMainShare = 1.0 / 3
	// Status judges a share over judgedShareS, and the forecast follows it over forecastShareS.
	judgedShareS, forecastShareS = 60.0, 10.0
	// The forecast takes a weight to be kept until about priorRequests have shown otherwise.
	priorRequests = 20
)

// revisions is a pool's record of its weights. It is nil in a pool with none.
type revisions struct {
	plan.Revisions
	// each has an entry for each weight, and bySlot the canary of each instance that is one's.
	each   []revision
	bySlot map[plan.Slot]*revision
	aside  aside
}

type revision struct {
	// usable has the instances that may take work. It stays empty for the main revision, whose instances are the pool's.
	usable []*instance
	// judged and recent are fading counts of its new requests.
	judged, recent float64
}

// RevisionStatus is what one revision with a weight is getting.
type RevisionStatus struct {
	Pool     fleet.Pool `json:"pool"`
	Revision string     `json:"revision"`
	Weight   float64    `json:"weight"`
	// Share is of the pool's requests of about the last minute.
	Share float64 `json:"share"`
	// Problem says why the weight is not kept, if it is not.
	Problem string `json:"problem,omitempty"`
}

func newRevisions(shares map[string]float64) *revisions {
	weights := fleet.NewWeights(shares)
	if weights == nil {
		return nil
	}
	return &revisions{Revisions: plan.Revisions{Weights: weights}, each: make([]revision, len(weights))}
}

// find sorts a pool's instances in a new roster.
func (r *revisions) find(name fleet.Pool, roster *plan.Roster) {
	if r == nil {
		return
	}
	slots, all := make([][]plan.Slot, len(r.each)), 0.0
	for _, member := range roster.Members {
		for index := range member.Instances {
			if spec := &member.Instances[index]; spec.Pool == name {
				at := r.Weights.Of(spec.Revision)
				slots[at], all = append(slots[at], member.FirstSlot+plan.Slot(index)), all+1
			}
		}
	}
	enough := func(at int) bool { return float64(len(slots[at])) > leastMainShare*r.Weights[at].Share*all }
	r.Main, r.bySlot = len(r.each)-1, map[plan.Slot]*revision{}
	for at := range slots {
		if enough(at) && (!enough(r.Main) || r.Weights[at].Share > r.Weights[r.Main].Share) {
			r.Main = at
		}
	}
	slots[r.Main] = nil
	for at := range slots {
		for _, slot := range slots[at] {
			r.bySlot[slot] = &r.each[at]
		}
	}
}

// isCanary reports whether an instance is set aside for a canary.
func (r *revisions) isCanary(i *instance) bool { return r != nil && r.bySlot[i.Slot] != nil }

// openInstances counts those of the canaries.
func (r *revisions) openInstances() (count int) {
	if r == nil {
		return 0
	}
	for _, own := range r.each {
		for _, i := range own.usable {
			if i.Role == plan.Open {
				count++
			}
		}
	}
	return count
}

// learn counts the new requests in an instance's report.
func (r *revisions) learn(i *instance, state *report.Instance) {
	if r == nil {
		return
	}
	own := cmp.Or(r.bySlot[i.Slot], &r.each[r.Main])
	for at := range state.Started {
		if !state.Started[at].Moved {
			own.judged, own.recent = own.judged+1, own.recent+1
		}
	}
}

// takeCanaries takes their instances from the pool's usable ones, and their share from its traffic.
func (p *pool) takeCanaries(elapsedS float64) {
	r := p.revisions
	if r == nil {
		return
	}
	requests := float64(priorRequests)
	for at := range r.each {
		own := &r.each[at]
		own.usable = own.usable[:0]
		own.judged *= numeric.Fade(elapsedS, judgedShareS)
		own.recent *= numeric.Fade(elapsedS, forecastShareS)
		requests += own.recent
	}
	p.usable = slices.DeleteFunc(p.usable, func(i *instance) bool {
		own := r.bySlot[i.Slot]
		if own != nil {
			own.usable = append(own.usable, i)
		}
		return own != nil
	})
	p.CanaryShare = 0
	for at, own := range r.each {
		if len(own.usable) > 0 {
			p.CanaryShare += (own.recent + priorRequests*r.Weights[at].Share) / requests
		}
	}
}

// setCanariesAside gives the forecast the wander of their draw.
func (p *pool) setCanariesAside(nowS, elapsedS float64) {
	if p.revisions == nil {
		return
	}
	var draws drawSums
	for _, own := range p.revisions.each {
		for _, i := range own.usable {
			if i.Role == plan.Open || i.Running() > 0 {
				draws.add(p.watts(nowS, i))
			}
		}
	}
	p.addAside(&p.revisions.aside, draws, elapsedS)
}

// canaryGroups has a side group for each of the pool's canaries. Instances that were open come first, so that conversations keep their caches.
func (p *pool) canaryGroups() (groups []sideGroup) {
	if p.revisions == nil {
		return nil
	}
	for at, own := range p.revisions.each {
		const rounding = 1e-6
		slices.SortStableFunc(own.usable, func(a, b *instance) int {
			return cmp.Compare(boolShare(b.Role == plan.Open), boolShare(a.Role == plan.Open))
		})
		groups = append(groups, sideGroup{p, own.usable, int(math.Ceil(p.revisions.Weights[at].Share*float64(len(p.all)) - rounding))})
	}
	return groups
}

// describeRevisions lists those that have a weight.
func (p *Planner) describeRevisions() (all []RevisionStatus) {
	for _, pool := range p.pools {
		r := pool.revisions
		if r == nil {
			continue
		}
		requests := 0.0
		for _, own := range r.each {
			requests += own.judged
		}
		for at, weight := range r.Weights[:len(r.Weights)-1] {
			own := &r.each[at]
			status := RevisionStatus{Pool: pool.name, Revision: weight.Name, Weight: weight.Share, Share: numeric.Ratio(own.judged, requests)}
			due := weight.Share * requests
			slack := max(weightTolerance*due, weightDeviations*math.Sqrt(max(due, 1)))
			switch {
			case weight.Share > 0 && len(own.usable) == 0 && (at != r.Main || len(pool.usable) == 0):
				status.Problem = "it has no instance that can take work"
			case own.judged < due-slack:
				status.Problem = "its instances are full or capped, or a few conversations send most requests"
			case own.judged > due+slack:
				status.Problem = "the other revisions lack room, or a few conversations send most requests"
			}
			all = append(all, status)
		}
	}
	return all
}

// Warning is empty while the weight is kept.
func (s RevisionStatus) Warning() string {
	if s.Problem == "" {
		return ""
	}
	return fmt.Sprintf("the revision %s has had %.1f%% of the pool %s lately, and its weight of %.1f%% cannot be kept: %s",
		s.Revision, 100*s.Share, s.Pool, 100*s.Weight, s.Problem)
}
