package lease

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// TakeBack weighs what a lost peer would leave a pool to read again, in engine seconds. The zero value bounds nothing.
type TakeBack struct {
	// ReadS is for the running answers of all the work that may leave. The pool can do HomeS within the recovery gap.
	ReadS, HomeS float64
}

// mostShare is the share of that work which one peer may have, if the site and its other peers are to take over its answers in time.
// A bound for the loss of all peers at once would cost much of a deep cut: see journal/taking-work-back.md.
func (h *Holder) mostShare(nowS float64, own *Lease, pool fleet.Pool, work Work, back TakeBack) float64 {
	const readingShare = 0.5 // of a reserve. The rest pays for the answers' remaining tokens
	if back.ReadS == 0 {
		return headroom
	}
	roomS := back.HomeS
	for at := range h.Leases {
		if other := &h.Leases[at]; other != own {
			roomS += readingShare * reserveS * work(pool, other.part(nowS, pool).Reserve)
		}
	}
	return min(roomS/back.ReadS, headroom)
}
