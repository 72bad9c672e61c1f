package loop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// restoredSite has nodes that hold a plan of term 3 with a cordon, and a record from before that.
func restoredSite(t *testing.T) *site {
	s := newSite(t)
	backup := s.record.Agenda().State
	s.apply(command.Entry{Cordon: &command.Cordon{Selector: "g1"}})
	s.run(newLoop(), leads(3), 1)
	require.Equal(t, s.record.Agenda().Digest, s.held.Plan.Digest)
	s.record = backup
	s.run(newLoop(), alone, 5)
	return s
}

func TestARestoredLeaderUndoesNothingInAnyTerm(t *testing.T) {
	for term := uint64(2); term <= 4; term++ {
		s := restoredSite(t)
		acknowledged := s.held
		s.run(newLoop(), leads(term), 3)
		assert.Equal(t, acknowledged, s.held, "the cordon stays until a person decides")
		assert.NotEmpty(t, s.account.Restored)

		s.heard = 0
		s.run(newLoop(), leads(9), 30)
		assert.Equal(t, acknowledged, s.held, "and so it does under a leader that no node has told")
		assert.Zero(t, s.record.Commands[0].StartedAt, "which records no start that it has not sent")

		recovered := leads(10)
		_, err := s.record.Apply(command.Entry{At: s.now(), RaiseEpoch: new(uint64(2))})
		require.NoError(t, err)
		s.heard, recovered.Lead.Epoch = gates, 2
		s.run(newLoop(), recovered, 1)
		assert.Empty(t, s.account.Restored)
		assert.Equal(t, s.record.Agenda().Digest, s.held.Plan.Digest)
	}
}

func TestALeaderKnowsAPlanOfItsOwnTermThatItNeverMade(t *testing.T) {
	s := newSite(t)
	last := s.held.Version()
	s.held = plan.Held{}
	l := newLoop()
	l.Review(s.nowS, leads(last.Term))
	l.Gate(s.nowS, report.Gate{Name: "away", PlanVersion: last})
	s.run(l, leads(last.Term), 1)
	assert.Equal(t, "away", s.account.Restored)
}

func TestARoutersSavedPlanShowsARestore(t *testing.T) {
	s := restoredSite(t)
	saved := s.held.Plan
	s.held, s.reporters = plan.Held{}, [gates]report.Reporter{} // every node restarts
	l := newLoop()
	l.Review(s.nowS, leads(4))
	l.Router(s.nowS, report.Router{Name: "r3", Unled: &report.Unled{Version: saved.Version, Digest: saved.Digest, MadeAtMS: saved.MadeAtMS}})
	s.run(l, leads(4), 1)
	assert.Equal(t, "r3", s.account.Restored)
	assert.Nil(t, s.held.Plan)
}

func TestARestoredLeaderUndoesNothingAtNodesThatReportLate(t *testing.T) {
	for changesMeanwhile := range 4 {
		s := restoredSite(t)
		acknowledged := s.held.Plan.Digest
		s.heard = 0
		l := newLoop()
		s.run(l, leads(4), 3)
		for i := range changesMeanwhile {
			s.apply(command.Entry{Cordon: &command.Cordon{Selector: command.Selector(s.roster.Members[5+i].Name)}})
			s.run(l, leads(4), 1)
		}
		s.heard = gates
		s.run(l, leads(4), 1)
		assert.Equal(t, acknowledged, s.held.Plan.Digest, "the cordon stays until a person decides")
		assert.NotEmpty(t, s.account.Restored)
	}
}

func TestANodeThatHasOnlyMissedChangesShowsNoRestore(t *testing.T) {
	for _, missed := range []int{0, 1, 7, 8, 9, 255, 256, 300} {
		s := newSite(t)
		s.run(newLoop(), alone, 1)
		for i := range missed {
			s.apply(command.Entry{Cordon: &command.Cordon{Selector: command.Selector(fmt.Sprint("absent", i))}})
		}
		s.run(newLoop(), leads(2), 1)
		assert.Empty(t, s.account.Restored, missed)
		assert.Equal(t, s.record.Agenda().Digest, s.held.Plan.Digest, missed)
	}
}

