package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A guest runs only on a revision that its own site has. A lease on the others would put a cut on offer that cannot be made.
func TestASiteInARolloutGrantsRoomOnlyOnTheRevisionsThatThePeerHas(t *testing.T) {
	grantedPerS := func(rolledOut int) float64 {
		s := newPeeredSite()
		for m := range rolledOut {
			s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("gate-", m), Instances: []plan.Instance{{Pool: fleet.Large, Profile: s.profile, Revision: "v2"}}})
		}
		s.SetRoster(s.roster)
		s.run(10)
		perS, _ := s.grantedPerS(t, "east-1", "")
		return perS
	}
	allPerS := grantedPerS(0)
	assert.InEpsilon(t, 0.9*allPerS, grantedPerS(machines/10), 0.1)
	assert.InEpsilon(t, 0.1*allPerS, grantedPerS(9*machines/10), 0.1)
}
