package keygroup

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

var (
	schedules = flag.Int("schedules", longtest.Seeds(6), "how many random fault schedules to run")
	unguarded = flag.Bool("unguarded", false, "run them without the rejoin guard, to see them fail")
)

// keyState is the specification's record, written apart from the table's. No schedule lasts long enough for one to lapse.
type keyState struct {
	run      keytable.RunID
	finished bool
}

func (s keyState) after(op keytable.Op) (keyState, keytable.Outcome) {
	switch {
	case s.run == 0 && op.Verb == keytable.Claim:
		return keyState{run: op.Run}, keytable.Done
	case s.run == 0:
		return s, keytable.Absent
	case op.Verb == keytable.Move && s.run == op.From && !s.finished:
		return keyState{run: op.Run}, keytable.Done
	case op.Verb == keytable.Finish && s.run == op.Run:
		return keyState{op.Run, true}, keytable.Done
	case op.Verb == keytable.Release && s.run == op.Run && !s.finished:
		return keyState{}, keytable.Done
	case op.Verb == keytable.Lookup, op.Verb != keytable.Release && s.run == op.Run:
		return s, keytable.Done
	}
	return s, keytable.Held
}

var specification = porcupine.Model{
	Init: func() any { return keyState{} },
	Step: func(state, input, output any) (bool, any) {
		next, outcome := state.(keyState).after(input.(keytable.Op))
		got := output.(keytable.Result)
		return got.Outcome == keytable.Unknown || got.Outcome == outcome && next == keyState{got.Record.Run, got.Record.Finished}, next
	},
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byKey := map[keytable.Key][]porcupine.Operation{}
		for _, op := range history {
			key := op.Input.(keytable.Op).Key
			byKey[key] = append(byKey[key], op)
		}
		for _, part := range byKey {
			parts = append(parts, part)
		}
		return parts
	},
}

// history is what clients asked and were told. A copy of an operation that was sent and not answered may take effect at any
// later time, so each counts as an operation whose outcome is unknown. Operations are told apart by their Digest.
type history struct {
	mu       sync.Mutex
	calls    []porcupine.Operation
	copies   map[uint64]int
	answered int
}

// tapped counts the copies that a client writes.
type tapped struct {
	net.Conn
	history *history
}

func (c tapped) Write(frame []byte) (int, error) {
	_, ops, _ := readFrame(bytes.NewReader(frame), nil)
	c.history.mu.Lock()
	_ = keytable.DecodeOps(ops, func(op *keytable.Op) { c.history.copies[op.Digest]++ })
	c.history.mu.Unlock()
	return c.Conn.Write(frame)
}

func (h *history) client(ctx context.Context, c *cluster, name string) *Client {
	client := c.idleClient(name)
	client.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.Dialer(name)(ctx, address)
		return tapped{conn, h}, err
	}
	go client.Run(ctx)
	return client
}

func (h *history) do(client *Client, op keytable.Op) keytable.Result {
	op.Digest = rand.Uint64()
	began := time.Now().UnixNano()
	result := within(2*time.Second, client, op)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls = append(h.calls, porcupine.Operation{Input: op, Output: result, Call: began, Return: time.Now().UnixNano()})
	if result.Outcome != keytable.Unknown {
		h.answered++
	}
	return result
}

func (h *history) operations() (all []porcupine.Operation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, call := range h.calls {
		op := call.Input.(keytable.Op)
		unanswered := h.copies[op.Digest]
		if call.Output.(keytable.Result).Outcome != keytable.Unknown {
			all, unanswered = append(all, call), unanswered-1
		}
		for ; unanswered > 0 && op.Verb != keytable.Lookup; unanswered-- {
			all = append(all, porcupine.Operation{Input: op, Output: keytable.Result{}, Call: call.Call, Return: math.MaxInt64})
		}
	}
	return all
}

// operate acts as routers do that race for the latest keys.
func (h *history) operate(ctx context.Context, client *Client, dice *rand.Rand, latestKey func() int) {
	for clock.Wait(ctx, time.Duration(dice.IntN(200))*time.Millisecond) {
		fresh := func() keytable.RunID { return keytable.RunID(dice.Uint64() | 1) }
		op := claim(max(latestKey()-dice.IntN(4), 0), fresh())
		if op.Run = h.do(client, op).Record.Run; op.Run == 0 {
			continue
		}
		op.Verb = []keytable.Verb{keytable.Move, keytable.Move, keytable.Finish, keytable.Release, keytable.Lookup}[dice.IntN(5)]
		if op.Verb == keytable.Move {
			op.From, op.Run = op.Run, fresh()
		}
		h.do(client, op)
	}
}

