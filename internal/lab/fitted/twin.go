package fitted

import (
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// Twins are simulated engines that behave as a site's profiles say its real ones do.
func Twins(profiles [larkspur.PoolCount]model.Profile) (twins physics.Engines) {
	for pool, profile := range profiles {
		twins[pool] = Twin(profile)
	}
	return twins
}

// Twin is one of Twins.
func Twin(p model.Profile) physics.Engine {
	twin := physics.Engine{
		Name: p.Name, Accelerators: p.Accelerators,
		StepMs: p.StepMs, PerRequestMs: p.PerRequestMs, Per100kKVTokensMs: p.Per100kKVTokensMs, PerPromptTokenMs: p.PerPromptTokenMs,
		PrefillDoublesAt:     p.PrefillDoublesAtTokens,
		PrefillTokensPerStep: p.PrefillTokensPerStep, MaxRunning: p.MaxRunning, KVTokens: p.KVTokens, ContextTokens: p.ContextTokens,
		IdleW: p.IdleW, PrefillW: p.PrefillW, LingerW: p.LingerW, LingerS: p.LingerS, WakeMs: p.WakeMs,
	}
	for _, point := range p.Decode {
		twin.Decode = append(twin.Decode, physics.Draw{Running: point.Running, W: point.W})
	}
	return twin
}
