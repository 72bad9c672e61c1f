package planner

import (
	"math"
	"slices"
	"sort"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// The fast loop's horizon is long enough for a plan to act, and for soonShare of running answers to end.
	leastSoonS, soonShare = 0.8, 0.17
	// deadlineS and deadlineShare are the promise: this share of a cut, this soon, or a shortfall is reported.
	deadlineS, deadlineShare = 10.0, 0.9
	// trimReserve is the share of a cut kept in hand for the fast loop before flexible work is moved.
	trimReserve = 0.03
	// noiseMargin is the least margin, as a share of the noise, so that a small cut is whole too.
	noiseMargin = 0.9
	// warmS is how much traffic a planner must have seen before it can size the open set.
	warmS = 1.5
	// nearLeastFactor: overflow from an open set this near the fewest means that the fewest is too few.
	nearLeastFactor = 1.25
	// settlingS is how long after a change of command the fleet is unlike its steady state.
	settlingS = 15.0
)

// steering is the state of the two loops that follow a command. The slow loop
// picks the allocation that would draw the target by heldFromS. The fast loop
// departs from it to make up for instances that are still draining: waking is
// immediate, so it closes all it can until the target is one short horizon away.
type steering struct {
	CommandID string
	SinceS    float64 // time under this command
	// ErrorKW is what the fleet draws beyond the forecast.
	ErrorKW float64
	// Arrived is set once power has come down to the aim.
	Arrived bool
	Moves   moves
	// ReleaseFromKW is the power at which the release began, ReleasedShare of the way through it.
	ReleaseFromKW, ReleasedShare float64

	least, settled allocation
	// fallback is what nodes keep open if plans stop.
	fallback allocation
	targetKW float64
}

// asFound keeps awake the instances that are busy. A planner with no memory, finding a cut
// in force, leaves it as the last plan's fallback has held it.
func (p *Planner) asFound() allocation {
	return p.allocate(nil, func(pool *pool) int {
		pool.rank()
		return min(max(pool.busy, 1), len(pool.usable))
	})
}

func (p *Planner) steer(nowS, elapsedS float64, order *plan.Order) allocation {
	s := &p.steering
	if order == nil {
		*s = steering{settled: p.normal()}
		for _, pool := range p.pools {
			pool.adjustHeadroom(elapsedS, false)
		}
		return s.settled
	}
	if order.CommandID != s.CommandID {
		*s = steering{CommandID: order.CommandID, Moves: s.Moves}
	}
	s.SinceS += elapsedS
	s.targetKW = p.targetKW(nowS, order)
	if p.traffic.SpanS < warmS && nowS-order.StartS > warmS {
		s.settled = p.asFound()
		s.least, s.fallback = s.settled, s.settled
		return s.settled
	}
	s.Moves = p.chooseMoves(nowS, elapsedS, order)
	least := p.fewest(s.Moves)
	s.least, s.settled = least, p.holding(heldFromS, least, s.targetKW)
	s.fallback = p.fallback(nowS, order, least)
	if p.contact.cutOff {
		return s.fallback
	}
	// A long horizon holds power steadily, but would approach it too gently for the deadline.
	soonS := leastSoonS
	if s.Arrived = s.Arrived || p.power.KWIf(0) <= s.targetKW; s.Arrived {
		soonS = p.soonS()
	}
	awake, onTarget := p.trim(least, s.settled, soonS, p.targetKW(nowS+soonS, order)-s.ErrorKW)

	if !p.obeyed(nowS) {
		return awake
	}
	// The fleet responds more slowly where answers are long, so the error is learned more slowly too.
	p.learnError(elapsedS*leastSoonS/soonS, least, onTarget)
	for id, pool := range p.pools {
		nearLeast := float64(awake.count[id]) <= nearLeastFactor*float64(least.count[id])
		pool.adjustHeadroom(elapsedS, nearLeast && awake.count[id] < len(pool.usable))
	}
	return awake
}

// holding is the roomiest allocation that draws no more than targetKW at one of the outlook's horizons.
func (p *Planner) holding(horizonS float64, least allocation, targetKW float64) allocation {
	drains := p.outlook.drainsAt(horizonS)
	return p.roomiest(least, func(a allocation) bool { return p.forecastKW(drains, a) <= targetKW-max(p.steering.ErrorKW, 0) })
}

