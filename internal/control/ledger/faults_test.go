package ledger

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

var (
	schedules = flag.Int("schedules", longtest.Seeds(6), "how many random fault schedules to run")
	unguarded = flag.Bool("unguarded", false, "run them without the rejoin guard, to see them fail")
)

type call struct {
	id    string
	write bool
}

// answer says whether the id was already recorded.
type answer struct{ present, unknown bool }

// recordedOnce is the model: each id goes from absent to present once, and stays.
var recordedOnce = porcupine.Model{
	Init: func() any { return false },
	Step: func(state, input, output any) (bool, any) {
		present, in, out := state.(bool), input.(call), output.(answer)
		return out.unknown || out.present == present, present || in.write
	},
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byID := map[string][]porcupine.Operation{}
		for _, op := range history {
			byID[op.Input.(call).id] = append(byID[op.Input.(call).id], op)
		}
		for _, part := range byID {
			parts = append(parts, part)
		}
		return parts
	},
}

type history struct {
	mu           sync.Mutex
	ops          []porcupine.Operation
	acknowledged int
}

func (h *history) do(ctx context.Context, l *Ledger, in call) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	op := porcupine.Operation{Input: in, Call: time.Now().UnixNano()}
	var out answer
	var err error
	if in.write {
		var result command.Result
		result, err = l.Apply(ctx, submission(in.id))
		out = answer{present: result.Repeat, unknown: errors.Is(err, ErrUnknown)}
	} else if err = l.Confirm(ctx); err == nil {
		l.View(func(s *command.State) {
			_, missing := s.Find(in.id)
			out.present = missing == nil
		})
	}
	if op.Output, op.Return = out, time.Now().UnixNano(); out.unknown {
		op.Return = math.MaxInt64
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil || out.unknown {
		h.ops = append(h.ops, op)
	}
	if err == nil && in.write {
		h.acknowledged++
	}
}

// operate writes and reads recent ids on every member that thinks it leads.
func (h *history) operate(ctx context.Context, c *cluster, dice *rand.Rand, idAt func() int) {
	for clock.New(1).Sleep(ctx, float64(100+dice.IntN(300))/1000) {
		for _, name := range c.Names {
			if l := c.Member(name); l != nil {
				h.do(ctx, l, call{id: fmt.Sprint("id", max(0, idAt()-dice.IntN(4))), write: dice.IntN(2) == 0})
			}
		}
	}
}

// injectFaults lets any members crash or be cut off, but only a minority forget.
func injectFaults(c *cluster, dice *rand.Rand, count int) {
	pick := func(names []string) string { return names[dice.IntN(len(names))] }
	forgetful, restores := c.Names[:len(c.Names)/2], map[string]func(){}
	for range count {
		name := pick(c.Names)
		switch dice.IntN(9) {
		case 0:
			c.Cut(name, c.Except(name)...)
		case 1, 2:
			c.Cut(name, pick(c.Except(name)))
		case 3:
			c.CutOneWay(name, c.Except(name)...)
		case 4:
			c.Heal()
			c.Crash(name)
			restores[name] = c.BackUp(name)
			time.Sleep(time.Duration(dice.IntN(1000)) * time.Millisecond)
			c.Start(name)
		case 5, 6:
			name = pick(forgetful)
			c.Crash(name)
			if c.Wipe(name); restores[name] != nil && dice.IntN(2) == 0 {
				restores[name]()
			}
			if leader := c.LeaderWithin(time.Millisecond, c.Names...); leader != "" && dice.IntN(2) == 0 {
				c.Cut(leader, c.Except(leader)...)
			}
			c.Start(name)
		default:
			c.Heal()
		}
		time.Sleep(time.Duration(dice.IntN(2000)) * time.Millisecond)
	}
}

func TestRandomFaultsKeepCommandsLinearizable(t *testing.T) {
	for seed := range uint64(*schedules) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			withCluster(t, 3+2*int(seed%3/2), func(t *testing.T, c *cluster) {
				c.unguarded = *unguarded
				c.StartAll()
				began := time.Now()
				idAt := func() int { return int(time.Since(began) / (500 * time.Millisecond)) }
				var h history
				var operators sync.WaitGroup
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				for i := range uint64(2) {
					operators.Go(func() { h.operate(ctx, c, rand.New(rand.NewPCG(seed, i+1)), idAt) })
				}
				time.Sleep(2 * time.Second)
				injectFaults(c, rand.New(rand.NewPCG(seed, 0)), 20)
				c.Heal()
				time.Sleep(5 * time.Second)
				stop()
				operators.Wait()

				leader := c.Leader(c.Names...)
				for id := range idAt() + 1 {
					h.do(t.Context(), c.Member(leader), call{id: fmt.Sprint("id", id)})
				}
				require.Greater(t, h.acknowledged, 10)
				assert.True(t, porcupine.CheckOperations(recordedOnce, h.ops))
				time.Sleep(time.Second)
				for _, name := range c.Names {
					assert.Equal(t, c.ids(leader), c.ids(name), "%s has not converged", name)
				}
			})
		})
	}
}

func TestTheModelSeesALostCommand(t *testing.T) {
	assert.False(t, porcupine.CheckOperations(recordedOnce, []porcupine.Operation{
		{Input: call{"a", true}, Output: answer{}, Call: 0, Return: 1},
		{Input: call{"a", false}, Output: answer{present: false}, Call: 2, Return: 3},
	}))
}