func TestNodesStartAScheduledCommandUnderARestoredLeaderAndARecoveryRecordsIt(t *testing.T) {
	s := restoredSite(t)
	s.run(newLoop(), leads(4), 24-s.nowS)
	require.Equal(t, "a", s.held.CommandID(s.nowS))
	require.Equal(t, command.Scheduled, s.record.Commands[0].Outcome)

	_, err := s.record.Apply(command.Entry{At: s.now(), RaiseEpoch: new(uint64(2))})
	require.NoError(t, err)
	recovered := leads(5)
	recovered.Lead.Epoch = 2
	s.run(newLoop(), recovered, 1)
	c := s.record.Commands[0]
	assert.Equal(t, command.Active, c.Outcome)
	assert.WithinDuration(t, c.Start, c.StartedAt, time.Second)
	assert.True(t, c.Baseline.Makeup.Lost, "or the floor in the backup's memory would be taken for the baseline's")
}

func TestARoutersSavedPlanShowsARestoreFromBeforeARecovery(t *testing.T) {
	s, l := newSite(t), newLoop()
	saved := *s.held.Plan
	saved.Version.Epoch++
	l.Review(s.nowS, leads(4))
	l.Router(s.nowS, report.Router{Name: "r3", Unled: &report.Unled{Version: saved.Version, Digest: saved.Digest, MadeAtMS: saved.MadeAtMS}})
	s.run(l, leads(4), 1)
	assert.Equal(t, "r3", s.account.Restored)
	assert.True(t, s.held.Plan.Forgets(&saved), "and the router keeps it")
}

func TestALostCommandThatIsGivenAgainGetsItsFirstBaseline(t *testing.T) {
	s := newSite(t)
	s.run(newLoop(), leads(2), 17)
	first := s.record.Commands[0]
	require.Equal(t, command.Active, first.Outcome)
	s.record, s.left = command.State{}, nil
	s.run(newLoop(), alone, 2)

	present := command.Baseline{KW: 1}
	for term := uint64(1); term <= 2; term++ { // the second leader has only the first one's word
		s.run(newLoop(), loop.Standing{Lead: plan.Version{Epoch: 2, Term: term}, Led: true, Ready: true}, 3)
		assert.Equal(t, first.Baseline.KW, s.account.Lost.For(first.Request, present).KW)
		assert.Equal(t, present, s.account.Lost.For(command.Request{ID: "other"}, present))
	}
	s.nowS += 3600
	s.run(newLoop(), loop.Standing{Lead: plan.Version{Epoch: 2, Term: 3}, Led: true, Ready: true}, 1)
	assert.Equal(t, present, s.account.Lost.For(first.Request, present))
}

func TestAControllerOfAnotherHistoryDoesNotStandInThoughItHasMoreChanges(t *testing.T) {
	for _, c := range []struct{ epoch, changes uint64 }{{2, 2}, {2, 12}, {1, 2}} {
		s := newSite(t)
		backup, l := s.record.Agenda().State, s.follower()
		for i := range c.changes {
			s.apply(command.Entry{Cordon: &command.Cordon{Selector: command.Selector(fmt.Sprint("absent", i))}})
		}
		keptOut := s.record
		s.record = backup
		s.run(newLoop(), alone, 1)
		s.apply(command.Entry{Cordon: &command.Cordon{Selector: "g1"}})
		s.run(newLoop(), loop.Standing{Lead: plan.Version{Epoch: c.epoch, Term: 2}, Led: true, Ready: true}, 1)
		acknowledged := s.held.Version()

		s.record = keptOut
		assert.Equal(t, loop.Volunteering, s.run(l, alone, 10), "%+v", c)
		assert.True(t, l.Behind(s.record.Agenda()), "so nodes gather on another: %+v", c)
		assert.Equal(t, acknowledged, s.held.Version(), "%+v", c)
	}
}

