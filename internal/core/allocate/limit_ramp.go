package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// A standing ramp limit is a ceiling that follows the site's power down at once, and up only at Settings.RampUpKWPerS.
// It is met last, since a release and a backlog must keep it too, and since neither a release's top nor a ceiling's hold may go by it.

// RampLimit is the ID of that limit.
const RampLimit LimitID = "ramp"

const (
	// The ramp's foot follows a mean of power over rampMeanS, so that a dip of a second does not lower it.
	rampMeanS = 3.0
	// A ramp lasts a minute or two, so it pulls no lever that takes over rampUndoS to let go.
	rampUndoS = 30
)

var rampTier = &tier{name: "ramp"}

// rampLimits has the ramp while the other limits would let power rise past it, and until its levers have been let go.
// At other times it is no limit: power is always just under it, so the margins of the levers would be pulled for nothing.
func (a *Allocator) rampLimits(above outcome) []Limit {
	f := a.f
	if a.RampUpKWPerS == 0 {
		return nil
	}
	pulling := a.Limits[RampLimit].Binds || a.ladder.pulled(a.steering(rampTier).Uses, func(l *lever) bool {
		return a.steering(rampTier).Uses.of(l) > above.uses.of(l)
	}) != nil
	limit := a.followRamp(above, pulling)
	if f.WatchedS < warmS || f.UnheardS > 0 || !pulling && f.Power(above.Allocation, forecast.Soon).Mean <= a.Limits[RampLimit].AimKW {
		return nil
	}
	return []Limit{limit}
}

// followRamp moves the ramp's foot, which is the power that the site may rise from, and returns the limit.
func (a *Allocator) followRamp(above outcome, pulling bool) Limit {
	f := a.f
	// Chance alone moves power, so the aim is one margin over the foot, and the limit two.
	marginKW := max(forecast.MomentDeviations*f.NoiseKW(above.Allocation), a.largestWakeKW())
	a.track(RampLimit, func(t *Tracking) {
		if t.FromKW == 0 || f.WatchedS < warmS { // a new leader's first figures are partly guesses
			t.FromKW, t.RecentKW = f.Site.NowKW, f.Site.NowKW
		}
		numeric.Approach(&t.RecentKW, f.Site.NowKW, f.ElapsedS, rampMeanS)
		t.FromKW += a.RampUpKWPerS * f.ElapsedS
		if !pulling { // a fall that the ramp itself has caused must not lower it further
			t.FromKW = min(t.FromKW, max(t.RecentKW, f.Site.NowKW))
		}
		// A rise that could not be prevented is not taken back, since power would then only have to rise again.
		t.FromKW = max(t.FromKW, t.RecentKW-2*marginKW)
		*t = Tracking{FromKW: t.FromKW, RecentKW: t.RecentKW, AimKW: t.FromKW + marginKW, LevelKW: t.FromKW + 2*marginKW}
	})
	nowS, tracking := f.NowS, a.Limits[RampLimit]
	return Limit{
		ID: RampLimit, Feed: wholeSite, byMean: true,
		KW:     func(atS float64) float64 { return tracking.LevelKW + a.RampUpKWPerS*(atS-nowS) },
		margin: func(levelKW float64, _ Noise) float64 { return levelKW - marginKW },
		may:    anyLever,
		// It still keeps such levers where a cut has left them, for as long as their work would pass the ramp.
		onlyKeeps: func(l *lever) bool { return l.Degrades || l.undoS > rampUndoS },
	}
}
