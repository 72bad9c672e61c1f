package keygroup

import (
	"context"
	"math"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

// Disks that were all rolled back look like disks after any restart, and their table may lack answers. So a table serves
// only once it is vouched for: by a member that has not restarted, or by most members' hosts, whose memory shows that their
// disks are intact, together with a router that remembers an earlier leader. The router alone cannot vouch, since it may have
// been kept from the table while others were served. Otherwise the table refuses until any answer that it lacks has lapsed.

// hearWitness compares the progress that a router remembers with the table's. If the router has seen answers that the
// table lacks, the table closes until KeepS after this lead began. The lost answers came earlier, and so have lapsed by
// then.
func (l *leader) hearWitness(seen progress) error {
	sameHistory := seen.Generation == l.began.Generation
	lost := seen.Finishes > l.began.Finishes && seen.LeadID != l.began.LeadID || seen.Finishes > 0 && !sameHistory
	lostByS := l.beganAtS
	if seen.LeadID == l.began.LeadID && seen.Finishes > l.progress().Finishes { // this process's memory was rolled back too
		lost, lostByS = true, l.server.Clock.NowS()
	}
	if leftS := math.Ceil(lostByS + keytable.KeepS - l.server.Clock.NowS()); lost && leftS > float64(l.machine.summary.Load().opensInS) {
		if _, err := l.Propose(l.life, entryHeader{Term: l.began.Term, CloseForS: uint32(leftS)}.encode()); err != nil {
			return err
		}
		l.server.Log.Warn("the key table lacks answers that a router has seen, and refuses until they have lapsed", "for_s", leftS)
	}
	if seen.Vouched && sameHistory && !l.Vouched() && l.MostIntact() {
		l.Vouch()
	}
	return nil
}

// afterRestoreS is how much longer the table refuses because the ledger beside it has proved to be an old copy.
// A member whose memory was restored too is still vouched for, and only the later plans that gates hold can show that.
func (s *Server) afterRestoreS() uint32 {
	if s.Restored == nil || !s.Restored() {
		return 0
	}
	nowS := s.Clock.NowS()
	s.restoredAtS.CompareAndSwap(nil, &nowS)
	return uint32(max(math.Ceil(*s.restoredAtS.Load()+keytable.KeepS-nowS), 0))
}

// awaitWitnesses gives routers a moment to say what they remember, before any operation is served or refused.
func (l *leader) awaitWitnesses() { clock.Wait(l.life, time.Until(l.witnessesUntil)) }

// unvouched reports whether nobody has vouched for the table, after waiting for routers to do so.
func (l *leader) unvouched() bool {
	if l.Vouched() {
		return false
	}
	l.awaitWitnesses()
	return !l.Vouched()
}

// vouchAfterKeepS vouches for the table KeepS after the member has joined.
func (s *Server) vouchAfterKeepS(ctx context.Context, r *replica) {
	for !r.Vouched() && s.Clock.Sleep(ctx, 1) {
		if r.Generation() != 0 && r.joinedS.Add(1) > keytable.KeepS {
			r.Vouch()
		}
	}
}

// opensInS is 0 if the table serves, and otherwise the time for which it refuses unless a router vouches for it.
func (r *replica) opensInS() uint32 {
	leftS := r.machine.summary.Load().opensInS
	if !r.Vouched() {
		leftS = max(leftS, keytable.KeepS+1-r.joinedS.Load())
	}
	return leftS
}
