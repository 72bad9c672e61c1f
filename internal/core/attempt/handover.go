package attempt

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A gate that stops passes on what it knows of each key that is not private, through a router, to the key's other registrars
// and the gate that ranks next. The first of them also takes the finished answer, if the stopping gate has it.

// heirChoices is how far down its ranking a key looks for heirs. If all of those are stopping too, it tries spareHeirs others.
const heirChoices, spareHeirs = 3 * RegistrarCount, 64

// contestedRun is no run's ID.
const contestedRun = ^RunID(0)

// Legacy is what a stopping gate knows of a key.
type Legacy struct {
	Key     Key
	Pointer *Pointer `cbor:",omitempty"`
	Seal    *Seal    `cbor:",omitempty"`
	// IdleS is the time since the key's last claim.
	IdleS float64
	// Membership is that by which its carrier chose the heir.
	Membership Membership `cbor:",omitzero"`
}

// Legacy returns what is worth passing on of a memo, or nil.
func (m *Memo) Legacy(nowS float64, key Key) *Legacy {
	legacy := &Legacy{Key: key, Pointer: m.Pointer, Seal: m.seal.at(nowS), IdleS: nowS - m.heardS}
	if key.Private() || m.free(nowS) || legacy.Seal == nil && (m.Pointer == nil || legacy.IdleS > KeepS) {
		return nil
	}
	return legacy
}

// Inherit adds a legacy to a memo.
func (m *Memo) Inherit(nowS float64, legacy *Legacy) {
	m.heardS = max(m.heardS, nowS-legacy.IdleS)
	if legacy.Seal != nil {
		m.seal.add(nowS, *legacy.Seal)
		// Either may have won, and the vote that could tell is going. Until one is upheld, this gate votes for neither.
		if m.seal.Run != legacy.Seal.Run && !m.seal.Upheld && !m.seal.Try.replaces(legacy.Seal.Try) {
			m.seal.Run, m.seal.Try = contestedRun, Try{}
		}
	}
	run := legacy.Pointer
	if run == nil {
		return
	}
	m.seal.follow(run)
	if m.Pointer == nil || run.Turn > m.Pointer.Turn || run.Run == m.Pointer.Run && run.Moves > m.Pointer.Moves {
		m.Pointer = run
	}
}

// Membership is for a Legacy that the router carries.
func (rt *Router) Membership() Membership { return rt.tenure.membership }

// Heirs returns the gates that should get a legacy, best first. RegistrarCount of them are enough.
func (rt *Router) Heirs(key Key, stopping reach.Gate) (heirs []reach.Gate) {
	for _, gate := range append(rt.Registrars.Of(key), rt.Registrars.Ranked(key[:], heirChoices)...) {
		if gate.Name != stopping.Name && !rt.Reach.IsDown(gate) && !slices.Contains(heirs, gate) {
			heirs = append(heirs, gate)
		}
	}
	return heirs
}

// SpareHeirs returns other gates, for a legacy that none of its Heirs has taken. A census finds it there.
// Those that the plan has at work come first, since they are the least likely to be stopping, and of those the ones that seekHeirs asks.
func (rt *Router) SpareHeirs(key Key, stopping reach.Gate, heirs []reach.Gate) []reach.Gate {
	var working, others []reach.Gate
	gates, sought := rt.Registrars.gates, rt.Registrars.Ranked(key[:], spareHeirs)
	first := rt.random.IntN(len(gates) + 1)
	rest := slices.DeleteFunc(slices.Concat(gates[first:], gates[:first]), func(gate reach.Gate) bool { return slices.Contains(sought, gate) })
	for _, gate := range append(sought, rest...) {
		switch {
		case gate.Name == stopping.Name || rt.Reach.IsDown(gate) || slices.Contains(heirs, gate):
		case rt.vouched(gate):
			working = append(working, gate)
		default:
			others = append(others, gate)
		}
	}
	spares := slices.Concat(working, others)
	return spares[:min(len(spares), spareHeirs)]
}

// A gate that leaves with seals that no heir took has the roster name their keys, which a census then cannot clear.
// A site's last gate has no heir, so this allows it all that a registrar is sure to keep, in 2 MB. Past it, the gate counts as retired.
const mostUnpassed = generationKeys

// PackUnpassed makes a plan.Will's Unpassed.
func PackUnpassed(keys []Key) string {
	if len(keys) > mostUnpassed {
		return plan.AnyUnpassed
	}
	var packed []byte
	for _, key := range keys {
		packed = binary.BigEndian.AppendUint32(packed, uint32(key.Mark()))
	}
	return hex.EncodeToString(packed)
}

// PackHeirs makes a plan.Will's Heirs.
func PackHeirs(sole []string) string { return "/" + strings.Join(append(sole, ""), "/") }

// mayHaveLeftOnlyTo reports whether a gate that has left may have had a seal which only one other has now.
func mayHaveLeftOnlyTo(will plan.Will, heir string) bool {
	return will.Heirs == "" || strings.Contains(will.Heirs, "/"+heir+"/")
}

// unpassed returns the sorted keys that a gate has left with.
func (t *tenure) unpassed(gate reach.Gate) (marks []Mark) {
	packed, _ := hex.DecodeString(t.left[gate].Unpassed) // a gate that says AnyUnpassed is not excused
	for ; len(packed) >= 4; packed = packed[4:] {
		marks = append(marks, Mark(binary.BigEndian.Uint32(packed)))
	}
	slices.Sort(marks)
	return marks
}
