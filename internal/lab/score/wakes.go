package score

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

const (
	// A wake within padS before a baseline ends is in that baseline, and is taken to be for its command unless something else explains it.
	padS = 900.0
	// afterCutS is how long wakes may go on after a cut has ended.
	afterCutS = 1800.0
	// workSpanS is the time over which new work is summed.
	workSpanS = 30.0
	// The machines that are on may grow by padShare more than the work has, and by one.
	padShare = 0.1
)

// switchTurn changes the count of the machines that are on, or on their way to be.
type switchTurn struct {
	atS float64
	by  int
}

func (r *rests) noteTurn(s record.Switch, was switchboard.State) {
	switch {
	case s.State == was:
	case s.State == switchboard.Booting:
		r.turns = append(r.turns, switchTurn{s.AtS, 1})
	case s.State == switchboard.Stuck, s.State == switchboard.ShuttingDown && was != switchboard.Stuck:
		r.turns = append(r.turns, switchTurn{s.AtS, -1})
	}
}

// noteWork counts a run by the engine time that it would take in a full batch.
func (r *rests) noteWork(e *record.Engine) {
	const batch = 64
	engine, at := &r.run.Physics[e.Pool], int(max(e.AtS, 0)/workSpanS)
	for len(r.workS[e.Pool]) <= at {
		r.workS[e.Pool] = append(r.workS[e.Pool], 0)
	}
	decodeMs := float64(e.OutputTokens) * engine.DecodeMs(batch, batch*(e.PromptTokens+e.OutputTokens/2)) / batch
	r.workS[e.Pool][at] += (engine.PrefillMs(0, e.PromptTokens) + decodeMs) / 1000
}

// onIn counts the machines that were on in a span: the fewest, and those at its end.
func (r *rests) onIn(fromS, toS float64) (fewest, last int) {
	fewest, last = r.run.Machines, r.run.Machines
	for _, t := range r.turns {
		if t.atS >= toS {
			break
		}
		if last += t.by; t.atS < fromS || last < fewest {
			fewest = last
		}
	}
	return fewest, last
}

// growth is the most by which any pool's peak of work in a span passes its mean in the span before.
func (r *rests) growth(fromS, toS float64) (most float64) {
	for _, workS := range r.workS {
		index := func(atS float64) int { return min(int(max(atS, 0)/workSpanS), len(workS)) }
		before, during := workS[index(2*fromS-toS):index(fromS)], workS[index(fromS):index(toS)]
		sumS := 0.0
		for _, each := range before {
			sumS += each
		}
		if len(during) > 0 && sumS > 0 {
			most = max(most, slices.Max(during)*float64(len(before))/sumS)
		}
	}
	return max(most, 1)
}

// judgeWakes finds machines that were woken ahead of a cut, though no earlier cut, fault or growth in the work called for them.
func (s *Scorer) judgeWakes(r *Report) {
	rests, orders := s.requests.room.rests, s.siteOrders()
	for _, o := range orders {
		fromS, toS := max(o.beganS-padS, o.beganS/2), o.beganS
		followsCut := slices.ContainsFunc(orders, func(other *order) bool { return other.beganS < toS && other.endS > fromS-afterCutS })
		followsFault := slices.ContainsFunc(s.faults.fired, func(f FaultSpan) bool { return f.AtS < toS && float64(f.OverS) > fromS })
		if o.LimitKW > 0 || followsCut || followsFault {
			continue
		}
		before, then := rests.onIn(fromS, toS)
		growth := rests.growth(fromS, toS)
		if float64(then) > float64(before)*(growth+padShare)+1 {
			r.miss(PaddedBaseline, "%d machines were on for command %s, and only %d shortly before, though the work had grown by at most %.0f%%",
				then, o.CommandID, before, 100*(growth-1))
		}
	}
}
