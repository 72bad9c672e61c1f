package loop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestACommandThatWaitedPastACeilingsReleaseKeepsItsBaseline(t *testing.T) {
	for name, waited := range map[string]bool{"it waited": true, "it came after": false} {
		t.Run(name, func(t *testing.T) {
			s, old := newSite(t), newLoop()
			s.run(old, leads(2), 150)
			uncut := old.Baseline(s.nowS, plan.DefaultBaselineS)
			uncut.KW *= 1.2 // so that the idle site stands for one that is held under a ceiling
			ceiling := command.Request{ID: "ceiling", LimitKW: new(0.7 * uncut.KW), ForS: 60, ReleaseS: new(2.0)}
			s.apply(command.Entry{ClockScale: 1, Vetted: true, Submit: &ceiling, Baseline: uncut})
			s.run(old, leads(2), 58)
			require.Positive(t, s.account.HeldBackS)

			next, askedS := s.follower(), s.nowS+1
			s.run(next, follows, 12)
			s.run(next, leads(3), 2)
			require.Zero(t, s.account.HeldBackS)
			if !waited {
				askedS = s.nowS
			}
			s.apply(command.Entry{
				ClockScale: 1, Vetted: true, TriedAt: s.now().Add(time.Duration((askedS - s.nowS) * float64(time.Second))),
				Submit: &command.Request{ID: "cut", CutKW: new(1.0), ForS: 60}, Baseline: next.Baseline(askedS, plan.DefaultBaselineS),
			})
			cut, err := s.record.Find("cut")
			require.NoError(t, err)
			assert.Equal(t, waited, cut.Baseline.KW == uncut.KW, "%+v", cut.Baseline)
		})
	}
}

// shown is a planner whose meter shows a site that would draw uncutKW, or is down if that is 0.
type shown struct {
	loop.Planner
	uncutKW *float64
}

func (p shown) Step(nowS float64, order *plan.Order) planner.Decision {
	made := p.Planner.Step(nowS, order)
	if *p.uncutKW > 0 {
		made.Status.Meter, made.Status.Estimated, made.Status.UncutKW = metering.OK, false, *p.uncutKW
	}
	return made
}

func TestNeitherNoiseNorLaterLoadBearsOutADisputedBaseline(t *testing.T) {
	for name, shownKW := range map[string][]float64{
		"a brief rise": {50, 57, 50, 50, 50, 50}, "a little over the model": {52.5, 52.5, 52.5, 52.5, 52.5, 52.5},
		"later load": {50, 50, 50, 50, 50, 50, 57, 57, 57, 57, 57, 57},
	} {
		s, nowKW := newSite(t), 0.0
		s.run(newLoop(), leads(2), 120)
		s.apply(command.Entry{
			ClockScale: 1, Vetted: true, Baseline: command.Baseline{KW: 50},
			Submit: &command.Request{ID: "cut", CutKW: new(5.0), ForS: 600, BaselineKW: 57},
		})
		l := loop.New(func() loop.Planner { return shown{newPlanner(), &nowKW} })
		for _, nowKW = range shownKW {
			s.run(l, leads(3), 1)
		}
		s.run(loop.New(func() loop.Planner { return shown{newPlanner(), &nowKW} }), leads(4), 6) // nor does a new leader judge by it
		cut, err := s.record.Find("cut")
		require.NoError(t, err)
		assert.True(t, cut.Baseline.Disputed, name)
	}
}
