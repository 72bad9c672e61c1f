package score

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// slack knows in which seconds a request could have run at its own site within every limit: an eligible instance had room,
// as for a needless refusal, and no command or ceiling was near. In such a second it had no cause to wait or to leave.
type slack struct {
	room *room
	// emptiest has each pool's emptiest healthy instance at each whole second, or nil if none had room for anything.
	emptiest [][larkspur.PoolCount]*load
	// free lists, in order, the seconds with some room and no limit near. It is set by finish.
	free []int
}

// observe takes the engines' load, once a second. It works on copies, so that it leaves the judging of refusals as it was.
func (s *slack) observe(nowS float64) {
	for float64(len(s.emptiest)) <= nowS+roundingS {
		var found [larkspur.PoolCount]*load
		for _, pool := range larkspur.Pools {
			probe, least := probeOf(pool, nowS), roomyFullness
			for index, l := range s.room.loads[pool] {
				if fullness := s.room.fullness(&l, &probe); fullness < least && s.room.healthy(record.Instance{Pool: pool, Index: index}, nowS) {
					least, found[pool] = fullness, new(l)
				}
			}
		}
		if large := found[larkspur.Large]; large != nil {
			large.reader = s.room.emptiestWorker(nowS)
		}
		s.emptiest = append(s.emptiest, found)
	}
}

// demand is what decides whether a request fits an instance.
type demand struct {
	class                    larkspur.Class
	promptTokens, wantTokens int32
}

func demandOf(r *record.Request) demand {
	return demand{r.Class, int32(r.PromptTokens), int32(r.WantTokens)}
}

// couldRun returns the first second of a span such that the request could have run both then and a second later.
func (s *slack) couldRun(d demand, fromS, toS float64) (second int, found bool) {
	request := record.Request{Class: d.class, PromptTokens: int(d.promptTokens), WantTokens: int(d.wantTokens)}
	fits := func(second int) bool {
		return slices.ContainsFunc(larkspur.Pools[:], func(pool larkspur.Pool) bool {
			l := s.emptiest[second][pool]
			return l != nil && eligible(d.class, pool) && s.room.fullness(l, &request) < roomyFullness
		})
	}
	first, _ := slices.BinarySearch(s.free, int(math.Ceil(fromS)))
	for at := first; at+1 < len(s.free) && float64(s.free[at+1]) <= toS; at++ {
		if second := s.free[at]; s.free[at+1] == second+1 && fits(second) && fits(second+1) {
			return second, true
		}
	}
	return 0, false
}

// seconds marks whole seconds of a run.
type seconds []bool

func (s seconds) mark(fromS, toS float64) {
	for second := max(0, int(fromS)); second < len(s) && float64(second) <= math.Ceil(toS); second++ {
		s[second] = true
	}
}

// markNear marks each second of a span, unless power was under belowKW for all of the 10 s before it and the one after.
func (s seconds) markNear(power series, belowKW, fromS, toS float64) {
	startS := math.Floor(fromS)
	for i, kw := range power.secondMeans(startS, math.Ceil(toS)) {
		if kw >= belowKW {
			s.mark(startS+float64(i), startS+float64(i)+deadlineS)
		}
	}
}

// finish works out in which seconds a limit was near, given those in which any request waited.
func (s *slack) finish(scorer *Scorer, ceilings []Ceiling, backlog seconds) {
	run, noise := &scorer.run, noiseKW(&scorer.run)
	bound := make(seconds, len(s.emptiest))
	bound.mark(0, settledS(run))
	for _, loss := range scorer.quorumLosses {
		bound.mark(loss.fromS, loss.toS+rejoinS)
	}
	bound.markRamping(scorer.power, run)
	for _, c := range ceilings {
		bound.markNear(scorer.powerOf(c.Feed), (1-ceilingOver)*c.LimitKW-noise, c.FromS, c.ToS)
	}
	for _, o := range *scorer.orders {
		bound.mark(o.beganS, o.SentS+holdFromS)
		if c := scorer.newCut(o, o.SentS); o.Feed == "" {
			bound.markNear(c.power, c.baselineKW-c.targetKW-max(steadyOver*c.targetKW, peakOverInNoises*noise), c.atS, c.atS+c.forS)
		}
		if o.replaced {
			continue
		}
		// The ramp is a limit, and after it so is the 3% that a backlog may add, which only another run can show.
		drainedS := o.endS + o.ReleaseS
		for int(drainedS) < len(backlog) && backlog[int(drainedS)] {
			drainedS++
		}
		bound.mark(o.endS, drainedS)
	}
	for second, emptiest := range s.emptiest {
		if !bound[second] && emptiest != [larkspur.PoolCount]*load{} {
			s.free = append(s.free, second)
		}
	}
}