func TestALostCommandThatIsGivenAgainBeforeNodesReportGetsItsFirstBaseline(t *testing.T) {
	for _, request := range []command.Request{{ID: "evening"}, {ID: "evening-2", BaselineOf: "evening"}, {ID: "other"}} {
		s, l := withEvening(t), newLoop()
		s.run(newLoop(), leads(3), 110)
		first := s.record.Commands[1].Baseline
		s.record, s.left = command.State{Epoch: 2}, nil
		s.run(newLoop(), alone, 5)

		recovered := loop.Standing{Lead: plan.Version{Epoch: 2, Term: 1}, Led: true, Ready: true}
		s.runUnheard(l, recovered, 2)
		request.CutKW, request.ForS = new(1.0), 600
		stale := command.Baseline{KW: first.KW / 2, HeldBackS: new(0.0)}
		s.apply(command.Entry{ClockScale: 1, Vetted: true, Submit: &request, Baseline: stale})
		s.runUnheard(l, recovered, 2)
		s.run(l, recovered, 2)
		wantKW := first.KW
		if request.ID == "other" {
			wantKW = stale.KW
		}
		assert.InDelta(t, wantKW, s.record.Commands[0].Baseline.KW, 1e-9, request.ID)
		assert.InDelta(t, wantKW, s.account.BaselineKW, 1e-9, request.ID)
		assert.Empty(t, s.account.Started, "it is recorded once")
	}
}

func TestALostCommandThatIsGivenEarlyKeepsNoRevivedBaselineAndNorDoItsHeirs(t *testing.T) {
	s, l := withEvening(t), newLoop()
	s.run(newLoop(), leads(3), 110)
	first := s.record.Commands[1].Baseline
	s.record, s.left = command.State{Epoch: 2}, nil
	s.run(newLoop(), alone, 5)

	recovered := loop.Standing{Lead: plan.Version{Epoch: 2, Term: 1}, Led: true, Ready: true}
	stale := command.Baseline{KW: 0.9 * first.KW, HeldBackS: new(0.0)}
	for _, id := range []string{"revived", "earlier", "evening", "later"} {
		s.runUnheard(l, recovered, 1)
		request := command.Request{ID: id, CutKW: new(1.0), ForS: 600, Alongside: true}
		s.apply(command.Entry{ClockScale: 1, Vetted: true, Submit: &request, Baseline: stale})
	}
	s.run(l, recovered, 2)
	for i, want := range []command.Frozen{
		{KW: stale.KW}, {KW: stale.KW, InheritedFrom: "revived"}, {KW: first.KW}, {KW: first.KW, InheritedFrom: "evening"},
	} {
		c := s.record.Commands[i]
		assert.InDelta(t, want.KW, c.Baseline.KW, 1e-9, c.ID)
		assert.Equal(t, want.InheritedFrom, c.Baseline.InheritedFrom, c.ID)
	}
	assert.Empty(t, s.account.Started, "it is recorded once")
}

func TestALostBaselineIsRecalledThoughTheRecoveryLeavesNoGapInPlans(t *testing.T) {
	s := newSite(t)
	s.run(newLoop(), leads(2), 17)
	first := s.record.Commands[0]
	s.record, s.left = command.State{Epoch: 2}, nil
	s.run(newLoop(), loop.Standing{Lead: plan.Version{Epoch: 2, Term: 1}, Led: true, Ready: true}, 3)
	assert.Equal(t, first.Baseline.KW, s.account.Lost.For(first.Request, command.Baseline{KW: 1}).KW)
}

func TestACutThatABackupHadAsScheduledKeepsItsFirstBaseline(t *testing.T) {
	t.Run("gates tell of it", func(t *testing.T) { recoverAScheduledCut(t, false) })
	t.Run("only a router does", func(t *testing.T) { recoverAScheduledCut(t, true) })
}

func recoverAScheduledCut(t *testing.T, nodesRestart bool) {
	s := withEvening(t)
	backup := s.record.Agenda().State
	revived := command.Baseline{KW: 0.9 * s.account.PowerKW, HeldBackS: new(0.0)}
	_, err := backup.Apply(command.Entry{At: s.now(), ClockScale: 1, Vetted: true, Baseline: revived, Submit: &command.Request{
		ID: "morning", CutKW: new(1.0), ForS: 3600, Alongside: true,
	}})
	require.NoError(t, err)
	s.run(newLoop(), leads(3), 110)
	first, err := s.record.Find("evening")
	require.NoError(t, err)

	s.record, s.left = backup, nil
	s.record.Epoch = 2
	saved, l, recovered := s.held, newLoop(), loop.Standing{Lead: plan.Version{Epoch: 2, Term: 1}, Led: true, Ready: true}
	if nodesRestart {
		s.held = plan.Held{}
		clear(s.reporters[:])
	}
	s.run(newLoop(), alone, 5)
	if nodesRestart {
		l.Review(s.nowS, recovered)
		l.Router(s.nowS, report.Router{
			Name: "r1", Starts: saved.Started(s.nowS), Unled: &report.Unled{Version: saved.Version(), MadeAtMS: saved.Plan.MadeAtMS},
		})
	}
	s.run(l, recovered, 3)
	again, err := s.record.Find("evening")
	require.NoError(t, err)
	assert.Equal(t, first.Baseline.KW, again.Baseline.KW)
}

