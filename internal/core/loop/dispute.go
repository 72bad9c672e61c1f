package loop

import (
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// firstWordS is how long the meter's first word on a disputed baseline is averaged over.
const firstWordS = 4.0

// firstWord is what the site would draw with no command, as a meter that has just returned shows it.
// Only that can bear a baseline out: given time, noise or a change of load would reach any figure.
type firstWord struct {
	fromS, sumKW, count float64
	given               bool
}

// follow takes each status, and gives the mean once.
func (w *firstWord) follow(nowS float64, status *planner.Status) (uncutKW float64, due bool) {
	switch {
	case status.Meter != metering.OK && status.Meter != metering.Suspect:
		*w = firstWord{}
	case w.given:
	case status.Estimated || status.UncutKW <= 0:
		*w = firstWord{}
	default:
		if w.count == 0 {
			w.fromS = nowS
		}
		w.sumKW, w.count = w.sumKW+status.UncutKW, w.count+1
		w.given = nowS-w.fromS >= firstWordS
		return w.sumKW / w.count, w.given
	}
	return 0, false
}
