// Package model links an instance's load to its step time and power.
package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
)

// ProfileFormat is the version of the profile file that this release writes.
const ProfileFormat = 1

// PowerLagS is the time constant with which an accelerator's power follows its load.
const PowerLagS = 0.3

// Profile is the calibrated description of one kind of instance.
type Profile struct {
	Format       int    `yaml:"format" json:"format"`
	Name         string `yaml:"name" json:"name"`
	Accelerators int    `yaml:"accelerators" json:"accelerators"`
	// Ranks counts the data-parallel ranks of a group. 0 leaves that to the engine's metrics.
	Ranks int `yaml:"ranks,omitempty" json:"ranks,omitempty"`
	// EnginePicksRank marks a group that cannot be told which rank to use. A file has it only for simulations, since a gate asks its engine.
	EnginePicksRank bool `yaml:"engine_picks_rank,omitempty" json:"engine_picks_rank,omitempty"`

	// A step takes StepMs + PerRequestMs*running + PerPromptTokenMs*prefilled, and Per100kKVTokensMs for each 100,000 tokens in KV memory.
	StepMs            float64 `yaml:"step_ms" json:"step_ms"`
	PerRequestMs      float64 `yaml:"per_request_ms" json:"per_request_ms"`
	PerPromptTokenMs  float64 `yaml:"per_prompt_token_ms" json:"per_prompt_token_ms"`
	Per100kKVTokensMs float64 `yaml:"per_100k_kv_tokens_ms,omitempty" json:"per_100k_kv_tokens_ms,omitempty"`
	// PrefillDoublesAtTokens, if set, is the position in a prompt at which a token costs twice PerPromptTokenMs.
	PrefillDoublesAtTokens float64 `yaml:"prefill_doubles_at_tokens,omitempty" json:"prefill_doubles_at_tokens,omitempty"`
	// PerHandedTokenMs is the time to fetch one token's context from a prefill worker. 0 is a tenth of PerPromptTokenMs.
	PerHandedTokenMs float64 `yaml:"per_handed_token_ms,omitempty" json:"per_handed_token_ms,omitempty"`

	PrefillTokensPerStep int `yaml:"prefill_tokens_per_step" json:"prefill_tokens_per_step"`
	MaxRunning           int `yaml:"max_running" json:"max_running"`
	KVTokens             int `yaml:"kv_tokens" json:"kv_tokens"`
	ContextTokens        int `yaml:"context_tokens" json:"context_tokens"`
	// NoPrefixCache marks an engine that prefills every prompt whole, so that a conversation gains nothing by returning to it.
	NoPrefixCache bool `yaml:"no_prefix_cache,omitempty" json:"no_prefix_cache,omitempty"`

	IdleW    float64      `yaml:"idle_w" json:"idle_w"`
	PrefillW float64      `yaml:"prefill_w" json:"prefill_w"`
	Decode   []PowerPoint `yaml:"decode" json:"decode"`
	// An emptied instance draws LingerW over IdleW for LingerS.
	LingerW float64 `yaml:"linger_w,omitempty" json:"linger_w,omitempty"`
	LingerS float64 `yaml:"linger_s,omitempty" json:"linger_s,omitempty"`
	// WakeMs is added to the first step after an idle spell, by accelerators that have dropped their clocks.
	WakeMs float64 `yaml:"wake_ms,omitempty" json:"wake_ms,omitempty"`
}

// PowerPoint is the power drawn while decoding for a number of running requests.
type PowerPoint struct {
	Running float64 `yaml:"running" json:"running"`
	W       float64 `yaml:"w" json:"w"`
}

