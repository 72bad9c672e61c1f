package settlement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/metering"
)

// Other load of 600 kW has gone off since the baseline, which is an earlier command's, and nothing is cut.
func TestAVerdictFromBeforeACutClaimsNothingForIt(t *testing.T) {
	for name, unjudgedS := range map[string]int{"with a leader": 0, "with an election at the start": 3, "with no leader from the start": 3600} {
		in := hour(func(s int, _ float64) float64 { return 6400 - float64(s&1) })
		in.IntervalS, in.Command.Baseline.InheritedFrom = 10, "earlier"
		for i := range in.Record.Samples {
			sample := &in.Record.Samples[i]
			sample.AtMS -= 200
			switch s := i - 30; {
			case s <= 0:
				sample.State = metering.OK
			case s > unjudgedS:
				sample.Verdict = metering.Verdict{State: metering.OK, UnconfirmedKW: 600}
			}
		}
		assert.InDelta(t, 0, *settle(t, in).Intervals[0].CutKW, 1, name)
	}
}
