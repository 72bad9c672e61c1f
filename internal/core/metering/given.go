package metering

// A baseline that is given while no meter is believed has the model's beside it.

// ownBaselineKW is the site's own baseline, which the rest of an ownFloor's doubts are about.
func (f *ownFloor) ownBaselineKW() float64 {
	if f.SiteKW > 0 {
		return f.SiteKW
	}
	return f.BaselineKW
}
