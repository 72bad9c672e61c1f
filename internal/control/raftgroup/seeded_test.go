package raftgroup

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

var schedules = flag.Int("schedules", longtest.Seeds(4), "how many seeds of each weather to run")

// odds are those of a message's being dropped, delayed, or overtaken by one of a later term.
type odds struct{ drop, delay, overtake float64 }

// weather makes some faults likelier than the seed does. With even odds for all, few elections are contested, and a follower
// that is stuck is soon freed by the next fault.
type weather struct {
	requests, replies map[messageKind]odds
	failedWrites      float64
	strikes           []string
	storms            int
	span              time.Duration
}

var weathers = map[string]weather{
	"anything": {failedWrites: 0.02, strikes: []string{"depose", "depose", "isolate", "snapshot", "fill", "restart"}, storms: 4, span: 5 * time.Second},
	"elections": {
		requests: map[messageKind]odds{voteMessage: {delay: 0.4}, preVoteMessage: {}, heartbeatMessage: {}, appendMessage: {delay: 1}},
		replies: map[messageKind]odds{
			voteMessage: {overtake: 0.6}, preVoteMessage: {}, heartbeatMessage: {overtake: 0.8}, appendMessage: {overtake: 0.5},
		},
		strikes: []string{"nothing"}, storms: 2, span: time.Minute,
	},
	"copies": {
		replies:      map[messageKind]odds{appendMessage: {drop: 0.5}, snapshotMessage: {drop: 0.2}},
		failedWrites: 0.02, strikes: []string{"outrun"}, storms: 10, span: time.Second,
	},
	"bad disks": {failedWrites: 0.15, strikes: []string{"depose", "depose", "snapshot"}, storms: 10, span: 2 * time.Second},
}

// The seed fixes how likely each fault is, and the dice. It does not fix Raft's own timers.
func TestFaultsInSingleMessagesAndWrites(t *testing.T) {
	for name, weather := range weathers {
		for seed := range *schedules {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				withCluster(t, []int{3, 3, 3, 5}[seed%4], func(_ *testing.T, c *cluster) {
					s := newStorm(c, weather, uint64(seed))
					c.StartAll()
					for range weather.storms {
						s.rage()
						s.check()
					}
				})
			})
		}
	}
}

// storm delays, drops and reorders messages, fails writes, takes snapshots and restarts members, while entries are proposed.
type storm struct {
	*cluster
	weather
	// odds is by kind, for requests and then for replies.
	odds     [2 * messageKinds]odds
	proposed atomic.Int64

	mu           sync.Mutex
	dice         *rand.Rand
	raging       bool
	leaders      map[uint64]map[string]bool
	latestTerms  map[string]uint64 // by receiver
	acknowledged []string
}

func newStorm(c *cluster, w weather, seed uint64) *storm {
	s := &storm{cluster: c, weather: w, dice: rand.New(rand.NewPCG(seed, 1)), leaders: map[uint64]map[string]bool{}, latestTerms: map[string]uint64{}}
	for i := range s.odds {
		s.odds[i] = odds{pick(s, 0, 0.02, 0.2), pick(s, 0, 0.1, 0.6), pick(s, 0, 0.01)}
	}
	for kind, odds := range w.requests {
		s.odds[kind] = odds
	}
	for kind, odds := range w.replies {
		s.odds[messageKinds+kind] = odds
	}
	c.writeFault = func() error {
		if s.happens(w.failedWrites) {
			return syscall.ENOSPC
		}
		return nil
	}
	c.intercept(s.fate)
	return s
}

func pick[T any](s *storm, from ...T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return from[s.dice.IntN(len(from))]
}

func (s *storm) happens(odds float64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.raging && s.dice.Float64() < odds
}

func (s *storm) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// check requires one leader in each term, no acknowledged entry lost, and that every member catches up.
func (s *storm) check() {
	s.locked(func() {
		for term, leaders := range s.leaders {
			require.Len(s.T, leaders, 1, "leaders of term %d", term)
		}
	})
	time.Sleep(2 * time.Second) // Messages that were held back arrive.
	leader := s.Leader(s.Names...)
	s.submit(leader, fmt.Sprint(s.proposed.Add(1)))
	behind := func(name string) bool { return len(s.ids(name)) != len(s.ids(leader)) || s.Member(name).Unfit() != nil }
	const longest = 15 * time.Second // After failures, Raft waits for up to 10.24 s.
	for began := time.Now(); time.Since(began) < longest && slices.ContainsFunc(s.Names, behind); {
		time.Sleep(100 * time.Millisecond)
	}
	require.Empty(s.T, without(s.acknowledged, s.ids(leader)), "acknowledged entries are lost")
	s.requireCaughtUp(leader)
}

