package command

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func (s *site) foreseeLater() ([]plan.Aim, []plan.Start) {
	agenda := s.Agenda()
	return agenda.ForeseeLater(at(0), 0, Baseline{}, func(float64) float64 { return s.meterKW })
}

func TestWhatIsForeseenLaterIsWhatALeaderWouldDo(t *testing.T) {
	for seed := range uint64(10) {
		s, random := newSite(t), rand.New(rand.NewPCG(seed, 0))
		for i := range 3 * MaxAhead {
			r := cut(fmt.Sprint("c", i), float64(100+random.IntN(900)), float64(20+random.IntN(100)), from(float64(10+random.IntN(2500))))
			if r.Alongside = random.IntN(2) == 0; random.IntN(3) == 0 {
				r.CutKW, r.LimitKW = nil, new(s.meterKW-*r.CutKW)
			} else if random.IntN(3) == 0 {
				r.BaselineOf = "c0"
			}
			_, _ = s.try(0, r) // some conflict with others
		}
		aims, starts := s.foreseeLater()
		require.Len(t, starts, len(s.Commands)-MaxAhead, "seed %d", seed)
		for second := range 2800 {
			s.order(float64(second))
			nowS := float64(second) + 0.5
			if nowS < aims[0].AtS {
				continue
			}
			aim := aims[sort.Search(len(aims), func(i int) bool { return aims[i].AtS > nowS })-1]
			if order := s.Order(at(nowS), nowS); order == nil {
				require.Empty(t, aim.CommandID, "seed %d at %v", seed, nowS)
			} else if nowS < order.EndS {
				require.LessOrEqual(t, aim.KW, order.BaselineKW-order.CutKW+1e-6, "seed %d at %v", seed, nowS)
				require.NotEmpty(t, aim.CommandID, "seed %d at %v", seed, nowS)
			}
		}
	}
}

func TestTheMostCommandsThatCanBeScheduledAreAllForeseenQuickly(t *testing.T) {
	for name, c := range map[string]struct{ apartS, rampKWPerS float64 }{
		"a timetable": {1800, 0}, "all at once": {0, 0}, "overlapping": {1, 0}, "overlapping ramps": {1, 50},
	} {
		s := newSite(t)
		for i := range MaxOpen {
			s.submit(0, cut(fmt.Sprint("c", i), float64(100+i), 1800, from(100+c.apartS*float64(i)), alongside, func(r *Request) {
				r.RampDownKWPerS, r.RampUpKWPerS = c.rampKWPerS, c.rampKWPerS
			}))
		}
		aims, starts := s.foreseeLater()
		assert.GreaterOrEqual(t, len(starts), MaxOpen-MaxAhead, name)
		assert.Less(t, len(aims), 8*MaxOpen, name)
		assert.Empty(t, aims[len(aims)-1].CommandID, name)
		for _, command := range s.Commands[MaxAhead:] {
			next := sort.Search(len(aims), func(i int) bool { return at(aims[i].AtS).After(command.End.Add(-10 * time.Millisecond)) })
			assert.LessOrEqual(t, aims[next].KW, s.meterKW-*command.CutKW+1e-6, "%s: %s, just before its end", name, command.ID)
		}
	}
}
