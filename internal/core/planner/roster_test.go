package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestTheSlotsOfAGateThatHasLeftAreBarred(t *testing.T) {
	s := newSite()
	s.SetRoster(s.roster.Leave("gate-7"))
	s.run(1)
	assert.Equal(t, plan.Barred, s.last.Plan.Roles[7], "a router on a detour still lists it")
	assert.Equal(t, plan.Open, s.last.Plan.Roles[8])
}
