package api_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// cordonCall is one call about one machine. found says that the answer showed it cordoned beforehand.
type cordonCall struct {
	verb           string
	unknown, found bool
}

var cordonModel = porcupine.Model{
	Init: func() any { return false },
	Step: func(state, input, _ any) (bool, any) {
		call, _ := input.(cordonCall)
		switch call.verb {
		case "cordon":
			return true, true
		case "uncordon":
			return call.unknown || call.found == state, false
		}
		return call.found == state, state
	},
}

// tryCordonCall reports false for a call that can have done nothing, and that showed nothing.
func tryCordonCall(ctx context.Context, client *api.Client, verb string) (call cordonCall, counts bool) {
	call = cordonCall{verb: verb, found: true}
	var err error
	switch verb {
	case "cordon":
		_, err = client.Cordon(ctx, command.Cordon{Selector: "m1"}, false)
	case "uncordon":
		_, err = client.Uncordon(ctx, "m1")
	default:
		var list api.Cordons
		list, err = client.Cordons(ctx)
		call.found = len(list.Cordons) > 0
	}
	problem, failed := errors.AsType[*api.Error](err)
	if !failed {
		return call, true
	}
	call.found, call.unknown = false, problem.Outcome == api.Unknown
	return call, call.unknown || problem.Status == http.StatusNotFound
}

func TestOperatorsCallsAreLinearizableWhileLinksAreHeld(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		dice := rand.New(rand.NewPCG(1, 0))
		var mu sync.Mutex
		var held int
		// A link is held just as a change is under way, and delivers what it holds when it heals.
		s.OnChange.Store(new(func() {
			mu.Lock()
			defer mu.Unlock()
			if dice.IntN(8) != 0 {
				return
			}
			held++
			name := s.Names[dice.IntN(len(s.Names))]
			s.CutOneWay(name, s.Names...)
			time.AfterFunc(time.Duration(dice.IntN(3000))*time.Millisecond, s.Heal)
		}))
		var history []porcupine.Operation
		var order atomic.Int64
		var operators sync.WaitGroup
		for operator := range 3 {
			operators.Go(func() {
				own := rand.New(rand.NewPCG(2, uint64(operator)))
				for range 80 {
					client, began := s.Client(slices.Concat(s.Names[operator:], s.Names[:operator])...), order.Add(1)
					call, counts := tryCordonCall(t.Context(), client, []string{"cordon", "uncordon", "list"}[own.IntN(3)])
					ended := order.Add(1)
					if call.unknown {
						ended = math.MaxInt64
					}
					mu.Lock()
					if counts {
						history = append(history, porcupine.Operation{Input: call, Call: began, Return: ended})
					}
					mu.Unlock()
					time.Sleep(time.Duration(own.IntN(1500)) * time.Millisecond)
				}
			})
		}
		operators.Wait()
		s.OnChange.Store(nil)
		time.Sleep(3 * time.Second)
		assert.Greater(t, held, 5)
		assert.Greater(t, len(history), 200)
		assert.True(t, porcupine.CheckOperations(cordonModel, history))
	})
}
