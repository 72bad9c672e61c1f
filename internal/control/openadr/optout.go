package openadr

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// A site opts out of an interval when an operator ends one of its commands. That lasts until the
// utility withdraws the interval. A withdrawal leaves no trace on the VTN, and the next leader must
// know of it, so it is recorded as one more command of the interval, which is cancelled at once.
const withdrawalNote = notePrefix + "opt-out ended: the utility withdrew the interval"

func (r record) isOptOut() bool { return r.EndedBy != "" && r.EndedBy != Sender && !r.isWithdrawal() }

func (r record) isWithdrawal() bool { return r.Note == withdrawalNote }

// withdrawal would ask nothing of the site even if it ran.
func withdrawal(id string, now time.Time) command.Request {
	return command.Request{
		ID: id, LimitKW: new(float64(command.MaxKW)), StartAt: now.Add(command.MaxLead / 2), ForS: 1, Alongside: true, Note: withdrawalNote,
	}
}

// optedOut is the time that an opt-out covers, given the commands of its event.
func optedOut(optOut record, records []record) span {
	until := optOut.until
	for _, r := range records {
		withdrawn := r.isWithdrawal() && r.interval == optOut.interval && r.try > optOut.try
		// Under a former id, an interval that was extended came back as another.
		cameBack := optOut.isFormer() && r.isFormer() && r.what == optOut.what &&
			r.RecordedAt.After(optOut.End) && r.asked().overlaps(optOut.asked())
		if withdrawn || cameBack {
			until = earlier(until, r.RecordedAt)
		}
	}
	return span{later(optOut.Start, optOut.End), until}
}

// optOuts returns the commands of an event whose opt-outs stand.
func (h history) optOuts(eventID string, now time.Time) (standing []record) {
	for _, r := range h[eventID] {
		if r.isOptOut() && r.until.After(now) && optedOut(r, h[eventID]).to.Equal(r.until) {
			standing = append(standing, r)
		}
	}
	return standing
}

// withoutOptOuts takes from the pieces what the site has opted out of: the whole interval,
// except for pieces that were to come before the one that the operator ended.
func (h history) withoutOptOuts(pieces []directive, now time.Time) (left []directive) {
	optOuts := map[string][]record{}
	for eventID := range h {
		optOuts[eventID] = h.optOuts(eventID, now)
	}
	for _, d := range pieces {
		parts := []directive{d}
		for _, optOut := range optOuts[d.eventID] {
			if !optOut.isOf(d) {
				continue
			}
			out := span{d.whole.from, optOut.until}
			precedes := func(r record) bool { return r.isOf(d) && r.asked().to.Before(optOut.Start.Add(rounding)) }
			if slices.ContainsFunc(h[d.eventID], precedes) {
				out.from = optOut.Start
			}
			parts = without(parts, out, now)
		}
		left = append(left, parts...)
	}
	return left
}

func without(pieces []directive, out span, now time.Time) (left []directive) {
	for _, d := range pieces {
		before, after := d, d
		before.to = earlier(d.to, out.from)
		after.from = later(d.from, out.to)
		if !out.from.After(d.whole.from) {
			before.to = before.from // A start of "now" may be moved before the interval's.
		}
		for _, part := range []directive{before, after} {
			if part.to.Sub(later(part.from, now)) >= rounding {
				left = append(left, part)
			}
		}
	}
	return left
}
