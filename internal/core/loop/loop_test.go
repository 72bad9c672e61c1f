package loop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

const gates = 20

var (
	follows = loop.Standing{Led: true, Ready: true}
	alone   = loop.Standing{}
)

func leads(term uint64) loop.Standing {
	return loop.Standing{Lead: plan.Version{Epoch: 1, Term: term}, Led: true, Ready: true}
}

// site is a fleet of idle gates that all hold one plan, and a record.
type site struct {
	t         *testing.T
	nowS      float64
	roster    plan.Roster
	record    command.State
	held      plan.Held
	reporters [gates]report.Reporter
	heard     int
	routers   []string
	left      *loop.Handover
	account   loop.Account
}

func newPlanner() loop.Planner {
	return planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: model.DefaultSite()})
}

func newLoop() *loop.Loop { return loop.New(newPlanner) }

// newSite has had a leader for 5 s, and has a cut scheduled from 20 s to 30 s.
func newSite(t *testing.T) *site {
	profile, err := profiles.Load("larkspur-large")
	require.NoError(t, err)
	s := &site{t: t, record: command.State{Epoch: 1}, heard: gates, routers: []string{"r1", "r2"}}
	for i := range gates {
		s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("g", i), Instances: []plan.Instance{{Pool: fleet.Large, Profile: profile}}})
	}
	s.apply(command.Entry{ClockScale: 1, Submit: &command.Request{ID: "a", CutKW: new(1.0), ForS: 10, StartAt: s.now().Add(20 * time.Second)}})
	s.run(newLoop(), leads(1), 5)
	return s
}

func (s *site) now() time.Time { return time.Unix(1e9, int64(s.nowS*1e9)).UTC() }

func (s *site) apply(entry command.Entry) {
	entry.At, entry.Started, entry.Restored = s.now(), s.account.Started, s.account.Restored
	_, err := s.record.Apply(entry)
	require.NoError(s.t, err)
}

// run drives a loop for a while, and returns its state.
func (s *site) run(l *loop.Loop, standing loop.Standing, forS float64) loop.State {
	for untilS := s.nowS + forS; s.nowS < untilS; {
		s.nowS += plan.PeriodS
		l.Review(s.nowS, standing)
		for i := range s.heard {
			gate := s.reporters[i].Report(s.nowS, s.held, []report.Instance{{Up: true}})
			gate.Name = s.roster.Members[i].Name
			l.Gate(s.nowS, gate)
		}
		for _, name := range s.routers {
			l.Router(s.nowS, report.Router{Name: name})
		}
		if !l.State().Planning() && l.Gathered(s.nowS, gates, &s.roster, s.record.Agenda()) {
			leftAtS := 0.0
			if s.left != nil {
				leftAtS = s.left.AtS
			}
			l.Begin(s.nowS, &s.roster, s.held.Version(), s.left, leftAtS)
		}
		if l.State().Planning() {
			s.step(l)
		}
	}
	return l.State()
}

func (s *site) step(l *loop.Loop) {
	decision := l.Step(s.nowS, s.now(), s.record.Agenda())
	decision.Plan.MadeAtMS = s.now().UnixMilli()
	l.Sent(s.nowS)
	if s.account = decision.Account; decision.Handover != nil {
		s.left = decision.Handover
	}
	if !decision.Withheld && decision.Plan.Version.Compare(s.held.Version()) > 0 && !decision.Plan.Forgets(s.held.Plan) {
		s.held = plan.Held{Plan: decision.Plan, MadeAtS: s.nowS}
	}
	if l.State() == loop.Leading {
		s.apply(command.Entry{})
	}
}

func (s *site) follower() *loop.Loop {
	l := newLoop()
	l.Review(s.nowS, follows)
	return l
}

func TestANewLeaderWaitsForTheFleet(t *testing.T) {
	for _, c := range []struct {
		heard   int
		waitedS float64
		want    loop.State
	}{{gates, 0.1, loop.Leading}, {gates - 1, 0.1, loop.Gathering}, {gates - 1, 0.5, loop.Leading}, {12, 0.9, loop.Gathering}, {0, 1.5, loop.Leading}} {
		s := newSite(t)
		s.heard = c.heard
		assert.Equal(t, c.want, s.run(newLoop(), leads(2), c.waitedS), "%+v", c)
	}
}

