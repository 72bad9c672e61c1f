package lease

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// TakeBack weighs what a lost peer would leave a pool to read again, in engine seconds. The zero value bounds nothing.
type TakeBack struct {
	// ReadS is for the running answers of all the work that may leave. The pool can do HomeS within the recovery gap.
	ReadS, HomeS float64
}

// mostShare is the share of that work which one peer may have.
func (h *Holder) mostShare(nowS float64, own *Lease, pool fleet.Pool, work Work, back TakeBack) float64 {
	if back.ReadS == 0 {
		return headroom
	}
	sumS := 0.0
	for at := range h.Leases {
		sumS += work(pool, h.Leases[at].part(nowS, pool).Load)
	}
	if sumS == 0 {
		return 0
	}
	return min(back.HomeS/back.ReadS*work(pool, own.part(nowS, pool).Load)/sumS, headroom)
}
