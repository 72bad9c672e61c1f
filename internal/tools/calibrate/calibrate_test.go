package calibrate

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
	"github.com/ebbgate/ebbgate/profiles"
)

var large = profiles.Larkspur(fleet.Large)

// exact is what a perfect instrument would measure on the large profile.
func exact(running, kvTokens, promptTokens float64) Sample {
	s := Sample{Running: running, KVTokens: kvTokens, PromptTokens: promptTokens, PromptLength: 8 * promptTokens}
	decodeMs := 16.4 + 0.075*running + 2.45e-5*kvTokens
	s.StepMs = decodeMs + 0.070*promptTokens
	s.W = large.BusyW(running, 0.070*promptTokens/s.StepMs)
	fullS := (decodeMs + 0.070*2070) / 1000
	s.promptStepsS = [][]float64{{decodeMs / 1000, fullS, 1.2 * fullS, fullS, fullS, fullS / 2}}
	return s
}

func exactSweep() (limits model.Profile, samples []Sample) {
	for _, point := range large.Decode {
		samples = append(samples, exact(point.Running, 300*point.Running, 0))
	}
	return model.Profile{
		Format: 1, Name: large.Name, Accelerators: 4, MaxRunning: 256, KVTokens: 450_000, ContextTokens: 131_072, IdleW: 486,
	}, append(samples, exact(8, 200_000, 0), exact(1, 3200, 400), exact(1, 13_600, 1700))
}

func TestFitRecoversTheProfileAndReportsHeldOutError(t *testing.T) {
	limits, samples := exactSweep()
	surprise := exact(100, 50_000, 300)
	surprise.StepMs, surprise.HeldOut = surprise.StepMs*1.25, true
	result, err := fit(limits, append(samples, surprise), nil)
	require.NoError(t, err)
	assert.Equal(t, large, result.Profile)
	assert.InDelta(t, 0.2, result.WorstStepError, 1e-9)

	var shown strings.Builder
	require.NoError(t, result.Print(&shown))
	assert.Regexp(t, `-20.0%.*not used in the fit`, shown.String())
	assert.Contains(t, shown.String(), "poor fit")

	path := filepath.Join(t.TempDir(), "fitted.yaml")
	require.NoError(t, result.Save(path))
	saved, err := profiles.Load(path)
	require.NoError(t, err)
	assert.Equal(t, large, saved)
}

func TestFitLevelsADipInPower(t *testing.T) {
	limits, samples := exactSweep()
	samples[4].W = 1750
	result, err := fit(limits, samples, nil)
	require.NoError(t, err)
	assert.Equal(t, model.PowerPoint{Running: 16, W: 1760}, result.Profile.Decode[4])
}

func TestFitRefusesTheWrongAccelerators(t *testing.T) {
	limits, samples := exactSweep()
	for n := range samples {
		samples[n].W = 490
	}
	_, err := fit(limits, samples, nil)
	assert.ErrorContains(t, err, "--gpus")
}

// The tolerances hold the instance's own error and its sensor's.
func TestSweepOfASimulatedEngine(t *testing.T) {
	t.Parallel()
	var left int
	result := swept(t, func(o *Options) { o.Progress = func(done, total int, _ string) { left = total - done } })
	got := result.Profile
	assert.Equal(t, 1, left)
	assert.False(t, got.NoPrefixCache)
	assert.Equal(t, []int{6, 16384}, []int{got.MaxRunning, got.ContextTokens})
	assert.InEpsilon(t, large.DecodeS(3), got.DecodeS(3), 0.15)
	assert.InEpsilon(t, large.PerPromptTokenMs, got.PerPromptTokenMs, 0.15)
	assert.InEpsilon(t, large.KVTokens, got.KVTokens, 0.15)
	assert.InEpsilonSlice(t, []float64{486, large.DecodeW(6), 2780}, []float64{got.IdleW, got.DecodeW(6), got.PrefillW}, 0.12)
	assert.InEpsilonSlice(t, []float64{400, 10}, []float64{got.LingerW, got.LingerS}, 0.15)
}

func TestSweepOfAnEngineThatOnlyEmbeds(t *testing.T) {
	t.Parallel()
	var left int
	result := swept(t, func(o *Options) { o.Progress = func(done, total int, _ string) { left = total - done } }, "/completions")
	got := result.Profile
	assert.Equal(t, 1, left)
	const tokens = 8192
	wantS := large.PrefillS(tokens) + large.DecodeS(1)*tokens/float64(large.PrefillTokensPerStep)
	assert.InEpsilon(t, wantS, got.DecodeS(1)+got.PrefillS(tokens), 0.25)
	assert.InEpsilonSlice(t, []float64{486, 2780}, []float64{got.IdleW, got.PrefillW}, 0.25)
}

func TestAnEngineWithNoExporterIsMeasuredForSpeed(t *testing.T) {
	t.Parallel()
	result := swept(t, func(o *Options) { o.PowerURL, o.GPUs = "", nil })
	got := result.Profile
	assert.InEpsilon(t, large.DecodeS(3), got.DecodeS(3), 0.15)
	assert.Equal(t, []float64{got.IdleW, got.IdleW}, []float64{got.DecodeW(6), got.PrefillW}, "no cut can come of power that nobody knows")
	require.NoError(t, json.NewEncoder(io.Discard).Encode(result))
	var shown strings.Builder
	require.NoError(t, result.Print(&shown))
	assert.Contains(t, shown.String(), "offers no cut")
	assert.NotContains(t, shown.String(), "WATTS")

	limits, samples := exactSweep()
	result, err := fit(limits, samples, &StatedPower{IdleW: 50, BusyW: 200})
	require.NoError(t, err)
	assert.Equal(t, []float64{50, 200, 200}, []float64{result.Profile.IdleW, result.Profile.DecodeW(6), result.Profile.PrefillW})
}

func TestSweepNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(o *Options, url string){
		"--power-url":            func(o *Options, _ string) { o.PowerURL = "" },
		"--gpus":                 func(o *Options, _ string) { o.GPUs = []int{1, 1} },
		"with no --power-url":    func(o *Options, _ string) { o.Stated = StatedPower{IdleW: 50, BusyW: 200} },
		"give both":              func(o *Options, _ string) { o.PowerURL, o.Stated.IdleW = "", 50 },
		"--max-running":          func(o *Options, _ string) { o.MaxRunning = 1 },
		"--context-tokens":       func(o *Options, _ string) { o.ContextTokens = 100 },
		"no fresh power reading": func(o *Options, _ string) { o.GPUs = []int{9} },
		"/v1/models":             func(o *Options, url string) { o.Engine, _ = upstream.New(url+"/elsewhere", "") },
		"the engine is dead": func(_ *Options, url string) {
			require.NoError(t, machine.Inject(t.Context(), url, machine.Fault{Kind: machine.Kill}))
		},
		"1 requests from elsewhere": func(_ *Options, url string) {
			response, err := http.Post(url+"/v1/chat/completions", "",
				strings.NewReader(`{"messages":[{"role":"user"}],"stream":true,"ignore_eos":true}`))
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
		},
	} {
		siteClock := clock.New(clockScale)
		server := httptest.NewServer(simulated(t, siteClock))
		t.Cleanup(server.Close)
		options, url := optionsFor(t, siteClock, server.URL)
		spoil(&options, url)
		_, err := Run(t.Context(), options)
		assert.ErrorContains(t, err, want)
	}
}
