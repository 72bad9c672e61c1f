package feed

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func (s *site) recorded() *membership.Record {
	if record, _ := s.ledger.Membership(); record != nil {
		return record
	}
	return &membership.Record{}
}

func TestNoPlanNamesAGateThatTheLedgerLacks(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	leader, first := s.lead(root, 1), s.gate("first", root)
	s.eventually("the first is seated", func() bool { return seated(first) })

	s.ledger.edit(func() { s.ledger.noQuorum = true })
	second := s.gate("second", root)
	for range 3 {
		s.keepsUp(leader, second)
	}
	assert.Len(t, root.View().Roster.Members, 1, "plans go on, with the recorded gates")
	s.ledger.edit(func() { s.ledger.noQuorum = false })
	s.eventually("the second joins once that can be recorded", func() bool { return seated(second) })
	assert.Equal(t, s.recorded().Roster(), *root.View().Roster)
}

func TestGatesThatFillSeveralEntriesJoinInOneRoster(t *testing.T) {
	const gates, instancesEach = 12, 1000
	s := newSite(t)
	s.ledger.record = &membership.Record{Epoch: 1, Numbering: 7}
	m := newMembers(NewHub(s.options(pki.Controller, "c")), s.ledger)
	for at := range uint64(gates) {
		gate := declared{Gate: declaration(t, fmt.Sprint("gate-", at), instancesEach), Boot: at + 1}
		m.declare([]declared{gate})
		m.tracker.SetRecord(s.ledger.record)
		m.tracker.Hear(s.clock.NowS(), membership.Report{Role: membership.RoleGate, Name: gate.Name, Process: membership.ProcessID(gate.Boot)})
	}
	m.record(t.Context())
	assert.Len(t, m.next.Load().Members, gates)
	assert.Equal(t, gates/2, s.ledger.entries)
}

func TestALeaderWaitsForTheLedgerOnlyInANewEpoch(t *testing.T) {
	s := newSite(t)
	s.ledger.record, s.ledger.noQuorum = &membership.Record{Epoch: 1, Numbering: 7}, true
	for epoch, want := range map[uint64]bool{1: true, 2: false} {
		s.ledger.edit(func() { s.ledger.epoch = epoch })
		lead := NewHub(s.options(pki.Controller, "c")).Lead(s.ledger)
		assert.Equal(t, want, lead.Begin(), "epoch %d", epoch)
		lead.Resign()
	}
}

func TestTheFirstPlanAfterARecoveryHasGatesThatTheBackupLacks(t *testing.T) {
	for _, byRelay := range []bool{false, true} {
		t.Run(map[bool]string{false: "directly", true: "by a relay that has their roster"}[byRelay], func(t *testing.T) {
			s := newSite(t)
			old, recovered := s.hub("old"), s.hub("recovered")
			relay := s.hubAs(pki.Relay, "relay", old)
			oldLeader, early := s.lead(old, 1), s.gate("early", relay)
			s.eventually("one is seated", func() bool { return seated(early) })
			backup, late := s.recorded(), s.gate("late", relay)
			s.eventually("both are seated", func() bool { return seated(late) })
			oldLeader.stop()

			s.ledger.edit(func() { s.ledger.record, s.ledger.epoch = backup, 2 })
			if relay.Follow(recovered.address); byRelay {
				s.eventually("the relay hands its roster up", func() bool { return recovered.View().Roster != nil })
			} else {
				relay.stop()
				early.uplink.setHubs(recovered.address)
				late.uplink.setHubs(recovered.address)
				s.eventually("both have moved", func() bool { return recovered.Stats().Streams[pki.Gate] == 2 })
			}
			leader := s.lead(recovered, 2)
			s.eventually("it plans", func() bool { return late.View().Held.Version().Term == 2 })
			leader.stop()
			assert.Len(t, leader.first.Roles, 4)
			assert.NotEqual(t, backup.Numbering, leader.first.Numbering, "no old seat is read by a new plan")
			assert.False(t, late.View().Left)
		})
	}
}

