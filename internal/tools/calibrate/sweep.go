// Package calibrate measures an engine from outside and fits its profile. It
// sends only ordinary requests, and reads power from the machine's DCGM exporter, if it has one.
//
// Batches of doubling size only decode, and then a few long requests fill KV memory.
// Next one request decodes while prompts are prefilled beside it, so that its tokens count
// the steps. Mixed loads test the fit and have no part in it. Last, the engine empties, and is woken.
package calibrate

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

const (
	// DefaultMaxRunning is the usual Settings.MaxRunning.
	DefaultMaxRunning = 512
	mostRunning       = 4096
	mostW             = 1_000_000

	shortPrompt   = 64
	longestPrompt = 49_152
	// longestPromptS shortens that prompt for a slow engine.
	longestPromptS     = 20
	leastContextTokens = 512
	// An answer outlasts its load, but not by much, since some engines run a cancelled request to its end.
	answerS                    = 20
	firstAnswer, longestAnswer = 2048, 8192
	// stagesAfterBatches counts the loads that follow the doubling batches, and the emptying.
	stagesAfterBatches = 8
)

// Settings say what a sweep cannot find out, and how far it goes.
type Settings struct {
	Name                        string
	Accelerators, ContextTokens int
	// Embeds is set for an engine that only embeds.
	Embeds bool
	// KVTokens, if set, replaces what the engine's gauge says.
	KVTokens int
	// MaxRunning is the largest batch to try on each rank.
	MaxRunning int
	// StatedPower, if set, is for an engine whose power cannot be read. Only its speed is measured.
	StatedPower *StatedPower
	// Progress, if set, is told of each stage as it begins.
	Progress func(done, total int, stage string)
}

// StatedPower is what the operator says that an engine draws. The zero value says that nobody knows.
type StatedPower struct{ IdleW, BusyW float64 }

// nominalW stands for unknown power. Since it is the same idle and busy, no cut is ever offered from it.
const nominalW = 1

// sweep is one calibration in progress.
type sweep struct {
	Settings
	bench        Bench
	samples      []Sample
	answerTokens int
	// ranks counts those of a group, and is 0 for any other engine.
	ranks       int
	done, total int
}

// Sweep measures the engine on a bench, and fits its profile.
func Sweep(ctx context.Context, bench Bench, settings Settings) (*Result, error) {
	gauges, _ := bench.Gauges(ctx) // an engine without any is taken for one rank
	settings.MaxRunning = min(settings.MaxRunning*max(gauges.Ranks, 1), mostRunning)
	s := &sweep{
		Settings: settings, bench: bench, ranks: gauges.Ranks, answerTokens: min(firstAnswer, settings.ContextTokens/2),
		total: 1 + bits.Len(uint(settings.MaxRunning-1)) + 1 + stagesAfterBatches,
	}
	profile := model.Profile{Format: model.ProfileFormat, Name: s.Name, Accelerators: s.Accelerators, Ranks: s.ranks, ContextTokens: s.ContextTokens}
	if s.Embeds {
		return s.sweepEmbeddings(ctx, profile)
	}
	for _, stage := range []func(context.Context, *model.Profile) error{
		s.rest, s.sweepBatches, s.fillMemory, s.sweepPrompts, s.tryCache, s.empty, s.wake,
	} {
		if err := stage(ctx, &profile); err != nil {
			return nil, err
		}
	}
	return fit(profile, s.samples, s.StatedPower)
}

func (s *sweep) begin(stage string) {
	if s.Progress != nil {
		s.Progress(s.done, s.total, stage)
	}
	s.done++
}

func (s *sweep) add(ctx context.Context, l load) (Sample, error) {
	s.begin(l.String())
	sample, err := s.measure(ctx, l)
	s.samples = append(s.samples, sample)
	return sample, err
}