func TestWhatGatesDeliveredAloneIsRecorded(t *testing.T) {
	for _, downS := range []float64{20, 500} {
		s := newSite(t)
		s.run(newLoop(), alone, downS)
		s.run(newLoop(), leads(2), 1)
		c := s.record.Commands[0]
		assert.Equal(t, map[float64]command.Outcome{20: command.Active, 500: command.Completed}[downS], c.Outcome)
		assert.Equal(t, c.Start, c.StartedAt)
		assert.Equal(t, command.FromModel, c.Baseline.Source)
	}
}

func TestWhatNobodyDeliveredIsMissed(t *testing.T) {
	s := newSite(t)
	s.held = plan.Held{} // every node restarts
	s.run(newLoop(), alone, 100)
	s.run(newLoop(), leads(2), 1)
	assert.Equal(t, command.Missed, s.record.Commands[0].Outcome)
}

func TestWhatARouterDeliveredFromItsDiskIsRecorded(t *testing.T) {
	s := newSite(t)
	saved := s.held
	s.held = plan.Held{} // every node restarts
	s.run(newLoop(), alone, 100)
	l := newLoop()
	l.Review(s.nowS, leads(2))
	l.Router(s.nowS, report.Router{Name: "r1", Starts: saved.Started(s.nowS)})
	s.run(l, leads(2), 1)
	assert.Equal(t, s.record.Commands[0].Start, s.record.Commands[0].StartedAt)
}

func TestAStandInStartsACommandAndALeaderRecordsIt(t *testing.T) {
	s := newSite(t)
	last := s.held.Version()
	require.Equal(t, loop.StandingIn, s.run(s.follower(), alone, 20))
	assert.Equal(t, "a", s.account.CommandID)
	assert.True(t, s.account.Leaderless)
	assert.InDelta(t, 20, s.account.RecordAgeS, 0.5)
	assert.Equal(t, last.Seq, s.held.Version().Seq)
	assert.Equal(t, command.Scheduled, s.record.Commands[0].Outcome)

	require.Equal(t, loop.StandingIn, s.run(s.follower(), alone, 200), "another takes over from the first")
	s.account = loop.Account{}
	s.run(newLoop(), leads(2), 1)
	assert.Equal(t, command.Completed, s.record.Commands[0].Outcome)
}

// ready is a planner that keeps kw on for a commitment of 100 kW, and offers nothing.
type ready struct {
	loop.Planner
	kw float64
}

func (r ready) Step(nowS float64, order *plan.Order) planner.Decision {
	made := r.Planner.Step(nowS, order)
	made.Status.ReadinessKW, made.Status.CommitmentKW = r.kw, 100
	return made
}

func readyLoop(kw float64) *loop.Loop {
	return loop.New(func() loop.Planner {
		return ready{planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: model.DefaultSite()}), kw}
	})
}

func TestABaselinesReadinessSpansItsLeaders(t *testing.T) {
	s := newSite(t) // whose first 5 s have none
	s.run(readyLoop(40), leads(2), 10)
	s.run(readyLoop(80), leads(3), 10)
	got := s.record.Commands[0].Baseline.Readiness
	assert.InDelta(t, 20, got.ObservedS, 0.5)
	assert.InDelta(t, (40*10+80*5)/20, got.KW, 2)
	assert.InDelta(t, 100, got.CommitmentKW, 0)
}

func TestTimeUnderTheCommitmentCountsFromTheReleaseAndAcrossLeaders(t *testing.T) {
	s := newSite(t)
	s.run(readyLoop(0), leads(2), 20)
	assert.Less(t, s.account.UnderCommitmentShare, 0.5)
	s.run(readyLoop(0), leads(3), 100)
	s.run(readyLoop(0), leads(4), 5)
	assert.InDelta(t, 0.75, s.account.UnderCommitmentShare, 0.05, "40 s after the release")
}