func TestARecoveredRosterWaitsForEveryGatesAddress(t *testing.T) {
	s := newSite(t)
	s.clock = clock.New(0.001) // so that the wait for gates that may be gone does not end
	gates := []plan.Gate{declaration(t, "a", 1), declaration(t, "b", 1)}
	newLead := func() *Lead {
		lead := NewHub(s.options(pki.Controller, "c")).Lead(s.ledger)
		lead.Resign() // so that only the test records
		return lead
	}
	hear := func(lead *Lead, gate plan.Gate, boot uint64) {
		lead.receive(s.clock.NowS(), []envelope{{Name: gate.Name, Boot: boot, Address: gate.Address, Body: encode(report.Gate{})}})
		lead.members.declare([]declared{{Gate: gate, Boot: boot}})
		lead.members.record(t.Context())
	}
	old := newLead()
	hear(old, gates[0], 1)
	hear(old, gates[1], 2)
	require.Len(t, s.recorded().Gates, 2)

	s.ledger.edit(func() { s.ledger.epoch = 2 })
	gates[0].Address, gates[1].Address = "moved:1", "moved:2"
	recovered := newLead()
	hear(recovered, gates[0], 3)
	assert.EqualValues(t, 1, s.recorded().Epoch, "routers would be sent the other gate's old address")
	hear(recovered, gates[1], 4)
	assert.EqualValues(t, 2, s.recorded().Epoch)
	assert.ElementsMatch(t, []string{"moved:1", "moved:2"}, []string{s.recorded().Gates[0].Address, s.recorded().Gates[1].Address})
}

// testdata/roster-0.5.0.bin is the feed/roster.bin of a controller of that release.
func TestTheFirstLeaderImportsTheRosterOfTheLastRelease(t *testing.T) {
	s := newSite(t)
	options := s.options(pki.Controller, "c")
	options.StateDir = t.TempDir()
	file, err := os.ReadFile("testdata/roster-0.5.0.bin")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(options.StateDir, rosterFile), file, 0o600))
	saved := must(unpackRoster(must(checked(file))))
	require.Len(t, saved.Members, 2)

	lead := NewHub(options).Lead(s.ledger)
	defer lead.Resign()
	assert.Equal(t, 2, lead.Expected())
	s.begin(lead)
	roster := lead.Roster()
	assert.Equal(t, saved.Members, roster.Members)
	assert.Equal(t, saved.Numbering, roster.Numbering)
	assert.Greater(t, roster.Revision, saved.Revision)
}

func TestARetiredGateKnowsThatItHasLeftAndJoinsAgainWhenAllowed(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	s.lead(root, 1)
	gate := s.gate("a", root)
	s.eventually("it is seated", func() bool { return seated(gate) })
	lead := root.batcher.lead.Load()
	lead.Retire([]string{"a"})
	s.eventually("it has left", func() bool { return gate.View().Left })
	lead.Retire(nil)
	s.eventually("it is back", func() bool { return seated(gate) && !gate.View().Left })
}

func TestARouterThatStopsCleanlyLeavesAtOnce(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	lead := root.Lead(s.ledger)
	defer lead.Resign()
	s.begin(lead)
	router, stop := s.router(s.options(pki.Router, "router", root))
	s.eventually("it is recorded", func() bool { return len(s.recorded().Routers) == 1 })
	router.Leave(context.Background())
	stop()
	s.eventually("it has left", func() bool { return len(s.recorded().Routers) == 0 })
	var heard []Heard[report.Router]
	s.eventually("the planner is told last of all", func() bool {
		heard = append(heard, lead.Collect().Routers...)
		return heard[len(heard)-1].Report.Left
	})
	assert.False(t, heard[0].Report.Left)
}

func TestRosterIsUnsettledFromAJoinUntilThePlannerHasIt(t *testing.T) {
	s := newSite(t)
	lead := NewHub(s.options(pki.Controller, "c")).Lead(s.ledger)
	s.begin(lead)
	lead.Resign() // so that only the test records
	lead.Roster()
	assert.True(t, lead.RosterSettled())
	gate := declaration(t, "a", 1)
	lead.receive(s.clock.NowS(), []envelope{{Name: "a", Boot: 1, Address: gate.Address, Body: encode(report.Gate{})}})
	lead.members.declare([]declared{{Gate: gate, Boot: 1}})
	assert.False(t, lead.RosterSettled(), "a gate is waiting")
	lead.members.record(t.Context())
	assert.False(t, lead.RosterSettled(), "the planner lacks the new roster")
	assert.True(t, slices.ContainsFunc(lead.Roster().Members, func(member plan.Member) bool { return member.Name == "a" }))
	assert.True(t, lead.RosterSettled())

	entries := s.ledger.entries
	lead.members.declare([]declared{{Gate: gate, Boot: 1}})
	lead.members.record(t.Context())
	assert.Equal(t, entries, s.ledger.entries, "a repeated declaration records nothing")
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
