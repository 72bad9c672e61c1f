package loop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// withEvening has a long cut scheduled for 200 s, in a plan that the gates hold.
func withEvening(t *testing.T) *site {
	s := newSite(t)
	start := s.now().Add(time.Duration((200 - s.nowS) * float64(time.Second)))
	s.apply(command.Entry{ClockScale: 1, Submit: &command.Request{ID: "evening", CutKW: new(1.0), ForS: 600, StartAt: start}})
	s.run(newLoop(), leads(2), 100)
	return s
}

// runUnheard has a loop lead while the gates neither reach it nor get its plans.
func (s *site) runUnheard(l *loop.Loop, standing loop.Standing, forS float64) {
	held := s.held
	s.heard = 0
	s.run(l, standing, forS)
	s.heard, s.held = gates, held
}

func TestALeaderWithNoMemoryGuessesNoBaseline(t *testing.T) {
	s, l := withEvening(t), newLoop()
	idleKW := s.account.PowerKW
	s.run(newLoop(), alone, 110)
	s.left = nil
	s.runUnheard(l, leads(3), 20)
	assert.Equal(t, command.Scheduled, s.record.Commands[1].Outcome)
	s.run(l, leads(3), 1)
	assert.InEpsilon(t, idleKW, s.record.Commands[1].Baseline.KW, 0.01)
	assert.InEpsilon(t, idleKW, l.Baseline(s.nowS, 30).KW, 0.01, "nor for the next command")
}

func TestASiteWhoseMachinesAreMostlyDeadStillGetsABaseline(t *testing.T) {
	s, l := newSite(t), newLoop()
	s.left, s.heard = nil, gates/4
	s.run(l, leads(2), 5)
	assert.Zero(t, l.Baseline(s.nowS, 30).KW)
	s.run(l, leads(2), 8)
	assert.Positive(t, l.Baseline(s.nowS, 30).KW)
}

func TestTheGatesStartOutranksALaterOneThatIsRecorded(t *testing.T) {
	s, l := withEvening(t), newLoop()
	s.run(newLoop(), alone, 130)
	s.runUnheard(l, leads(3), 5)
	require.Equal(t, command.Active, s.record.Commands[1].Outcome, "by the last leader's memory")
	s.run(l, leads(3), 1)
	c := s.record.Commands[1]
	assert.Equal(t, c.Start, c.StartedAt)
	assert.Equal(t, []string{"evening"}, s.record.Running)
	assert.Empty(t, s.account.Started)
}

// slow is a planner that needs a minute for any cut, and says that the site draws kw.
type slow struct {
	loop.Planner
	kw float64
}

func (slow) Preview(float64) planner.Preview { return planner.Preview{LeadS: new(60.0)} }

func (p slow) BaselineKW(_, _ float64) (float64, bool) { return p.kw, true }

func (p slow) Step(nowS float64, order *plan.Order) planner.Decision {
	made := p.Planner.Step(nowS, order)
	made.Status.OfferBaselineKW = p.kw
	return made
}

func slowLoop(kw float64) *loop.Loop {
	return loop.New(func() loop.Planner { return slow{newPlanner(), kw} })
}

func TestAStandInsEarlyStartIsRecordedWithItsTimeAndBaseline(t *testing.T) {
	for _, backAtS := range []float64{170, 230} {
		s, standIn := withEvening(t), slowLoop(80)
		standIn.Review(s.nowS, follows)
		require.Equal(t, loop.StandingIn, s.run(standIn, alone, backAtS-s.nowS))
		require.Equal(t, "evening", s.account.CommandID)
		s.account = loop.Account{}
		s.run(slowLoop(79), leads(3), 1)
		c := s.record.Commands[1]
		assert.InDelta(t, 80, c.Baseline.KW, 1e-9, "back at %g s", backAtS)
		assert.InDelta(t, -63, c.SinceStartS(c.StartedAt), 0.5, "back at %g s", backAtS)
	}
}

func TestMachinesThatLeftInACutStillCountAfterALongOutage(t *testing.T) {
	for name, keepsHandover := range map[string]bool{"by the record alone": false, "by an old handover alone": true} {
		s, l := newSite(t), newLoop()
		s.run(l, leads(2), 100)
		baseline := l.Baseline(s.nowS, plan.DefaultBaselineS)
		if keepsHandover {
			baseline.Makeup = plan.Makeup{}
		}
		s.apply(command.Entry{ClockScale: 1, Baseline: baseline, Submit: &command.Request{ID: "peak", CutKW: new(3.0), ForS: 7200}})
		s.run(l, leads(2), 5)
		s.heard, s.roster = gates-2, s.roster.Leave(s.roster.Members[gates-1].Name, s.roster.Members[gates-2].Name)
		l.SetRoster(new(s.roster))
		s.run(l, leads(2), 5)
		if !keepsHandover {
			s.left = nil
		}
		s.nowS += 2 * loop.OldHandoverS
		s.run(newLoop(), leads(3), 15)
		assert.InDelta(t, baseline.KW, s.account.PowerKW, 0.1, name)
		assert.InDelta(t, 0, s.account.DeliveredKW, 0.1, name)
		assert.Equal(t, planner.Short, s.account.State, name)
	}
}
