//go:build long

package audit

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	planName   = flag.String("plan", "quick", "which of the plans to run")
	seed       = flag.Uint64("seed", 1, "seed of the traffic, the commands and the faults")
	forS       = flag.Float64("for", 0, "site seconds of traffic, in place of the plan's")
	large      = flag.Int("large", 0, "large instances, in place of the plan's; the traffic grows with them")
	clockScale = flag.Float64("clock-scale", 0.5, "site seconds per real second")
	timing     = flag.Bool("timing", false, "also fail on broken promises about time; needs a machine with cores to spare")
	binary     = flag.String("binary", "", "an ebbgate binary (default: build one)")
	oldBinary  = flag.String("old", "", "an earlier release's binary, whose data must open whole")
	outDir     = flag.String("out", "", "new directory in which to keep history.json and the nodes' logs")
	recheck    = flag.String("recheck", "", "judge this history.json, and run nothing")
	sitePath   = flag.String("cluster", "", "attach to this cluster.json, whose size is -large, and inject nothing; it gives commands, so never use a site in service")
	faultsPath = flag.String("faults", "", "with -cluster or -recheck: a JSON array of the Faults injected from outside, in Unix seconds")
	engineLogs = flag.String("engine-logs", "", "with -cluster or -recheck: each machine's `sim --log` file, in order, with commas between")
	nodesDir   = flag.String("nodes", "", "with -recheck: the directory into which every TestKeepNode's -out has been copied")
	start      = flag.String("start", "", "when the run begins, in RFC 3339 (default: once the site serves)")
	recordOnly = flag.Bool("record-only", false, "leave the history for -recheck to judge")
	nodeName   = flag.String("node", "", "for TestKeepNode: ROLE/INDEX of the node that the arguments start")
	nodeURL    = flag.String("node-url", "", "for TestKeepNode: where that node serves /readyz")
)

var plans = map[string]Plan{
	"quick": {
		Large: 4, ForS: 15, RatePerS: 12, MeanPromptTokens: 200, MeanOutputTokens: 60, LongestAwayS: 1, Churn: true,
		ServingFaults: true, ControlFaults: true, FaultsFromS: 1, LongestFaultS: 1.5, CalmS: 0.3,
	},
	"calm": {
		Large: 12, ForS: 70, RatePerS: 25, MeanPromptTokens: 800, MeanOutputTokens: 300, LongestAwayS: 8, CutShare: 0.15, CutAtS: 35, Roomy: true,
	},
	"faults": {
		Large: 12, ForS: 90, RatePerS: 25, MeanPromptTokens: 400, MeanOutputTokens: 150, LongestAwayS: 8, Churn: true,
		ServingFaults: true, ControlFaults: true, FaultsFromS: 2, LongestFaultS: 4, CalmS: 1.5,
	},
	"overload": {
		Large: 4, ForS: 90, RatePerS: 40, MeanPromptTokens: 2500, MeanOutputTokens: 150, LongestAwayS: 8,
		ServingFaults: true, FaultsFromS: 5, LongestFaultS: 4, CalmS: 1.5,
	},
	"upgrade": {
		Large: 12, ForS: 70, RatePerS: 25, MeanPromptTokens: 400, MeanOutputTokens: 150, LongestAwayS: 20, Churn: true,
		Upgrade: true, FaultsFromS: 5, Roomy: true,
	},
	"limits": {
		Large: 12, ForS: 90, RatePerS: 25, MeanPromptTokens: 400, MeanOutputTokens: 150, LongestAwayS: 8, Cap: 8, OddPrompts: true,
		ServingFaults: true, FaultsFromS: 10, LongestFaultS: 4, CalmS: 1.5,
	},
	"starve": {
		Large: 12, ForS: 60, RatePerS: 25, MeanPromptTokens: 400, MeanOutputTokens: 150, LongestAwayS: 8,
		Starve: true, FaultsFromS: 5, LongestFaultS: 10, CalmS: 3,
	},
	"outage": {Large: 12, ForS: 50, RatePerS: 25, MeanPromptTokens: 400, MeanOutputTokens: 150, LongestAwayS: 8, OutageS: 25, FaultsFromS: 10},
	// For -cluster: a long cut for someone else to disturb, and the same with churn in place of the cut.
	"attached-cut":   {Large: 12, ForS: 240, RatePerS: 25, MeanPromptTokens: 800, MeanOutputTokens: 300, LongestAwayS: 8, CutShare: 0.15, CutAtS: 40},
	"attached-churn": {Large: 12, ForS: 240, RatePerS: 25, MeanPromptTokens: 400, MeanOutputTokens: 150, LongestAwayS: 8, Churn: true},
	// For the script named hosts: each node injects its own faults, by the timetable.
	"hosts": {
		Large: 12, ForS: 180, RatePerS: 25, MeanPromptTokens: 800, MeanOutputTokens: 300, LongestAwayS: 8, CutShare: 0.15, CutAtS: 40,
		ServingFaults: true, FaultsFromS: 41, LongestFaultS: 4, CalmS: 4,
	},
	"hosts-churn": {
		Large: 12, ForS: 180, RatePerS: 25, MeanPromptTokens: 400, MeanOutputTokens: 150, LongestAwayS: 8, Churn: true,
		ServingFaults: true, FaultsFromS: 5, LongestFaultS: 4, CalmS: 4,
	},
	"cut": {
		Large: 12, ForS: 80, RatePerS: 25, MeanPromptTokens: 800, MeanOutputTokens: 300, LongestAwayS: 8, CutShare: 0.15, CutAtS: 35,
		ServingFaults: true, ControlFaults: true, FaultsFromS: 34, LongestFaultS: 4, CalmS: 3,
	},
	"short": {
		Large: 12, ForS: 80, RatePerS: 25, MeanPromptTokens: 800, MeanOutputTokens: 300, LongestAwayS: 8, CutShare: 0.5, CutAtS: 35,
		ControlFaults: true, FaultsFromS: 34, LongestFaultS: 2, CalmS: 3,
	},
}

