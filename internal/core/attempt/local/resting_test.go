package local_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestARestingGateIsGivenNoNamesUntilItMayHaveWoken(t *testing.T) {
	roster := plan.Roster{Numbering: 1}
	for index := range 3 {
		roster = roster.Join(plan.Gate{Name: fmt.Sprint("g", index), Instances: []plan.Instance{{Pool: fleet.Large, Profile: profiles.Larkspur(fleet.Large)}}})
	}
	s := local.New(local.Settings{Placer: local.ShippedPlacer{Placer: place.New(1)}})
	s.SetRoster(roster)
	s.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Rests: 1, RestsEndS: 100, Roles: []plan.Role{plan.Open, plan.Resting, plan.Open}}})
	resting := wire.GateOf(&roster.Members[1])

	s.Pings(99)
	assert.NotContains(t, s.Gates.Ranked([]byte("a conversation"), 3), resting)
	assert.False(t, s.Reach.Lists(resting))
	s.Pings(101)
	assert.Contains(t, s.Gates.Ranked([]byte("a conversation"), 3), resting)
	assert.True(t, s.Reach.Lists(resting))
}
