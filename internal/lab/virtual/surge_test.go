//go:build long

package virtual_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// surge plays 100 instances that from 40 s get more long prompts than they can read. A prompt's bytes a token vary by densitySigma.
func surge(t *testing.T, densitySigma float64, seed uint64) *score.Report {
	const usualPerS, surgePerS, fromS, untilS = 100, 300, 40, 60
	random := rand.New(rand.NewPCG(seed, 1))
	lognormal := func(median, sigma float64) float64 { return median * math.Exp(sigma*random.NormFloat64()) }
	trace := []byte("at_s,class,prompt_tokens,output_tokens,prompt_bytes\n")
	for atS, perS := 0.0, float64(usualPerS); atS < untilS; atS += random.ExpFloat64() / perS {
		if atS > fromS {
			perS = usualPerS + surgePerS
		}
		prompt, output := 1000.0, 500.0
		if random.Float64() > usualPerS/perS {
			prompt, output = 3000, 900
		}
		prompt = math.Ceil(min(lognormal(prompt, 1.05), 60_000))
		output = math.Ceil(min(lognormal(output, 0.6), 4000))
		trace = fmt.Appendf(trace, "%.3f,large,%.0f,%.0f,%.0f\n", atS, prompt, output, math.Ceil(lognormal(4*prompt, densitySigma)))
	}
	report := playTrace(t, "fleet: {large: 100, small: 4, routers: 4, machines: 100}\nduration_s: 61\n", trace)
	require.Greater(t, report.Requests.Refused, 500)
	return report
}

func playTrace(t *testing.T, site string, trace []byte) *score.Report {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "trace.csv"), trace, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "surge.yaml"), []byte(site+"trace: trace.csv\n"), 0o600))
	s, err := scenario.Load(filepath.Join(dir, "surge.yaml"))
	require.NoError(t, err)
	return play(t, s)
}

func TestASurgeOfLongPromptsRefusesNobodyBesideRoom(t *testing.T) {
	t.Parallel()
	assert.Zero(t, surge(t, 0.1, 1).Requests.RefusedNeedlessly)
}

// A prompt's length is a guess until its engine counts it, and here a few are past what their kind has shown.
func TestASurgeOfPromptsOfVeryUnevenDensityMakesNobodyLate(t *testing.T) {
	t.Parallel()
	report := surge(t, 0.25, 1)
	tolerated{score.NeedlessRefusal: 9}.check(t, report.Violations)
	knownbug.Sometimes(t, "T3", knownbug.Rate{Missed: 13, Of: 24}, func(seed uint64) bool {
		return surge(t, 0.25, seed).Requests.RefusedNeedlessly > 0
	})
}

// Survivors hold back new requests for the long contexts that are still looking for room.
func TestAgentsOnRacksThatAreCutOffHaveNobodyRefusedBesideRoom(t *testing.T) {
	t.Parallel()
	report := cutOffAgents(t, 5)
	require.Positive(t, report.Requests.Recovered)
	tolerated{score.NeedlessRefusal: 70, score.Late: 20, score.UnavoidableGap: 15}.check(t, report.Violations)
	knownbug.Sometimes(t, "T3", knownbug.Rate{Missed: 19, Of: 24}, func(seed uint64) bool {
		return cutOffAgents(t, seed).Requests.RefusedNeedlessly > 0
	})
}

func cutOffAgents(t *testing.T, seed uint64) *score.Report {
	const chatsPerS, agents, untilS = 90, 330, 90
	random := rand.New(rand.NewPCG(seed, 1))
	lognormal := func(median, sigma, most float64) float64 {
		return math.Ceil(min(median*math.Exp(sigma*random.NormFloat64()), most))
	}
	rows := map[float64]string{}
	for atS := 0.0; atS < untilS; atS += random.ExpFloat64() / chatsPerS {
		rows[atS] = fmt.Sprintf("%.0f,%.0f,,chat,0", lognormal(500, 0.8, 8000), lognormal(400, 0.6, 2000))
	}
	for agent := range agents {
		prompt := lognormal(40_000, 0.5, 90_000)
		for atS := 50 * random.Float64(); atS < untilS; {
			output := lognormal(200, 0.8, 2000)
			rows[atS] = fmt.Sprintf("%.0f,%.0f,s%d,agents,%.0f", prompt, output, agent, output-1)
			atS, prompt = atS+1+0.03*output+5*random.ExpFloat64(), prompt+output+800
		}
	}
	trace := []byte("at_s,class,prompt_tokens,output_tokens,session,key,tool_call_tokens\n")
	for _, atS := range slices.Sorted(maps.Keys(rows)) {
		trace = fmt.Appendf(trace, "%.3f,large,%s\n", atS, rows[atS])
	}
	return playTrace(t, `
fleet: {large: 60, small: 4, routers: 5, machines: 60}
duration_s: 91
engines: {prefix_cache: true}
events: [{at_s: 80, isolate: [machine/0-11, router/0], back_after_s: 10}]
`, trace)
}
