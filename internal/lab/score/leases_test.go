package score_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// sendMany has site a send c so many large requests a second from 80 s, under a grant for 10 with a reserve for 200.
func (f *fleetStory) sendMany(perS, forS int) {
	f.c.status = func(_ float64, status *record.Status) bool {
		grant := record.Grant{RequestsPerS: 10, PromptTokensPerS: 10_000, AnswerTokensPerS: 510}
		grant.ReserveRequests, grant.ReservePromptTokens, grant.ReserveAnswerTokens = 200, 200_000, 10_200
		status.Peers = []record.Peer{{Site: "a", Granted: map[fleet.Pool]record.Grant{fleet.Large: grant}}}
		return true
	}
	for i := range perS * forS {
		f.a.serve(larkspur.ClassLarge, 80+float64(i)/float64(perS))
		send(f.a, f.c, len(f.a.requests)-1, larkspur.Anywhere)
	}
}

func TestWorkBeyondALeaseIsFound(t *testing.T) {
	for _, c := range []struct {
		perS, forS int
		want       rules
	}{{10, 60, nil}, {40, 2, nil}, {46, 3, rules{score.OverLease}}, {15, 60, rules{score.OverLease}}} {
		report := scoreFleetWith(func(f *fleetStory) { f.sendMany(c.perS, c.forS) })
		assert.Equal(t, c.want, kinds(report.Violations), "%d a second for %d s", c.perS, c.forS)
	}
}

func TestMovedAnswersBeyondTheReserveAreFound(t *testing.T) {
	for perS, over := range map[int]bool{40: false, 60: true} {
		report := scoreFleetWith(func(f *fleetStory) {
			first := len(f.a.requests)
			f.sendMany(perS, 10)
			for at := first; at < len(f.a.requests); at++ {
				f.a.requests[at].Retries = []int{1}
			}
		})
		assert.Equal(t, over, slices.Contains(kinds(report.Violations), score.OverLease), "%d a second", perS)
	}
}

func TestARequestThatGuestsDisplaceIsFound(t *testing.T) {
	refuse := func(s *story) {
		s.refuse(larkspur.ClassLarge, 20)
		s.requests[len(s.requests)-1].ID += 2 * traffic.IndexesPerSite
	}
	downgrade := func(s *story) {
		s.requests[71].Pool, s.engines[2*71].Pool, s.engines[2*71+1].Pool = larkspur.Small, larkspur.Small, larkspur.Small
	}
	for name, c := range map[string]struct {
		plant func(*fleetStory)
		want  rules
	}{
		"refused for the site's own work": {plant: func(f *fleetStory) { f.a.fillLargePool(); f.a.refuse(larkspur.ClassLarge, 20) }},
		"refused for guests": {func(f *fleetStory) {
			f.a.fillLargePool()
			for at := 250; at < len(f.a.requests); at++ {
				send(f.a, f.c, at, larkspur.Anywhere)
			}
			refuse(f.c)
		}, rules{score.Displaced}},
		"downgraded with no guests": {plant: func(f *fleetStory) { downgrade(f.c) }},
		"downgraded beside a guest": {func(f *fleetStory) { downgrade(f.c); send(f.a, f.c, 71, larkspur.Anywhere) }, rules{score.Displaced}},
	} {
		assert.Equal(t, c.want, kinds(scoreFleetWith(c.plant).Violations), name)
	}
}

func TestAWaitIsJudgedAtTheSiteWhereItsClientWent(t *testing.T) {
	for site, want := range map[string]rules{"a": nil, "b": {score.NeedlessWait}} {
		report := scoreFleetWith(func(f *fleetStory) { hold(f.c, 72, 10, 3600).Sites = []string{site} })
		assert.Equal(t, want, kinds(report.Violations), "only a has a cut")
	}
}
