package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARampThatIsLateReplacesNoDeeperCut(t *testing.T) {
	for rampKWPerS, want := range map[float64]Outcome{1: Active, 20: Replaced} {
		s := siteAt(t, 7000)
		s.submit(0, cut("evening", 1000, 900, from(60), func(r *Request) { r.RampDownKWPerS = rampKWPerS }))
		site := s.baseline()
		site.HeldBackS = new(0.0)
		_, err := s.Apply(Entry{At: at(0), Started: []Start{{ID: "evening", At: at(0), Baseline: site}}})
		require.NoError(t, err)
		s.submit(5, cut("urgent", 500, 300))
		s.order(61)
		assert.Equal(t, want, s.outcome("urgent"), "at %g kW/s", rampKWPerS)
	}
}