// fallback is the settled allocation, less what would make it miss the deadline: with
// no plans there is no fast loop to make up for instances that are still draining.
func (p *Planner) fallback(nowS float64, order *plan.Order, least allocation) allocation {
	s := &p.steering
	if nowS-order.StartS > settlingS || nowS >= order.EndS || order.RampDownKWPerS > 0 {
		return s.settled
	}
	if p.contact.cutOff {
		if nowS > order.StartS+deadlineS {
			return s.settled
		}
		nowS = p.contact.lastS
	}
	return p.holding(min(max(order.StartS+deadlineS-nowS, plan.StaleS), deadlineS), least, s.targetKW)
}

// soonS is the fast loop's horizon once it has arrived, set by the pool whose answers end soonest.
func (p *Planner) soonS() float64 {
	answerS := math.Inf(1)
	for _, pool := range p.pools {
		if ageTokens := p.traffic.meanAgeTokens(p.demand(pool.id, nil)); pool.busy > 0 && ageTokens > 0 {
			answerS = min(answerS, 2*ageTokens*pool.profile.DecodeS(1))
		}
	}
	if math.IsInf(answerS, 1) {
		return leastSoonS
	}
	return max(soonShare*answerS, leastSoonS)
}

// learnError corrects the forecast by what the fleet really draws.
func (p *Planner) learnError(elapsedS float64, least allocation, onTarget bool) {
	const (
		memoryS = 3
		// As shares of the power aimed for: how near it counts as arrived, and the most that the forecast is corrected.
		arrivedShare, mostErrorShare = 0.01, 0.02
	)
	s := &p.steering
	// The forecast's own error shows only once power has arrived, and while there is room to act on it.
	missKW := p.power.KWIf(0) - s.targetKW
	arrived := s.SinceS > memoryS && math.Abs(missKW) < arrivedShare*s.targetKW
	hasRoom := onTarget || s.SinceS > settlingS && !slices.Equal(s.settled.count, least.count) && !slices.Equal(s.settled.count, p.everything().count)
	if unwinding := missKW*s.ErrorKW < 0; hasRoom && (arrived || unwinding) {
		mostKW := mostErrorShare * s.targetKW
		s.ErrorKW = min(max(s.ErrorKW+missKW*elapsedS/memoryS, -mostKW), mostKW)
	}
}

// noiseKW is how far chance alone moves power. Instances empty and fill with the root of their number, more so if requests come in clumps, and prompts come unevenly.
func (p *Planner) noiseKW() float64 {
	watts := 0.0
	for _, pool := range p.pools {
		d := p.demand(pool.id, p.steering.Moves)
		watts += math.Hypot(0.3*math.Sqrt(float64(pool.busy))*p.traffic.clumping(d)*pool.wakeW(), pool.burstW(d))
	}
	return watts / 1000
}

// askedKW is the cut that the order asks for at a moment, given its ramp limit.
func askedKW(atS float64, order *plan.Order) float64 {
	if order.RampDownKWPerS > 0 {
		return min(order.CutKW, order.RampDownKWPerS*(atS-order.StartS))
	}
	return order.CutKW
}

// targetKW is the facility power to aim for at a moment. A release climbs in a
// straight line to what the site would draw with every instance awake.
func (p *Planner) targetKW(atS float64, order *plan.Order) float64 {
	s := &p.steering
	if p.stepAtS < order.EndS {
		cutKW := askedKW(atS, order)
		heldKW := order.BaselineKW - cutKW - p.power.MarginKW() - p.marginKW(math.Abs(cutKW), atS-order.StartS, order.Margin)
		if order.RampKW > 0 {
			return min(heldKW, order.RampKW)
		}
		return heldKW
	}
	share := min((atS-order.EndS)/order.ReleaseS, 1)
	if s.ReleaseFromKW == 0 {
		s.ReleaseFromKW, s.ReleasedShare = p.power.NowKW(), min(share, 0.99)
	}
	normalKW := max(p.settledKW(p.normal()), s.ReleaseFromKW)
	rampKW := s.ReleaseFromKW + (normalKW-s.ReleaseFromKW)*(share-s.ReleasedShare)/(1-s.ReleasedShare)
	if order.ReleaseToKW > 0 {
		return min(rampKW, order.ReleaseToKW-noiseMargin*p.noiseKW())
	}
	return rampKW
}