func (s *storm) fate(m message) bool {
	odds := s.odds[m.kind]
	if m.isReply {
		odds = s.odds[messageKinds+m.kind]
	}
	if m.kind == appendMessage || m.kind == heartbeatMessage {
		s.locked(func() {
			if s.leaders[m.Term] == nil {
				s.leaders[m.Term] = map[string]bool{}
			}
			s.leaders[m.Term][m.asker] = true
		})
	}
	if m.kind == snapshotMessage {
		time.Sleep(100 * time.Millisecond) // Otherwise a follower that is stuck would get thousands before the test failed.
	}
	switch {
	case s.happens(odds.overtake):
		s.awaitLaterTerm(m)
	case s.happens(odds.drop):
		time.Sleep(pick(s, 0, 100*time.Millisecond))
		return false
	case s.happens(odds.delay):
		time.Sleep(time.Duration(pick(s, 5, 50, 50, 250)) * time.Millisecond)
	}
	if m.kind != preVoteMessage && m.kind != timeoutMessage {
		s.locked(func() { s.latestTerms[m.receiver()] = max(s.latestTerms[m.receiver()], m.Term) })
	}
	return true
}

// awaitLaterTerm holds a message, for up to a second, until one of a later term has overtaken it.
func (s *storm) awaitLaterTerm(m message) {
	for began, overtaken := time.Now(), false; !overtaken && time.Since(began) < time.Second; time.Sleep(4 * time.Millisecond) {
		s.locked(func() { overtaken = s.latestTerms[m.receiver()] > m.Term })
	}
}

func (s *storm) rage() {
	ctx, cancel := context.WithTimeout(s.T.Context(), s.span)
	defer cancel()
	s.locked(func() { s.raging = true })
	var proposers sync.WaitGroup
	for _, name := range s.Names {
		proposers.Go(func() { s.propose(ctx, name) })
	}
	for clock.Wait(ctx, time.Duration(pick(s, 100, 300, 600))*time.Millisecond) {
		s.strike(ctx, pick(s, s.Names...))
	}
	proposers.Wait()
	s.locked(func() { s.raging = false })
	s.FullDisks.Clear()
	s.Heal()
}

func (s *storm) strike(ctx context.Context, name string) {
	s.Heal()
	switch pick(s, s.strikes...) {
	case "depose":
		for _, name := range s.Names {
			if _, leading := s.Member(name).Leading(); leading {
				s.Cut(name, s.Except(name)...)
			}
		}
	case "isolate":
		s.Cut(name, s.Except(name)...)
	case "snapshot":
		s.snapshotOn(ctx, s.Except(name))
	case "outrun":
		s.Cut(name, s.Except(name)...)
		time.Sleep(300 * time.Millisecond)
		s.snapshotOn(ctx, s.Except(name))
		s.Heal()
	case "fill":
		s.FullDisks.Clear()
		s.FullDisks.Store(name, true)
	case "restart":
		s.FullDisks.Clear()
		s.Crash(name)
		s.startUntilJoined(name)
	}
}

func (s *storm) snapshotOn(ctx context.Context, names []string) {
	for _, name := range names {
		_ = s.Member(name).Snapshot(ctx, pick[uint64](s, 0, 0, 2, 100)) // Its write may fail.
	}
}

func (s *storm) propose(ctx context.Context, on string) {
	var pending sync.WaitGroup
	defer pending.Wait()
	for clock.Wait(ctx, 40*time.Millisecond) {
		m, name := s.Member(on), fmt.Sprint(s.proposed.Add(1))
		if m == nil || m.joined.Load() == nil {
			continue
		}
		pending.Go(func() {
			entry, _ := json.Marshal(stampedEntry{name, time.Now()})
			if _, err := m.Propose(ctx, entry); err == nil {
				s.locked(func() { s.acknowledged = append(s.acknowledged, name) })
			}
		})
	}
}
