package api

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Every controller reads the meter, but only one that plans can judge a sample. Without its verdicts, a report can claim no cut.

func unjudged(sample command.Sample) bool { return sample.State == "" }

// borrowVerdicts gives the samples that this controller read before it led the verdicts of whoever was planning then.
func (s *Server) borrowVerdicts(ctx context.Context, samples []command.Sample) []command.Sample {
	first := slices.IndexFunc(samples, unjudged)
	if first < 0 || s.cfg.Clock.Seconds(s.now().Sub(time.UnixMilli(samples[first].AtMS))) < storePeriodS+settleS {
		return samples
	}
	gapMS := s.cfg.Clock.Real(gapS).Milliseconds()
	fromMS, toMS := samples[first].AtMS-gapMS, samples[len(samples)-1].AtMS+gapMS
	_, witnessed := s.between(time.UnixMilli(fromMS), time.UnixMilli(toMS))
	samples = s.withVerdicts(samples, witnessed)
	for _, name := range s.cfg.Ledger.Others() { // one that is absent from the ledger, as with a full disk, may still answer
		theirs, _ := s.askSamples(ctx, name, fmt.Sprintf("%s?from=%d&to=%d", samplesPath, fromMS, toMS))
		samples = s.withVerdicts(samples, slices.DeleteFunc(theirs.Samples, unjudged))
	}
	return samples
}

// withVerdicts returns samples in which each that had no verdict has that of a judged one of about the same time.
func (s *Server) withVerdicts(samples, judged []command.Sample) []command.Sample {
	if len(judged) == 0 {
		return samples
	}
	samples, nearMS := slices.Clone(samples), s.cfg.Clock.Real(gapS).Milliseconds()/2
	for at := range samples {
		own := &samples[at]
		next := sort.Search(len(judged), func(i int) bool { return judged[i].AtMS > own.AtMS-nearMS })
		if unjudged(*own) && next < len(judged) && judged[next].AtMS < own.AtMS+nearMS {
			own.KW, own.Verdict = judged[next].KW, judged[next].Verdict
		}
	}
	return samples
}

// witness copies a stand-in's latest verdicts while nobody leads, since it may stop before anyone does.
// It takes none at second hand, or two witnesses could pass one on from each sample to the next.
func (s *Server) witness(ctx context.Context) {
	const backS = 15 // longer than a round in which every other controller is silent
	if s.cfg.Ledger.Leader() != "" {
		return
	}
	for _, name := range s.cfg.Ledger.Others() {
		now := s.now()
		path := fmt.Sprintf("%s?from=%d&to=%d&first_hand", samplesPath, now.Add(-s.cfg.Clock.Real(backS)).UnixMilli(), now.UnixMilli())
		theirs, _ := s.askSamples(ctx, name, path)
		s.mu.Lock()
		s.witnessed.Add(command.Record{Samples: slices.DeleteFunc(theirs.Samples, unjudged)})
		s.mu.Unlock()
	}
}
