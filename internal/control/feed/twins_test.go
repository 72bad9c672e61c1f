package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestATwinThatIsHeardFirstDoesNotTakeTheSeat(t *testing.T) {
	for _, after := range []string{"a stall of the leader", "an election"} {
		t.Run(after, func(t *testing.T) {
			s := newSite(t)
			hub := NewHub(s.options(pki.Controller, "c"))
			first, twin := declared{Gate: declaration(t, "a", 2), Boot: 1}, declared{Gate: declaration(t, "a", 2), Boot: 2}
			twin.Address = "elsewhere:7000"
			var lead *Lead
			elect := func() {
				lead = hub.Lead(false)
				lead.Resign() // so that only the test revises
				lead.Begin()
			}
			seatedOnHearing := func(gate declared, atS float64) string {
				lead.receive(atS, []envelope{{Name: gate.Name, Address: gate.Address, Boot: gate.Boot, Body: encode(report.Gate{})}})
				lead.members.declare([]declared{gate})
				lead.members.revise(nil, 1)
				hub.change(func(view *View) bool {
					view.setRoster(lead.members.next.Load())
					return true
				})
				return lead.Roster().Members[0].Address
			}
			elect()
			seatedOnHearing(first, 0)
			seatedOnHearing(twin, 0.1)
			if after == "an election" {
				elect()
			}
			for range 5 { // the reports that had queued up
				assert.Equal(t, first.Address, seatedOnHearing(twin, 1))
			}
			assert.Equal(t, first.Address, seatedOnHearing(twin, 2), "after another stall")
			assert.Equal(t, first.Address, seatedOnHearing(first, 2))

			for atS := 2.0; atS < 2+2*(vacantS+plan.PeriodS); atS += plan.PeriodS {
				seatedOnHearing(twin, atS)
			}
			assert.Equal(t, twin.Address, lead.Roster().Members[0].Address, "once the first has really gone")
		})
	}
}
