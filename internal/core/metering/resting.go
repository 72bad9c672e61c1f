package metering

import "github.com/ebbgate/ebbgate/internal/core/numeric"

// A machine that has been ordered off is taken to be idle, with leeway down to nothing. So only a meter's readings give it a fall,
// as part of SilentKW, and a fall beyond that leeway is other load's.

// RestedKW is how much less than idle the meter has shown such machines to draw.
func (e *Estimator) RestedKW() float64 { return numeric.Clamp(-e.SilentKW, 0, e.draw.RestingW/1000) }

// IdleShare is what the machines draw when idle, as a share of what the config says, as far as the floor shows it to be less.
func (e *Estimator) IdleShare() float64 {
	if !e.Floor.Fixed {
		return 1
	}
	return numeric.Clamp(numeric.Ratio(e.Floor.kw()-e.site.OtherLoadKW, e.fleetFloorKW()), 0, 1)
}
