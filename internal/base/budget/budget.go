// Package budget bounds the memory that a node holds for its clients, and shares it among API keys.
package budget

import (
	"context"
	"strings"
	"sync"
	"time"
)

const (
	// spareWait is how often AwaitEither looks for room in its second budget.
	spareWait = 100 * time.Millisecond
	// longestRest is how long the overdrawn share may be idle before another share takes its place.
	longestRest = 5 * time.Second
	// TenantParts is how many parts are reserved for one gateway's tenants. Any number of them can use the rest.
	TenantParts = 256
	// gatewayShares is how many times as much as they leave free, beside the reserve, one gateway's tenants may hold.
	gatewayShares = 16
	// TenantSeparator follows the gateway's name in the key of a tenant.
	TenantSeparator = "/"
)

// Budget is a number of bytes. A quarter is reserved, in equal parts for each key, so that no keys can shut another out.
// Beyond its part, a key may hold as much as it leaves free: half of the budget if it is alone, and less as others fill
// it. That is Choudhury and Hahne's dynamic threshold, by which switches share a buffer among ports.
// A gateway can name any number of tenants, so they also have such a threshold together.
//
// Invariant: used is the sum of held, and of all shares' bytes. Try never takes used over the limit; the methods for work
// that is already owed can.
type Budget struct {
	limit int
	keys  func() int

	mu   sync.Mutex
	used int
	held map[string]int
	// byGateway sums what the tenants of each hold.
	byGateway map[string]int
	// seated has the tenants of each gateway that have drawn on its reserved parts, until they hold nothing.
	seated map[string]map[string]bool
	// freed, if not nil, is closed at the next release.
	freed chan struct{}
	// overdrawn is the one share that may grow without room: see Grow. rested is when it became idle, or zero if it is not
	// idle.
	overdrawn *Share
	rested    time.Time
}

// New returns a budget of limitBytes. keys counts those that may use it.
func New(limitBytes int, keys func() int) *Budget {
	return &Budget{limit: limitBytes, keys: keys, held: map[string]int{}, byGateway: map[string]int{}, seated: map[string]map[string]bool{}}
}

// Limit is the whole budget.
func (b *Budget) Limit() int { return b.limit }

// Largest is the most to ask for at once. A key can have it while others hold a quarter of the budget.
// It could have half only while nobody held anything, which on a node in service is never.
func (b *Budget) Largest() int { return b.limit / 8 * 3 }

// Used is what all keys hold.
func (b *Budget) Used() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// fits takes a Share's rank.
func (b *Budget) fits(key string, rank uint8, bytes int) bool {
	return b.fitsUnreserved(key, rank, bytes) || b.used+bytes <= b.limit && b.held[key]+bytes <= b.partBytes() && b.hasPart(key)
}

func (b *Budget) partBytes() int { return b.limit / 4 / max(b.keys(), 1) }

func (b *Budget) fitsUnreserved(key string, rank uint8, bytes int) bool {
	return b.limit-b.used-bytes >= b.held[key]+bytes && b.sparesReserve(key, rank, bytes)
}

// sparesReserve reports whether so many more bytes would leave free all that is set aside for others.
// The parts that tenants already hold need not be set aside again.
func (b *Budget) sparesReserve(key string, rank uint8, bytes int) bool {
	spare := b.limit - b.used - bytes - b.limit/4
	gateway, _, isTenant := strings.Cut(key, TenantSeparator)
	if isTenant {
		spare -= (b.byGateway[gateway] - b.held[key]) / max(gatewayShares>>rank, 1)
	}
	for _, tenants := range b.seated {
		if spare < 0 {
			partBytes := b.partBytes()
			for tenant := range tenants {
				spare += min(b.held[tenant], partBytes)
			}
		}
	}
	return spare >= 0
}

// hasPart is false for a tenant while others have all of its gateway's parts.
func (b *Budget) hasPart(key string) bool {
	gateway, _, isTenant := strings.Cut(key, TenantSeparator)
	return !isTenant || b.seated[gateway][key] || len(b.seated[gateway]) < TenantParts
}

// reseat follows a change of so many bytes in what a key holds.
func (b *Budget) reseat(key string, rank uint8, bytes int) {
	gateway, _, isTenant := strings.Cut(key, TenantSeparator)
	if !isTenant {
		return
	}
	if b.byGateway[gateway] += bytes; b.byGateway[gateway] == 0 {
		delete(b.byGateway, gateway)
	}
	switch {
	case b.held[key] == 0:
		delete(b.seated[gateway], key)
	case bytes > 0 && b.hasPart(key) && !b.sparesReserve(key, rank, 0):
		if b.seated[gateway] == nil {
			b.seated[gateway] = map[string]bool{}
		}
		b.seated[gateway][key] = true
	}
}

func (b *Budget) add(key string, rank uint8, bytes int) {
	b.used += bytes
	b.held[key] += bytes
	if b.held[key] == 0 {
		delete(b.held, key)
	}
	b.reseat(key, rank, bytes)
	if bytes < 0 && b.freed != nil {
		close(b.freed)
		b.freed = nil
	}
}

