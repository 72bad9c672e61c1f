package metering

import "github.com/ebbgate/ebbgate/internal/core/plan"

// unidentified keeps a fall in Draw's UnidentifiedW out of one command's cut, unless a meter accounts for that fall.
type unidentified struct {
	// FromKW is the level that a fall is counted from, and FallKW the fall so far, which is never negative.
	FromKW, FallKW float64
	// BlindFallKW is what FallKW was when the meter last returned.
	BlindFallKW float64
	// ShownKW is the most that the meter has read under the model since the baseline. Work that is counted twice shows that way.
	ShownKW float64
}

func (e *Estimator) unidentifiedKW() float64 { return e.SettledGain() * e.draw.UnidentifiedW / 1000 }

func (e *Estimator) followUnidentified(b *basis) {
	// A baseline from the model keeps any excess until a meter sets a new level, which only its first readings do.
	uncorrected := b.Corrects && !b.Ceiling && b.LevelKW == e.Floor.LevelKW
	switch u := &b.Unidentified; {
	case e.draw.Guessed: // gates that have yet to report may still have the work
	case uncorrected || e.Blind() && e.heldBack:
		u.FallKW = max(u.FromKW-e.unidentifiedKW(), 0)
		if e.Blind() {
			u.BlindFallKW = u.FallKW
			break
		}
		// Other load may have hidden an excess. The floor then rises as the excess goes.
		riseKW := e.Floor.DriftKW - b.DriftKW
		u.ShownKW = max(u.ShownKW, -riseKW)
		u.FallKW = min(u.FallKW, u.BlindFallKW+u.ShownKW+max(riseKW, 0))
	case b.Corrects && !b.Ceiling: // the new level lacks only the excess that was left by then
		u.FromKW = e.unidentifiedKW() + u.FallKW
	default:
		*u = unidentified{FromKW: e.unidentifiedKW()}
	}
}

// UnidentifiedFallKW is the part of a fresh baseline that a cut could not count on, if it were called now.
func (e *Estimator) UnidentifiedFallKW() float64 {
	if e.heldBack || !e.Blind() || e.draw.Guessed {
		return 0
	}
	return max(e.basisOver(e.nowS, plan.DefaultBaselineS).Unidentified.FromKW-e.unidentifiedKW(), 0)
}

// UnprovableKW is work that a forecast expects to fall, though no cut would count that fall.
func (e *Estimator) UnprovableKW() float64 {
	if !e.Blind() {
		return 0
	}
	return e.SettledGain() * e.draw.CohostedW / 1000
}

// withheldKW is the most that is kept out of any command's cut.
func (e *Estimator) withheldKW() (kw float64) {
	if !e.heldBack {
		return 0
	}
	for _, b := range e.Bases {
		kw = max(kw, b.Unidentified.FallKW)
	}
	return kw
}
