//go:build long

package virtual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// tenSecondsKW is the mean power of the 10 s from a time.
func tenSecondsKW(report *score.Report, fromS int) (kw float64) {
	for _, each := range report.PowerKW[fromS : fromS+10] {
		kw += each / 10
	}
	return kw
}

func TestAReleaseKeepsTheStandingRampThroughAChangeOfLeader(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/ramp", 0.1)
	s.Events = append(s.Events, scenario.Event{AtS: 280, Kill: scenario.Targets{"controller/leader"}})
	require.NoError(t, s.Complete())
	report := play(t, s)
	assert.Empty(t, report.Violations)
	assert.Empty(t, report.Misses)
	assert.InEpsilon(t, 150*s.RampUpKWPerS, tenSecondsKW(report, 400)-tenSecondsKW(report, 250), 0.1)
	assert.InEpsilon(t, report.Commands[0].BaselineKW, tenSecondsKW(report, 505), 0.015, "the site has all its power again")
}

func TestAFloodOfJobsStartsNoFasterThanTheRamp(t *testing.T) {
	t.Parallel()
	const jobs, perS, upKWPerS = 40_000, 14_000, 1.0
	dir, trace := t.TempDir(), []byte("at_s,class,prompt_tokens,output_tokens,max_tokens,key,may_wait_s\n")
	for job := range jobs {
		trace = fmt.Appendf(trace, "%.4f,large,2000,200,200,jobs,3600\n", 100+float64(job)/perS)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "jobs.csv"), trace, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "flood.yaml"), fmt.Appendf(nil, `
fleet: {large: 100, small: 400, routers: 4, machines: 100}
duration_s: 220
between_cuts: save
ramp_up_kw_per_s: %g
trace: jobs.csv
extra_traffic:
  - name: chat
    rate: 250
    classes: {large: 0.25, small: 0.40, flex: 0.35}
    prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
    output_tokens: {mean: 500, sigma: 0.5, max: 1024}
`, upKWPerS), 0o600))
	s, err := scenario.Load(filepath.Join(dir, "flood.yaml"))
	require.NoError(t, err)
	report := play(t, s)
	assert.Empty(t, report.Violations)
	assert.Empty(t, report.Misses)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
	assert.Zero(t, report.Normal.FlexMovedShare)
	assert.InEpsilon(t, 60*upKWPerS, tenSecondsKW(report, 170)-tenSecondsKW(report, 110), 0.2, "the jobs get all that the ramp allows")
}

// The scorer finds a violation if the ramp is passed with no shortfall in status.
func TestASurgeThatCannotWaitPassesTheRampAndIsReported(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/ramp", 0.1)
	s.BetweenCuts, s.DurationS, s.Events = scenario.Save, 160, []scenario.Event{{AtS: 100, Surge: 2.5}}
	require.NoError(t, s.Complete())
	report := play(t, s)
	assert.Empty(t, report.Violations)
	assert.Zero(t, report.Requests.Refused+report.Requests.Late)
	assert.Zero(t, report.Normal.FlexMovedShare, "nobody gets another model for a ramp")
	require.Len(t, report.Misses, 1)
	assert.Equal(t, score.RampMissed, report.Misses[0].Kind)
}

func TestTheRampIsKeptWhileNoControllerPlans(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/ramp", 0.1)
	s.DurationS = 340
	s.Events = append(s.Events, scenario.Event{AtS: 220, Kill: scenario.Targets{"controller/0", "controller/1", "controller/2"}})
	require.NoError(t, s.Complete())
	report := play(t, s)
	assert.Empty(t, report.Violations)
	assert.True(t, report.Commands[0].Firm)
	assert.False(t, report.Missed(score.RampMissed))
}

// A release of the usual length would end at 300 s, when the ramp has given back only a third of the first cut.
func TestACutThatIsCalledWhileTheRampClimbsKeepsTheLastBaseline(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/ramp", 0.1)
	s.DurationS = 400
	second := *s.Events[0].Curtail
	second.CutKW /= 2
	s.Events = append(s.Events, scenario.Event{AtS: 320, Curtail: &second})
	require.NoError(t, s.Complete())
	report := play(t, s)
	require.Len(t, report.Commands, 2)
	assert.InDelta(t, report.Commands[0].BaselineKW-second.CutKW, tenSecondsKW(report, 360), second.CutKW/4, "the site is held far too low")
}