// Share is what one request holds. One goroutine uses it at a time.
type Share struct {
	budget *Budget
	key    string
	rank   uint8
	bytes  int
}

// Share returns an empty share, charged to key.
func (b *Budget) Share(key string) Share { return Share{budget: b, key: key} }

// RankedShare is Share for a key with so many priorities above it. Each halves what a gateway's tenants may hold for what they leave free,
// so that a crowd of them leaves room for the same gateway's higher ones. It makes no difference to any other key.
func (b *Budget) RankedShare(key string, rank uint8) Share {
	return Share{budget: b, key: key, rank: rank}
}

// Key names the API key that the share is charged to.
func (s *Share) Key() string { return s.key }

// Bytes is what the share holds.
func (s *Share) Bytes() int { return s.bytes }

// Try makes the share this large, and reports false, changing nothing, if there is no room.
func (s *Share) Try(bytes int) bool {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	if bytes > s.bytes && !s.budget.fits(s.key, s.rank, bytes-s.bytes) {
		return false
	}
	s.set(bytes)
	return true
}

// TryWithin is Try for work that is already owed. It ignores the keys' parts and the limit, and keeps only the total within totalBytes.
func (s *Share) TryWithin(bytes, totalBytes int) bool {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	if s.budget.used+bytes-s.bytes > totalBytes {
		return false
	}
	s.set(bytes)
	return true
}

// Set makes the share this large whether or not there is room. It is for memory that is already in use, and for giving back.
func (s *Share) Set(bytes int) {
	if bytes != s.bytes {
		s.budget.mu.Lock()
		defer s.budget.mu.Unlock()
		s.set(bytes)
	}
}

func (s *Share) set(bytes int) {
	s.budget.add(s.key, s.rank, bytes-s.bytes)
	s.bytes = bytes
	if bytes == 0 && s.budget.overdrawn == s {
		s.budget.overdrawn = nil
	}
}

// Await gives back what the share holds, so that waiters cannot block each other, and waits for room for bytes.
// It needs room for Largest at most, and takes no more than half. It reports false if ctx ends first.
func (s *Share) Await(ctx context.Context, bytes int) bool {
	b := s.budget
	bytes = min(bytes, b.limit/2)
	s.Set(0)
	return s.setWhen(ctx, bytes, func() bool { return b.fits(s.key, s.rank, min(bytes, b.Largest())) })
}

// Grow enlarges a share that cannot give back what it holds. It waits for room, and reports false if ctx ends first.
//
// The work is already owed, so its key may have half of the budget, as long as an eighth stays free for other keys.
// Growing shares could deadlock, so one at a time is overdrawn: it grows without room, until it is emptied or has been
// idle for longestRest. That share may be slow, so meanwhile other keys may take the total an eighth past the limit.
func (s *Share) Grow(ctx context.Context, bytes int) bool {
	b := s.budget
	s.setRested(time.Time{})
	ready := func() bool {
		more, totalBytes := bytes-s.bytes, b.limit/8*7
		if b.overdrawn != nil && b.overdrawn.key != s.key {
			totalBytes = b.limit / 8 * 9
		}
		fits := b.fits(s.key, s.rank, more) || b.held[s.key]+more <= b.limit/2 && b.used+more <= totalBytes
		if !fits && (b.overdrawn == nil || !b.rested.IsZero() && time.Since(b.rested) >= longestRest) {
			b.overdrawn, b.rested = s, time.Time{}
		}
		return fits || b.overdrawn == s
	}
	for bytes > s.bytes && ctx.Err() == nil {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		s.setWhen(brief, bytes, ready)
		cancel()
	}
	return bytes <= s.bytes
}

// Rest marks the share as idle until its next Grow. An idle share loses its overdraft in time, since its next bytes may
// depend on a share that is waiting.
func (s *Share) Rest() { s.setRested(time.Now()) }

func (s *Share) setRested(since time.Time) {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	if s.budget.overdrawn == s {
		s.budget.rested = since
	}
}

// setWhen calls ready, under the budget's mutex, now and after each release.
func (s *Share) setWhen(ctx context.Context, bytes int, ready func() bool) bool {
	b := s.budget
	for {
		b.mu.Lock()
		if ready() {
			s.set(bytes)
			b.mu.Unlock()
			return true
		}
		if b.freed == nil {
			b.freed = make(chan struct{})
		}
		freed := b.freed
		b.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
			return false
		}
	}
}

// AwaitEither waits for a share of first or, if that is full, of spare. It reports false if ctx ends first. It is for
// memory that is held until a client has read it, since one slow client can keep first full for minutes.
func AwaitEither(ctx context.Context, key string, bytes int, first, spare *Budget) (share Share, fits bool) {
	share, overflow := first.Share(key), spare.Share(key)
	for !fits && ctx.Err() == nil {
		if share.Try(bytes) {
			return share, true
		}
		if overflow.Try(bytes) {
			return overflow, true
		}
		brief, cancel := context.WithTimeout(ctx, spareWait)
		fits = share.Await(brief, bytes)
		cancel()
	}
	return share, fits
}
