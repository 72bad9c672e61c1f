package fitted

import (
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/tools/calibrate"
)

// bench is a calibrate.Bench in virtual time. It shows only what a real engine would.
// Its instance has no error of its own, and none in its sensor.
type bench struct {
	nowS        float64
	ranks       engine.Ranks
	sensor      facility.Sensor
	prefixCache bool
	// prompts counts the different prompts, and so names the last.
	prompts uint64
	streams []*stream
	err     error
}

type stream struct {
	calibrate.Request
	run  engine.Request
	told int
}

func newBench(truth physics.Engine, ranks int, prefixCache bool) *bench {
	return &bench{
		ranks:  engine.NewGroup(0, slices.Repeat([]engine.Config{{Physics: truth}}, ranks)...),
		sensor: facility.ExactSensor(0, float64(ranks)*truth.IdleW), prefixCache: prefixCache,
	}
}

func (b *bench) NowS() float64 { return b.nowS }

func (b *bench) Send(r calibrate.Request) (cancel func()) {
	s := &stream{Request: r, run: engine.Request{PromptTokens: r.PromptTokens, OutputTokens: r.OutputTokens}}
	if !r.Again {
		b.prompts++
	}
	if b.prefixCache {
		s.run.Blocks, s.run.BlockTokens = []uint64{b.prompts}, r.PromptTokens
	}
	rank := b.ranks[b.ranks.Balance()]
	if err := rank.Submit(b.nowS, &s.run); err != nil {
		b.err = err
	}
	b.streams = append(b.streams, s)
	return func() {
		rank.Abort(b.nowS, &s.run)
		b.forget(s)
	}
}

func (b *bench) forget(s *stream) {
	b.streams = slices.DeleteFunc(b.streams, func(other *stream) bool { return other == s })
}

func (b *bench) Wait(_ context.Context, forS float64) error {
	for untilS := b.nowS + forS; b.nowS < untilS && b.err == nil; {
		b.nowS = min(untilS, b.nowS+facility.SampleS, b.ranks[0].NextStepS())
		b.sensor.Observe(b.nowS, b.ranks.EnergyJ(b.nowS))
		var ended []*stream
		for _, s := range b.streams {
			if made := s.run.Tokens(); made > s.told {
				s.Got(b.nowS, made-s.told)
				s.told = made
			}
			if s.run.Ended() {
				ended = append(ended, s)
			}
		}
		for _, s := range ended {
			b.forget(s)
			s.Done(b.nowS, s.PromptTokens)
		}
	}
	return b.err
}

func (b *bench) Watts() (float64, error) { return b.sensor.W(), nil }

func (b *bench) Gauges(context.Context) (health.Gauges, bool) {
	stats := b.ranks.Stats()
	most, mean := b.ranks.KVShares()
	gauges := health.Gauges{Running: stats.Running, Waiting: stats.Waiting, KVShare: most}
	if len(b.ranks) > 1 {
		gauges.Ranks, gauges.MeanKVShare = len(b.ranks), mean
	}
	return gauges, true
}
