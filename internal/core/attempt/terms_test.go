package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// changeInstances edits the one instance of each gate.
func (s *site) changeInstances(change func(gate int, in *plan.Instance)) {
	for gate := range s.roster.Members {
		instance := bigInstance
		change(gate, &instance)
		s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("gate-", gate), Instances: []plan.Instance{instance}})
	}
	s.SetRoster(s.roster)
}

func TestAPromptStaysOnceItsKeyHasBeenPinned(t *testing.T) {
	inForce, spec := fleet.Anywhere, anywhere
	spec.MayRunInNow = func() fleet.Residency { return inForce }
	s := newSender()
	spec.Key, spec.KeyAlias = wire.Key{1}.WithPrivate(true), "alias"
	running := s.begin(spec)
	running.Forwarded(s.nowS, wire.Verdict{Model: big})
	spec.Key = wire.Key{2}
	claiming := s.begin(spec)
	require.Equal(t, consulting, claiming.State)

	inForce = fleet.InSite
	running.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 10})
	assert.Equal(t, proposing, running.State)
	assert.Empty(t, s.Peers.Census(east.Site))
	claiming.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: claiming.Op.Run, Turn: 1}})
	assert.Empty(t, claiming.Site())

	inForce = fleet.Anywhere
	for running.State == proposing {
		s.reply(running, fleet.RefusedBatch)
	}
	assert.Equal(t, pausing, running.State, "its residency never widens again")
}

func TestBothSitesCheckTheWeightsThatAGateNames(t *testing.T) {
	rolledOut := wire.Model{Pool: big.Pool, Name: big.Name, Revision: "@v2"}
	s, h := newSender(), newHost()
	r := s.begin(anywhere)
	guest := h.host(south.Site, r.Forward)
	assert.False(t, guest.Proposal.AnyRevision)
	guest.Replied(h.nowS, &wire.Reply{Run: 1, Model: rolledOut})
	verdict, _ := guest.TakeVerdict()
	assert.Equal(t, fleet.RefusedModel, verdict.Refusal)

	r.Forwarded(s.nowS, wire.Verdict{Model: rolledOut})
	assert.Equal(t, []any{proposing, true}, []any{r.State, r.Accepted()})
}

func TestAPeerIsAskedOnlyForRevisionsThatWouldServeAtHome(t *testing.T) {
	const open, out, barred = plan.Open, plan.Out, plan.Barred
	for name, test := range map[string]struct {
		roles    []plan.Role
		v2Weight float64
		want     []string
	}{
		"a canary":             {[]plan.Role{open, open, open}, 0.1, []string{"v1", "v2"}},
		"it is cordoned":       {[]plan.Role{open, open, barred}, 0.1, []string{"v1"}},
		"it is down":           {[]plan.Role{open, open, out}, 0.1, []string{"v1"}},
		"its weight is 0":      {[]plan.Role{open, open, open}, 0, []string{"v1"}},
		"the others are down":  {[]plan.Role{out, out, barred}, 0.1, []string{"v1"}},
		"the pool is cordoned": {[]plan.Role{barred, barred, barred}, 0, []string{"v1"}},
	} {
		s := newSender()
		s.changeInstances(func(gate int, in *plan.Instance) { in.Revision = []string{"v1", "v1", "v2"}[gate] })
		s.begin(anywhere)
		s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{
			Numbering: s.roster.Numbering, Roles: test.roles,
			Pools: map[fleet.Pool]plan.PoolPlan{fleet.Large: {Revisions: &plan.Revisions{Weights: fleet.NewWeights(map[string]float64{"v2": test.v2Weight})}}},
			Away:  map[fleet.Pool]*plan.Away{fleet.Large: {Share: 1, Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}},
		}})
		var got []string
		for _, model := range s.begin(anywhere).Forward.Models {
			got = append(got, model.Revision)
		}
		assert.Equal(t, test.want, got, name)
	}
}

func TestAPeerWithAShorterContextTakesOnlyAnswersThatCannotOutgrowIt(t *testing.T) {
	for maxTokens, want := range map[int]state{0: ended, 4000: ended, 200: proposing} {
		h, spec := newHost(), anywhere
		h.changeInstances(func(_ int, in *plan.Instance) { in.Profile.ContextTokens = 4096 })
		spec.MaxTokens = maxTokens
		assert.Equal(t, want, h.host(south.Site, newSender().begin(spec).Forward).State, maxTokens)
	}
}

func TestARequestThatCrashesEnginesHasOneLimitInAWholeFleet(t *testing.T) {
	crash := event.Failure{Cause: fleet.CauseEngineFailed}
	s, crashed := newSender(), 0
	r := s.begin(anywhere)
	for r.State == forwarding {
		h := newHost()
		guest := h.host(south.Site, r.Forward)
		there := len(h.failAlways(guest, crash, 0))
		assert.Equal(t, 2, there, "a guest goes back after two failures in a row")
		crashed += there
		verdict, _ := guest.TakeVerdict()
		r.Forwarded(s.nowS, verdict)
		r.PeerEnded(s.nowS, guest.End, event.Progress{})
	}
	assert.Equal(t, 6, crashed+len(s.failAlways(r, crash, 0)))
	assert.Equal(t, wire.Failed, r.End.Outcome)
}
