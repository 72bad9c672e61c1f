package score_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func TestCompareBaseline(t *testing.T) {
	lengthen := func(s *story) { s.victim().WantTokens, s.victim().Tokens, s.victim().LastS = 501, 501, 5.1 }
	spread := scoreWith(lengthen)
	holds := func(reference bool, change func(*story)) bool {
		return scoreWith(func(s *story) { s.run.Reference = reference; lengthen(s); change(s) }).CompareBaseline(spread)
	}
	slowOne := func(s *story) { s.requests[33].LastS = 1.7 }
	slowLong := func(s *story) { s.victim().LastS = 7.7 }
	assert.True(t, holds(true, func(s *story) { s.poolKW[larkspur.Large] *= 1.009 }))
	assert.False(t, holds(false, func(s *story) { s.poolKW = [2]float64{1900, 1011} }))
	assert.False(t, holds(true, slowOne))
	assert.True(t, holds(false, slowOne))
	assert.False(t, holds(true, slowLong))
	assert.True(t, holds(false, slowLong))
	assert.False(t, holds(false, func(s *story) { s.requests[32].Pool = larkspur.Small }), "it moved work that it may not")
	assert.False(t, holds(false, func(s *story) {
		for i := range s.requests {
			s.requests[i].LastS = 1.21
		}
	}))
}

// Under spreading, requests 32 and 35 are the slowest of the large pool. They are a fifth of the flexible ones.
func TestWorkMovedAheadExcusesOnlyItself(t *testing.T) {
	spread := scoreWith(func(s *story) { s.run.Policy, s.requests[32].LastS, s.requests[35].LastS = "spread", 2.1, 2.1 })
	moving := func(change func(*story)) *score.Report {
		return scoreWith(func(s *story) {
			s.run.Reference, s.run.FlexAheadShare = true, 0.2
			for _, i := range []int{32, 35} {
				s.requests[i].Pool, s.requests[i].LastS = larkspur.Small, 2.6
			}
			change(s)
		})
	}
	clean := moving(func(*story) {})
	assert.True(t, clean.CompareBaseline(spread), clean.Summary())
	assert.Contains(t, clean.Summary(), "20.0% of flexible requests moved")
	ownKW := 2 * (0.05*500 + 51*0.0101*300) / 30 // each prefills and decodes alone, in kJ over 30 s
	assert.InDelta(t, ownKW, clean.Normal.MovedKW, 1e-6)

	assert.True(t, moving(func(s *story) { s.poolKW[larkspur.Small] = 1009 + ownKW }).CompareBaseline(spread))
	for want, change := range map[string]func(*story){
		"small pool's power": func(s *story) { s.poolKW[larkspur.Small] = 1011 + ownKW },
		"site's power":       func(s *story) { s.cutKW = func(float64) float64 { return -71 } },
		"large pool's p99":   func(s *story) { s.requests[33].LastS = 1.7 },
		"where 10.0% may":    func(s *story) { s.run.FlexAheadShare = 0.1 },
	} {
		report := moving(change)
		assert.False(t, report.CompareBaseline(spread), want)
		assert.Contains(t, report.Summary(), want)
	}
	assert.False(t, moving(func(*story) {}).CompareBaseline(newStory().score()), "that run kept no single requests")
}