// sweepBatches doubles the batch until the engine makes some requests wait.
func (s *sweep) sweepBatches(ctx context.Context, profile *model.Profile) error {
	for batch := 1; ; batch = min(2*batch, s.MaxRunning) {
		sample, err := s.add(ctx, load{batch: batch, contextTokens: shortPrompt})
		if err != nil {
			return err
		}
		if batch == 1 {
			s.answerTokens = min(int(1000*answerS/sample.StepMs)+1, longestAnswer, s.ContextTokens/2)
		}
		if int(sample.Running) <= profile.MaxRunning {
			s.samples = s.samples[:len(s.samples)-1]
			break
		}
		profile.MaxRunning = int(sample.Running)
		// An engine without a KV gauge has room for one whole context at least.
		profile.KVTokens = cmp.Or(s.KVTokens, int(rounded(sample.kvCapacity)), s.ContextTokens)
		if profile.MaxRunning < batch || batch == s.MaxRunning {
			break
		}
	}
	if len(s.samples) < 2 {
		return errors.New("the engine runs one request at a time, so it has no batching to measure (start llama.cpp with --parallel 2 or more)")
	}
	s.done = s.total - stagesAfterBatches
	return nil
}

// fillMemory takes up to half of KV memory with a few requests, which tells its cost from theirs.
func (s *sweep) fillMemory(ctx context.Context, profile *model.Profile) error {
	const few = 8
	batch := min(few*profile.RankCount(), profile.MaxRunning)
	sample, err := s.add(ctx, load{batch: batch, contextTokens: min(profile.KVTokens/2/batch, s.ContextTokens*3/8)})
	// Engines give out KV memory in blocks, which matter least to long requests.
	profile.KVTokens = cmp.Or(s.KVTokens, int(rounded(sample.kvCapacity)), profile.KVTokens)
	return err
}

func (s *sweep) sweepPrompts(ctx context.Context, profile *model.Profile) error {
	longest := longestFor(profile)
	for _, part := range []int{48, 12, 3, 1} {
		sample, err := s.add(ctx, load{batch: 1, contextTokens: shortPrompt, promptTokens: max(longest/part, 1)})
		if err != nil {
			return err
		}
		if part == 3 {
			longest = min(longest, max(longest/2, int(1000*longestPromptS*sample.PromptTokens/sample.StepMs)))
		}
	}
	some := max(profile.MaxRunning*3/16, 1)
	for _, l := range []load{
		{batch: some, contextTokens: max(min(profile.KVTokens/4/some, longest/24), shortPrompt), promptTokens: max(longest/96, 1), heldOut: true},
		{batch: profile.MaxRunning * 3 / 4, contextTokens: shortPrompt, promptTokens: longest / 24, heldOut: true},
	} {
		if _, err := s.add(ctx, l); err != nil {
			return err
		}
	}
	return nil
}

func longestFor(profile *model.Profile) int {
	return min(longestPrompt, min(profile.ContextTokens, profile.KVTokens/profile.RankCount())/2)
}

// tryCache finds whether a prompt is answered much sooner when it is sent again.
func (s *sweep) tryCache(ctx context.Context, profile *model.Profile) error {
	const repeats = 3
	var tookS []float64
	for n := range 1 + repeats {
		sentS := s.bench.NowS()
		endS, err := s.ask(ctx, Request{PromptTokens: min(longestFor(profile), longestPrompt/3), OutputTokens: 1, Again: n > 0})
		if err != nil {
			return err
		}
		tookS = append(tookS, endS-sentS)
	}
	profile.NoPrefixCache = slices.Min(tookS[1:]) >= tookS[0]/2
	return nil
}

// ask sends one request, and returns when it ended.
func (s *sweep) ask(ctx context.Context, r Request) (endS float64, err error) {
	r.Got, r.Done = func(float64, int) {}, func(atS float64, _ int) { endS = atS }
	defer s.bench.Send(r)()
	for endS == 0 && err == nil {
		err = s.bench.Wait(ctx, pollS)
	}
	return endS, err
}
