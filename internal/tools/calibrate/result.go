package calibrate

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/profiles"
)

// poorFit is the error beyond which the gate and the planner are not tested to correct a profile.
const poorFit = 0.15

// Result is a fitted profile, and how well it explains what was measured.
type Result struct {
	Profile model.Profile `json:"profile"`
	Rows    []Row         `json:"loads"`
	// The worst errors, as shares of what was measured.
	WorstStepError  float64 `json:"worst_step_error"`
	WorstPowerError float64 `json:"worst_power_error"`
	// PowerMeasured is false if the profile's power was stated, or is unknown.
	PowerMeasured bool `json:"power_measured"`
}

// Row sets a sample beside what the profile predicts for it.
type Row struct {
	Sample
	FittedStepMs float64 `json:"fitted_step_ms"`
	FittedW      float64 `json:"fitted_w"`
}

func (r Row) errors() (step, power float64) { return r.FittedStepMs/r.StepMs - 1, r.FittedW/r.W - 1 }

func newResult(profile model.Profile, samples []Sample, stated *StatedPower) (*Result, error) {
	if err := profile.Validate(); err != nil {
		return nil, fmt.Errorf("the measurements give no usable profile: %w", err)
	}
	result := &Result{Profile: profile, PowerMeasured: stated == nil}
	for _, s := range samples {
		decodeS, prefillS := s.predict(&profile)
		row := Row{Sample: s, FittedStepMs: 1000 * (decodeS + prefillS), FittedW: profile.BusyW(s.Running, prefillS/(decodeS+prefillS))}
		step, power := row.errors()
		result.Rows = append(result.Rows, row)
		result.WorstStepError = max(result.WorstStepError, math.Abs(step))
		if result.PowerMeasured {
			result.WorstPowerError = max(result.WorstPowerError, math.Abs(power))
		}
	}
	return result, nil
}

func (r *Result) verdict() string {
	speed := fmt.Sprintf("Worst error: %.1f%% in step time", 100*r.WorstStepError)
	switch {
	case r.PowerMeasured:
		return fmt.Sprintf("%s, %.1f%% in power.", speed, 100*r.WorstPowerError)
	case r.Profile.PrefillW > r.Profile.IdleW:
		return speed + ". Power was stated, not measured."
	}
	return speed + ". Power is unknown, so this engine offers no cut: pass --power-url, or --idle-w and --busy-w."
}

// Print shows the fit and its error.
func (r *Result) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	r.printLoads(table)
	p := &r.Profile
	fmt.Fprintf(table, "\nA step takes %.4g ms + %.3g ms a request + %.3g ms for 100,000 tokens in KV memory + %.3g ms a prompt token, "+
		"with up to %d prompt tokens.\n",
		p.StepMs, p.PerRequestMs, p.Per100kKVTokensMs, p.PerPromptTokenMs, p.PrefillTokensPerStep)
	if p.PrefillDoublesAtTokens > 0 {
		fmt.Fprintf(table, "A prompt token costs twice that after %.0f others.\n", p.PrefillDoublesAtTokens)
	}
	if p.PerHandedTokenMs > 0 {
		fmt.Fprintf(table, "Fetching a context from the prefill worker takes %.3g ms a token.\n", p.PerHandedTokenMs)
	}
	if p.Ranks > 1 {
		fmt.Fprintf(table, "The engine is a group of %d data-parallel ranks. These figures are for all of them together.\n", p.Ranks)
	}
	if p.EnginePicksRank {
		fmt.Fprintln(table, "It cannot be told which rank to use, so it will get only as much work as one rank could hold.")
	}
	if p.LingerS > 0 {
		fmt.Fprintf(table, "Once empty, it draws %.0f W over idle for %g s.\n", p.LingerW, p.LingerS)
	}
	if p.WakeMs > 0 {
		fmt.Fprintf(table, "After an idle spell, it takes %g ms to wake.\n", p.WakeMs)
	}
	if r.PowerMeasured {
		fmt.Fprintf(table, "Idle draws %.0f W and prefill %.0f W. ", p.IdleW, p.PrefillW)
	}
	prefixes := "cached"
	if p.NoPrefixCache {
		prefixes = "not cached"
	}
	fmt.Fprintf(table, "There is room for %d requests and %d tokens. Prefixes are %s.\n%s\n", p.MaxRunning, p.KVTokens, prefixes, r.verdict())
	if max(r.WorstStepError, r.WorstPowerError) > poorFit {
		fmt.Fprintln(table, "This is a poor fit. Check that nothing else uses the machine, or lower --max-running.")
	}
	return table.Flush()
}

func (r *Result) printLoads(table io.Writer) {
	fmt.Fprint(table, "LOAD\tSTEP MS\tFITTED\tERROR\t")
	if r.PowerMeasured {
		fmt.Fprint(table, "WATTS\tFITTED\tERROR\t")
	}
	fmt.Fprintln(table)
	for _, row := range r.Rows {
		step, power := row.errors()
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%+.1f%%\t", row.Load, row.StepMs, row.FittedStepMs, 100*step)
		if r.PowerMeasured {
			fmt.Fprintf(table, "%.0f\t%.0f\t%+.1f%%\t", row.W, row.FittedW, 100*power)
		}
		if row.HeldOut {
			fmt.Fprint(table, "not used in the fit")
		}
		fmt.Fprintln(table)
	}
}

// Save writes the profile, whole or not at all.
func (r *Result) Save(path string) error {
	return profiles.Save(path, r.Profile, "Written by `ebbgate calibrate`. "+r.verdict())
}
