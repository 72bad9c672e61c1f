package estimate

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
)

// A key's ownKinds busiest kinds compete with other keys' for a Learner's room. Its extra ones get only what is left over.
const ownKinds = 64

// findOrAdd returns nil if the kind is new and there is no room for it.
func (l *Learner) findOrAdd(id uint32, class fleet.ClassID, owner uint32) *Kind {
	if id == 0 {
		return nil
	}
	at, known := l.index[id]
	if !known {
		if len(l.kinds) >= 3*MostKinds || owner != 0 && l.met[owner] >= ownKinds {
			return nil
		}
		at, l.index[id] = len(l.kinds), len(l.kinds)
		l.met[owner]++
		l.kinds = append(l.kinds, Kind{
			ID: id, Class: class, Tier: StrangerTier, owner: owner,
			Lives: lengths.LifeTable{Shift: bandShift}, recent: lengths.LifeTable{Shift: bandShift},
		})
	}
	return &l.kinds[at]
}

// rank puts first the kinds to publish, and then those to go on learning. In each part, extra kinds come after all others that can use the room.
func (l *Learner) rank() {
	slices.SortStableFunc(l.kinds, func(a, b Kind) int { return cmp.Compare(b.evidence(), a.evidence()) })
	var extra []Kind
	own, owned, publishable := l.kinds[:0], map[uint32]int{}, 0
	for _, k := range l.kinds {
		if owned[k.owner]++; k.owner != 0 && owned[k.owner] > ownKinds {
			extra = append(extra, k)
			continue
		}
		if own = append(own, k); k.evidence() >= knownPrompts {
			publishable++
		}
	}
	published := min(max(MostKinds-publishable, 0), len(extra))
	l.kinds = append(slices.Insert(own, publishable, extra[:published]...), extra[published:]...)
}
