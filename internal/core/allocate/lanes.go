package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// These shares of the allowed paces are aimed for. The rest covers error in the model of spreading.
	medianUse, longUse, tailUse = 0.985, 0.965, 0.98
	// In rough traffic the worst spells set the tail of the whole, so its trim falls tailFall times faster than it rises.
	tailFall = 3
	// A pool starts from firstBend and firstOpenTrim: on the safe side, since the first answers take a while to tell.
	firstBend, firstOpenTrim = 0.6, 0.94
	// A pace counts as at most mostSlack off, so that no measurement can move a loop fast.
	mostSlack = 0.04
	// With that much slack, Bend crosses its range in bendS, and a trim moves by as much in trimS.
	bendS, trimS = 150.0, 30.0
	// A long answer shows its pace only when it ends, so the Open lane's trim takes at least trimAnswers of their times.
	trimAnswers = 3
	// The trims' bounds. The model of spreading is least sure of the tail, so the Heavy lane takes little more than it gives.
	leastTrim, mostOpenTrim, mostHeavyTrim = 0.75, 1.25, 1.1
	// BriefTokens starts on the safe side, and falls by one in briefS. It rises tailFall times as fast.
	firstBriefTokens, mostBriefTokens, briefS = 16.0, 64.0, 10.0
	// mostCalmS is the longest that the latency loops wait for slowed answers to finish.
	mostCalmS = 120.0
	// Fill would change by 1 in fillS if every instance that is meant for one request stood empty.
	fillS, leastFill, mostFill = 2.5, 1.0, 3.0
	// Lean makes up a lack of power in leanS.
	leanS, leastLean, mostLean = 10.0, -0.1, 0.3
)

// Lanes is the state of a pool's loops. Each moves one thing, at a bounded rate and within bounds.
// What it measures moves only one way with it, and follows much sooner than the loop does, so it settles.
type Lanes struct {
	// Bend, from 0 to 1, is how few requests are made fast. It falls while the median is over its allowance.
	// At 0 all lanes but the Heavy one run at about spreading's pace.
	Bend float64
	// OpenTrim and HeavyTrim scale the pace of those lanes.
	// They fall while the long answers' median, or the 99th percentile, is over its allowance. With HeavyTrim at its least, OpenTrim follows both.
	OpenTrim, HeavyTrim float64
	// BriefTokens is how many tokens' time a request may waste by running alone, at a site that saves. It rises while the 99th percentile is over its allowance.
	BriefTokens float64
	// Fill scales the requests that try to be alone. It rises while more instances stand vacant than were meant to.
	Fill float64
	// FillWorth is plan.Prices'. It takes the place of Fill in a priced pool.
	FillWorth float64 `cbor:",omitempty"`
	// Lean is the share by which more instances are kept awake than spreading keeps busy. It rises while the pool draws less than that would.
	Lean float64
	// Headroom is the share by which the pool should have more than its fewest instances. Under a limit it rises while gates decline often.
	Headroom float64 `cbor:",omitempty"`
	// CalmS is how long the pool has had lanes and no cut. Until its answers are all from that time, they teach nothing.
	CalmS float64
	// Least is the fewest instances that keep the allowances, and Packed how many are not lightly loaded.
	Least  int
	Packed float64
	// Needed is how many instances the pool should have, on average lately. Only autoscalers act on it.
	// While a command holds the site back, it does not fall under Kept.
	Needed, Kept float64

	// Loads has each lane's, on average lately.
	Loads byLane[forecast.Load]
	// Vacant is how many instances are meant to wait for a request.
	Vacant float64
	// Uncut has the allowed paces from before the last cut.
	Uncut forecast.Paces
	// BriefBusy is how many closed instances the last plan's brief requests keep busy.
	BriefBusy float64
	// Unaided is set if the lanes would go on working without plans.
	Unaided bool
	// Free is set if the last plan had lanes, and neither a command nor a commitment held the pool's power down.
	Free bool
	// Priced is set while the pool has given up its lanes for prices.
	Priced bool `cbor:",omitempty"`
	// Eased is set while the pool gives some of the saving that a commitment allows.
	Eased bool `cbor:",omitempty"`
}

