package plan

import "slices"

// FeedOrder is a command's ceiling on a feed, as the planner sees it. Its times are on the planner's clock.
type FeedOrder struct {
	CommandID, Feed string
	LimitKW         float64
	// It holds from StartS to EndS, and is then lifted over ReleaseS.
	StartS, EndS, ReleaseS float64
}

// ScheduledCap has the instances that routers treat as Capped during a feed's ceilings, if no newer plan comes.
type ScheduledCap struct {
	Slots SlotSet
	Spans []Span
}

// Span is a time, counted from the making of its plan.
type Span struct {
	_          struct{} `cbor:",toarray"`
	FromS, ToS float32
}

// SlotSet has a bit for each slot.
type SlotSet []byte

// Add counts a slot in.
func (s *SlotSet) Add(slot Slot) {
	for int(slot/8) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/8] |= 1 << (slot % 8)
}

// Has reports whether a slot has been counted in.
func (s SlotSet) Has(slot Slot) bool { return int(slot/8) < len(s) && s[slot/8]&(1<<(slot%8)) != 0 }

// scheduledCap reports whether a ceiling that the plan foresaw caps an instance now.
func (h Held) scheduledCap(nowS float64, slot Slot) bool {
	ageS := float32(nowS - h.MadeAtS)
	for _, pool := range h.Plan.Pools {
		for _, c := range pool.Caps {
			if c.Slots.Has(slot) && slices.ContainsFunc(c.Spans, func(s Span) bool { return s.FromS <= ageS && ageS < s.ToS }) {
				return true
			}
		}
	}
	return false
}

func (h Held) capsEnded(nowS float64) bool {
	return h.Plan.CapsEndS > 0 && float32(nowS-h.MadeAtS) >= h.Plan.CapsEndS
}

// Caps reports whether the plan caps any instance, now or later.
func (p *Plan) Caps() bool {
	for _, pool := range p.Pools {
		if len(pool.Caps) > 0 {
			return true
		}
	}
	return slices.Contains(p.Roles, Capped)
}
