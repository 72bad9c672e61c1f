package virtual

import (
	"encoding/binary"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/reach"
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
	at := slices.IndexFunc(r.memos, func(kept keptMemo) bool { return kept.registrar == m })
	if at < 0 {
		at, r.memos = len(r.memos), append(r.memos, keptMemo{registrar: m})
	}
	kept, now := &r.memos[at], m.now(r.world.nowS)
	if kept.startedS != m.startedS {
		*kept = keptMemo{registrar: m, startedS: m.startedS}
	}
	m.registrar.Notice(now.S, now.AwakeS)
	return m.registrar.Vote(now.S, &kept.Memo, claim)
}

// handOver gives a gate the claims that it has missed. Only those of open requests can matter.
func (w *world) handOver(gate reach.Gate, claims []attempt.Claim) {
	for _, claim := range claims {
		at := slices.IndexFunc(w.live, func(r *request) bool { return r.key() == claim.Key })
		if at >= 0 {
			w.live[at].voteAt(w.byName[gate.Name], &claim)
		}
	}
}

// keptMemo is a key's memo in the process of a gate that began at startedS.
type keptMemo struct {
	attempt.Memo
	registrar *machine
	startedS  float64
}

// sendFarewell tells the registrars that the call has ended. Once its client has the answer, nobody will ask them again.
func (c *call) sendFarewell() {
	r := c.client
	if c.End.Outcome == attempt.Completed || c.core != c.router.core {
		return
	}
	claim, gates := c.Farewell(r.progress())
	for _, gate := range gates {
		if m := r.world.byName[gate.Name]; c.router.running() && c.router.reaches(m) {
			r.voteAt(m, &claim)
		}
	}
}

// censusAt lists only running answers, since these clients never repeat a finished one.
func (r *request) censusAt(m *machine) *attempt.Claimed {
	reply := &attempt.Claimed{Listed: true}
	for _, in := range m.instances {
		for _, running := range in.runs {
			reply.Keys = append(reply.Keys, running.reservation.request.key().Mark())
		}
	}
	for id, res := range r.reservations {
		if res.committed && res.machine() == m && res.known() {
			served := res.instance.declared
			model := attempt.Model{Pool: served.Pool, Name: served.Model, Revision: served.Revision}
			reply.Pointer = &attempt.Pointer{Run: attempt.RunID(id), Model: model}
			reply.RunAgeS = r.world.nowS - res.reservedS
		}
	}
	return reply
}
