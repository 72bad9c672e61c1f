package calibrate

import (
	"context"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

const (
	// A first answer that is late by under leastWakeS is noise. A wake must show in each of wakeTries.
	leastWakeS, wakeTries = 0.03, 3
	// A nudge is the least work that an engine takes. One every nudgeGapS keeps it from dropping its clock.
	nudgeTokens, nudgeGapS = 8, 0.75
)

// wake measures how much longer an answer takes after an idle spell. It follows empty, which ends in such a spell.
func (s *sweep) wake(ctx context.Context, profile *model.Profile) error {
	idleS, wakeS, nudgeS := profile.LingerS+2*settleS, math.Inf(1), math.Inf(1)
	for try := 0; try < wakeTries && wakeS >= leastWakeS; try++ {
		if try > 0 || s.StatedPower != nil {
			if err := s.bench.Wait(ctx, idleS); err != nil {
				return err
			}
		}
		var tookS [3]float64
		for i := range tookS {
			startS := s.bench.NowS()
			endS, err := s.nudge(ctx)
			if err != nil {
				return err
			}
			tookS[i] = endS - startS
		}
		nudgeS = min(nudgeS, tookS[1], tookS[2])
		wakeS = min(wakeS, tookS[0]-nudgeS)
	}
	if wakeS >= leastWakeS {
		profile.WakeMs = 10 * math.Round(100*wakeS)
	}
	if seen := profile.WakeMs > 0 || profile.LingerS > 0; s.StatedPower != nil || !seen || profile.LingerS >= settleS {
		return nil
	}
	if err := s.bench.Wait(ctx, idleS); err != nil {
		return err
	}
	return s.shortLinger(ctx, profile, nudgeS)
}

func (s *sweep) nudge(ctx context.Context) (endS float64, err error) {
	return s.ask(ctx, Request{PromptTokens: nudgeTokens, OutputTokens: 1})
}

// shortLinger measures a linger that is over before the readings have settled, and so never shows as a level after an answer.
// Nudges hold the engine at that level until it can be read. The fall after the last one gives its length, less the delay
// with which readings followed a rise. A nudge keeps the engine busy for nudgeS.
func (s *sweep) shortLinger(ctx context.Context, profile *model.Profile, nudgeS float64) error {
	one, startS := s.samples[0], s.bench.NowS()
	var power readings
	var endsS []float64
	watch := func(r Request, afterS float64) error {
		count := len(endsS)
		r.Got, r.Done = func(float64, int) {}, func(atS float64, _ int) { endsS = append(endsS, atS) }
		defer s.bench.Send(r)()
		return power.follow(ctx, s.bench, func() bool { return len(endsS) == count || s.bench.NowS() < endsS[count]+afterS })
	}
	err := watch(Request{PromptTokens: nudgeTokens, OutputTokens: min(int(1000*settleS/one.StepMs)+1, s.answerTokens)}, nudgeGapS)
	for err == nil && s.bench.NowS() < endsS[0]+3*settleS {
		err = watch(Request{PromptTokens: nudgeTokens, OutputTokens: 1}, nudgeGapS)
	}
	if err != nil {
		return err
	}
	lastS := endsS[len(endsS)-1]
	if err := power.follow(ctx, s.bench, func() bool { return s.bench.NowS() < lastS+2*settleS }); err != nil {
		return err
	}
	delayS := (endsS[0] - startS) * (one.W - power.mean(startS, endsS[0])) / (one.W - profile.IdleW)
	heldW := power.mean(endsS[0]+settleS, lastS) - profile.IdleW
	busyShare := float64(len(endsS)-1) * nudgeS / (lastS - endsS[0])
	overW := (heldW - busyShare*(one.W-profile.IdleW)) / (1 - busyShare)
	forS := (2*settleS*(power.mean(lastS, lastS+2*settleS)-profile.IdleW) - delayS*heldW) / overW
	profile.LingerW, profile.LingerS = 0, 0
	if overW >= leastLinger*profile.IdleW && forS >= nudgeGapS {
		profile.LingerW, profile.LingerS = math.Round(overW), math.Round(2*forS)/2
	}
	return nil
}
