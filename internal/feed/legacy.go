package feed

import (
	"encoding/binary"
	"errors"
)

// ErrNoLegacy means that no leader's memory has reached this hub.
var ErrNoLegacy = errors.New("no earlier leader left its memory")

// heldLegacy is what a leader leaves to its successor. Hubs pass it on unread.
type heldLegacy struct {
	madeAtS    float64
	gatesHeard int
	memory     []byte
}

// Bequeath sends the leader's memory to the other hubs, with the next plan.
func (l *Lead) Bequeath(madeAtS float64, memory any) {
	l.hub.legacy.Store(&heldLegacy{madeAtS: madeAtS, gatesHeard: l.heard(), memory: encode(memory)})
}

// Inherit decodes the last memory that a leader bequeathed, and says when that was, on this hub's clock.
func (l *Lead) Inherit(memory any) (madeAtS float64, err error) {
	left := l.hub.legacy.Load()
	if left == nil {
		return 0, ErrNoLegacy
	}
	return left.madeAtS, decoding.Unmarshal(left.memory, memory)
}

func (h *Hub) appendLegacy(frames []byte, left *heldLegacy) []byte {
	heard := binary.AppendUvarint(nil, uint64(left.gatesHeard))
	return appendFrame(frames, kindMemory, age(h.Clock.NowS()-left.madeAtS), heard, left.memory)
}

func (h *Hub) takeLegacy(payload []byte) error {
	ageS, rest, err := splitAged(payload)
	if err != nil {
		return err
	}
	heard, size := binary.Uvarint(rest)
	if size <= 0 {
		return errors.New("the leader's memory is cut short")
	}
	h.legacy.Store(&heldLegacy{madeAtS: h.Clock.NowS() - ageS, gatesHeard: int(heard), memory: rest[size:]})
	return nil
}
