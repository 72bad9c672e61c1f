package planner

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
)

// rampName is what status calls the standing limit on how fast power may rise.
const rampName = "the site's ramp_up_kw_per_s"

// Ramp is how that limit stands.
type Ramp struct {
	UpKWPerS float64 `json:"up_kw_per_s"`
	// AllowedKW is the most that the site may draw now, and ShortfallKW how far it is over that.
	AllowedKW   float64 `json:"allowed_kw"`
	ShortfallKW float64 `json:"shortfall_kw"`
	// Binds is set while the ramp is what holds the site back.
	Binds bool `json:"binds"`
}

// describeRamp follows the rest of the limits' status.
func (p *Planner) describeRamp(all *Limits) {
	if p.allocator.RampUpKWPerS == 0 {
		return
	}
	tracking := p.allocator.Limits[allocate.RampLimit]
	ramp := &Ramp{UpKWPerS: p.allocator.RampUpKWPerS, Binds: tracking.Binds, ShortfallKW: max(p.latest.Site.NowKW-tracking.LevelKW, 0)}
	// The allocator's figures include what no cut may count on, which the meter does not show.
	ramp.AllowedKW = tracking.LevelKW + p.power.PowerKW() - p.latest.Site.NowKW
	if all.Ramp = ramp; ramp.Binds && all.Binding == "" {
		all.Binding = rampName
	}
	if ramp.ShortfallKW > 0 {
		all.LimitWarnings = append(all.LimitWarnings, fmt.Sprintf(
			"power is rising faster than %s of %g, and is %.1f kW over it: the new requests can neither wait nor run elsewhere", rampName, ramp.UpKWPerS, ramp.ShortfallKW))
	}
}
