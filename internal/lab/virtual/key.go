package virtual

import (
	"encoding/binary"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
)

// key is private, as those are that package resume makes.
func (r *request) key() (key attempt.Key) {
	binary.BigEndian.PutUint64(key[:], r.ID)
	return key.WithPrivate(true)
}

// voteAt is a gate's reply to a claim.
func (r *request) voteAt(m *machine, claim *attempt.Claim) *attempt.Claimed {
	at := slices.IndexFunc(r.memos, func(kept keptMemo) bool { return kept.registrar == m })
	if at < 0 {
		at, r.memos = len(r.memos), append(r.memos, keptMemo{registrar: m})
	}
	kept := &r.memos[at]
	if kept.startedS != m.startedS {
		*kept = keptMemo{registrar: m, startedS: m.startedS}
	}
	return m.registrar.Vote(r.world.nowS, &kept.Memo, claim)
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