func TestALostCutThatHadKeptAContractsBaselineGetsItAgain(t *testing.T) {
	for _, repeated := range [][]string{{"deeper"}, {"contract", "deeper"}} {
		s := newSite(t)
		givenKW := 0.95 * s.account.PowerKW
		requests := map[string]*command.Request{
			"contract": {ID: "contract", CutKW: new(1.0), ForS: 3600, BaselineKW: givenKW}, "deeper": {ID: "deeper", CutKW: new(2.0), ForS: 3600},
		}
		give := func(siteKW float64, ids ...string) {
			for _, id := range ids {
				site := s.account.Lost.For(*requests[id], command.Baseline{KW: siteKW, HeldBackS: new(0.0)})
				s.apply(command.Entry{ClockScale: 1, Vetted: true, Submit: requests[id], Baseline: site})
			}
		}
		give(s.account.PowerKW, "contract", "deeper")
		s.run(newLoop(), leads(2), 2)
		s.record, s.left = command.State{Epoch: 2}, nil
		s.run(newLoop(), alone, 5)
		l, recovered := newLoop(), loop.Standing{Lead: plan.Version{Epoch: 2, Term: 1}, Led: true, Ready: true}
		s.run(l, recovered, 3)
		give(0.9*s.account.PowerKW, repeated...)
		s.run(l, recovered, 1)
		again, err := s.record.Find("deeper")
		require.NoError(t, err)
		assert.Equal(t, givenKW, again.Baseline.KW, repeated)
		assert.Equal(t, command.FromContract, again.Baseline.Source, repeated)
	}
}

func TestARestoredLeaderGrantsPeersNothing(t *testing.T) {
	s, l := restoredSite(t), newLoop()
	s.run(l, leads(4), 1)
	grant, answers := l.Asked(s.nowS, "south-1", &lease.Ask{})
	assert.True(t, answers)
	assert.Empty(t, grant.Pools)
	assert.Contains(t, grant.Reason, "restored")
}

func TestAStartFromAPlanThatTheLeadersMemoryNeverSawHasNoMakeup(t *testing.T) {
	for name, c := range map[string]struct {
		plannedForS float64
		lost        bool
	}{"a restore": {12, true}, "a restart": {1, false}} {
		s := newSite(t)
		backup, memory := s.record.Agenda().State, s.left
		s.run(newLoop(), leads(2), c.plannedForS)
		s.held.Plan.MadeAtMS = s.now().UnixMilli()
		s.record, s.left = backup, memory
		s.run(newLoop(), loop.Standing{Led: true}, 24-s.nowS)
		s.run(newLoop(), leads(3), 1)
		require.Equal(t, command.Active, s.record.Commands[0].Outcome, name)
		assert.Equal(t, c.lost, s.record.Commands[0].Baseline.Makeup.Lost, name)
	}
}

func TestACutKeepsItsFirstBaselineThoughARestoreLeavesNoGapInPlans(t *testing.T) {
	s := withEvening(t)
	backup, memory := s.record.Agenda().State, s.left
	s.run(newLoop(), leads(3), 110)
	first, err := s.record.Find("evening")
	require.NoError(t, err)
	require.Equal(t, command.Active, first.Outcome)

	s.record, s.left, s.account = backup, memory, loop.Account{}
	s.run(newLoop(), leads(4), 3)
	again, err := s.record.Find("evening")
	require.NoError(t, err)
	assert.Equal(t, first.Baseline.KW, again.Baseline.KW)
	assert.WithinDuration(t, first.StartedAt, again.StartedAt, time.Second)
}
