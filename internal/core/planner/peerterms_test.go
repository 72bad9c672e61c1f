package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// changeInstances edits those of the first so many gates.
func (s *site) changeInstances(gates int, change func(*plan.Instance)) {
	for m := range gates {
		instance := plan.Instance{Pool: fleet.Large, Profile: s.profile}
		change(&instance)
		s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("gate-", m), Instances: []plan.Instance{instance}})
	}
	s.SetRoster(s.roster)
}

func TestNoRoomIsGrantedForRequestsThatRoutersWouldDecline(t *testing.T) {
	toV2 := func(in *plan.Instance) { in.Revision = "v2" }
	shorten := func(_, host *site) {
		host.changeInstances(machines, func(in *plan.Instance) { in.Profile.ContextTokens = 4096 })
	}
	for name, test := range map[string]struct {
		prepare    func(sender, host *site)
		adapter    string
		mostTokens uint32
		mismatch   string
	}{
		"a shorter context":       {prepare: shorten, mismatch: "has no context of"},
		"one that is long enough": {prepare: shorten, mostTokens: 3000},
		"an adapter": {adapter: "sql", mismatch: "adapter sql", prepare: func(sender, _ *site) {
			sender.changeInstances(machines, func(in *plan.Instance) { in.Adapters = []string{"sql"} })
		}},
		"a revision that the sender has cordoned": {mismatch: "revision v2", prepare: func(sender, host *site) {
			sender.changeInstances(1, toV2)
			sender.SetCordoned([]string{"gate-0"})
			host.changeInstances(machines, toV2)
		}},
	} {
		sender, host := newPeeredSite(), newPeeredSite()
		test.prepare(sender, host)
		sender.router = &report.Router{Name: "router", Fleet: &report.Fleet{Arrivals: []report.Arrivals{{
			Class: "large", Where: report.Movable, Adapter: test.adapter, MostTokens: test.mostTokens,
			Requests: 100, PromptTokens: 1e5, PrefillTokens: 1e5, AnswerTokens: 3e4,
		}}}}
		sender.run(2)
		host.run(2)
		ask := sender.Asks(sender.nowS)[0]
		ask.Pools[0].Need = 1
		grant, _ := host.Asked(host.nowS, "east-1", &ask)
		assert.Contains(t, grant.Mismatch, test.mismatch, name)
		assert.Equal(t, test.mismatch == "", len(grant.Pools) > 0 && grant.Pools[0].Load.Requests > 0, name)
	}
}

func TestWorkThatHasOnlyBeenRefusedEarnsALease(t *testing.T) {
	s := newPeeredSite()
	s.router = &report.Router{Name: "router", Fleet: &report.Fleet{Unserved: []report.Arrivals{
		{Class: "large", Where: report.Movable, Requests: 2, PromptTokens: 2e3, PrefillTokens: 2e3, AnswerTokens: 600},
	}}}
	s.run(40)
	pools := s.Asks(s.nowS)[0].Pools
	if assert.Len(t, pools, 1) {
		assert.InEpsilon(t, 2/plan.PeriodS, pools[0].Load.Requests, 0.05)
	}
}

func TestTheOfferWithNoticeLeavesOutGuests(t *testing.T) {
	withNoticeKW := func(where report.Whereabouts) float64 {
		s := newPeeredSite()
		s.router = &report.Router{Name: "router", Fleet: &report.Fleet{Arrivals: []report.Arrivals{
			{Class: "large", Where: where, Requests: 20, PromptTokens: 2e4, PrefillTokens: 2e4, AnswerTokens: 6e3},
		}}}
		s.run(60)
		return s.last.Status.AvailableWithNoticeKW
	}
	ownKW := withNoticeKW(report.Pinned)
	assert.Positive(t, ownKW)
	assert.Less(t, withNoticeKW(report.Guest), 0.05*ownKW, "the site is idle once they have gone")
}