// marginKW is how much deeper than the cut to aim. Power tends to overshoot while
// instances drain, so at first there is only what keeps noise from undoing 90% of a small cut.
func (p *Planner) marginKW(cutKW, sinceS, margin float64) float64 {
	if margin == 0 {
		return 0
	}
	noiseKW := p.noiseKW()
	wholeKW := max(margin*cutKW, noiseMargin*noiseKW)
	// Dips reach three times the noise, and a tenth of a small cut does not cover them.
	earlyKW := max(3*noiseKW-(1-deadlineShare)*cutKW, 0)
	wholeKW = max(wholeKW, earlyKW)
	// A burst of long prompts wakes instances faster than the loops can answer.
	burstKW := holdSpreads*p.outlook.noiseKW - (1-deadlineShare)*cutKW
	return max(earlyKW+(wholeKW-earlyKW)*min(max(sinceS/settlingS-0.5, 0), 1), burstKW)
}

// chooseMoves moves flexible work only as far as the cut and its deadline need,
// since that costs answer quality. The share falls slowly, so conversations seldom change model.
func (p *Planner) chooseMoves(nowS, elapsedS float64, order *plan.Order) moves {
	s := &p.steering
	chosen := p.neededMoves(order.BaselineKW, s.targetKW-max(s.ErrorKW, 0))
	if leftS := order.StartS + deadlineS - nowS; leftS > 2 && order.RampDownKWPerS == 0 {
		const caution = 1.04
		if order.BaselineKW-p.outlook.unmoved.at(leftS-p.outlook.ageS) < caution*deadlineShare*order.CutKW {
			chosen = p.outlook.moves.times(1)
		}
	}
	const fallPerS = 0.05
	for class := range chosen {
		var before move
		if class < len(s.Moves) && len(p.pools[s.Moves[class].To].usable) > 0 {
			before = s.Moves[class]
		}
		if nowS >= order.EndS {
			chosen[class].Share = min(chosen[class].Share, before.Share)
		}
		if before.Share -= fallPerS * elapsedS; before.Share > chosen[class].Share {
			chosen[class] = before
		}
	}
	return chosen
}

// neededMoves is the least part of the best moves with which the site can hold targetKW.
func (p *Planner) neededMoves(baselineKW, targetKW float64) moves {
	const steps = 50
	neededKW, drains := targetKW-max(trimReserve*(baselineKW-targetKW), 3*p.noiseKW()), p.outlook.drainsAt(heldFromS)
	at := func(step int) moves { return p.outlook.moves.times(float64(step) / steps) }
	return at(sort.Search(steps, func(step int) bool { return p.forecastKW(drains, p.fewestAt(heldFromS, at(step))) <= neededKW }))
}

// trim adjusts the settled allocation until the power forecast soonS ahead meets targetKW, and reports
// whether it could. The pools whose instances draw least move first: they are finer, and drain sooner.
func (p *Planner) trim(least, settled allocation, soonS, targetKW float64) (allocation, bool) {
	drains, awake := p.drainsAt(soonS), allocation{slices.Clone(settled.count), settled.moves}
	within := func() bool { return p.forecastKW(drains, awake) <= targetKW }
	for at, pool := range p.finestFirst() {
		count := &awake.count[pool.id]
		from, to := least.count[pool.id], len(pool.usable)
		// The coarsest are slow to give back, so none is woken beyond the settled number on the way down.
		if at == len(p.pools)-1 {
			if from = min(max(from, p.outlook.stuck[pool.id]), *count); !p.steering.Arrived {
				to = *count
			}
		}
		*count = mostWithin(from, to, func(n int) bool { *count = n; return within() })
		if within() && *count < len(pool.usable) {
			return awake, true
		}
	}
	return awake, false
}
