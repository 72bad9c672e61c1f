package estimate

import "github.com/ebbgate/ebbgate/internal/core/numeric"

// YoungShare is the share of the kinds' traffic that is too new to have shown how many of its answers last for lastingS.
func (l *Learner) YoungShare(lastingS float64) float64 {
	var youngPerS, perS float64
	for at := range l.kinds {
		k := &l.kinds[at]
		perS += float64(k.PerS)
		if float64(k.AgeS) < knownS+lastingS {
			youngPerS += float64(k.PerS)
		}
	}
	return numeric.Ratio(youngPerS, perS)
}