// byLane has an entry for each role that a request can be priced into.
type byLane[T any] [plan.Batch + 1]T

func newLanes() Lanes {
	return Lanes{Bend: firstBend, OpenTrim: firstOpenTrim, HeavyTrim: 1, BriefTokens: firstBriefTokens, Fill: 1}
}

// allowedPaces are spreading's, with what is spent of each allowance.
func allowedPaces(p *forecast.Pool, allowances fleet.Allowances) forecast.Paces {
	medianS := max(p.SpreadPaces.MedianS, p.Profile.DecodeS(1))
	longS := max(p.SpreadPaces.LongS, p.Profile.DecodeS(1))
	tailS := max(p.SpreadPaces.TailS, medianS, longS)
	// No allowance lets a pace past what the latency targets do, or so near the allowed tail that packing's own spread would pass it.
	allowedTailS := tailS * max(tailUse*allowances.Tail, 1)
	medianMostS := min(p.PackedS(), allowedTailS/leastTailSpread)
	return forecast.Paces{
		MedianS: max(min(medianS*medianUse*allowances.Median, medianMostS), medianS),
		LongS:   max(min(longS*longUse*allowances.Long, p.PackedS()), longS),
		TailS:   allowedTailS,
	}
}

// followPaces turns the four latency loops.
func (l *Lanes) followPaces(p *forecast.Pool, allowed forecast.Paces, elapsedS float64) {
	l.CalmS += elapsedS
	if l.CalmS < numeric.Clamp(p.AnswerS(), forecast.DeadlineS, mostCalmS) {
		return
	}
	slack := func(allowedS, measuredS float64) float64 {
		if measuredS == 0 {
			return 0
		}
		return numeric.Clamp(allowedS/measuredS-1, -mostSlack, mostSlack)
	}
	l.Bend = numeric.Clamp(l.Bend+slack(allowed.MedianS, p.Paces.MedianS)/mostSlack*elapsedS/bendS, 0, 1)
	openStep := slack(allowed.LongS, p.Paces.LongS) * elapsedS / max(trimS, trimAnswers*p.AnswerS())
	tailSlack := slack(allowed.TailS, p.Paces.TailS)
	briefSlack := tailSlack / mostSlack
	if tailSlack < 0 && tailSpread(p) == mostTailSpread {
		tailSlack *= tailFall
	}
	l.HeavyTrim = numeric.Clamp(l.HeavyTrim+tailSlack*elapsedS/trimS, leastTrim, mostHeavyTrim)
	if l.HeavyTrim == leastTrim { // the slowest answers are then short ones in the Open lane, of kinds that are sometimes long
		openStep = min(openStep, tailSlack*elapsedS/trimS)
	}
	l.OpenTrim = numeric.Clamp(l.OpenTrim+openStep, leastTrim, mostOpenTrim)
	if briefSlack < 0 {
		briefSlack *= tailFall
	}
	l.BriefTokens = numeric.Clamp(l.BriefTokens-briefSlack*elapsedS/briefS, 0, mostBriefTokens)
}

// followVacancies turns the Fill loop. loose counts the instances that are neither packed nor in a cohort.
func (l *Lanes) followVacancies(p *forecast.Pool, loose, elapsedS float64) {
	excess := numeric.Clamp((p.Vacant-l.Vacant)/max(loose, 1), -1, 1)
	l.Fill = numeric.Clamp(l.Fill+excess*elapsedS/fillS, leastFill, mostFill)
}

// followPower turns the Lean loop. lackingShare is the power that the pool may still draw, as a share of what its busy instances do.
func (l *Lanes) followPower(lackingShare, elapsedS float64) {
	if l.Free {
		l.Lean = numeric.Clamp(l.Lean+lackingShare*elapsedS/leanS, leastLean, mostLean)
	}
}
