package physics

import "github.com/ebbgate/ebbgate/internal/lab/larkspur"

// Larkspur's figures are the yardstick, and are never tuned to reach a target.
// docs/simulator.md gives their sources.

// Engines holds each pool's.
type Engines = [larkspur.PoolCount]Engine

// Larkspur returns its engines: Llama 3.1 70B on four H100s, and 8B on one.
func Larkspur() Engines {
	return Engines{
		larkspur.Large: {
			Name: "larkspur-large", Accelerators: 4,
			StepMs: 16.4, PerRequestMs: 0.075, Per100kKVTokensMs: 2.45, PerPromptTokenMs: 0.070,
			PrefillTokensPerStep: 2048, MaxRunning: 256, KVTokens: 450_000, ContextTokens: 131_072,
			IdleW: 486, PrefillW: 2780,
			Decode: []Draw{{1, 1730}, {8, 1760}, {32, 1840}, {64, 1950}, {128, 2100}, {256, 2270}},
		},
		larkspur.Small: {
			Name: "larkspur-small", Accelerators: 1,
			StepMs: 6.7, PerRequestMs: 0.051, Per100kKVTokensMs: 3.9, PerPromptTokenMs: 0.027,
			PrefillTokensPerStep: 2048, MaxRunning: 256, KVTokens: 420_000, ContextTokens: 131_072,
			IdleW: 115, PrefillW: 690,
			Decode: []Draw{{1, 440}, {8, 480}, {32, 550}, {64, 600}, {128, 660}, {256, 690}},
		},
	}
}

// HandOverS is the time that a prefill worker takes to hand a context to the engine that decodes it.
func HandOverS(contextTokens int) float64 {
	const perTokenMs = 0.002
	return perTokenMs * float64(contextTokens) / 1000
}

// attentionEqualsWeightsAt is the position at which a token's attention takes as many
// operations as its weights: 2 a parameter, against 4 a layer, hidden unit and earlier token.
var attentionEqualsWeightsAt = [larkspur.PoolCount]float64{
	larkspur.Large: 2 * 70e9 / (4 * 80 * 8192),
	larkspur.Small: 2 * 8e9 / (4 * 32 * 4096),
}

// Site is the power that a facility draws beyond its accelerators, and how late its meter is.
type Site struct {
	HostWPerAccelerator float64
	// CoolingShare is cooling power as a share of IT power, once settled.
	CoolingShare float64
	CoolingLagS  float64
	MeterDelayS  float64
}

// LarkspurSite returns its facility.
func LarkspurSite() Site {
	return Site{HostWPerAccelerator: 300, CoolingShare: 0.2, CoolingLagS: 120, MeterDelayS: 2}
}
