package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestATierIsSlowOnceMostLoadsAreOverdue(t *testing.T) {
	var watch tierWatch
	hear := func(times int, entries ...report.Fetched) bool {
		watch.learn(&report.Instance{Fetched: slices.Repeat(entries, times)}, true)
		return watch.slow
	}
	overdue, onTime, near := report.Fetched{Overdue: true}, report.Fetched{WantedTokens: 9000}, report.Fetched{Near: true, WantedTokens: 9000}
	assert.False(t, hear(100, overdue, onTime), "links queue")
	assert.True(t, hear(10, overdue, near), "a machine's own memory may be as quick as ever")
	assert.True(t, hear(20, report.Fetched{Overdue: true, WantedTokens: 9000}), "these have ended, but late")
	assert.True(t, hear(3, onTime))
	assert.False(t, hear(7, onTime))
}

func TestAJamOnTheLinksIsNotTakenForASlowTier(t *testing.T) {
	slowAfter := func(endedEachS int) bool {
		var watch tierWatch
		second := func(entries ...[]report.Fetched) {
			watch.learn(&report.Instance{Fetched: slices.Concat(entries...)}, true)
			watch.age(1)
		}
		ended := []report.Fetched{{WantedTokens: 60_000}}
		for range 100 {
			second(slices.Repeat(ended, 10))
		}
		for range 3 {
			second(slices.Repeat(ended, endedEachS))
		}
		second(slices.Repeat([]report.Fetched{{Overdue: true}}, 50))
		return watch.slow
	}
	assert.True(t, slowAfter(1))
	assert.False(t, slowAfter(30))
}

func TestARecordThatKeepsEveryoneFromTheTierIsNotKeptForGood(t *testing.T) {
	profile := profiles.Larkspur(fleet.Large)
	tokenS := func(measuredS, laterS float64) float32 {
		record := tierRecord{Far: fetchRecord{WantedTokens: 1e6, FoundTokens: 1e6, TimedTokens: 1e6, WaitS: 1e6 * measuredS}}
		record.age(laterS, &profile, false)
		_, far := record.fetches()
		return far.TokenS
	}
	assert.InEpsilon(t, 15e-6, tokenS(15e-6, 600), 0.01)
	assert.InEpsilon(t, 140e-6, tokenS(140e-6, 1), 0.02)
	assert.InEpsilon(t, 35e-6, tokenS(140e-6, 600), 0.01)
}
