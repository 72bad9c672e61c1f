package score_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// switchMachine takes a machine through states, a second apart. Each of the story's instances has a machine of its own.
func (s *story) switchMachine(machine int, atS float64, states ...switchboard.State) {
	s.run.Machines = 4
	for i, state := range states {
		s.switches = append(s.switches, record.Switch{AtS: atS + float64(i), Machine: machine, State: state})
	}
}

func TestWhatARestMayNotCost(t *testing.T) {
	const down, off, booting, stuck = switchboard.ShuttingDown, switchboard.Off, switchboard.Booting, switchboard.Stuck
	// refuseBeside fills large instance 0, and refuses a request that only instance 1 has room for.
	refuseBeside := func(states ...switchboard.State) func(*story) {
		return func(s *story) {
			for range 5 {
				s.serve(larkspur.ClassLarge, 19.5)
			}
			s.refuse(larkspur.ClassLarge, 20.2)
			s.switchMachine(1, 10, states...)
		}
	}
	// ranOnMachine1 has the victim run there until 31.1 s.
	ranOnMachine1 := func(s *story) { s.engines[60].Instance, s.engines[61].Instance = large1, large1 }
	for name, c := range map[string]struct {
		plant func(*story)
		want  rules
	}{
		"an empty machine may rest": {func(s *story) { ranOnMachine1(s); s.switchMachine(1, 31.2, down, off) }, nil},
		"and serve again":           {func(s *story) { ranOnMachine1(s); s.switchMachine(1, 20, down, off, booting, switchboard.On) }, nil},
		"not with an answer running": {
			func(s *story) { ranOnMachine1(s); s.switchMachine(1, 31, down) }, rules{score.OffInUse},
		},
		"nor with one that its client has yet to take": {
			func(s *story) { ranOnMachine1(s); s.victim().EndS = 35; s.switchMachine(1, 33, down) }, rules{score.OffInUse},
		},
		"nor before its gate has passed on what it keeps": {
			func(s *story) { s.switchMachine(1, 33, down, off); s.switches[1].GateKilled = true }, rules{score.OffInUse},
		},
		"an answer that it moves has no excuse": {
			func(s *story) {
				s.abortVictim(false)
				s.engines[60].Instance, s.engines[61].Instance = large1, large1
				s.engines[len(s.engines)-2].Instance, s.engines[len(s.engines)-1].Instance = large0, large0
				s.switchMachine(1, 30.5, down)
			},
			rules{score.OffInUse, score.Moved, score.Doubled},
		},
		"a refusal beside one that is off": {refuseBeside(down, off), rules{score.NeedlessRefusal}},
		"or waking":                        {refuseBeside(down, off, booting), rules{score.NeedlessRefusal}},
		"but one that is stuck is no room": {refuseBeside(down, off, booting, stuck), nil},
	} {
		assert.Equal(t, c.want, kinds(scoreWith(c.plant).Violations), name)
	}

	report := scoreWith(func(s *story) {
		s.switchMachine(1, 10, down, off, booting, switchboard.On)
		s.switchMachine(3, 11, down, off, booting, stuck)
	})
	assert.Equal(t, &score.Rests{SwitchedOff: 2, Woken: 1, Stuck: 1, MostAtOnce: 2, LeftOut: 1}, report.Rests)
}

func TestMachinesThatWakeAheadOfACutPadItsBaseline(t *testing.T) {
	wakeTwo := func(s *story) {
		for _, machine := range []int{1, 3} {
			s.switchMachine(machine, 5, switchboard.ShuttingDown, switchboard.Off)
			s.switchMachine(machine, 40, switchboard.Booting)
		}
	}
	assert.True(t, scoreWith(wakeTwo).Missed(score.PaddedBaseline))
	assert.False(t, scoreWith(func(s *story) {
		wakeTwo(s)
		for i := range 60 {
			s.serve(larkspur.ClassLarge, 30+float64(i)/2)
		}
	}).Missed(score.PaddedBaseline), "work that has grown as much needs them")
}
