package command

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// crowd has 450 cuts in force, each deeper than the last. With nested set, each also ends sooner.
func crowd(t *testing.T, nested bool) *site {
	s := newSite(t)
	for n := range 450 {
		forS := 3600.0
		if nested {
			forS -= 5 * float64(n)
		}
		s.submit(float64(n)/30, cut(fmt.Sprint("share-", n), 100+float64(n), forS, alongside))
	}
	return s
}

func TestHundredsOfCommandsMakeAShortScheduleThatKeepsThemAll(t *testing.T) {
	for _, nested := range []bool{false, true} {
		s := crowd(t, nested)
		agenda := s.Agenda()
		aims, _ := agenda.Foresee(at(20), 20, Baseline{HeldBackS: new(20.0)}, func(float64) float64 { return 7000 })
		require.Less(t, len(aims), 250)
		assert.InDelta(t, 7000-549, aims[0].KW, 1e-6)
		assert.Empty(t, aims[len(aims)-1].CommandID)
		for _, c := range s.Commands {
			next := slices.IndexFunc(aims, func(aim plan.Aim) bool { return at(aim.AtS).After(c.End.Add(-10 * time.Millisecond)) })
			assert.LessOrEqual(t, aims[next].KW, 7000-*c.CutKW+1e-6, "%s, just before its end", c.ID)
		}
	}
}

func TestHundredsOfRampsMakeAShortSchedule(t *testing.T) {
	s := newSite(t)
	for n := range 450 {
		s.submit(float64(n)/30, cut(fmt.Sprint("share-", n), 100+float64(n), 3600, alongside, func(r *Request) { r.RampDownKWPerS = 50 }))
	}
	agenda := s.Agenda()
	aims, _ := agenda.Foresee(at(20), 20, Baseline{HeldBackS: new(20.0)}, func(float64) float64 { return 7000 })
	assert.Less(t, len(aims), 250)
}
