package physics

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// Variant is how a site's engines differ from Larkspur's, in ways that a
// calibration meets. The zero value changes nothing.
type Variant struct {
	PrefillTokensPerStep int  `yaml:"prefill_tokens_per_step,omitempty"`
	PaddedBatches        bool `yaml:"padded_batches,omitempty"`
	// PrefillSlows makes a prompt token pay for attending to those before it.
	PrefillSlows bool `yaml:"prefill_slows,omitempty"`
	// Each accelerator draws LingerW over idle for LingerS after its last step.
	LingerW float64 `yaml:"linger_w,omitempty"`
	LingerS float64 `yaml:"linger_s,omitempty"`
	// IdleClock is "low" if an accelerator drops its clock soon after its last step. The default is "high".
	IdleClock string `yaml:"idle_clock,omitempty"`
}

// With its idle clock low, an accelerator draws lowIdleW, and lowClockLingerW more for a while after its last step.
const lowClockLingerW, lowClockLingerS, lowClockWakeMs = 52, 2, 150

// Validate names the first field that is out of range.
func (v Variant) Validate() error {
	if clock := cmp.Or(v.IdleClock, "high"); clock != "high" && clock != "low" {
		return fmt.Errorf("idle_clock: is %q, but must be high or low", clock)
	} else if clock == "low" && v.LingerS != 0 {
		return errors.New("idle_clock: low has a linger of its own, so it cannot be used with linger_w and linger_s")
	}
	if (v.LingerW == 0) != (v.LingerS == 0) {
		return fmt.Errorf("linger_w and linger_s: are %v and %v, but give both or neither", v.LingerW, v.LingerS)
	}
	return cmp.Or(
		within("prefill_tokens_per_step", float64(cmp.Or(v.PrefillTokensPerStep, 128)), 128, 131_072),
		within("linger_w", v.LingerW, 0, 300),
		within("linger_s", v.LingerS, 0, 60),
	)
}

// Of returns the engines with the variant's changes.
func (v Variant) Of(engines Engines) Engines {
	for _, pool := range larkspur.Pools {
		e := &engines[pool]
		e.PrefillTokensPerStep = cmp.Or(v.PrefillTokensPerStep, e.PrefillTokensPerStep)
		e.PaddedBatches = e.PaddedBatches || v.PaddedBatches
		if v.PrefillSlows {
			e.PrefillDoublesAt = attentionEqualsWeightsAt[pool]
		}
		if each := float64(e.Accelerators); v.IdleClock == "low" {
			e.IdleW, e.LingerW, e.LingerS, e.WakeMs = lowIdleW*each, lowClockLingerW*each, lowClockLingerS, lowClockWakeMs
		}
		if v.LingerS > 0 {
			e.LingerW, e.LingerS = v.LingerW*float64(e.Accelerators), v.LingerS
		}
	}
	return engines
}

// Overheads multiply the power of Larkspur's hosts and its share of cooling. Zero stands for 1.
type Overheads struct {
	HostFactor    float64 `yaml:"host_factor,omitempty"`
	CoolingFactor float64 `yaml:"cooling_factor,omitempty"`
	// StuckShare, if set, replaces the share of wakes that never end.
	StuckShare *float64 `yaml:"stuck_share,omitempty"`
}

// Validate names the first field that is out of range.
func (o Overheads) Validate() error {
	return cmp.Or(within("host_factor", cmp.Or(o.HostFactor, 1), 0.1, 10), within("cooling_factor", cmp.Or(o.CoolingFactor, 1), 0.1, 10),
		within("stuck_share", o.Rest().StuckShare, 0, 1))
}

// Site returns Larkspur's facility with these overheads.
func (o Overheads) Site() Site {
	site := LarkspurSite()
	site.HostWPerAccelerator *= cmp.Or(o.HostFactor, 1)
	site.CoolingShare *= cmp.Or(o.CoolingFactor, 1)
	return site
}

func within(name string, value, low, high float64) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s: is %v, but must be from %v to %v", name, value, low, high)
}