func TestWhoMayNotStandIn(t *testing.T) {
	t.Run("a controller that has not caught up since it started", func(t *testing.T) {
		l, s := newLoop(), newSite(t)
		s.run(l, loop.Standing{Led: true}, 1)
		assert.Equal(t, loop.Following, s.run(l, alone, 10))
	})
	t.Run("one that hears only half of the gates", func(t *testing.T) {
		s := newSite(t)
		s.heard = gates / 2
		l := s.follower()
		assert.Equal(t, loop.Volunteering, s.run(l, alone, 10))
		s.heard++
		assert.Equal(t, loop.StandingIn, s.run(l, alone, 5))
		s.heard = 2
		assert.Equal(t, loop.Volunteering, s.run(l, alone, 3))
	})
	t.Run("one that missed a cancellation", func(t *testing.T) {
		s := newSite(t)
		missed := s.record.Agenda().State
		s.apply(command.Entry{Release: new("a")})
		s.run(newLoop(), leads(2), 1)
		s.record = missed
		assert.Equal(t, loop.Volunteering, s.run(s.follower(), alone, 20))
	})
	t.Run("one whose gates get a leader's plan", func(t *testing.T) {
		s := newSite(t)
		l, next := s.follower(), *s.held.Plan
		require.Equal(t, loop.StandingIn, s.run(l, alone, 5))
		next.Version.Seq++
		s.held = plan.Held{Plan: &next, MadeAtS: s.nowS}
		assert.Equal(t, loop.Volunteering, s.run(l, alone, 0.3))
		assert.Same(t, &next, s.held.Plan)
	})
}

func TestAVolunteerWhoseRecordIsAheadOfThePlanStandsIn(t *testing.T) {
	s := newSite(t)
	l := s.follower()
	s.apply(command.Entry{Cordon: &command.Cordon{Selector: "g1"}})
	assert.Equal(t, loop.StandingIn, s.run(l, alone, 5))
	assert.Equal(t, s.record.Agenda().Digest, s.held.Plan.Digest)
}

func TestDeadNodesAreRememberedAcrossAnElection(t *testing.T) {
	s := newSite(t)
	s.routers, s.heard = []string{"r1"}, gates-1
	for term := range uint64(3) {
		s.run(newLoop(), leads(term+2), 3)
		assert.Equal(t, []string{"r2"}, s.account.DeadRouters)
		assert.Equal(t, []string{"g19"}, s.account.DeadGates)
	}
}

func TestACongestedRouterIsNamedUntilItSaysOtherwise(t *testing.T) {
	s, l := newSite(t), newLoop()
	s.routers = []string{"r1"}
	s.run(l, leads(2), 3)
	for queueS, want := range map[float32]map[string]float64{0.125: {"r2": 0.125}, 0: {}} {
		l.Router(s.nowS, report.Router{Name: "r2", QueueS: queueS})
		s.run(l, leads(2), 0.4)
		assert.Equal(t, want, s.account.QueuesS)
	}
}

func TestTimeUnderTheCommitmentCountsUnderACeilingThatDoesNotBind(t *testing.T) {
	s := newSite(t)
	s.apply(command.Entry{ClockScale: 1, Submit: &command.Request{ID: "ceiling", LimitKW: new(1e4), ForS: 86400, Alongside: true}})
	s.run(readyLoop(0), leads(2), 200)
	assert.Equal(t, "ceiling", s.account.CommandID)
	assert.Greater(t, s.account.UnderCommitmentShare, 0.9)
}

func TestANewLeaderThatHearsFewGatesKeepsNoOverdueStatusWaiting(t *testing.T) {
	for _, c := range []struct {
		heard int
		agoS  float64
		want  loop.State
	}{{0, 1.6, loop.Leading}, {0, 0.5, loop.Gathering}, {3, 1.6, loop.Leading}, {3, 0.5, loop.Gathering}} {
		s, l := newSite(t), newLoop()
		s.heard = c.heard
		s.run(l, leads(2), 0.1)
		l.LastPlanned(s.nowS, s.nowS-c.agoS)
		assert.Equal(t, c.want, s.run(l, leads(2), 0.3), "%+v", c)
		assert.EqualValues(t, 1, s.held.Version().Term, "no plan is sent early: %+v", c)
		s.run(l, leads(2), 1)
		assert.EqualValues(t, 2, s.held.Version().Term, "%+v", c)
	}
}
