package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// stopPlansUnderACeiling gives the feed a ceiling of 3 busy instances, beside a standing limit of so many. It is lifted 100 s after the last plan.
// The result counts the instances that a router, and their own gates, take for capped at an age of that plan.
func stopPlansUnderACeiling(t *testing.T, standingBusy float64) func(ageS float64) int {
	s := newSiteWithAFeed(standingBusy)
	limitKW := machines/2*s.profile.IdleW/1000 + 3*busyKW
	s.SetFeedOrders([]plan.FeedOrder{{CommandID: "row", Feed: "a", LimitKW: limitKW, StartS: s.nowS, EndS: s.nowS + 100, ReleaseS: 30}})
	s.run(30)
	capped := func(ageS float64) (count int) {
		for slot := range plan.Slot(s.roster.SlotCount) {
			role := s.held.Role(s.nowS+ageS, s.roster.Numbering, slot)
			atGate := plan.Held{Plan: s.held.Plan.With(s.held.Plan.Excerpt(slot, 1), nil), MadeAtS: s.held.MadeAtS}
			require.Equal(t, role, atGate.Role(s.nowS+ageS, s.roster.Numbering, slot))
			if role == plan.Capped {
				count++
			}
		}
		return count
	}
	require.Positive(t, capped(0))
	assert.Equal(t, capped(0), capped(99))
	return capped
}

func TestAFeedsCeilingEndsWithNoController(t *testing.T) {
	assert.Zero(t, stopPlansUnderACeiling(t, 1000)(101))
}

func TestAFeedsCeilingEndsWithNoControllerBesideAStandingLimitThatBinds(t *testing.T) {
	capped := stopPlansUnderACeiling(t, 10)
	assert.Positive(t, capped(101), "the standing limit holds")
	assert.LessOrEqual(t, capped(101), capped(0))
	knownbug.Expect(t, "X8001", func(t knownbug.T) { assert.Less(t, capped(101), capped(0)) })
}
