package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/trial"
)

// Long contexts that are likely to return are kept on instances of their own, the keepers. No other traffic pushes them out
// there, and no cut closes one, so a cut causes no prefill.

const (
	// keeperFill is the share of a keeper's KV memory that holds contexts worth keeping. They do not pack evenly.
	keeperFill = 0.85
	// keeperWork is the most of a keeper's time that its prompts and its contexts' reading should take.
	keeperWork = 0.35
	// Other traffic is left at least restShare of the instances that its share of the pool's work would give it.
	// That rises to all of them as work goes from calmUse to busyUse of the pool's time, since a busy pool has none to set aside.
	restShare, calmUse, busyUse = 0.9, 0.2, 0.45
	// Guests' contexts raise that bound by at most mostGuestShare of all.
	mostGuestShare = 0.4
	// The count follows its need over keeperS, and falls only once it is spareShare too high: each keeper let go costs its contexts.
	keeperS, spareShare = 20.0, 0.15
	// A keeper is replaced only by an instance that has incumbentWorth more of its memory in recent use.
	incumbentWorth = 0.35
	// One that is a tenth faster is worth a tenth of speedWorth more: the longest waits for a first token are keepers' prefills.
	speedWorth = 9
	// drawS is how long the keepers' power and the pool's work are averaged over.
	drawS = 30.0
	// listedKeepers are enough for a request that several refuse.
	listedKeepers = 12
	// Keepers are ranked by the share of their memory that is in recent use. A full load adds loadWorth to that,
	// since a new context would wait and make others wait. Being at work takes off busyWorth, since nothing then wakes.
	loadWorth, busyWorth = 0.5, 0.09
)

// keepsSlowKeepers counts a keeper that holds contexts as fast, so that a stall which passes for slowness does not cost it its role.
var keepsSlowKeepers = trial.On("INCUMBENT")

// keepers is a pool's choice of them.
type keepers struct {
	// chosen are ranked for a new context.
	chosen []*instance
	// found is what note has seen of the usable instances since the last choice.
	found struct {
		// hot are the keepers, and the others that have contexts in recent use.
		hot        []*instance
		keepers    int
		keptTokens float64
	}
	// need is how many the contexts call for.
	need float64
	// capped is set while the other traffic cannot spare that many.
	capped bool
	// guestShare of the contexts are other sites'. Their leases have room for keepers of their own, so they push out none of this site's.
	// comingShare is their share of the latest turns. That many more keepers are kept, since guests come all at once and cold.
	guestShare, comingShare float64
	// restGuestShare of the other work is guests'. It leaves the keepers' bound as it was, since guests get only the room that is to spare.
	restGuestShare float64
	// kept and rest are the recent requests with and without such a context.
	kept, rest contextWork
	aside      aside
}

// contextWork has fading sums over started requests. kvReads counts each prompt once for each token of its answer.
type contextWork struct{ answerTokens, kvReads, prefillTokens float64 }

func (w *contextWork) fade(keep float64) {
	*w = contextWork{keep * w.answerTokens, keep * w.kvReads, keep * w.prefillTokens}
}

// workS is the time that they add to steps.
func (w *contextWork) workS(profile *model.Profile) float64 {
	return profile.PrefillS(w.prefillTokens) + profile.ReadKVS(w.kvReads) + profile.DecodeS(w.answerTokens) - profile.DecodeS(0)
}

// learn takes the report of any of the pool's instances.
func (k *keepers) learn(state *report.Instance) {
	for at, started := range state.Started {
		work := &k.rest
		if started.Kept {
			work = &k.kept
		}
		work.answerTokens += float64(state.StartedSequences.Of(at)) * float64(started.Answer.Tokens)
		work.kvReads += float64(started.Answer.Tokens) * float64(started.PromptTokens)
		work.prefillTokens += float64(started.PromptTokens - min(started.CachedTokens, started.PromptTokens))
	}
}

// note takes each usable instance as it is found. A pass of its own over a large pool would wait for memory again.
func (k *keepers) note(i *instance) {
	k.found.keptTokens += float64(i.keptTokens)
	if i.Role == plan.Keeper {
		k.found.keepers++
	}
	if i.Role == plan.Keeper || i.hotTokens > 0 {
		k.found.hot = append(k.found.hot, i)
	}
}

