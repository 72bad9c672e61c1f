package gate

import (
	"context"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

const (
	// A run or a replay of up to smallBytes is not charged, so that large ones never hold it up.
	smallBytes = 64 << 10
	// A run holds its request and its answer as they came, and as they are passed on.
	// A replay is held as events, as text, and as the frame of both.
	runCopies, replayCopies = 2, 4
	// sharingTenants have a part of each budget set aside. A gate does not know how many API keys there are.
	sharingTenants = 4
	// An answer of up to longBytes is never cut short for want of memory.
	longBytes = 256 << 10
)

// memory bounds what a gate holds for requests, from their proposals until their answers have been read.
type memory struct {
	runs, replays *budget.Budget
	// recoveryBytes is how full runs may get with recovered answers. New requests fill only its limit, which leaves room for a loss.
	recoveryBytes int
	// maxReplyBytes bounds an engine's reply that comes in one piece.
	maxReplyBytes int
}

func newMemory(totalBytes int) memory {
	tenants := func() int { return sharingTenants }
	// One tenant may hold half of a budget, which must fit the largest body.
	runBytes := max(totalBytes/2, 2*runCopies*chat.MaxBodyBytes)
	return memory{
		runs: budget.New(runBytes, tenants), recoveryBytes: runBytes / 2 * 3,
		replays: budget.New(totalBytes/8, tenants),
		// Its copies may take three quarters of the memory, while the gate refuses all else.
		maxReplyBytes: min(totalBytes/4*3/runCopies, gatelink.MaxReplyBytes),
	}
}

func tenantName(tenant admit.Tenant) string {
	return strconv.FormatUint(uint64(tenant.ID)<<8|uint64(tenant.Rank), 16)
}

// reserve reports false if there is no room for what a proposal is known to bring. What nobody
// could foresee is charged as it comes, and once that has filled the budget even a small new request is refused.
func (m memory) reserve(proposal *attempt.Proposal) (share budget.Share, fits bool) {
	share = m.runs.Share(tenantName(proposal.Tenant))
	small, bytes := proposal.BodyBytes <= smallBytes, min(runCopies*proposal.BodyBytes, m.runs.Largest())
	switch {
	case small && proposal.Recovery:
		fits = m.runs.Used() <= runCopies*m.runs.Limit()
	case small: // moved answers may have reserved up to recoveryBytes, of which they use little
		fits = m.runs.Used() <= m.recoveryBytes
	case proposal.Recovery:
		fits = share.TryWithin(bytes, m.recoveryBytes)
	default:
		fits = share.Try(bytes)
	}
	return share, fits
}

// chargeKept charges what the run has come to hold, a step at a time. It reports whether the run must grow no further:
// it is long, it is past what was set aside for it, and single copies of what runs hold would fill their budget. The caller holds mu.
func (r *run) chargeKept() (overgrown bool) {
	if r.keptBytes <= smallBytes || runCopies*r.keptBytes <= r.body.Bytes() {
		return false
	}
	r.body.Set(runCopies * (r.keptBytes + smallBytes))
	runs := r.in.gate.memory.runs
	return r.outputBytes > longBytes && runs.Used() > runCopies*runs.Limit()
}

// awaitReply leaves a reply with its engine until there is room for it, if too little was set aside for it.
func (r *run) awaitReply(ctx context.Context, replyBytes int) error {
	if replyBytes <= smallBytes {
		return nil
	}
	r.mu.Lock()
	needed := runCopies * (r.keptBytes + replyBytes)
	reserved := needed <= r.body.Bytes()
	if !reserved { // so that waiters cannot block each other
		r.body.Set(0)
	}
	r.mu.Unlock()
	if reserved {
		return nil
	}
	room := r.in.gate.memory.runs.Share(r.body.Key())
	defer room.Set(0)
	if !room.Await(ctx, needed) {
		return ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.ended {
		r.body.Set(needed)
	}
	return nil
}

// releaseIfRead gives back the run's memory once it has ended and has no reader. The caller holds mu.
func (r *run) releaseIfRead() {
	if r.ended && len(r.readers) == 0 {
		r.body.Set(0)
	}
}

// awaitReplay waits for room to replay so many bytes. It reports false if ended returns first.
func (m memory) awaitReplay(tenant string, bytes int, ended func()) (share budget.Share, fits bool) {
	if bytes <= smallBytes {
		return share, true
	}
	share = m.replays.Share(tenant)
	if share.Try(replayCopies * bytes) {
		return share, true
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		ended()
		cancel()
	}()
	return budget.AwaitEither(ctx, tenant, replayCopies*bytes, m.replays, m.runs)
}
