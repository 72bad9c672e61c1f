package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

const (
	streamTime = 2 * time.Second
	patience   = 10 * time.Second
	// Every sampleEvery-th key that finishes is claimed again at the end.
	sampleEvery = 50
)

// load is keys that arrive at random, and do not wait for earlier ones.
type load struct {
	clients          []*keygroup.Client
	claims, finishes timings
	wrong, refused   atomic.Int64
	unfinished       sync.WaitGroup

	mu      sync.Mutex
	samples []sample
}

type sample struct {
	claim      keytable.Op
	finishedAt time.Time
}

func do(ctx context.Context, client *keygroup.Client, op keytable.Op) keytable.Result {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return client.Do(ctx, op)
}

func (l *load) await(ctx context.Context) error {
	for _, client := range l.clients {
		if outcome := do(ctx, client, keytable.Op{Verb: keytable.Lookup}).Outcome; outcome != keytable.Absent {
			return fmt.Errorf("a new site's table answers %v", outcome)
		}
	}
	return nil
}

// send returns once ctx has ended and every key is finished. Keys are of one tenant, and go to 2,000 gates.
func (l *load) send(ctx context.Context, perS float64) {
	places := make([]keytable.Place, 2000)
	for i := range places {
		places[i] = keytable.Place(fmt.Sprintf("gate-%04d 10.0.%d.%d:7500 %s", i, i/250, i%250, strings.Repeat("m", 30)))
	}
	defer l.unfinished.Wait()
	for due := time.Now(); ctx.Err() == nil && perS > 0; {
		due = due.Add(time.Duration(rand.ExpFloat64() / perS * float64(time.Second)))
		time.Sleep(time.Until(due))
		op := keytable.Op{
			Verb: keytable.Claim, Run: keytable.RunID(rand.Uint64() | 1), Digest: rand.Uint64(), Tenant: 1 << 63, Place: places[rand.IntN(len(places))],
		}
		binary.LittleEndian.PutUint64(op.Key[:], rand.Uint64())
		l.unfinished.Add(1)
		go l.claim(l.clients[rand.IntN(len(l.clients))], op)
	}
	<-ctx.Done()
}

func (l *load) timed(client *keygroup.Client, op, claim keytable.Op, took *timings) (hadRoom bool) {
	began := time.Now()
	result := do(context.Background(), client, op)
	took.add(time.Since(began))
	if op.Verb == keytable.Claim && result.Outcome == keytable.Full {
		l.refused.Add(1)
		return false
	}
	if r := result.Record; result.Outcome != keytable.Done || r.Run != claim.Run || r.Place != claim.Place || r.Digest != claim.Digest {
		l.wrong.Add(1)
	}
	return true
}

// claim leaves no goroutine to wait, since collecting 50,000 stacks would delay the clients more than the table does.
func (l *load) claim(client *keygroup.Client, op keytable.Op) {
	if !l.timed(client, op, op, &l.claims) {
		l.unfinished.Done()
		return
	}
	time.AfterFunc(streamTime, func() { l.finish(client, op) })
}

func (l *load) finish(client *keygroup.Client, claim keytable.Op) {
	defer l.unfinished.Done()
	l.timed(client, keytable.Op{Verb: keytable.Finish, Key: claim.Key, Run: claim.Run}, claim, &l.finishes)
	client.Send(keytable.Op{Verb: keytable.Confirm, Key: claim.Key, Run: claim.Run})
	if rand.IntN(sampleEvery) == 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.samples = append(l.samples, sample{claim, time.Now()})
	}
}

// check claims sampled keys again. Those that finished within KeepS must be held by their answer, and those from well before must be free.
func (l *load) check(ctx context.Context) error {
	const keep, slack = keytable.KeepS * time.Second, 15 * time.Second
	var checks sync.WaitGroup
	for _, s := range l.samples {
		checks.Go(func() {
			again := s.claim
			again.Run++
			age := time.Since(s.finishedAt)
			result := do(ctx, l.clients[0], again)
			held := result.Outcome == keytable.Held && result.Record.Run == s.claim.Run && result.Record.Finished
			if time.Since(s.finishedAt) < keep && !held || age > keep+slack && result.Outcome != keytable.Done {
				l.wrong.Add(1)
			}
		})
	}
	checks.Wait()
	if refused := l.refused.Load(); refused > 0 {
		fmt.Printf("  %d keys were refused, since the table was full\n", refused)
	}
	if wrong := l.wrong.Load(); wrong > 0 {
		return fmt.Errorf("%d operations had a wrong answer, or none", wrong)
	}
	fmt.Printf("  every answer was right, and so were %d keys that were claimed again\n", len(l.samples))
	return nil
}

// timings are safe for concurrent use.
type timings struct {
	mu sync.Mutex
	ms []float32
}

func (t *timings) add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ms = append(t.ms, float32(1000*took.Seconds()))
}

func (t *timings) count() int { return len(t.ms) }

func (t *timings) String() string {
	if len(t.ms) == 0 {
		return "none"
	}
	slices.Sort(t.ms)
	at := func(share float64) float32 { return t.ms[int(share*float64(len(t.ms)-1))] }
	return fmt.Sprintf("median %.2f, p99 %.1f, p99.9 %.1f, longest %.0f", at(0.5), at(0.99), at(0.999), at(1))
}
