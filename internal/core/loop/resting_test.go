package loop_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

func TestACeilingThatRestsCanMeetIsNotSaidToBeOutOfReach(t *testing.T) {
	var account loop.Account
	account.BaselineKW, account.AvailableWithNoticeKW, account.Rest = 7400, 1600, &rest.Status{Mode: rest.InCuts}
	account.AvailableByTime = []planner.Depth{{AfterS: 10, KW: 1500}, {AfterS: 300, KW: 4000}, {AfterS: 900, KW: 4500}}
	assert.Empty(t, account.OutOfReach(command.Request{LimitKW: new(3500.0)}))
	assert.Contains(t, account.OutOfReach(command.Request{LimitKW: new(3000.0)}), "would give 4000.0 kW")
}
