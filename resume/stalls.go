package resume

import (
	"context"
	"math"
	"sync"
	"time"
)

// A process that is short of CPU cannot tell a router's silence from its own backlog. And if it left the router,
// it might take so long to reach another that the answer would have been stopped, and would have to be read again.
const (
	// A look that comes stallLength late is a stall. Over starvedStalls in about stallMemory are more than a pause or two.
	stallLength   = 150 * time.Millisecond
	stallMemory   = 10 * time.Second
	starvedStalls = 2.5
	// A starved process gives an answer starvedFactor times Config.Patience, and a router that many of its stalls.
	starvedFactor = 10
	// As its stalls grow from briefStall to twice that, its backlog may be far longer than any of them, and a router gets Config.Patience on top.
	briefStall = 250 * time.Millisecond
	// One whose stalls pass swampedStall could give no first token on time, so it refuses new requests until it has caught up.
	swampedStall = time.Second
)

// stalls is a fading count of the times that this process has stood still. It does not fade during one.
type stalls struct {
	mu    sync.Mutex
	count float64
	// at is when the last one ended, and longest is the longest of their present spell.
	at      time.Time
	longest time.Duration
	// earlier is the longest before the last.
	earlier time.Duration
	// swampedUntil is as long after the last long stall as that lasted.
	swampedUntil time.Time
}

// countAt fades slowly after long stalls, since few of those fit in any time.
func (s *stalls) countAt(now time.Time) float64 {
	return s.count * math.Exp(-float64(now.Sub(s.at))/float64(stallMemory+s.longest))
}

// await waits for a watch's next look, and reports false if ctx ends first.
func (s *stalls) await(ctx context.Context, looks *time.Ticker) bool {
	began := time.Now()
	select {
	case <-ctx.Done():
		return false
	case due := <-looks.C:
		if due.After(began) { // otherwise a probe has made it late
			s.note(due, time.Now())
		}
		return true
	}
}

// note takes a look that was due at due, and has only now begun. Many looks can be late for one stall.
func (s *stalls) note(due, now time.Time) {
	if now.Sub(due) < stallLength {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if due.After(s.at) {
		before := s.countAt(due)
		if before < 1 {
			s.longest = 0
		}
		s.count, s.at, s.earlier = before+1, now, s.longest
	}
	late := now.Sub(due)
	s.longest = max(s.longest, late)
	late = min(late, s.earlier) // one that is longer than the others may have been a pause
	if late >= swampedStall && s.count > starvedStalls && now.Add(late).After(s.swampedUntil) {
		s.swampedUntil = now.Add(late)
	}
}

// starved reports whether the process keeps stalling.
func (s *stalls) starved(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.countAt(now) > starvedStalls
}

// swampedFor is how much longer new requests are refused. It is 0 or less if they are not.
func (s *stalls) swampedFor() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Until(s.swampedUntil)
}

// excuses reports whether so long a silence may be this process's own doing.
func (s *stalls) excuses(silence, patience time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	backlog := time.Duration(float64(patience) * min(max(float64(s.longest)/float64(briefStall)-1, 0), 1))
	return s.countAt(time.Now()) > starvedStalls && silence < backlog+starvedFactor*s.longest
}
