package golden_test

import (
	"flag"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

var (
	update = flag.Bool("update", false, "rewrite the pinned files")
	outDir = flag.String("out", "", "write each drill's history and report under this `folder`")
)

// drill is one pinned run.
type drill struct {
	// scenario is a shipped scenario's name, or a file in testdata/scenarios.
	scenario string
	scale    float64
	// callersKeyShare of the requests use the key table.
	callersKeyShare float64
}

// The costliest come first, so that two cores finish together.
var drills = []drill{
	{scenario: "fleet-with-faults.yaml", scale: 0.006},
	{scenario: "busy-site.yaml", scale: 0.02},
	{scenario: "fleet/short-contexts", scale: 0.004},
	{scenario: "fleet/separate-prefill", scale: 0.004},
	{scenario: "separate-prefill.yaml", scale: 0.02},
	{scenario: "waiting-jobs.yaml", scale: 0.01},
	{scenario: "keys-with-faults.yaml", scale: 0.02, callersKeyShare: 0.5},
	{scenario: "limits/rest", scale: 0.01},
	{scenario: "larkspur-peak", scale: 0.02},
	{scenario: "overload", scale: 0.004},
	{scenario: "commitment", scale: 0.01},
	{scenario: "impossible-cut", scale: 0.01},
	{scenario: "conversations", scale: 1},
	{scenario: "groups", scale: 0.02},
	{scenario: "commands/ceiling", scale: 0.01},
	{scenario: "commands/on-a-ramp", scale: 0.01},
	{scenario: "commands/replaced", scale: 0.01},
	{scenario: "commands/stepped", scale: 0.01},
	{scenario: "commands/surge", scale: 0.01},
	{scenario: "conditions/engines-slower", scale: 0.01},
	{scenario: "conditions/meter-missing", scale: 0.01},
	{scenario: "conditions/other-load", scale: 0.01},
	{scenario: "faults/island", scale: 0.02},
	{scenario: "faults/lost-disks", scale: 0.02},
	{scenario: "faults/no-controllers-in-cut", scale: 0.02},
	{scenario: "faults/peak-with-faults", scale: 0.02},
	{scenario: "faults/scheduled-no-controllers", scale: 0.01},
	{scenario: "faults/slow-island", scale: 0.02},
	{scenario: "limits/feeds", scale: 0.02},
	{scenario: "limits/standing", scale: 0.01},
	{scenario: "requests/long-prompt-surge", scale: 0.02},
	{scenario: "requests/thinking-again", scale: 0.02},
	{scenario: "saving/committed", scale: 0.01},
	{scenario: "saving/noticed", scale: 0.01},
	{scenario: "workloads/mooncake", scale: 0.02},
}

func (d drill) name() string {
	return strings.ReplaceAll(strings.TrimSuffix(d.scenario, ".yaml"), "/", "-")
}

func (d drill) pinnedPath() string { return filepath.Join("testdata", "pinned", d.name()+".txt") }

func (d drill) scenarioPath() string {
	if scenario.IsShipped(d.scenario) {
		return d.scenario
	}
	return filepath.Join("testdata", "scenarios", d.scenario)
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // these heaps are so small that collecting them would take a fifth of the time
	m.Run()
}

func TestDrillsGiveTheirPinnedRecords(t *testing.T) {
	requirePinnedArithmetic(t)
	for _, d := range drills {
		t.Run(d.name(), func(t *testing.T) {
			t.Parallel()
			got := d.play(t)
			if *update {
				require.NoError(t, os.WriteFile(d.pinnedPath(), []byte(got), 0o600))
			}
			want, err := os.ReadFile(d.pinnedPath())
			require.NoError(t, err)
			assert.Equal(t, strings.Split(string(want), "\n"), strings.Split(got, "\n"), "if this change is meant, run the test with -update")
		})
	}
}

func TestEveryPinnedFileHasADrill(t *testing.T) {
	var want []string
	for _, d := range drills {
		want = append(want, d.pinnedPath())
	}
	got, err := filepath.Glob(filepath.Join("testdata", "pinned", "*"))
	require.NoError(t, err)
	assert.ElementsMatch(t, want, got)
}

// play runs the drill, and returns the text of its pinned file.
func (d drill) play(t *testing.T) string {
	options := virtual.Options{CallersKeyShare: d.callersKeyShare, SkipBacklog: true}
	if *outDir != "" {
		options.OutDir = filepath.Join(*outDir, d.name())
	}
	if scenario.IsMultiSite(d.scenarioPath()) {
		return d.playFleet(t, options)
	}
	s, err := scenario.Load(d.scenarioPath())
	require.NoError(t, err)
	s, err = s.Scaled(d.scale)
	require.NoError(t, err)
	records := newDigest()
	options.Sink = records
	report, err := virtual.Run(t.Context(), s, options)
	require.NoError(t, err)
	require.NoError(t, records.err)
	return summarize(report) + records.String()
}

func (d drill) playFleet(t *testing.T, options virtual.Options) string {
	fleet, err := scenario.LoadMultiSite(d.scenarioPath())
	require.NoError(t, err)
	fleet.Scale = d.scale
	require.NoError(t, fleet.Complete())
	records := map[string]*digest{}
	report, err := virtual.RunFleet(t.Context(), fleet, options.OutDir, func(site string) (virtual.Options, error) {
		records[site] = newDigest()
		options.Sink = records[site]
		return options, nil
	})
	require.NoError(t, err)
	var sections []string
	for _, site := range report.Sites {
		require.NoError(t, records[site.Name].err)
		sections = append(sections, "site "+site.Name+"\n"+summarize(site.Report)+records[site.Name].String())
	}
	return strings.Join(sections, "\n")
}

// These are variables, so that the compiler cannot fold the arithmetic on them.
var third, three, one = 1.0 / 3, 3.0, 1.0

// requirePinnedArithmetic skips the test where floats round differently than they did for the pinned files, since one bit changes a whole drill.
// Go fuses a multiplication with an addition on Arm and with GOAMD64=v3, and math.Exp depends on the processor.
func requirePinnedArithmetic(t *testing.T) {
	const pinnedExpBits = 0xf81be1e950a17550
	var expBits uint64
	for i := range 1000 {
		expBits = 31*expBits + math.Float64bits(math.Exp(float64(i)*third/100))
	}
	if third*three-one == 0 && expBits == pinnedExpBits {
		return
	}
	const why = "the pinned files need an amd64 processor with FMA, and GOAMD64 under v3"
	require.Empty(t, os.Getenv("EBBGATE_NEED_PROGRAMS"), "%s: %#x", why, expBits)
	t.Skip(why)
}
