package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestACeilingThatNeedsNoRestDoesNotProlongADeeperOnesRests(t *testing.T) {
	const awakeKW = 5000
	s := newSite(t)
	s.submit(0, cut("capacity", 9000, 8*3600, ceiling))
	s.submit(10, cut("deep", 3000, 590, ceiling))
	assert.Equal(t, at(600), s.HeldUntil(at(300), awakeKW))
}

func TestRestsEndWhenAScheduledReplacementEndsTheirCommand(t *testing.T) {
	const awakeKW, hoursS = 5000, 8 * 3600
	for name, tt := range map[string]struct {
		later []Request
		wantS float64
	}{
		"it needs no rest":        {[]Request{cut("eased", 9000, hoursS, ceiling, from(600), replacing("deep"))}, 600},
		"it needs them, briefly":  {[]Request{cut("brief", 3000, 300, ceiling, from(600), replacing("deep"))}, 900},
		"it starts after the end": {[]Request{cut("late", 9000, 300, ceiling, from(2*hoursS), replacing("deep"))}, hoursS},
		"it names none":           {[]Request{cut("beside", 9000, hoursS, ceiling, from(600))}, hoursS},
		"a deeper one is in force": {
			[]Request{cut("deeper", 2000, 400, ceiling), cut("eased", 9000, hoursS, ceiling, from(600), replacing("deep"))}, 600,
		},
	} {
		s := newSite(t)
		s.submit(0, cut("deep", 3000, hoursS, ceiling))
		for _, request := range tt.later {
			s.submit(10, request)
		}
		assert.Equal(t, at(tt.wantS), s.HeldUntil(at(300), awakeKW), name)
	}
}
