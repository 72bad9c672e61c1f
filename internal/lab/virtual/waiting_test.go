//go:build long

package virtual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// withJobs is a small site that saves power. About 75 of its 560 kW are for jobs that can wait.
func withJobs(t *testing.T, jobsPerS, mayWaitS float64, rest string) *scenario.Scenario {
	t.Helper()
	path := filepath.Join(t.TempDir(), "jobs.yaml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `
fleet: {large: 100, small: 400, routers: 4, machines: 100}
duration_s: 260
between_cuts: save
traffic:
  rate: 250
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
extra_traffic:
  - name: jobs
    rate: %g
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 2000, sigma: 0.3}
    output_tokens: {mean: 300, sigma: 0.5}
    max_tokens: 200
    may_wait_s: %g
%s`, jobsPerS, mayWaitS, rest), 0o600))
	s, err := scenario.Load(path)
	require.NoError(t, err)
	return s
}

func cutOf(kw float64, faults string) string {
	return fmt.Sprintf("events:\n  - {at_s: 80, curtail: {cut_kw: %g, for_s: 50}}\n%s", kw, faults)
}

func playSoundly(t *testing.T, s *scenario.Scenario) *score.Report {
	t.Helper()
	report := play(t, s)
	require.Empty(t, report.Violations)
	return report
}

func TestJobsWaitBeforeAnythingIsDowngradedAndCauseNoRebound(t *testing.T) {
	t.Parallel()
	uncut := playSoundly(t, withJobs(t, 150, 3600, ""))
	assert.Zero(t, uncut.Requests.Waited)
	var waited, downgraded []float64
	for _, kw := range []float64{25, 45} {
		report := playSoundly(t, withJobs(t, 150, 3600, cutOf(kw, "")))
		cut := report.Commands[0]
		assert.True(t, cut.Firm, kw)
		assert.Greater(t, cut.AvailableKW, kw)
		downgraded = append(downgraded, cut.FlexMovedShare)
		assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
		assert.True(t, report.CompareRelease(uncut), "%v", report.Misses)
		waited = append(waited, report.Requests.LongestWaitS)
	}
	assert.Less(t, waited[0], 0.7*waited[1], "a smaller cut holds back less")
	assert.Zero(t, downgraded[0])
	assert.Less(t, downgraded[1], 0.025)
	knownbug.Sometimes(t, "X8502", knownbug.Rate{Missed: 17, Of: 24}, func(seed uint64) bool {
		s := withJobs(t, 150, 3600, cutOf(45, ""))
		s.Seed = seed
		return play(t, s).Commands[0].FlexMovedShare > 0
	})
}

func TestAReadySitePacksItsWorkToServeABacklog(t *testing.T) {
	t.Parallel()
	ready := func(events string) *score.Report {
		s := withJobs(t, 60, 3600, events)
		s.BetweenCuts = scenario.Ready
		return playSoundly(t, s)
	}
	report := ready(cutOf(190, ""))
	assert.Greater(t, report.Requests.LongestWaitS, 30.0)
	assert.Less(t, report.Requests.LastWaitEndS, 240.0, "the ramp ends at 190 s, and the backlog takes less time than the cut did")
	assert.True(t, report.CompareRelease(ready("")), "%v", report.Misses)
}

func TestASiteThatHasGoneIdleServesItsBacklog(t *testing.T) {
	t.Parallel()
	for _, betweenCuts := range []string{scenario.Ready, scenario.Save} {
		s := withJobs(t, 60, 900, cutOf(190, ""))
		s.BetweenCuts, s.DurationS = betweenCuts, 135
		report := play(t, s)
		assert.Greater(t, report.Requests.Waited, 2000)
		assert.Equal(t, report.Requests.Sent, report.Requests.Completed, betweenCuts)
	}
}

// Such clients send nothing while their requests wait, so the backlog is all the demand that routers see.
func TestClientsThatKeepSoManyJobsOpenAreCutAndReleased(t *testing.T) {
	t.Parallel()
	closedLoop := func(events string) *score.Report {
		report, err := virtual.Run(t.Context(), withJobs(t, 400, 3600, events), virtual.Options{OpenJobs: 1000})
		require.NoError(t, err)
		assert.Empty(t, report.Violations)
		return report
	}
	uncut := closedLoop("")
	var lastWaitsS []float64
	for _, kw := range []float64{30, 70} {
		report := closedLoop(cutOf(kw, ""))
		assert.True(t, report.Commands[0].Firm, kw)
		assert.Positive(t, report.Requests.Waited)
		assert.True(t, report.CompareRelease(uncut), "%v", report.Misses)
		lastWaitsS = append(lastWaitsS, report.Requests.LastWaitEndS)
	}
	assert.Less(t, slices.Min(lastWaitsS), 205.0, "the ramp ends at 190 s")
	assert.Less(t, slices.Max(lastWaitsS), 255.0)
	knownbug.Sometimes(t, "X8503", knownbug.Rate{Missed: 5, Of: 24}, func(seed uint64) bool {
		return slices.ContainsFunc([]float64{70, 30}, func(kw float64) bool {
			s := withJobs(t, 400, 3600, cutOf(kw, ""))
			s.Seed = seed
			report, err := virtual.Run(t.Context(), s, virtual.Options{OpenJobs: 1000})
			require.NoError(t, err)
			return report.Requests.LastWaitEndS >= 205
		})
	})
}

func TestAWaitThatRunsOutIsRefusedInTime(t *testing.T) {
	t.Parallel()
	report := playSoundly(t, withJobs(t, 150, 10, cutOf(70, "")))
	assert.Positive(t, report.Requests.Expired)
	assert.Zero(t, report.Requests.Refused)
	assert.True(t, report.Commands[0].Firm)
}

func TestJobsThatOverloadASiteWaitAndCrowdNobodyOut(t *testing.T) {
	t.Parallel()
	s := withJobs(t, 450, 3600, "")
	s.DurationS = 60
	report := playSoundly(t, s)
	assert.Positive(t, report.Requests.Waited)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
}

func TestJobsWaitUnderAStandingLimit(t *testing.T) {
	t.Parallel()
	s := withJobs(t, 150, 3600, "limit_kw: 530")
	s.DurationS = 120
	report := playSoundly(t, s)
	assert.Empty(t, report.Misses)
	assert.Positive(t, report.Requests.Waited)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
}

func TestACeilingThatJobsCanMeetDowngradesNothing(t *testing.T) {
	t.Parallel()
	s := withJobs(t, 150, 3600, "events: [{at_s: 60, curtail: {limit_kw: 515, for_s: 60}}]")
	s.DurationS = 120
	report, err := virtual.Run(t.Context(), s, virtual.Options{SkipBacklog: true})
	require.NoError(t, err)
	assert.Empty(t, report.Violations)
	assert.Empty(t, report.Misses)
	assert.Positive(t, report.Requests.Waited)
	assert.Zero(t, report.Commands[0].FlexMovedShare)
}

const controllersDieInTheCut = "  - {at_s: 110, kill: controller/0}\n  - {at_s: 110, kill: controller/1}\n  - {at_s: 110, kill: controller/2}"

func TestACutThatWaitingWorkDeliversIsFirmWithNoController(t *testing.T) {
	t.Parallel()
	playSeed := func(seed uint64) *score.Report {
		s := withJobs(t, 150, 3600, cutOf(60, controllersDieInTheCut))
		s.Seed, s.DurationS = seed, 132
		report, err := virtual.Run(t.Context(), s, virtual.Options{SkipBacklog: true})
		require.NoError(t, err)
		return report
	}
	cutOn := func(seed uint64) score.Command {
		report := playSeed(seed)
		assert.Empty(t, report.Violations)
		assert.InDelta(t, 63.5, report.Commands[0].MeanKW, 5.3) // from 3% short to 15% deep
		return report.Commands[0]
	}
	assert.True(t, cutOn(91041).Firm)
	cutOn(91163) // this seed has shown the bug, and the bounds on its size must hold
	knownbug.Sometimes(t, "X4801", knownbug.Rate{Missed: 0, Of: 24}, func(seed uint64) bool {
		return !playSeed(seed).Commands[0].Firm
	})
}

func TestABacklogOutlastsFaults(t *testing.T) {
	t.Parallel()
	uncut := playSoundly(t, withJobs(t, 150, 3600, ""))
	for name, faults := range map[string]string{
		"routers die":    "  - {at_s: 110, kill: router/0, back_after_s: 10}\n  - {at_s: 200, kill: router/1}",
		"a router stops": "  - {at_s: 110, stop: router/0, back_after_s: 10}",
		"a router hangs": "  - {at_s: 110, pause: router/0, back_after_s: 10}",
		"no controllers": controllersDieInTheCut,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := playSoundly(t, withJobs(t, 150, 3600, cutOf(60, faults)))
			assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
			if name == "no controllers" { // routers then spread their work, which draws more than a site that saves
				assert.LessOrEqual(t, float64(report.Commands[0].T90S), 10.0)
				assert.True(t, report.Commands[0].Firm, "%v", report.Misses)
				return
			}
			assert.True(t, report.Commands[0].Firm, "%v", report.Misses)
			assert.True(t, report.CompareRelease(uncut), "%v", report.Misses)
		})
	}
}

func TestABacklogOutlastsLeadersAndCausesNoRebound(t *testing.T) {
	t.Parallel()
	const faults = "  - {at_s: 110, kill: controller/leader, back_after_s: 10}\n  - {at_s: 200, kill: controller/leader}"
	for seed := range uint64(5) { // the first and the last have shown a rebound
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			uncut, cut := withJobs(t, 150, 3600, ""), withJobs(t, 150, 3600, cutOf(60, faults))
			uncut.Seed, cut.Seed = seed+1, seed+1
			report := playSoundly(t, cut)
			assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
			assert.True(t, report.Commands[0].Firm, "%v", report.Misses)
			assert.True(t, report.CompareRelease(playSoundly(t, uncut)), "%v", report.Misses)
		})
	}
}

func TestAFloodOfJobsIsServedAndCanBeCut(t *testing.T) {
	t.Parallel()
	const jobs, perS = 70_000, 14_000
	dir, trace := t.TempDir(), []byte("at_s,class,prompt_tokens,output_tokens,max_tokens,key,may_wait_s\n")
	for job := range jobs {
		trace = fmt.Appendf(trace, "%.4f,large,2000,200,200,jobs,3600\n", 45+float64(job)/perS)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "jobs.csv"), trace, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "flood.yaml"), []byte(`
fleet: {large: 100, small: 400, routers: 4, machines: 100}
duration_s: 160
between_cuts: save
trace: jobs.csv
extra_traffic:
  - name: chat
    rate: 250
    classes: {large: 0.25, small: 0.40, flex: 0.35}
    prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
    output_tokens: {mean: 500, sigma: 0.5, max: 1024}
events: [{at_s: 100, curtail: {cut_kw: 80, for_s: 50}}]
`), 0o600))
	s, err := scenario.Load(filepath.Join(dir, "flood.yaml"))
	require.NoError(t, err)
	report := play(t, s)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
	assert.Less(t, report.Commands[0].MeanKW, 80+11.0, "the flood is not taken for noise")
	assert.Empty(t, report.Violations)
	assert.Greater(t, report.Commands[0].MeanKW, 80.0)
	assert.Less(t, float64(report.Commands[0].T90S), 14.0)
	assert.Greater(t, report.Commands[0].LeastKW, 0.9*80)
	assert.Less(t, report.Commands[0].PeakKW, 1.4*80)
	knownbug.Sometimes(t, "X4802", knownbug.Rate{Missed: 15, Of: 24}, func(seed uint64) bool {
		s.Seed = seed
		return len(play(t, s).Misses) > 0
	})
}
