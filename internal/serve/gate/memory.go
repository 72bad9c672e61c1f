package gate

import (
	"context"
	"errors"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/wire"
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
	// An answer of up to longBytes never has to leave its gate for want of memory.
	longBytes = 256 << 10
	// underwayBytes of the events that a router has taken may not have reached its client.
	underwayBytes = 1 << 20
)

// errOutgrown ends a run whose answer the gate has no more room for. Its router carries the answer on in another.
var errOutgrown = errors.New("the gate has no room for more of the answer")

// memory bounds what a gate holds for requests, from their proposals until their answers have been read.
type memory struct {
	// runs is shared among tenants. owed takes what does not fit a tenant's part of that, of answers that have been accepted:
	// those that move here, outgrow their reservations, or overflow the kept answers. So they take nothing from another tenant's part.
	runs, owed, replays *budget.Budget
	// Moved answers may bring runs and owed together to recoveryBytes. New requests may go a little further, so that those never shut them out.
	recoveryBytes, fullBytes int
	// maxReplyBytes bounds an engine's reply that comes in one piece.
	maxReplyBytes int
}

func newMemory(totalBytes int) memory {
	tenants := func() int { return sharingTenants }
	// One tenant may hold half of a budget, which must fit the largest body.
	runBytes := max(totalBytes/2, 2*runCopies*chat.MaxBodyBytes)
	return memory{
		runs: budget.New(runBytes, tenants), owed: budget.New(runBytes, tenants), replays: budget.New(totalBytes/8, tenants),
		recoveryBytes: runBytes / 2 * 3, fullBytes: runBytes / 8 * 13,
		// Its copies may take three quarters of the memory, while the gate refuses all else.
		maxReplyBytes: min(totalBytes/4*3/runCopies, gatelink.MaxReplyBytes),
	}
}

func tenantName(tenant admit.Tenant) string {
	return strconv.FormatUint(uint64(tenant.ID)<<8|uint64(tenant.Rank), 16)
}

// reserve reports false if there is no room for what a proposal is known to bring. What nobody could foresee is charged as it comes.
func (m memory) reserve(proposal *wire.Proposal) (share budget.Share, fits bool) {
	tenant := tenantName(proposal.Tenant)
	share = m.runs.Share(tenant)
	switch bytes := m.reservation(proposal.BodyBytes); {
	case bytes == 0 && proposal.Recovery:
		return share, m.runs.Used() <= runCopies*m.runs.Limit()
	case bytes == 0: // only answers that are too short to move can fill the gate so far
		return share, m.runs.Used() <= m.recoveryBytes
	case bytes <= m.freeBytes() && share.Try(bytes):
		return share, true
	case !proposal.Recovery:
		return share, false
	}
	// A moved stream need not wait for room that it may never use, since it can move again if it does.
	needed := proposal.FirmBytes
	if m.owed.Used() > m.owed.Limit()/2 { // it soon would
		needed = proposal.BodyBytes
	}
	share, bytes := m.owed.Share(tenant), m.reservation(needed)
	return share, bytes == 0 || share.TryWithin(bytes, m.recoveryBytes-m.runs.Used())
}

// freeBytes is what running answers leave, for new ones and for those that are kept.
func (m memory) freeBytes() int { return m.fullBytes - m.runs.Used() - m.owed.Used() }

// reservation is what to set aside for a request and an answer of so many bytes. An estimate may be too high, so none is too large to have its turn.
func (m memory) reservation(bytes int) int {
	if bytes <= smallBytes {
		return 0
	}
	return min(runCopies*bytes, m.runs.Largest())
}

// growth is what a run holds past its reservation: in its tenant's part of runs, and in owed.
type growth struct{ own, owed budget.Share }

func (r *run) chargedBytes() int {
	return r.body.Bytes() + r.growth.own.Bytes() + r.growth.owed.Bytes()
}

func (r *run) growthShares() (own, owed *budget.Share) {
	if m := &r.in.gate.memory; r.growth == (growth{}) {
		r.growth = growth{own: m.runs.Share(r.body.Key()), owed: m.owed.Share(r.body.Key())}
	}
	return &r.growth.own, &r.growth.owed
}

func (r *run) release() {
	r.body.Set(0)
	r.growth.own.Set(0)
	r.growth.owed.Set(0)
}

// chargeKept charges what the run has come to hold, a step ahead. It reports false if there is no room for that step. The caller holds mu.
func (r *run) chargeKept() (fits bool) {
	if r.keptBytes <= smallBytes || runCopies*r.keptBytes <= r.chargedBytes() {
		return true
	}
	own, owed := r.growthShares()
	step := runCopies*(r.keptBytes+smallBytes) - r.chargedBytes()
	if own.Try(own.Bytes() + step) {
		return true
	}
	if r.outputBytes <= longBytes || r.answer.Finished() {
		own.Set(own.Bytes() + step)
		return true
	}
	limitBytes := r.in.gate.memory.owed.Limit()
	if r.answer.Continuable() && !r.withholds() { // those that lose nothing by moving go first
		limitBytes -= limitBytes / 4
	}
	return owed.TryWithin(owed.Bytes()+step, limitBytes) || r.shed()
}

// shed gives up the events that every reader has had, and reports whether that has made room for the run's next step.
// A later repeat then gets only their text, as it would if the answer moved.
func (r *run) shed() (fits bool) {
	if len(r.readers) == 0 { // its client may be about to come back for them
		return false
	}
	var readers []chat.Position
	for _, rd := range r.readers {
		readers = append(readers, rd.progress().Position)
	}
	r.releasedBytes -= r.answer.Shed(readers, underwayBytes)
	freed := r.outputBytes - r.answer.KeptBytes()
	r.keptBytes, r.outputBytes = r.keptBytes-freed, r.outputBytes-freed
	excess := r.chargedBytes() - runCopies*(r.keptBytes+smallBytes)
	fits = excess >= 0
	for _, share := range []*budget.Share{&r.growth.owed, &r.growth.own} {
		back := min(max(excess, 0), share.Bytes())
		share.Set(share.Bytes() - back)
		excess -= back
	}
	return fits
}

// withholds reports whether most of the answer has been held back from its client, so that another run would make it again.
func (r *run) withholds() bool { return r.releasedBytes < r.outputBytes/2 }

// awaitReply leaves a reply with its engine until there is room for it, if too little was set aside for it.
func (r *run) awaitReply(ctx context.Context, replyBytes int) error {
	if replyBytes <= smallBytes {
		return nil
	}
	r.mu.Lock()
	needed := runCopies * (r.keptBytes + replyBytes)
	reserved := needed <= r.chargedBytes()
	if !reserved { // so that waiters cannot block each other
		r.release()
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
		own, _ := r.growthShares()
		own.Set(needed)
	}
	return nil
}

// releaseIfRead gives back the run's memory, and counts its last energy, once it has ended and has no reader. The caller holds mu.
func (r *run) releaseIfRead() {
	if r.ended && len(r.readers) == 0 {
		r.release()
		r.countUntold()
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
