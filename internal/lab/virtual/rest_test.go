//go:build long

package virtual_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// playRests plays light traffic on four machines of two large instances. Machines 0 and 1 are a feed.
func playRests(t *testing.T, more string) *score.Report {
	t.Helper()
	s, err := scenario.Read(strings.NewReader("fleet: {large: 8, small: 0, routers: 2, machines: 4}\nfeeds: [{name: a, machines: 0-1}]\n"+
		"traffic: {rate: 4, classes: {large: 1}, prompt_tokens: {mean: 500, sigma: 0.5}, output_tokens: {mean: 300, sigma: 0.5}}\n"+more), "")
	require.NoError(t, err)
	report, err := virtual.Run(t.Context(), s, virtual.Options{})
	require.NoError(t, err)
	return report
}

func TestEmptiedMachinesRestAndServeAgain(t *testing.T) {
	t.Parallel()
	report := playRests(t, `
duration_s: 1000
facility: {stuck_share: 0}
events:
- {at_s: 10, stop: machine/0-1, back_after_s: 200}
- {at_s: 50, rest: machine/0-1, wake_after_s: 100}
- {at_s: 950, stop: machine/2-3}
`)
	assert.Empty(t, report.Violations)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed, "in the end only the two that have woken take work")
	assert.Equal(t, &score.Rests{SwitchedOff: 2, Woken: 2, MostAtOnce: 2}, report.Rests)
}

func TestSwitchingOffABusyMachineIsCaughtAndLosesNoAnswer(t *testing.T) {
	t.Parallel()
	report := playRests(t, "duration_s: 200\nevents: [{at_s: 50, rest: machine/0-2}]\n")
	assert.Positive(t, countOf(score.OffInUse, report.Violations))
	assert.Equal(t, countOf(score.OffInUse, report.Violations), countOf(score.Moved, report.Violations))
	assert.Zero(t, report.Requests.Lost+report.Requests.Failed)
}

func TestRefusalsWhileEveryMachineRestsAreNeedless(t *testing.T) {
	t.Parallel()
	report := playRests(t, "duration_s: 200\nevents: [{at_s: 10, stop: machines}, {at_s: 50, rest: machines}]\n")
	assert.Zero(t, countOf(score.OffInUse, report.Violations))
	assert.Positive(t, report.Requests.Refused)
	assert.Equal(t, report.Requests.Refused, report.Requests.RefusedNeedlessly)
}

func TestTheSiteAndItsFeedsDrawWhatTheirMachinesStatesDo(t *testing.T) {
	t.Parallel()
	seen := transcribe(t, `
fleet: {large: 8, small: 0, routers: 1, machines: 4}
duration_s: 2500
facility: {stuck_share: 1}
feeds: [{name: a, machines: 0}]
events: [{at_s: 50, rest: machines}, {at_s: 1000, wake: machine/0}]
`, "5,large,100,10,,,\n")
	idleKW := seen.power[450].FeedKW[0]
	assert.InEpsilon(t, 8*0.4215, idleKW, 0.01)
	for atS, wantKW := range map[int]float64{109: idleKW, 111: 8 * 0.020, 1001: idleKW + 8*0.050, 1600: 8 * 0.372} {
		assert.InDelta(t, wantKW, seen.power[10*atS].FeedKW[0], 1e-6, "at %d s", atS)
	}
	assert.InDelta(t, 0, seen.power[9990].PoolKW[0], 1e-9)
	assert.InDelta(t, 1.2*32*0.020, seen.power[9990].TrueKW, 0.01, "with its cooling")
}

func TestARestingMachineLosesItsBlocksUnlessTheyAreCopied(t *testing.T) {
	t.Parallel()
	for copies, want := range map[string]int{"false": 0, "true": 6400} {
		seen := transcribe(t, "fleet: {large: 4, small: 0, routers: 1, machines: 2}\nduration_s: 120\nengines: {prefix_cache: true, cache_tier: shared}\n"+
			"events: [{at_s: 0, kill: instance/large/1-3, back_after_s: 20}, {at_s: 30, rest: machine/0, copy_blocks: "+copies+"}]\n",
			"10,large,6300,100,a-0,k,\n100,large,6500,100,a-0,k,\n")
		assert.Equal(t, want, seen.ends[2].LoadedTokens)
	}
}

// Many turns here find their instance idle for over 2 s, and so wait 150 ms for its clock. Their contexts are too long to read again beside another.
func TestAnAcceleratorsWakeMovesNoAnswer(t *testing.T) {
	t.Parallel()
	moved := func(clock string) (count float64) {
		for seed := range 3 {
			s, err := scenario.Read(strings.NewReader(fmt.Sprintf(`
fleet: {large: 8, small: 0, routers: 2, machines: 4}
duration_s: 950
seed: %d
engines: {prefix_cache: true, idle_clock: %s}
traffic: {rate: 1, classes: {large: 1}, prompt_tokens: {mean: 3000, sigma: 0.5}, output_tokens: {mean: 100, sigma: 0.5}, sessions: {turns: 10, gap_s: 20}}
`, seed+1, clock)), "")
			require.NoError(t, err)
			report, err := virtual.Run(t.Context(), s, virtual.Options{})
			require.NoError(t, err)
			count += countOf(score.Moved, report.Violations)
		}
		return count
	}
	assert.Zero(t, moved("high"))
	assert.Zero(t, moved("low"))
}
