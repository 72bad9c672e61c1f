package attempt

// A failure of a whole site, or of the link to one, moves more answers than one site can read again within the recovery gap.
// An accepted answer outranks the cut, so it may use any lease that stands, whatever share of new requests the plan sends away.

// forwardMoved reports whether an accepted request that has found no room here goes to a peer, instead of waiting.
func (r *Request) forwardMoved() bool {
	away := r.router.held.Away(r.Class.Pools[0])
	if away == nil || r.guest != nil || len(r.failedPeers) >= maxForwards {
		return false
	}
	if begun := r.progress.Model; begun != nil && begun.Pool != r.Class.Pools[0] { // a peer takes no downgraded answer
		return false
	}
	chosen, _ := r.choosePeer(away)
	if chosen == nil && away.Nearby != nil {
		chosen, _ = r.choosePeer(away.Nearby)
	}
	if chosen != nil {
		r.sendTo(chosen)
	}
	return chosen != nil
}
