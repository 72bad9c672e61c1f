package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// busyRig has answers that are so many tokens ahead of their first.
func busyRig(t *testing.T, role plan.Role, aheadTokens int) *rig {
	t.Helper()
	r := newRig(role, 100)
	for range 8 {
		require.Equal(t, fleet.Admitted, r.start(admit.Proposal{PromptTokens: 100, Overflow: true, PlanVersion: r.plan.Version}, aheadTokens))
	}
	return r
}

func TestRoomIsAboutTheLongestPromptThatIsAdmitted(t *testing.T) {
	lastTokens := 0.0
	for _, aheadTokens := range []int{1, 10, 30} {
		r := busyRig(t, plan.Open, aheadTokens)
		tokens := r.RoomTokens(r.nowS).Count()
		assert.Greater(t, tokens, lastTokens)
		assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: int(0.8 * tokens)}), aheadTokens)
		assert.Equal(t, fleet.RefusedPrefill, r.refusal(admit.Proposal{PromptTokens: int(1.25 * tokens)}), aheadTokens)
		assert.Equal(t, r.RoomTokens(r.nowS), r.Report(r.nowS).RoomTokens)
		lastTokens = tokens
	}
}

func TestACrowdedInstanceHasOneNoticeOutAtATime(t *testing.T) {
	gives := func(r *rig) bool {
		_, given := r.Notice(r.nowS)
		return given
	}
	decline := func(r *rig, count int) {
		for range count {
			require.Equal(t, fleet.RefusedPrefill, r.refusal(admit.Proposal{PromptTokens: 40_000, Overflow: true, PlanVersion: r.plan.Version}))
		}
	}
	r := busyRig(t, plan.Open, 20)
	decline(r, 2)
	assert.False(t, gives(r), "a decline or two is chance")
	decline(r, 1)
	assert.True(t, gives(r))
	assert.False(t, gives(r))

	require.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 10}))
	_, notice := r.RoomForReply(r.nowS, fleet.Admitted)
	assert.True(t, notice, "an admission uses up the last, and its reply is the next")
	assert.False(t, gives(r))
	r.nowS += admit.NoticeS
	assert.True(t, gives(r), "the last has lapsed")
	r.nowS += 3
	assert.False(t, gives(r), "it is no longer crowded")

	closed := busyRig(t, plan.Closed, 20)
	decline(closed, 5)
	assert.False(t, gives(closed), "a closed instance is to empty")
}

func TestReservationsThatAreGivenUpDoNotEndTheRoomKeptForAnImage(t *testing.T) {
	r, image := busyRig(t, plan.Open, 100), admit.Proposal{PromptTokens: 100, Media: true}
	for range 10 {
		require.Equal(t, fleet.Admitted, r.refusal(image))
	}
	require.Equal(t, fleet.Admitted, r.start(admit.Proposal{PromptTokens: 100}, 1), "an answer with little slack")
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(image))
}
