package virtual_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// surge plays 100 instances that from 40 s get more long prompts than they can read. A prompt's bytes a token vary by densitySigma.
func surge(t *testing.T, densitySigma float64) *score.Report {
	const usualPerS, surgePerS, fromS, untilS = 100, 300, 40, 60
	random := rand.New(rand.NewPCG(1, 1))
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
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "trace.csv"), trace, 0o600))
	text := "fleet: {large: 100, small: 4, routers: 4, machines: 100}\nduration_s: 61\ntrace: trace.csv\n"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "surge.yaml"), []byte(text), 0o600))
	s, err := scenario.Load(filepath.Join(dir, "surge.yaml"))
	require.NoError(t, err)
	report := play(t, s)
	require.Greater(t, report.Requests.Refused, 500)
	return report
}

func TestASurgeOfLongPromptsRefusesNobodyBesideRoom(t *testing.T) {
	t.Parallel()
	assert.Zero(t, surge(t, 0.1).Requests.RefusedNeedlessly)
}

// A prompt's length is a guess until its engine counts it, and here a few are past what their kind has shown.
func TestASurgeOfPromptsOfVeryUnevenDensityMakesNobodyLate(t *testing.T) {
	t.Parallel()
	report := surge(t, 0.25)
	assert.Less(t, report.Requests.RefusedNeedlessly, 10)
	knownbug.Sometimes(t, "T3", func(t knownbug.T) { assert.Zero(t, report.Requests.RefusedNeedlessly) })
	knownbug.Sometimes(t, "T4", func(t knownbug.T) { assert.Zero(t, report.Requests.Late) })
}
