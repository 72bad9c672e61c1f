//go:build long

package virtual_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func load(t *testing.T, name string, scale float64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	s, err = s.Scaled(scale)
	require.NoError(t, err)
	return s
}

func play(t *testing.T, s *scenario.Scenario) *score.Report {
	t.Helper()
	report, err := virtual.Run(t.Context(), s, virtual.Options{})
	require.NoError(t, err)
	checkNothingLost(t, report.Violations)
	return report
}

func TestStoppingAtTheEndChangesNeitherPowerNorLateness(t *testing.T) {
	t.Parallel()
	s := load(t, "day/terse-peak", 0.01)
	whole := play(t, s)
	stopped, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	require.NoError(t, err)
	assert.Equal(t, whole.PowerKW, stopped.PowerKW)
	assert.Positive(t, stopped.Requests.Unfinished)
	assert.Equal(t, whole.Requests.Completed, stopped.Requests.Completed+stopped.Requests.Unfinished)
	assert.Equal(t, whole.Requests.Late, stopped.Requests.Late)
}

func TestASeedReplaysToTheByteAndItsHistoryScoresTheSame(t *testing.T) {
	t.Parallel()
	s, err := load(t, "conditions/random-faults", 0.02).WithRandomFaults(7, 12, 20, 110)
	require.NoError(t, err)
	files := func(dir string) (texts []string) {
		for _, name := range []string{record.HistoryFile, record.PowerFile, score.ReportFile} {
			text, err := os.ReadFile(filepath.Join(dir, name))
			require.NoError(t, err)
			texts = append(texts, string(text))
		}
		return texts
	}
	first, second, rescored := t.TempDir(), t.TempDir(), t.TempDir()
	for _, dir := range []string{first, second} {
		_, err := virtual.Run(t.Context(), s, virtual.Options{OutDir: dir})
		require.NoError(t, err)
	}
	_, err = score.Files(rescored, filepath.Join(first, record.HistoryFile))
	require.NoError(t, err)

	assert.True(t, slices.Equal(files(first), files(second)))
	assert.JSONEq(t, files(first)[2], files(rescored)[2])
}

func TestACancelledRunStops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := virtual.Run(ctx, load(t, "commands/three-hours", 0.01), virtual.Options{})
	assert.ErrorIs(t, err, context.Canceled)
}

func TestFaultsStrikeRequestsAndBreakNoPromise(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"kill-routers", "kill-machines", "island"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := play(t, load(t, "faults/"+name, 0.1))
			assert.True(t, report.Passed, report.Summary())
			assert.Greater(t, report.Requests.Recovered, 10)
			assert.Equal(t, report.Requests.Sent, report.Requests.Completed+report.Requests.Refused)
		})
	}
}

func TestAPausedEngineIsSeenAsAGapAndItsAnswersMove(t *testing.T) {
	t.Parallel()
	s := load(t, "conditions/random-faults", 0.02)
	s.DurationS, s.Events = 40, []scenario.Event{{AtS: 20, Pause: scenario.Targets{"instance/large/25%"}}}
	report := play(t, s)
	assert.True(t, report.Passed, report.Summary())
	assert.Greater(t, report.Requests.Recovered, 10)
	assert.Greater(t, report.Requests.OnFailedMaxGapS, 1.4)
}

func TestThreeTimesCapacity(t *testing.T) {
	t.Parallel()
	s := load(t, "overload", 0.02)
	s.DurationS = 70
	report := play(t, s)
	assert.True(t, report.Passed, report.Summary())
	assert.Less(t, report.Classes[larkspur.ClassLarge].AdmittedShare(), 0.45)
	assert.Zero(t, report.Classes[larkspur.ClassSmall].Refused)
	const allowedTokensPerS = 3800
	assert.Greater(t, report.TokensPerS[larkspur.Large], 0.8*allowedTokensPerS*float64(s.Fleet.Large))
}

// A fiftieth of the fleet gets only 50 such prompts, which is too few to give a share.
func TestLongPromptsGetTheirShareOfAnOverload(t *testing.T) {
	t.Parallel()
	s := load(t, "overload", 0.06)
	s.DurationS = 55
	report := play(t, s)
	assert.True(t, report.Passed, report.Summary())
	admitted := map[int]float64{}
	for _, band := range report.Prompts {
		admitted[band.UnderTokens] = band.AdmittedShare()
	}
	assert.Greater(t, admitted[8192], admitted[256]/2)
}

