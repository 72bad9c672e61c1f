package loop_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestGatesThatWaitToJoinNeitherUnseatNorElectAStandIn(t *testing.T) {
	for heard, want := range map[int]loop.State{gates: loop.StandingIn, gates / 2: loop.Volunteering} {
		s := newSite(t)
		s.heard = heard
		l, restarts := s.follower(), 0
		for range 100 {
			if l.Review(s.nowS, alone) {
				restarts++
			}
			for i := range 2 * gates {
				l.Gate(s.nowS, report.Gate{Name: fmt.Sprint("new", i)})
			}
			s.run(l, alone, plan.PeriodS/2)
		}
		assert.Equal(t, want, l.State())
		assert.LessOrEqual(t, restarts, 1)
	}
}
