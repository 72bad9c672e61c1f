package feed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestARetiredGateKnowsThatItHasLeft(t *testing.T) {
	for name, detoured := range map[string]bool{"on its own stream": false, "on a detour": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			root := s.hub("root")
			s.lead(root, 1)
			router, _ := s.router(s.options(pki.Router, "router", root))
			options := s.options(pki.Gate, "a", root)
			if detoured {
				options.Controllers = nil
			}
			options.About = func() report.About { return report.About{Config: "same"} }
			gate := NewGate(options, declaration(t, "a", 1), func(float64) []report.Instance { return []report.Instance{{}} })
			linkTo(gate, router)
			s.start(gate.Run)
			s.eventually("it joins", func() bool { return seated(gate) })
			assert.False(t, gate.View().Left)

			lead := root.batcher.lead.Load()
			lead.Retire(retirements("a"))
			s.eventually("it leaves", func() bool { return gate.View().Left })
			lead.Retire(nil)
			s.eventually("it joins again", func() bool { return seated(gate) && !gate.View().Left })
		})
	}
}

func TestGatesOfASiteThatWasDeployedAnewDoNotKeepTheirPlaces(t *testing.T) {
	pods := func(names ...string) (gates []plan.Gate) {
		for _, name := range names {
			gates = append(gates, plan.Gate{Name: name, EnrolledBy: "pods"})
		}
		return gates
	}
	const ledS, nowS = 100.0, 200.0
	for name, c := range map[string]struct {
		change func(*names, *plan.Roster)
		leave  int
	}{
		"every pod is new": {func(*names, *plan.Roster) {}, 3},
		"the leader saw them die": {func(n *names, _ *plan.Roster) {
			n.holders[nodeName{name: "a"}] = &process{heardAtS: ledS}
		}, 3},
		"one has only just fallen silent": {func(n *names, _ *plan.Roster) {
			n.holders[nodeName{name: "a"}] = &process{heardAtS: nowS - supplantedS}
		}, 2},
		"they were cut off after the others joined": {func(n *names, _ *plan.Roster) {
			n.holders[nodeName{name: "a"}] = &process{heardAtS: ledS + 50}
		}, 0},
		"most of them are heard": {func(n *names, _ *plan.Roster) {
			n.holders[nodeName{name: "a"}], n.holders[nodeName{name: "b"}] = &process{heardAtS: nowS}, &process{heardAtS: nowS}
		}, 0},
		"half are heard, and a router has just crashed": {func(n *names, r *plan.Roster) {
			r.Members, r.Forgot, n.holders[nodeName{name: "b"}] = r.Members[1:], 1, &process{heardAtS: nowS}
		}, 0},
		"none is heard, and a router has just crashed": {func(_ *names, r *plan.Roster) { r.Forgot = 1 }, 3},
		"too few have joined":                          {func(n *names, _ *plan.Roster) { delete(n.holders, nodeName{name: "x"}) }, 0},
		"a router may be with them":                    {func(_ *names, r *plan.Roster) { r.Routers = append(r.Routers, plan.Router{Name: "far"}) }, 0},
		"they have certificate files": {func(_ *names, r *plan.Roster) {
			for at := range r.Members {
				r.Members[at].EnrolledBy = ""
			}
		}, 0},
	} {
		roster, n := plan.Roster{Routers: []plan.Router{{Name: "near"}}}.Join(pods("a", "b", "c")...).Join(pods("x", "y")...), newNames()
		for _, live := range []nodeName{{name: "x"}, {name: "y"}, {name: "near", router: true}} {
			n.holders[live] = &process{sinceS: ledS + 1, heardAtS: nowS}
		}
		c.change(n, &roster)
		assert.Len(t, n.supplanted(nowS, ledS, &roster), c.leave, name)
		assert.Empty(t, n.supplanted(nowS, nowS-1, &roster), "a new leader has heard too little")
	}
}

func TestARelayThatIsNotHeardIsNamed(t *testing.T) {
	s := newSite(t)
	lead := NewHub(s.options(pki.Controller, "c")).Lead(false)
	lead.Resign()
	relays, nowS := []string{"live", "dead", "unstarted"}, s.clock.NowS()
	lead.sinceS = nowS + 60
	assert.Empty(t, lead.SilentRelays(relays), "a new leader has heard nobody")

	lead.sinceS = nowS - 60
	lead.receive(nowS-10, []envelope{{Name: "dead", Hub: true, Boot: 1, Seq: 1}})
	lead.receive(nowS+60, []envelope{{Name: "live", Hub: true, Boot: 2, Seq: 1}})
	assert.Equal(t, []string{"dead", "unstarted"}, lead.SilentRelays(relays))
}

// leadOfSilentGates has taken over a roster, and has heard none of its gates.
func (s *site) leadOfSilentGates(gates ...plan.Gate) *Lead {
	return s.leadAfter(plan.Roster{Numbering: 1}.Join(gates...))
}