// Validate names the first field that cannot be right.
func (p *Profile) Validate() error {
	if p.Format != ProfileFormat {
		return fmt.Errorf("format: is %d, but this release reads format %d", p.Format, ProfileFormat)
	}
	type field struct {
		name  string
		value float64
	}
	for _, field := range []field{
		{"accelerators", float64(p.Accelerators)},
		{"step_ms", p.StepMs},
		{"per_request_ms", p.PerRequestMs},
		{"per_prompt_token_ms", p.PerPromptTokenMs},
		{"prefill_tokens_per_step", float64(p.PrefillTokensPerStep)},
		{"max_running", float64(p.MaxRunning)},
		{"kv_tokens", float64(p.KVTokens)},
		{"context_tokens", float64(p.ContextTokens)},
		{"idle_w", p.IdleW},
		{"prefill_w", p.PrefillW},
	} {
		if !(field.value > 0) || math.IsInf(field.value, 0) {
			return fmt.Errorf("%s: must be a number above 0", field.name)
		}
	}
	for _, field := range []field{
		{"per_100k_kv_tokens_ms", p.Per100kKVTokensMs},
		{"prefill_doubles_at_tokens", p.PrefillDoublesAtTokens},
		{"per_handed_token_ms", p.PerHandedTokenMs},
		{"linger_w", p.LingerW},
		{"linger_s", p.LingerS},
		{"wake_ms", p.WakeMs},
	} {
		if !(field.value >= 0) || math.IsInf(field.value, 0) {
			return fmt.Errorf("%s: must be a number, 0 or above", field.name)
		}
	}
	if len(p.Decode) == 0 {
		return errors.New("decode: needs at least one point")
	}
	previous := 0.0
	for i, point := range p.Decode {
		if !(point.Running > previous && point.W >= p.IdleW) || math.IsInf(point.Running+point.W, 0) {
			return fmt.Errorf("decode[%d]: running must rise from point to point, and w must be at least idle_w", i)
		}
		previous = point.Running
	}
	return p.validateRanks()
}

// DecodeS is the length of a step that prefills nothing.
func (p *Profile) DecodeS(running float64) float64 {
	return (p.StepMs + p.PerRequestMs*running) / 1000
}

// ReadKVS is the time that tokens in KV memory add to every step.
func (p *Profile) ReadKVS(kvTokens float64) float64 { return p.Per100kKVTokensMs * kvTokens / 1e8 }

// PrefillS is the time that tokens near the start of their prompts add to the steps that prefill them.
func (p *Profile) PrefillS(promptTokens float64) float64 {
	return p.PerPromptTokenMs * promptTokens / 1000
}

// PrefillSpanS is the time that one prompt's tokens from position from to position to add.
func (p *Profile) PrefillSpanS(from, to float64) float64 {
	if p.PrefillDoublesAtTokens == 0 {
		return p.PrefillS(to - from)
	}
	return p.PrefillS(to-from) * (1 + (from+to)/2/p.PrefillDoublesAtTokens)
}

// FetchS is the time to fetch a context from a prefill worker. No step waits for it.
func (p *Profile) FetchS(tokens float64) float64 {
	return cmp.Or(p.PerHandedTokenMs, p.PerPromptTokenMs/10) * tokens / 1000
}

// EmptiedW is the power of an instance whose last request ended sinceS ago.
func (p *Profile) EmptiedW(sinceS float64) float64 {
	if sinceS < p.LingerS {
		return p.IdleW + p.LingerW
	}
	return p.IdleW
}

// DecodeW is the power of a busy instance, in straight lines between the
// profile's points and level beyond them.
func (p *Profile) DecodeW(running float64) float64 {
	below := p.Decode[0]
	for _, above := range p.Decode {
		if running <= above.Running {
			if above.Running == below.Running {
				break
			}
			return below.W + (above.W-below.W)*(running-below.Running)/(above.Running-below.Running)
		}
		below = above
	}
	return below.W
}

// BusyW is the power of an instance that spends prefillShare of its time on prompts.
func (p *Profile) BusyW(running, prefillShare float64) float64 {
	if p.Ranks > 1 {
		return p.DecodeW(running) + prefillShare*p.PromptW(running)
	}
	return p.DecodeW(running)*(1-prefillShare) + p.PrefillW*prefillShare
}

// Slowed returns the profile of an engine whose steps take factor times as long.
func (p Profile) Slowed(factor float64) Profile {
	p.StepMs *= factor
	p.PerRequestMs *= factor
	p.PerPromptTokenMs *= factor
	p.Per100kKVTokensMs *= factor
	return p
}
