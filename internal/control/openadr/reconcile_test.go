package openadr

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// plainCall is an event of one interval, in minutes from noon. Its place among the calls is its priority.
type plainCall struct {
	from, to, level int
	declined        bool
}

// wantedLevel is the model: the first call that covers a minute decides it.
func wantedLevel(calls []plainCall, minute int) int {
	for _, c := range calls {
		if c.from <= minute && minute < c.to {
			if c.declined {
				return 0
			}
			return c.level
		}
	}
	return 0
}

func at(minute int) time.Time { return noonTime.Add(time.Duration(minute) * time.Minute) }

func demandsOf(t *testing.T, calls []plainCall, now time.Time) demands {
	var asked demands
	v := &VEN{cfg: Config{Grid: config.Grid{SimpleKW: []float64{1, 2}}}}
	for i, c := range calls {
		fields := asks(at(c.from).Format(time.RFC3339), fmt.Sprintf("PT%dM", c.to-c.from), simpleLevel, c.level)
		intervals, err := v.read(parse(t, fmt.Sprint("e", i), fmt.Sprintf(`%s, "priority": %d`, fields, i)), now)
		require.NoError(t, err)
		asked.intervals = append(asked.intervals, intervals...)
	}
	asked.pieces = resolve(asked.intervals, now, now.Add(horizon))
	return asked
}

func cutKWAt(commands []command.Command, when time.Time) (kw float64) {
	for _, c := range commands {
		if c.Open() && !c.Start.After(when) && c.End.After(when) {
			kw += *c.CutKW
		}
	}
	return kw
}

func TestRandomEditsAndOptOutsLeaveTheLedgerAsAModelHasIt(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		calls := make([]plainCall, 3)
		var state command.State
		for minute := range 60 {
			now := at(minute)
			apply := func(e command.Entry) {
				e.At, e.ClockScale, e.Baseline = now, 1, command.Baseline{KW: 9}
				_, err := state.Apply(e)
				require.NoError(t, err)
			}
			apply(command.Entry{})
			edited := &calls[random.IntN(len(calls))]
			running := slices.IndexFunc(state.Commands, func(c command.Command) bool { return c.Outcome == command.Active })
			switch action := random.IntN(4); {
			case action == 0 && running >= 0:
				apply(command.Entry{By: "operator", Release: &state.Commands[running].ID})
				calls[eventOf(state.Commands[running])[1]-'0'].declined = true
			case action == 1:
				level := random.IntN(3)
				edited.level, edited.declined = level, edited.declined && level == edited.level
			default:
				from := minute + random.IntN(10) - 5
				to := from + 5*(1+random.IntN(4))
				edited.from, edited.to, edited.declined = from, to, edited.declined && to == edited.to
			}

			asked := demandsOf(t, calls, now)
			todo := reconcile(asked, historyOf(state.Commands), config.Grid{}, now, 1)
			for _, request := range todo.submit {
				apply(command.Entry{By: Sender, Submit: &request})
			}
			for _, id := range todo.release {
				apply(command.Entry{By: Sender, Release: &id})
			}
			require.Zero(t, reconcile(asked, historyOf(state.Commands), config.Grid{}, now, 1), "a second poll changes nothing")
			for ahead := minute; ahead < minute+30; ahead++ {
				kw := cutKWAt(state.Commands, at(ahead))
				require.Equal(t, wantedLevel(calls, ahead), int(kw), "seed %d, at %d, for %d: %v", seed, minute, ahead, calls)
			}
		}
	}
}