func TestPromises(t *testing.T) {
	plan := chosenPlan(t)
	dir := *outDir
	if dir == "" {
		dir = t.TempDir()
	}
	require.NoError(t, os.MkdirAll(dir, 0o700))
	history, runErr := record(t, plan, dir)
	require.NotNil(t, history, runErr)
	data, err := json.Marshal(history)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "history.json"), data, 0o600))
	require.NoError(t, runErr)
	if *recordOnly {
		return
	}

	verdict := Check(history, 6*plan.Large)
	t.Logf("%v; cuts %q", verdict.Counts, verdict.Cuts)
	t.Logf("summary: %d completed, %d refused, %d faults, %d commands; longest gap under a fault %.2f s", verdict.Counts["completed"],
		verdict.Counts["refused"], verdict.Counts["faults"], verdict.Counts["commands"], verdict.LongestGapS)
	report(t.Errorf, verdict.Breaches)
	report(func(format string, args ...any) { t.Logf("excused: "+format, args...) }, verdict.Excused)
	if *timing {
		report(t.Errorf, verdict.Delays)
	} else {
		report(t.Logf, verdict.Delays)
	}
	for _, count := range mustReach(plan) {
		assert.Positive(t, verdict.Counts[count], "the run proves nothing without %q", count)
	}
	if plan.Upgrade && *sitePath == "" {
		const nodes = 3 + 4 + 4
		assert.GreaterOrEqual(t, verdict.Counts["faults"], nodes, "the run ended before every node had restarted")
	}
}

// TestKeepNode is one node's part in an audit on separate hosts.
func TestKeepNode(t *testing.T) {
	if *nodeName == "" {
		t.Skip("needs -node")
	}
	role, number, _ := strings.Cut(*nodeName, "/")
	index, err := strconv.Atoi(number)
	require.NoError(t, err, "-node must be ROLE/INDEX")
	require.NotEmpty(t, *start, "-node needs -start")
	require.NotEmpty(t, flag.Args(), "-node needs the node's command, after --")
	require.NoError(t, Keeper{Role(role), index, *nodeURL, *outDir, flag.Args()}.Keep(t.Context(), chosenPlan(t)))
}

func chosenPlan(t *testing.T) Plan {
	plan, known := plans[*planName]
	require.True(t, known, "-plan must be one of %v", slices.Sorted(maps.Keys(plans)))
	plan.Seed, plan.ClockScale = *seed, *clockScale
	if *start != "" {
		require.NoError(t, plan.Start.UnmarshalText([]byte(*start)))
	}
	if *forS > 0 {
		plan.ForS = *forS
	}
	if *large > 0 {
		plan.RatePerS *= float64(*large) / float64(plan.Large)
		plan.Large = *large
	}
	return plan
}

func record(t *testing.T, plan Plan, dir string) (*History, error) {
	outside := Outside{*faultsPath, strings.FieldsFunc(*engineLogs, func(r rune) bool { return r == ',' }), *nodesDir}
	if *recheck != "" {
		var history History
		require.NoError(t, readJSON(*recheck, &history))
		return &history, outside.testify(&history)
	}
	if *sitePath != "" {
		site, err := ReadSite(*sitePath)
		require.NoError(t, err)
		return Run(t.Context(), site, plan, outside)
	}
	local := startLocal(t, dir, plan)
	return Run(t.Context(), local.Site, plan, local)
}

func startLocal(t *testing.T, dir string, plan Plan) *Local {
	program := *binary
	if program == "" {
		program = filepath.Join(t.TempDir(), "ebbgate")
		output, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../../cmd/ebbgate").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	local, err := StartLocal(t.Context(), program, dir, plan)
	require.NoError(t, err)
	t.Cleanup(local.Stop)
	return local
}

func mustReach(plan Plan) []string {
	counts := []string{"completed"}
	if plan.ForS*plan.RatePerS >= 2000 { // enough for the rarest kind
		for _, api := range []API{Chat, Responses, Messages, Completions} {
			for _, kind := range []string{"", " keyless", " streamed", " streamed keyless"} {
				counts = append(counts, string(api)+kind)
			}
		}
		counts = append(counts, string(Embeddings), string(Embeddings)+" keyless")
	}
	if *sitePath == "" {
		counts = append(counts, "engine starts")
		if plan.ServingFaults || plan.Upgrade {
			counts = append(counts, "completed through a fault")
		}
	}
	if plan.Churn {
		counts = append(counts, "commands", "lists")
	}
	if plan.CutShare > 0 {
		counts = append(counts, "cuts judged", "samples read again")
	}
	if plan.Cap > 0 {
		counts = append(counts, "refused at the cap")
	}
	if plan.OddPrompts {
		counts = append(counts, "rejected as too long", "served, though it seemed too long")
	}
	if plan.Starve {
		counts = append(counts, "tries refused as busy")
	}
	if plan.OutageS > 0 {
		counts = append(counts, "refused by a dead pool")
	}
	return counts
}

// report prints the first few breaches of each rule, and how many there were.
func report(printf func(format string, args ...any), breaches []Breach) {
	const examples = 4
	counts := map[string]int{}
	for _, breach := range breaches {
		if counts[breach.Rule]++; counts[breach.Rule] <= examples {
			printf("%s: %s", breach.Rule, breach.Detail)
		}
	}
	if len(counts) > 0 {
		printf("in all: %v", counts)
	}
}
