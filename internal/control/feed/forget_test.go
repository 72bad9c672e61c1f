package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

func TestAPlannerIsToldOfARouterThatLeftUnderAnotherLeader(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	lead := root.Lead(s.ledger)
	defer lead.Resign()
	s.begin(lead)
	s.router(s.options(pki.Router, "stays", root))
	s.eventually("it is recorded", func() bool { return len(s.recorded().Routers) == 1 })
	lead.ForgetRouters([]string{"stays", "gone"})
	var left []string
	s.eventually("the planner is told", func() bool {
		for _, heard := range lead.Collect().Routers {
			if heard.Report.Left {
				left = append(left, heard.Report.Name)
			}
		}
		return left != nil
	})
	assert.Equal(t, []string{"gone"}, left)
}