func TestAnswersTenTimesLongerAreRefusedAndNotSlowed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"tenfold-answers", "tenfold-no-controllers"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requests := play(t, load(t, "admission/"+name, 0.04)).Requests
			assert.Greater(t, requests.Refused, 500)
			assert.Zero(t, requests.Late)
			assert.Equal(t, requests.Sent, requests.Completed+requests.Refused)
		})
	}
}

func TestACappedRouterPassesItsLoadOn(t *testing.T) {
	t.Parallel()
	turnedAway := 0 // on some seeds, clients leave the router before it must refuse any
	for seed := range uint64(3) {
		report := play(t, seeded(t, "faults/capped-router", 0.1, 1+seed))
		assert.True(t, report.Passed, report.Summary())
		assert.Less(t, report.Requests.Refused, report.Requests.Sent/1000)
		turnedAway += report.Requests.Recovered
	}
	assert.Positive(t, turnedAway, "some were turned away, and served by another router")
}

func TestAnOverloadedSmallSiteTakesOverAMachineInTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 7, 28, 45, 65} {
		report := play(t, seeded(t, "faults/overload-small-site", 1, seed))
		assert.Empty(t, report.Violations, report.Summary())
		assert.Greater(t, report.Requests.Recovered, 100)
		assert.Greater(t, report.Requests.Refused, 400)
	}
}

func TestStatusOutlivesAPoolThatIsTooSlowForItsTarget(t *testing.T) {
	t.Parallel()
	s := load(t, "faults/overload-small-site", 1)
	s.DurationS, s.Events = 40, []scenario.Event{{AtS: 15, Slow: scenario.Targets{"instance/large/all"}, Factor: 4}}
	_, err := virtual.Run(t.Context(), s, virtual.Options{OutDir: t.TempDir()})
	assert.NoError(t, err, "a status with NaN cannot be written")
}

// reader notes how often a gate hears of an answer's tokens up to its tool call.
type reader struct {
	*admit.Account
	heardS *[]float64
}

func (r reader) Tokens(nowS float64, ticket *admit.Ticket, count int) {
	*r.heardS = append(*r.heardS, nowS)
	r.Account.Tokens(nowS, ticket, count)
}

// client keeps what the only request's client saw.
type client struct {
	record.Tee
	record.Timing
}

func (c *client) Request(r record.Request) { c.Timing = r.Timing }

func TestAGateReadsEachEndOfAnAnswerWithinASweep(t *testing.T) {
	t.Parallel()
	for _, callTokens := range []int{0, 200} {
		s, seen, heardS := load(t, "faults/overload-small-site", 1), &client{}, []float64{}
		s.Traffic, s.Events, s.DurationS, s.Trace = nil, nil, 2, filepath.Join(t.TempDir(), "trace.csv")
		rows := fmt.Sprintf("at_s,class,prompt_tokens,output_tokens,tool_call_tokens\n1,small,100,%d,%d\n", 100+callTokens, callTokens)
		require.NoError(t, os.WriteFile(s.Trace, []byte(rows), 0o600))
		policy := virtual.Policy{NewAccount: func(in plan.Instance, classes fleet.Classes) virtual.Account {
			return reader{admit.New(in.Profile, in.Pool, classes), &heardS}
		}}
		_, err := virtual.Run(t.Context(), s, virtual.Options{Policy: policy, Sink: seen})
		require.NoError(t, err)
		if callTokens == 0 {
			assert.InDelta(t, heardS[len(heardS)-1], 1+seen.LastS, 0.001, "the client cannot have a token before its gate")
			continue
		}
		const stepS = 0.00676
		assert.InDelta(t, 1+seen.FirstS+99*stepS+run.SweepS/2, heardS[len(heardS)-2], run.SweepS/2+0.05*99*stepS)
		assert.Less(t, heardS[len(heardS)-2]-heardS[len(heardS)-3], run.SweepS+1e-9)
	}
}

func TestAFaultElsewhereLeavesNoGapInALongAnswer(t *testing.T) {
	t.Parallel()
	s, seen := load(t, "faults/overload-small-site", 1), &client{}
	s.Traffic, s.DurationS, s.Trace = nil, 80, filepath.Join(t.TempDir(), "trace.csv")
	s.Events = []scenario.Event{{AtS: 70, Skew: scenario.Targets{"controller/2"}, ByS: 1}}
	require.NoError(t, os.WriteFile(s.Trace, []byte("1,small,100,20000\n"), 0o600))
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	assert.Less(t, seen.MaxGapS, 2*run.SweepS)
}