func (s *site) leadAfter(last plan.Roster) *Lead {
	lead := NewHub(s.options(pki.Controller, "c")).Lead(false)
	lead.Resign()
	lead.sinceS -= 60
	roster, err := unpackRoster(packRoster(last).bytes)
	require.NoError(s.t, err)
	lead.members.inherit(roster)
	return lead
}

func TestANewLeaderWaitsToHearWhetherARetiredGateHasPassedOnItsAnswers(t *testing.T) {
	s := newSite(t)
	lead := s.leadAfter(plan.Roster{Numbering: 1}.Join(plan.Gate{Name: "a"}).Retire("a"))
	retired, nowS := []string{"long-gone", "a"}, s.clock.NowS()
	assert.Empty(t, lead.Keepers(retired), "it has had time to hear the gate")

	lead.sinceS = nowS + 600
	assert.Equal(t, []string{"a"}, lead.Keepers(retired))
	hear := func(about *report.About) {
		require.True(t, lead.names.hear(nowS+600, &envelope{Name: "a", Boot: 1, About: about}, nil))
	}
	hear(nil)
	assert.Equal(t, []string{"a"}, lead.Keepers(retired), "not every report says")
	hear(&report.About{Config: "same", Keeps: true})
	assert.Equal(t, []string{"a"}, lead.Keepers(retired))
	hear(&report.About{Config: "same"})
	assert.Empty(t, lead.Keepers(retired))
}

func TestATokenTakesOnlyTheNameOfItsOwnSilentGate(t *testing.T) {
	lead := newSite(t).leadOfSilentGates(plan.Gate{Name: "filed", Link: "4"}, plan.Gate{Name: "pod", EnrolledBy: "pods"})
	require.ErrorContains(t, lead.Claim(pki.Application{Name: "filed", Token: "pods"}), "belongs to a silent gate")
	require.ErrorContains(t, lead.Claim(pki.Application{Name: "pod", Token: "others"}), "belongs to a silent gate")
	assert.NoError(t, lead.Claim(pki.Application{Name: "pod", Token: "pods"}))
	assert.NoError(t, lead.Claim(pki.Application{Name: "new", Token: "others"}))
}

func TestATokenCannotTakeTheNameOfAForgottenGateWithACertificateFile(t *testing.T) {
	lead := newSite(t).leadOfSilentGates(plan.Gate{Name: "filed", Link: "4"})
	lead.members.revise(func(string) bool { return true }, 1)
	require.Empty(t, lead.Roster().Members)
	roster, err := unpackRoster(lead.members.next.Load().bytes) // as a successor gets it
	require.NoError(t, err)
	lead.members.next.Store(roster)
	lead.members.revise(nil, 1)
	require.ErrorContains(t, lead.Claim(pki.Application{Name: "filed", Token: "pods"}), "belongs to a silent gate")
	assert.Same(t, roster, lead.members.next.Load())

	lead.Retire(retirements("filed"))
	lead.members.revise(nil, 1)
	assert.Greater(t, lead.Roster().Revision, roster.Revision)
	assert.NoError(t, lead.Claim(pki.Application{Name: "filed", Token: "pods"}), "an operator has freed it")
}

func TestTheNameOfAForgottenEnrolledGateIsFree(t *testing.T) {
	lead := newSite(t).leadOfSilentGates(plan.Gate{Name: "pod", EnrolledBy: "pods"})
	lead.members.revise(func(string) bool { return true }, 1)
	assert.NoError(t, lead.Claim(pki.Application{Name: "pod", Token: "others"}))
}

func TestAGateWithACertificateFileTakesItsNameFromAnEnrolledOne(t *testing.T) {
	names, roster := newNames(), packRoster(plan.Roster{}.Join(plan.Gate{Name: "a", Address: "pod:1", EnrolledBy: "pods"}))
	pod := &envelope{Name: "a", Address: "pod:1", Boot: 1, About: &report.About{Config: "same", Enrolled: true}}
	filed := &envelope{Name: "a", Address: "host:1", Boot: 2, About: &report.About{Config: "same"}}
	require.True(t, names.hear(0, pod, roster))
	for atS := 0.0; atS < 1; atS += plan.PeriodS {
		assert.True(t, names.hear(atS, filed, roster))
		assert.False(t, names.hear(atS, pod, roster))
	}
	assert.True(t, names.holds(&declared{Gate: plan.Gate{Name: "a", Address: "host:1"}, Boot: 2}, "pod:1"))
}

// A gate of 0.4.0 does not declare its token.
func TestAnEnrolledGateOfAnEarlierReleaseComesBackUnderItsName(t *testing.T) {
	s := newSite(t)
	lead := s.leadOfSilentGates(plan.Gate{Name: "old"})
	nowS := s.clock.NowS()
	last := &envelope{Name: "old", Boot: 1, About: &report.About{Config: "same", Enrolled: true, Stopping: true}}
	require.True(t, lead.names.hear(nowS-2*stoppedS, last, nil))
	lead.members.revise(func(name string) bool { return lead.names.departed(nowS, lead.sinceS, name) }, 1)
	require.Empty(t, lead.Roster().Members)
	assert.Empty(t, lead.Roster().Absent)
	assert.NoError(t, lead.Claim(pki.Application{Name: "old", Token: "pods"}))
}

