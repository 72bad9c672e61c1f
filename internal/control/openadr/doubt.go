package openadr

import (
	"errors"
	"math"
	"slices"
	"time"
)

// masksOf returns directives with the times and priority of an unusable event. They ask for nothing, but still outrank
// other events. An event that may never be usable gets none unless it has open commands, or it could block every call.
func (v *VEN) masksOf(e event, doubt error, records []record, now time.Time) (masks []directive) {
	t, err := timetableOf(e, v.cfg.Grid.ClientName)
	hasCommands := slices.ContainsFunc(records, func(r record) bool { return r.Open() })
	if err != nil || !errors.Is(doubt, errNoUnitYet) && !hasCommands {
		return nil
	}
	for _, s := range t.upcoming(now, now.Add(horizon)) {
		for _, p := range s.payloads {
			mask := directive{span: span{s.from, earlier(s.to, t.end)}, eventID: e.ID, payloadType: standardName(p.Type), priority: e.rank()}
			if mask.from.Equal(t.immediate) {
				mask.from = earlier(mask.from, now)
			}
			if mask.payloadType == capacityReservation {
				// Nobody knows how far it raises a subscription.
				mask.payloadType, mask.priority = capacitySubscription, math.MinInt
			}
			masks = append(masks, mask)
		}
	}
	return masks
}

// awaitsDoubt reports whether a command's interval is still asked for, but an unusable event outranks it. The command is
// then left as it is.
func (asked demands) awaitsDoubt(r record) bool {
	i := slices.IndexFunc(asked.intervals, r.isOf)
	return i >= 0 && slices.ContainsFunc(asked.masks, func(mask directive) bool {
		return mask.outranks(asked.intervals[i]) && mask.overlaps(r.asked())
	})
}
