package virtual

import (
	"encoding/binary"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
)

func (r *request) key() (key attempt.Key) {
	binary.BigEndian.PutUint64(key[:], r.ID)
	return key
}

// voteAt is a gate's reply to a claim.
func (r *request) voteAt(m *machine, claim *attempt.Claim) *attempt.Claimed {
	if claim.Census {
		return r.censusAt(m)
	}
	upS := r.world.nowS - m.startedS
	if m.startedS == 0 { // the site was running before the drill began
		upS = attempt.RememberS
	}
	return attempt.Vote(r.claimAt(m, claim).Pointer, upS)
}

// censusAt lists only running answers, since these clients never repeat a finished one.
func (r *request) censusAt(m *machine) *attempt.Claimed {
	reply := &attempt.Claimed{Listed: true}
	for _, in := range m.instances {
		for _, running := range in.runs {
			reply.Keys = append(reply.Keys, running.hold.request.key().Mark())
		}
	}
	for id, h := range r.holds {
		if h.committed && h.machine() == m && h.known() {
			served := h.instance.declared
			model := attempt.Model{Pool: served.Pool, Name: served.Model, Revision: served.Revision}
			reply.Pointer = &attempt.Pointer{Run: attempt.RunID(id), Model: model}
			reply.RunAgeS = r.world.nowS - h.heldS
		}
	}
	return reply
}
