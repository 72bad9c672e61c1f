// Package study answers questions that take many virtual-time drills: how much
// is firm, whether a baseline is padded, and whether random faults break a promise.
package study

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// Lab runs drills side by side. Its methods are safe for concurrent use, and share its cores.
type Lab struct {
	// Resolve turns a policy's name into a run's options. New sets it to the rivals.
	Resolve func(policyName string) (virtual.Options, error)
	// SkipBacklog is virtual.Options', for fleets.
	SkipBacklog bool
	cores       *semaphore.Weighted
	parallel    int
}

// New returns a lab that runs up to parallel drills at once.
func New(parallel int) *Lab {
	parallel = max(parallel, 1)
	return &Lab{Resolve: resolveRival, cores: semaphore.NewWeighted(int64(parallel)), parallel: parallel}
}

func resolveRival(name string) (virtual.Options, error) {
	policy, err := rival.Named(name)
	return virtual.Options{Policy: policy}, err
}

// Run plays one drill under the named policy, once a core is free.
func (l *Lab) Run(ctx context.Context, s *scenario.Scenario, policyName string) (*score.Report, error) {
	options, err := l.Resolve(policyName)
	if err != nil {
		return nil, err
	}
	return l.play(ctx, s, options)
}

func (l *Lab) play(ctx context.Context, s *scenario.Scenario, options virtual.Options) (*score.Report, error) {
	if err := l.cores.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.cores.Release(1)
	return virtual.Run(ctx, s, options)
}

// Each calls do for every input at once, and returns the results in order.
func Each[In, Out any](ctx context.Context, inputs []In, do func(context.Context, In) (Out, error)) ([]Out, error) {
	results := make([]Out, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	for i, input := range inputs {
		group.Go(func() (err error) {
			results[i], err = do(ctx, input)
			return err
		})
	}
	return results, group.Wait()
}

// Seeds returns count copies of a scenario, with seeds that count up from its own.
func Seeds(s *scenario.Scenario, count int) []*scenario.Scenario {
	copies := make([]*scenario.Scenario, count)
	for i := range copies {
		copies[i] = s.Clone()
		copies[i].Seed += uint64(i)
	}
	return copies
}

var errNoCommand = errors.New("the scenario has no curtail event")

// firstCommand returns the position of the first curtailment among the events, or -1.
func firstCommand(s *scenario.Scenario) int {
	return slices.IndexFunc(s.Events, func(e scenario.Event) bool { return e.Curtail != nil })
}

// until returns a copy that ends at endS, to save simulating what is not looked at.
func until(s *scenario.Scenario, endS float64) *scenario.Scenario {
	short := s.Clone()
	short.DurationS = min(endS, s.DurationS)
	short.Events = slices.DeleteFunc(short.Events, func(e scenario.Event) bool { return e.AtS >= short.DurationS })
	return short
}
