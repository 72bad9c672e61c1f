package feed

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	handoverFile = "memory.bin"
	// saveHandoverS is how much learning is lost when every controller dies at once.
	saveHandoverS = 5.0
)

// ErrNoHandover means that no leader's memory has reached this hub.
var ErrNoHandover = errors.New("no earlier leader left its memory")

// handover is what a leader leaves to its successor. Hubs pass it on unread.
type handover struct {
	madeAtS    float64
	gatesHeard int
	memory     []byte
}

// HandOver sends the leader's memory to the other hubs.
func (l *Lead) HandOver(madeAtS float64, memory any) {
	heard := Ask(l, func(t *membership.Tracker, _ float64) int { return t.GatesHeardSince(madeAtS - plan.StaleS) })
	l.hub.handover.Store(&handover{madeAtS: madeAtS, gatesHeard: heard, memory: encode(memory)})
	l.hub.eachPeer(func(p *peer) {
		if p.Role == pki.Controller {
			p.wake()
		}
	})
}

// Inherit decodes the last memory that a leader handed over, and says when that was, on this hub's clock.
func (l *Lead) Inherit(memory any) (madeAtS float64, err error) {
	left := l.hub.handover.Load()
	if left == nil {
		return 0, ErrNoHandover
	}
	return left.madeAtS, decoding.Unmarshal(left.memory, memory)
}

func (h *Hub) appendHandover(frames []byte, left *handover) []byte {
	heard := binary.AppendUvarint(nil, uint64(left.gatesHeard))
	return appendFrame(frames, kindHandover, age(h.Clock.NowS()-left.madeAtS), heard, left.memory)
}

func (h *Hub) takeHandover(payload []byte) error {
	ageS, rest, err := splitAged(payload)
	if err != nil {
		return err
	}
	heard, size := binary.Uvarint(rest)
	if size <= 0 {
		return errors.New("the leader's memory is cut short")
	}
	// An age leaves out the time in transit, so a handover that seems up to a period older than the held one may be newer.
	madeAtS := h.Clock.NowS() - ageS
	if held := h.handover.Load(); held == nil || madeAtS > held.madeAtS-plan.PeriodS {
		h.handover.Store(&handover{madeAtS: madeAtS, gatesHeard: int(heard), memory: rest[size:]})
	}
	return nil
}

// savedHandover is dated by the wall clock, the only one that outlasts the process.
type savedHandover struct {
	Format       int
	MadeAtUnixMs int64
	GatesHeard   int
	Memory       []byte
}

// saveHandovers lets a site whose controllers all restart go on with a cut where it left off.
func (h *Hub) saveHandovers(ctx context.Context) {
	if h.StateDir == "" {
		return
	}
	var saved *handover
	save := func() {
		left := h.handover.Load()
		if left == saved {
			return
		}
		madeAt := h.Clock.UTC().Add(-h.Clock.Real(h.Clock.NowS() - left.madeAtS))
		if h.save(handoverFile, pack(savedHandover{format, madeAt.UnixMilli(), left.gatesHeard, left.memory})) {
			saved = left
		}
	}
	h.Clock.Every(ctx, saveHandoverS, save)
	save()
}

func (h *Hub) loadHandover() {
	h.load(handoverFile, func(data []byte) error {
		saved, err := unpack[savedHandover](data)
		if err == nil {
			err = checkFormat(saved.Format, format)
		}
		if err != nil {
			return err
		}
		madeAtS := h.Clock.At(time.UnixMilli(saved.MadeAtUnixMs))
		// A clock that has been set back hides the age, so that memory counts as old too.
		if ageS := h.Clock.NowS() - madeAtS; ageS < 0 || ageS >= loop.OldHandoverS {
			madeAtS, saved.GatesHeard = min(madeAtS, h.Clock.NowS()-loop.OldHandoverS), 0
		}
		h.handover.Store(&handover{madeAtS: madeAtS, gatesHeard: saved.GatesHeard, memory: saved.Memory})
		return nil
	})
}
