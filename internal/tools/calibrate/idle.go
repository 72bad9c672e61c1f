package calibrate

import (
	"context"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

const (
	// Requests that are still there after strangersS, with none of ours sent, are someone else's.
	strangersS = 15
	// leftoversS is how long an engine may take to finish requests that it does not cancel.
	leftoversS = 600
	// An emptied engine is watched for leastWatchS, and up to mostWatchS while it draws more than it did at first.
	leastWatchS, mostWatchS = 30, 75
	// leastLinger is the share of idle power below which a difference is noise.
	leastLinger = 0.05
)

// rest checks the instruments, and takes a first reading of idle power before anything has been sent.
func (s *sweep) rest(ctx context.Context, profile *model.Profile) error {
	s.begin("idle")
	if err := s.awaitAtMost(ctx, 0, strangersS); err != nil {
		return err
	}
	if err := s.bench.Wait(ctx, settleS); err != nil {
		return err
	}
	var power readings
	err := power.follow(ctx, s.bench, func() bool { return len(power.watts) < windowS/pollS/2 })
	profile.IdleW = power.mean(math.Inf(-1), math.Inf(1))
	return err
}

// awaitAtMost waits for the engine to have no more requests than ours. Its gauges may lag, and cancelled requests may run on.
func (s *sweep) awaitAtMost(ctx context.Context, ours int, patienceS float64) error {
	const periodS = 0.25
	for untilS := s.bench.NowS() + patienceS; ; {
		gauges, ok := s.bench.Gauges(ctx)
		others := gauges.Running + gauges.Waiting - ours
		if !ok || others <= 0 {
			return nil
		}
		if s.bench.NowS() >= untilS {
			return fmt.Errorf("the engine has %d requests from elsewhere: take it out of service first", others)
		}
		if err := s.bench.Wait(ctx, periodS); err != nil {
			return err
		}
	}
}

// empty lets an answer end by itself, and watches power fall.
func (s *sweep) empty(ctx context.Context, profile *model.Profile) error {
	s.begin("emptying")
	if s.StatedPower != nil {
		return nil
	}
	endS, busyW := s.bench.NowS(), s.samples[len(s.samples)-1].W // an engine that embeds has just ended its last load
	var err error
	if !s.Embeds {
		busyW = s.samples[0].W
		endS, err = s.ask(ctx, Request{PromptTokens: shortPrompt, OutputTokens: min(int(1000*2*settleS/s.samples[0].StepMs)+1, s.answerTokens)})
	}
	if err != nil {
		return err
	}
	var power readings
	lastW := func(forS float64) float64 { return power.mean(s.bench.NowS()-forS, math.Inf(1)) }
	err = power.follow(ctx, s.bench, func() bool {
		sinceS := s.bench.NowS() - endS
		// A fall that has only just come must not be taken into the idle level.
		high := lastW(2*windowS) > (1+leastLinger)*min(profile.IdleW, lastW(1))
		return sinceS < leastWatchS || sinceS < mostWatchS && high
	})
	if err != nil {
		return err
	}
	profile.IdleW = math.Round(lastW(windowS))
	profile.LingerW, profile.LingerS = power.linger(endS, busyW, profile.IdleW)
	return nil
}

// linger sums up the fall from busyW at endS as one level over idle, and a time of equal energy.
// Readings come late, but the fall to that level comes as late as the fall from it.
func (r *readings) linger(endS, busyW, idleW float64) (overW, forS float64) {
	settledS, lastS := endS+settleS, r.atS[len(r.atS)-1]
	levelW := r.mean(settledS-0.5, settledS+0.5)
	overW = levelW - idleW
	if !(overW >= leastLinger*idleW) {
		return 0, 0
	}
	lateS := 0.0
	if busyW > (1+leastLinger)*levelW {
		lateS = settleS * min(max((r.mean(endS, settledS)-levelW)/(busyW-levelW), 0), 1)
	}
	afterS := (lastS - settledS) * (r.mean(settledS, lastS) - idleW) / overW
	return math.Round(overW), math.Round(2*(settleS-lateS+max(afterS, 0))) / 2
}

// readings are the accelerators' power over a stretch of time.
type readings struct{ atS, watts []float64 }

// follow adds a reading every pollS while more says so. It bears with a few that are missing.
func (r *readings) follow(ctx context.Context, bench Bench, more func() bool) error {
	for freshS := bench.NowS(); len(r.watts) == 0 || more(); {
		if w, err := bench.Watts(); err == nil {
			freshS = bench.NowS()
			r.atS, r.watts = append(r.atS, freshS), append(r.watts, w)
		} else if bench.NowS() > freshS+windowS {
			return err
		}
		if err := bench.Wait(ctx, pollS); err != nil {
			return err
		}
	}
	return nil
}

// mean takes the latest reading before fromS if there is none in the span.
func (r *readings) mean(fromS, toS float64) float64 {
	from, _ := slices.BinarySearch(r.atS, fromS)
	to, _ := slices.BinarySearch(r.atS, toS)
	return stat.Mean(r.watts[max(min(from, to-1), 0):to], nil)
}
