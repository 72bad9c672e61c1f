//go:build long

package virtual_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// writeMixedSite writes a site whose one key sends short prompts and a few long ones. denseShare of them have denseBytes a token, not 4.
func writeMixedSite(t *testing.T, dir, name string, large int, denseShare, denseBytes float64) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, uint64(large)))
	var trace strings.Builder
	trace.WriteString("at_s,class,prompt_tokens,output_tokens,key,prompt_bytes,may_run_in\n")
	for atS := 0.0; atS < 200; atS += random.ExpFloat64() / float64(large) {
		tokens, bytesPerToken := 100+random.IntN(400), 4.0
		if random.Float64() < 0.2 {
			tokens = 8000 + random.IntN(20000)
		}
		if random.Float64() < denseShare {
			bytesPerToken = denseBytes
		}
		fmt.Fprintf(&trace, "%.4f,large,%d,%d,shop,%.0f,any\n", atS, tokens, 50+random.IntN(200), bytesPerToken*float64(tokens))
	}
	site := fmt.Sprintf("fleet: {large: %d, small: 4, routers: 3, machines: 10}\nduration_s: 200\ntrace: %s.csv\n", large, name)
	require.NoError(t, os.WriteFile(filepath.Join(dir, name+".csv"), []byte(trace.String()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, name+".yaml"), []byte(site), 0o600))
}

func TestLongPromptsThatAreDenserThanTheirKindAreAllowedFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		southShare, eastShare, denseBytes float64
		events                            string
		mostLate                          int
	}{
		"a few of a key's own": {0.06, 0.06, 2.1, "", 5}, // 14 with no allowance. The rest are known issue T3
		"a key's guests":       {1, 0, 2.2, "{at_s: 60, site: south, curtail: {cut_kw: 40, for_s: 130}}", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			writeMixedSite(t, dir, "south", 6, c.southShare, c.denseBytes)
			writeMixedSite(t, dir, "east", 150, c.eastShare, c.denseBytes)
			m, err := scenario.ReadMultiSite(strings.NewReader(`duration_s: 200
sites: [{name: south, area: south, scenario: south.yaml}, {name: east, area: east, scenario: east.yaml}]
round_trip_ms: {south: {east: 35}}
events: [`+c.events+"]"), dir)
			require.NoError(t, err)
			report := playFleet(t, m, "", virtual.Options{})
			assert.Zero(t, report.Sites[1].Report.Requests.Refused)
			assert.LessOrEqual(t, report.Requests.Late, c.mostLate, report.Summary())
		})
	}
}

// playNewKey has a key send short prompts of 5 bytes a token for 6 s. A second later long ones of 2.5 come, before any of those is counted.
func playNewKey(t *testing.T, shortPrompts, longPrompts int) *score.Report {
	t.Helper()
	var trace strings.Builder
	trace.WriteString("at_s,class,prompt_tokens,output_tokens,key,prompt_bytes\n")
	for at := range shortPrompts {
		fmt.Fprintf(&trace, "%.4f,large,1000,600,shop,5000\n", 6*float64(at)/float64(shortPrompts))
	}
	for at := range longPrompts {
		tokens := 60_000 + 8000*at
		fmt.Fprintf(&trace, "%.4f,large,%d,50,shop,%.0f\n", 7+0.1*float64(at), tokens, 2.5*float64(tokens))
	}
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "trace.csv"), []byte(trace.String()), 0o600))
	site := fmt.Sprintf("fleet: {large: %d, small: 4, routers: 3, machines: 10}\nduration_s: 10\ntrace: trace.csv\n", shortPrompts*2/3)
	s, err := scenario.Read(strings.NewReader(site), dir)
	require.NoError(t, err)
	return play(t, s)
}

func TestANewKeysFirstTenantDoesNotBoundTheLongPromptsOfItsNext(t *testing.T) {
	t.Parallel()
	for shortPrompts := 20; shortPrompts <= 140; shortPrompts += 10 {
		requests := playNewKey(t, shortPrompts, 8).Requests
		assert.Zero(t, requests.Late, "after %d prompts", shortPrompts)
		assert.Equal(t, shortPrompts+8, requests.Completed)
	}
}

func TestANewTenantsLongPromptsUnderAWellKnownKeyMakeNobodyLate(t *testing.T) {
	t.Parallel()
	const longPrompts = 12
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 1))
		trace, sent := []byte("at_s,class,prompt_tokens,output_tokens,key,prompt_bytes\n"), 0
		for atS := 0.0; atS < 35; atS += random.ExpFloat64() / 75 {
			tokens, bytesPerToken := 300+random.IntN(1300), 4.5
			if sent < longPrompts && atS > 30+0.1*float64(sent) {
				tokens, bytesPerToken, sent = 4000+random.IntN(50_000), 2.5, sent+1
			}
			trace = fmt.Appendf(trace, "%.4f,large,%d,%d,shop,%.0f\n", atS, tokens, 200+random.IntN(600), bytesPerToken*float64(tokens))
		}
		requests := playTrace(t, "fleet: {large: 30, small: 4, routers: 3, machines: 30}\nduration_s: 35\n", trace).Requests
		assert.Zero(t, requests.Late, "seed %d", seed)
		assert.Zero(t, requests.RefusedNeedlessly, "seed %d", seed)
		assert.Less(t, requests.Refused, longPrompts/2, "seed %d", seed)
	}
}
