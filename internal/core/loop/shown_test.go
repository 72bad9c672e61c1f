package loop_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestNoDepthIsOnOfferWhileNoCallCouldBeCarriedOut(t *testing.T) {
	var account loop.Account
	account.AvailableByTime = []planner.Depth{{AfterS: 60, KW: 5}}
	assert.Equal(t, account.AvailableByTime, account.Shown().AvailableByTime)
	account.Leaderless = true
	assert.Equal(t, []planner.Depth{{AfterS: 60}}, account.Shown().AvailableByTime)
	assert.Equal(t, 5.0, account.AvailableByTime[0].KW, "the account is shared, and so is not edited")
}
