package reach

import (
	"math"
	"slices"
)

const (
	// A path is judged by its pathEnds latest ends, each heard within pathMemoryTicks.
	pathEnds        = 16
	pathMemoryTicks = 20
	// A delay must stand for standingTicks, unless it is on suddenEnds in a row.
	standingTicks, suddenEnds = 3, 5
	// A queue is measured late, and grows on while a request makes its round trips, since refusals shrink no running stream.
	// So a growing one counts as it would be in leadTicks, but for at most mostGrowth times its size.
	leadTicks, mostGrowth = 9, 6
	// A delay that stays within steadyShare of itself for steadyTicks is distance: a queue would move as load is refused.
	steadyShare, steadyTicks = 0.03, 20
	// Any other lasting delay becomes the path's own at this rate.
	creepSPerTick = 0.0001
)

// Path finds the delay that many connections share, and how much of it is a queue. It takes the lower
// quartile of their round trips, so that a few slow ends do not count. End tells the connections apart.
type Path[End comparable] struct {
	samples []pathSample[End]
	ticks   int
	levelsS [standingTicks]float64
	// roundTripS is the least of levelsS, and baseS what that is with no queue. Both are 0 until the first sample.
	roundTripS, baseS float64
	// queuesS has the measured queue at the last standingTicks, and growthS is its gain in each.
	queuesS [standingTicks]float64
	growthS float64
	// steadyS is the level at tick steadySince, which it has been near ever since.
	steadyS     float64
	steadySince int
}

type pathSample[End comparable] struct {
	end        End
	roundTripS float64
	tick       int
}

// Observe takes a round trip, in place of any other to the same end.
func (p *Path[End]) Observe(end End, roundTripS float64) {
	at := slices.IndexFunc(p.samples, func(s pathSample[End]) bool { return s.end == end })
	if at >= 0 || len(p.samples) == pathEnds {
		p.samples = slices.Delete(p.samples, max(at, 0), max(at, 0)+1)
	}
	p.samples = append(p.samples, pathSample[End]{end, roundTripS, p.ticks})
}

// Tick is due each TickS.
func (p *Path[End]) Tick() {
	p.ticks++
	p.samples = slices.DeleteFunc(p.samples, func(s pathSample[End]) bool { return p.ticks-s.tick > pathMemoryTicks })
	if len(p.samples) == 0 {
		*p = Path[End]{samples: p.samples, ticks: p.ticks, baseS: p.baseS, steadyS: p.steadyS, steadySince: p.ticks}
		return
	}
	tripsS := make([]float64, 0, pathEnds)
	for _, s := range p.samples {
		tripsS = append(tripsS, s.roundTripS)
	}
	slices.Sort(tripsS)
	levelS := tripsS[len(tripsS)/4]
	p.levelsS[p.ticks%standingTicks] = levelS
	p.roundTripS = slices.Min(p.levelsS[:])
	if math.Abs(levelS-p.steadyS) > steadyShare*levelS {
		p.steadyS, p.steadySince = levelS, p.ticks
	}
	if p.baseS == 0 || p.ticks-p.steadySince >= steadyTicks {
		p.baseS = levelS
	}
	p.baseS = min(p.baseS+creepSPerTick, levelS)
	p.noteGrowth()
}

// noteGrowth counts only a queue that has grown at two ticks in a row. One hiccup of the host can delay many replies,
// and one step to a longer path is no growth.
func (p *Path[End]) noteGrowth() {
	queueS := max(p.measuredS()-p.baseS, 0)
	oldestS, lastS := &p.queuesS[p.ticks%standingTicks], p.queuesS[(p.ticks-1)%standingTicks]
	p.growthS = 0
	if lastS > float64(pressedQueue)/2 {
		beforeS := p.queuesS[(p.ticks+standingTicks-2)%standingTicks]
		p.growthS = max(min((queueS-*oldestS)/standingTicks, 2*(queueS-lastS), 2*(lastS-beforeS)), 0)
	}
	*oldestS = queueS
}

// latestQueueS is the queue by the latest round trip alone.
func (p *Path[End]) latestQueueS() float64 {
	if p.Idle() {
		return 0
	}
	return p.samples[len(p.samples)-1].roundTripS - p.baseS
}

// Idle reports whether nothing has been heard lately.
func (p *Path[End]) Idle() bool { return len(p.samples) == 0 }

// RoundTripS is the shared round trip that a new request will meet.
func (p *Path[End]) RoundTripS() float64 {
	measuredS := p.measuredS()
	return measuredS + min(leadTicks*p.growthS, mostGrowth*max(measuredS-p.baseS-float64(pressedQueue), 0))
}

func (p *Path[End]) measuredS() float64 {
	first := len(p.samples) - suddenEnds
	if first < 0 || p.baseS == 0 {
		return p.roundTripS
	}
	suddenS := math.Inf(1)
	for _, s := range p.samples[first:] {
		suddenS = min(suddenS, s.roundTripS)
	}
	return max(p.roundTripS, suddenS)
}

// QueueS is the part of it that less load would remove.
func (p *Path[End]) QueueS() float64 { return max(p.RoundTripS()-p.baseS, 0) }

// Queue is the wait in a router's own network path, both ways. A fast clock does not make the network
// faster, so it is in real seconds then.
type Queue float64

// A router answers a growing queue in three steps. The refusals rise from none to all, well before the tightest
// class's first token, at four round trips, would be late.
const (
	pressedQueue  Queue = 0.008
	advisingQueue Queue = 0.015
	calmQueue     Queue = 0.03
	fullQueue     Queue = 0.08
)

// Pressed reports whether to save packets.
func (q Queue) Pressed() bool { return q > pressedQueue }

// Advises reports whether to point clients at other routers.
func (q Queue) Advises() bool { return q > advisingQueue }

// RefusedShare is the share of new requests to refuse. It is 0 or less for none.
func (q Queue) RefusedShare() float64 { return float64((q - calmQueue) / (fullQueue - calmQueue)) }