// wanted is how many of so many usable instances should be keepers.
func (k *keepers) wanted(profile *model.Profile, usable []*instance) float64 {
	keptTokens := k.found.keptTokens
	k.capped = false
	if keptTokens == 0 {
		return 0
	}
	keptS, restS := k.kept.workS(profile), (1-k.restGuestShare)*k.rest.workS(profile)
	count := max(keptTokens/(keeperFill*float64(profile.KVTokens)), keptS/drawS/keeperWork) * (1 + min(k.comingShare, mostGuestShare))
	if restS > 0 {
		use := (restS + keptS) / drawS / float64(max(len(usable), 1))
		left := numeric.Between(restShare, 1, numeric.Clamp((use-calmUse)/(busyUse-calmUse), 0, 1))
		most := math.Floor(float64(len(usable)) * (1 - left*restS/(restS+keptS)) / (1 - min(max(k.guestShare, k.comingShare), mostGuestShare)))
		count, k.capped = min(count, most), count > most
	}
	return count
}

// choose gives the role to the instances with the hottest contexts. So a new leader, or a machine that was silent for a moment, keeps them.
func (k *keepers) choose(usable []*instance, commanded bool) (count int) {
	present, order := k.found.keepers, k.found.hot
	k.found.hot, k.found.keepers, k.found.keptTokens = nil, 0, 0
	count = min(max(present, int(math.Round(k.need))), int(math.Round(k.need*(1+spareShare))), len(usable)-1)
	lacking := count - len(order)
	if count > 0 && !commanded { // one is tried against them even if none is lacking, but not while its misses would cost a cut
		lacking = max(lacking, 1)
	}
	if lacking > 0 {
		order = append(order, fastest(usable, lacking)...)
	}
	worth := func(i *instance) float64 {
		return i.hotShare() + incumbentWorth*boolShare(i.Role == plan.Keeper) - speedWorth*i.keeperPace()
	}
	slices.SortStableFunc(order, func(a, b *instance) int { return cmp.Compare(worth(b), worth(a)) })
	for rank, i := range order {
		if rank < count {
			i.Role = plan.Keeper
		} else if i.Role == plan.Keeper {
			i.Role = plan.Closed
		}
	}
	return count
}

// fastest returns the best new keepers among the instances that hold no context.
func fastest(usable []*instance, count int) []*instance {
	others := slices.DeleteFunc(slices.Clone(usable), func(i *instance) bool {
		return i.Role == plan.Keeper || i.hotTokens > 0 || i.Foreign > 0
	})
	byPace := func(a, b *instance) int { return cmp.Compare(a.keeperPace(), b.keeperPace()) }
	if count == 1 && len(others) > 0 { // nearly every plan
		return []*instance{slices.MinFunc(others, byPace)}
	}
	slices.SortStableFunc(others, byPace)
	return others[:min(len(others), count)]
}

// keeperPace is an instance's slowdown. A packed one counts as slower than any other, since its answers would stay for minutes.
// So does one whose feed has no power for it.
func (i *instance) keeperPace() float64 {
	if keepsSlowKeepers && i.Role == plan.Keeper && i.hotTokens > 0 {
		return min(i.pool.usualSlowdown(&i.Instance), 0.96*i.pool.Slowdown)
	}
	return i.pool.usualSlowdown(&i.Instance) + boolShare(i.Role == plan.Open || i.Role == plan.Heavy || i.Role == plan.Capped)
}

func (i *instance) hotShare() float64 {
	return float64(i.hotTokens) / float64(i.Hardware.Profile.KVTokens)
}

// takeKeepers chooses them, and removes them from the usable instances. It returns those that are lent.
func (p *pool) takeKeepers(nowS, elapsedS float64, commanded bool) []*instance {
	k := p.keepers
	keep := numeric.Fade(elapsedS, drawS)
	k.kept.fade(keep)
	k.rest.fade(keep)
	wanted := k.wanted(&p.Typical, p.usable)
	numeric.Approach(&k.need, wanted, elapsedS, keeperS)
	k.need = max(k.need, wanted/(1+spareShare))
	count := k.choose(p.usable, commanded)

	k.chosen = k.chosen[:0]
	p.usable = slices.DeleteFunc(p.usable, func(i *instance) bool {
		if len(k.chosen) >= count || i.Role != plan.Keeper {
			return false
		}
		k.chosen = append(k.chosen, i)
		return true
	})
	slices.SortStableFunc(k.chosen, func(a, b *instance) int { return cmp.Compare(a.newContextCost(), b.newContextCost()) })
	p.setAside(nowS, elapsedS)
	return k.lend()
}

func (i *instance) newContextCost() float64 {
	return i.hotShare() + loadWorth*float64(i.Load)/float64(plan.FullLoad) - busyWorth*boolShare(!i.free())
}

// list has the first keepers for a new context.
func (k *keepers) list() []plan.Slot {
	var slots []plan.Slot
	for _, i := range k.chosen[:min(len(k.chosen), listedKeepers)] {
		slots = append(slots, i.Slot)
	}
	return slots
}

func boolShare(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