func TestAGateThatControllersTurnAwayIsNotListed(t *testing.T) {
	for name, trusting := range map[string]bool{"they refuse its certificate": true, "it refuses theirs": false} {
		t.Run(name, func(t *testing.T) {
			s, other := newSite(t), pkitest.New(t)
			if trusting {
				ours, err := os.ReadFile(filepath.Join(s.authority.Dir, "ca.crt"))
				require.NoError(t, err)
				path := filepath.Join(other.Dir, "ca.crt")
				theirs, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, append(theirs, ours...), 0o600))
			}
			options := s.options(pki.Gate, "a", s.hub("root"))
			options.Identity = other.Identity(pki.Gate, "a")
			gate := NewGate(options, declaration(t, "a", 1), func(float64) []report.Instance { return []report.Instance{{}} })
			gate.startedAtS -= firstPlanS
			require.NoError(t, gate.Listed(), "it has met no controller")
			s.start(gate.Run)
			s.eventually("it is turned away", func() bool { return gate.Listed() != nil })
			assert.ErrorContains(t, gate.Listed(), "certificate")

			byDetour := *gate.View()
			byDetour.Seat = plan.Seat{Numbering: 1}
			gate.view.Store(&byDetour)
			assert.ErrorContains(t, gate.Listed(), "certificate", "a neighbour's plan has its old seat")
		})
	}
}

// Only its reports say that a gate of 0.4.0 enrolled, and the next leader has had none.
func TestAnEnrolledGateOfAnEarlierReleaseComesBackAfterAnElection(t *testing.T) {
	s := newSite(t)
	first := s.leadOfSilentGates(plan.Gate{Name: "old"})
	require.True(t, first.names.hear(s.clock.NowS(), &envelope{Name: "old", Boot: 1, About: &report.About{Config: "same", Enrolled: true}}, nil))
	first.members.revise(nil, 1)
	require.Len(t, first.Roster().Members, 1)
	next := s.leadAfter(*first.Roster())
	assert.NoError(t, next.Claim(pki.Application{Name: "old", Token: "pods"}))
	next.members.revise(func(string) bool { return true }, 1)
	assert.NoError(t, next.Claim(pki.Application{Name: "old", Token: "pods"}), "and once it has been dropped")
}

func TestTheNameOfAnEarlierReleasesGateIsKeptIfItSaidThatItHadNotEnrolled(t *testing.T) {
	s := newSite(t)
	lead := s.leadOfSilentGates(plan.Gate{Name: "old"})
	require.True(t, lead.names.hear(s.clock.NowS()-2*stoppedS, &envelope{Name: "old", Boot: 1, About: &report.About{Config: "same"}}, nil))
	require.ErrorContains(t, lead.Claim(pki.Application{Name: "old", Token: "pods"}), "belongs to a silent gate")
	lead.members.revise(func(string) bool { return true }, 1)
	require.Empty(t, lead.Roster().Members)
	require.ErrorContains(t, lead.Claim(pki.Application{Name: "old", Token: "pods"}), "belongs to a silent gate")
}

func TestAnEarlierReleasesGateKeepsItsNameThroughAnElection(t *testing.T) {
	s := newSite(t)
	first := s.leadOfSilentGates(plan.Gate{Name: "old"})
	require.True(t, first.names.hear(s.clock.NowS(), &envelope{Name: "old", Boot: 1, About: &report.About{Config: "same"}}, nil))
	first.members.revise(nil, 1)
	next := s.leadAfter(*first.Roster())
	require.ErrorContains(t, next.Claim(pki.Application{Name: "old", Token: "pods"}), "belongs to a silent gate")
	next.members.revise(func(string) bool { return true }, 1)
	assert.ErrorContains(t, next.Claim(pki.Application{Name: "old", Token: "pods"}), "belongs to a silent gate")
}

func TestEnrolledGatesOfASiteThatWasStoppedForItsUpgradeComeBack(t *testing.T) {
	assert.NoError(t, newSite(t).leadOfSilentGates(plan.Gate{Name: "pod"}).Claim(pki.Application{Name: "pod", Token: "pods"}))
}

// A gate of 0.4.0 declares no link. Until it reports, it cannot be told from one that enrolled.
func TestATokenCannotTakeTheNameOfAnEarlierReleasesGateThatTheLeaderHasNotHeard(t *testing.T) {
	lead := newSite(t).leadOfSilentGates(plan.Gate{Name: "filed"})
	require.Len(t, lead.Roster().Members, 1)
	claim := func(t knownbug.T) {
		assert.ErrorContains(t, lead.Claim(pki.Application{Name: "filed", Token: "pods"}), "belongs to a silent gate")
	}
	knownbug.Expect(t, "S10", claim)
	lead.members.revise(func(string) bool { return true }, 1)
	require.Empty(t, lead.Roster().Members)
	knownbug.Expect(t, "S10", claim)
}