// injectFaults lets any members stop, pause, lose power or be cut off, but only a minority forget what they had synced.
func injectFaults(c *cluster, dice *rand.Rand, routers []string, count int) {
	pick := func(names []string) string { return names[dice.IntN(len(names))] }
	rest := func(mostMS int) { time.Sleep(time.Duration(dice.IntN(mostMS)) * time.Millisecond) }
	forgetful, restores := c.Names[:len(c.Names)/2], map[string]func(){}
	for range count {
		name, leader := pick(c.Names), c.LeaderWithin(time.Millisecond, c.Names...)
		if leader != "" && dice.IntN(2) == 0 {
			name = leader
		}
		switch dice.IntN(11) {
		case 0:
			c.Cut(name, c.Except(name)...)
		case 1:
			c.Cut(name, pick(c.Except(name)))
		case 2:
			c.CutOneWay(feedOf(name), pick(routers))
			c.CutOneWay(pick(routers), feedOf(name))
		case 3: // A pause: nothing comes or goes, and no write ends. Its timers still run, as they seem to have when it wakes.
			c.Cut(name, c.Except(name)...)
			c.Cut(feedOf(name), routers...)
			c.WriteTimes.Store(name, time.Hour)
			rest(3000)
			c.WriteTimes.Delete(name)
			c.Heal()
		case 4:
			c.Heal()
			c.Crash(name)
			restores[name] = c.BackUp(name)
			rest(1000)
			c.Start(name)
		case 5:
			c.Heal()
			rest(1500)
			off := [][]string{{name}, c.Names, c.Names}[dice.IntN(3)]
			c.losePower(off...)
			c.Start(off...)
		case 6, 7: // One member lags, another forgets, and then the leader is cut off.
			name = pick(forgetful)
			if c.Heal(); leader != "" && leader != name {
				c.Cut(leader, c.Except(leader, name)[:len(c.Names)/2]...)
			}
			rest(1000)
			c.Crash(name)
			if c.Wipe(name); restores[name] != nil && dice.IntN(2) == 0 {
				restores[name]()
			}
			c.Start(name)
			if rest(60); leader != "" {
				c.Cut(leader, c.Except(leader)...)
			}
		default:
			c.Heal()
		}
		rest(2000)
	}
}

// runSchedule returns the history of clients' operations through faults, which ends with a look at every key.
func runSchedule(c *cluster, seed uint64, faults func(routers []string)) *history {
	if c.StartAll(); c.unguarded {
		time.Sleep(keep + 5*time.Second) // With no generation, the table cannot tell that its site is new.
	}
	began, routers, h := time.Now(), []string{"r0", "r1", "r2"}, &history{copies: map[uint64]int{}}
	latestKey := func() int { return int(time.Since(began) / (150 * time.Millisecond)) }
	ctx, stop := context.WithCancel(c.T.Context())
	defer stop()
	var operators sync.WaitGroup
	for i, name := range routers {
		client := h.client(c.T.Context(), c, name)
		operators.Go(func() { h.operate(ctx, client, rand.New(rand.NewPCG(seed, uint64(i+1))), latestKey) })
	}
	time.Sleep(2 * time.Second)
	faults(routers)
	c.Heal()
	time.Sleep(5 * time.Second)
	stop()
	operators.Wait()
	last := h.client(c.T.Context(), c, "last")
	for key := range latestKey() + 1 {
		operators.Go(func() {
			assert.NotEqual(c.T, keytable.Unknown, h.do(last, keytable.Op{Verb: keytable.Lookup, Key: keyOf(key)}).Outcome)
		})
	}
	operators.Wait()
	require.Less(c.T, time.Since(began), keep)
	return h
}

func TestRandomFaultsKeepTheTableLinearizable(t *testing.T) {
	for seed := range uint64(*schedules) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			withCluster(t, 3+2*int(seed%3/2), func(t *testing.T, c *cluster) {
				c.unguarded = *unguarded
				h := runSchedule(c, seed, func(routers []string) { injectFaults(c, rand.New(rand.NewPCG(seed, 0)), routers, 20) })
				operations := h.operations()
				t.Logf("%d operations were answered, and %d copies were not", h.answered, len(operations)-h.answered)
				require.Greater(t, h.answered, 400)
				assert.True(t, porcupine.CheckOperations(specification, operations), "this includes that the table never closed")
			})
		})
	}
}

func TestTheCheckSeesALogThatIsNotSynced(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.forgetful = true
		h := runSchedule(c, 0, func([]string) {
			c.losePower(c.Names...)
			c.Start(c.Names...)
		})
		assert.False(t, porcupine.CheckOperations(specification, h.operations()))
	})
}
