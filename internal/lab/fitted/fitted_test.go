package fitted

import (
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/tools/calibrate"
	"github.com/ebbgate/ebbgate/profiles"
)

var update = flag.Bool("update", false, "write the built-in profiles again")

func TestBuiltInProfilesAreWhatCalibrateFits(t *testing.T) {
	for pool, truth := range physics.Larkspur() {
		result, err := sweep(truth, newBench(truth, 1, true))
		require.NoError(t, err)
		if *update {
			const comment = "Fitted by `ebbgate calibrate`'s sweep to a simulated engine; `go test ./internal/lab/fitted -update` writes it again."
			require.NoError(t, profiles.Save("../../../profiles/"+truth.Name+".yaml", result.Profile, comment))
			continue
		}
		assert.Equal(t, result.Profile, profiles.Larkspur(larkspur.Pool(pool).Name()), "run this test with -update")
	}
}

func TestSweepFindsTheTruth(t *testing.T) {
	for _, variant := range []physics.Variant{
		{},
		{PrefillTokensPerStep: 640},
		{PrefillTokensPerStep: 8192, LingerW: 100, LingerS: 10},
		{PrefillTokensPerStep: 16384, LingerW: 30, LingerS: 45},
		{PrefillTokensPerStep: 131_072, LingerW: 100, LingerS: 27},
		{PrefillSlows: true, LingerW: 60, LingerS: 5},
		{PrefillSlows: true, PrefillTokensPerStep: 16384},
	} {
		fits, err := Profiles(scenario.Fleet{}, scenario.Engines{Variant: variant})
		require.NoError(t, err)
		for pool, want := range variant.Of(physics.Larkspur()) {
			t.Run(fmt.Sprintf("%s %+v", want.Name, variant), func(t *testing.T) {
				got := Twin(fits[pool])
				assert.True(t, fits[pool].NoPrefixCache)
				assert.Equal(t, []int{want.PrefillTokensPerStep, want.MaxRunning, want.KVTokens}, []int{got.PrefillTokensPerStep, got.MaxRunning, got.KVTokens})
				figures := func(e physics.Engine) []float64 {
					return []float64{e.StepMs, e.PerRequestMs, e.Per100kKVTokensMs, e.PrefillMs(0, 1000), e.PrefillMs(100_000, 101_000), e.IdleW, e.StepW(100, 0), e.PrefillW}
				}
				assert.InEpsilonSlice(t, figures(want), figures(got), 0.02)
				assert.InDelta(t, want.LingerW, got.LingerW, 0.03*want.LingerW)
				assert.InDelta(t, want.LingerS, got.LingerS, 0.5)
			})
		}
	}
}

func TestSweepFindsAWakeAndAShortLinger(t *testing.T) {
	for _, variant := range []physics.Variant{{IdleClock: "low"}, {LingerW: 80, LingerS: 3}} {
		for _, want := range variant.Of(physics.Larkspur()) {
			for _, phaseS := range []float64{0, 0.3, 0.7} { // The sensor gives a reading each second.
				on := newBench(want, 1, true)
				require.NoError(t, on.Wait(t.Context(), phaseS))
				result, err := sweep(want, on)
				require.NoError(t, err)
				got, name := result.Profile, fmt.Sprintf("%s %+v at %g", want.Name, variant, phaseS)
				assert.InDelta(t, want.WakeMs, got.WakeMs, 10, name)
				assert.InDelta(t, want.LingerW, got.LingerW, 0.1*want.LingerW, name)
				assert.InDelta(t, want.LingerS, got.LingerS, 0.5, name)
				t.Log(name, got.WakeMs, got.LingerW, got.LingerS)
			}
		}
	}
}

// sluggish lets a cancelled request run on for runOnS, or to its end.
type sluggish struct {
	*bench
	runOnS float64
	// stranger, if set, is sent from elsewhere once the sweep is under way.
	stranger *calibrate.Request
	due      []func() (done bool)
}

func (b *sluggish) Send(r calibrate.Request) func() {
	heard := true
	quiet := r
	quiet.Got = func(atS float64, tokens int) {
		if heard {
			r.Got(atS, tokens)
		}
	}
	quiet.Done = func(atS float64, promptTokens int) {
		if heard {
			r.Done(atS, promptTokens)
		}
	}
	cancel := b.bench.Send(quiet)
	return func() {
		heard = false
		untilS := b.nowS + b.runOnS
		b.due = append(b.due, func() bool {
			if b.nowS >= untilS {
				cancel()
			}
			return b.nowS >= untilS
		})
	}
}

func (b *sluggish) Wait(ctx context.Context, forS float64) error {
	b.due = slices.DeleteFunc(b.due, func(try func() bool) bool { return try() })
	if b.stranger != nil && b.nowS > 30 {
		b.bench.Send(*b.stranger)
		b.stranger = nil
	}
	return b.bench.Wait(ctx, forS)
}

func TestSweepWaitsOutItsOwnCancelledRequests(t *testing.T) {
	truth := physics.Larkspur()[larkspur.Large]
	for _, runOnS := range []float64{12, math.Inf(1)} {
		result, err := sweep(truth, &sluggish{bench: newBench(truth, 1, true), runOnS: runOnS})
		require.NoError(t, err)
		assert.Equal(t, profiles.Larkspur(fleet.Large), result.Profile)
	}
}

func TestSweepStopsForAStrangerThatComesLate(t *testing.T) {
	truth := physics.Larkspur()[larkspur.Large]
	stranger := calibrate.Request{PromptTokens: 10, OutputTokens: 2000, Got: func(float64, int) {}, Done: func(float64, int) {}}
	_, err := sweep(truth, &sluggish{bench: newBench(truth, 1, true), runOnS: 12, stranger: &stranger})
	assert.ErrorContains(t, err, "1 requests from elsewhere")
}

// A profile has no term for padding, so only the loads left out of the fit can show it.
func TestPaddedBatchesShowAsError(t *testing.T) {
	truth := physics.Variant{PaddedBatches: true}.Of(physics.Larkspur())[larkspur.Small]
	result, err := sweep(truth, newBench(truth, 1, false))
	require.NoError(t, err)
	for _, row := range result.Rows {
		assert.Equal(t, row.HeldOut, row.FittedStepMs < 0.98*row.StepMs, row.Load)
	}
}

func TestAGroupsProfileDescribesEachOfItsRanks(t *testing.T) {
	truth := physics.Larkspur()[larkspur.Large]
	for _, ranks := range []int{2, 3, 8} {
		fits, err := Profiles(scenario.Fleet{Group: ranks}, scenario.Engines{})
		require.NoError(t, err)
		require.Equal(t, ranks, fits[larkspur.Large].Ranks)
		figures := func(e physics.Engine) []float64 {
			return []float64{
				e.StepMs, e.PerRequestMs, e.Per100kKVTokensMs, e.PerPromptTokenMs, float64(e.PrefillTokensPerStep),
				float64(e.MaxRunning), float64(e.KVTokens), e.IdleW, e.PrefillW, e.StepW(64, 0),
			}
		}
		assert.InEpsilonSlice(t, figures(truth), figures(Twin(fits[larkspur.Large]).Rank(ranks)), 0.05, "%d ranks", ranks)
	}
}
