package raftgroup

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

var schedules = flag.Int("schedules", 24, "how many seeds of faults in single messages to run")

// The seed fixes how likely each fault is, and the dice. It does not fix Raft's own timers.
func TestFaultsInSingleMessagesAndWrites(t *testing.T) {
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withCluster(t, []int{3, 3, 3, 5}[seed%4], func(t *testing.T, c *cluster) {
				s := newStorm(c, uint64(seed))
				c.StartAll()
				s.rage(20 * time.Second)

				time.Sleep(12 * time.Second) // After failures, Raft waits for up to 10.24 s.
				leader := c.Leader(c.Names...)
				c.submit(leader, "last")
				time.Sleep(2 * time.Second)
				for term, leaders := range s.leadersByTerm() {
					assert.Len(t, leaders, 1, "leaders of term %d", term)
				}
				require.Subset(t, c.ids(leader), s.acknowledged, "an acknowledged entry is lost")
				c.requireCaughtUp(leader)
			})
		})
	}
}

// storm delays, drops and reorders messages, fails writes, takes snapshots and restarts members, while entries are proposed.
type storm struct {
	*cluster
	// odds is by kind, for requests and then for replies.
	odds [2 * messageKinds]struct{ drop, delay, overtake float64 }

	mu           sync.Mutex
	dice         *rand.Rand
	raging       bool
	leaders      map[uint64]map[string]bool
	latestTerms  map[string]uint64 // by receiver
	acknowledged []string
}

func newStorm(c *cluster, seed uint64) *storm {
	s := &storm{cluster: c, dice: rand.New(rand.NewPCG(seed, 1)), leaders: map[uint64]map[string]bool{}, latestTerms: map[string]uint64{}}
	for i := range s.odds {
		s.odds[i].drop, s.odds[i].delay, s.odds[i].overtake = pick(s, 0, 0.02, 0.2), pick(s, 0, 0.1, 0.6), pick(s, 0, 0.01)
	}
	// Votes are few, so their faults must be likelier.
	s.odds[voteMessage].drop, s.odds[messageKinds+voteMessage].overtake = pick(s, 0.3, 0.6), pick(s, 0.5, 0.7)
	c.writeFault = func() error {
		if s.happens(0.02) {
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

func (s *storm) leadersByTerm() (leaders map[uint64]map[string]bool) {
	s.locked(func() { leaders, s.leaders = s.leaders, map[uint64]map[string]bool{} })
	return leaders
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

func (s *storm) rage(span time.Duration) {
	ctx, cancel := context.WithTimeout(s.T.Context(), span)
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
	switch pick(s, "depose", "depose", "depose", "snapshot", "snapshot", "fill", "free", "restart") {
	case "depose":
		for _, name := range s.Names {
			if _, leading := s.Member(name).Leading(); leading {
				s.Cut(name, s.Except(name)...)
			}
		}
	case "snapshot":
		for _, name := range s.Except(name) {
			_ = s.Member(name).Snapshot(ctx, pick[uint64](s, 0, 2, 100)) // Its write may fail.
		}
	case "fill":
		s.FullDisks.Clear()
		s.FullDisks.Store(name, true)
	case "free":
		s.FullDisks.Clear()
	case "restart":
		s.FullDisks.Clear()
		s.Crash(name)
		s.startUntilJoined(name)
	}
}

func (s *storm) propose(ctx context.Context, on string) {
	var pending sync.WaitGroup
	defer pending.Wait()
	for i := 0; clock.Wait(ctx, 40*time.Millisecond); i++ {
		m, name := s.Member(on), fmt.Sprint(on, "-", i)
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
