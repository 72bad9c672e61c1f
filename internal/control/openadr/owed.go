package openadr

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

const (
	// owedFor is how long a report is tried, and how far back a new leader looks for those never sent.
	owedFor = 25 * time.Hour
	// maxOwed bounds the reports that wait. The oldest give way.
	maxOwed = 2000
	// failuresPerRound spares a VTN that is down.
	failuresPerRound = 3
	// refusalPause is the wait between tries of a report that the VTN keeps refusing.
	refusalPause = time.Minute
)

// owed is a report that the VTN has yet to take.
type owed struct {
	report
	series         seriesKey
	place          place
	dueAt, triedAt time.Time
	// until is the end of what it tells of the past, or zero for a forecast. final is set if its event then ended.
	until time.Time
	final bool
	// number counts the reports made, so that they go in that order.
	number, refusals int
	failure          error
	// unsure is set while an earlier leader may have sent it.
	unsure bool
	// ifMissing is set for a report so old that it is sent only if a list of sent reports shows it to be missing.
	ifMissing bool
}

// place is a report's number in its series, and that of its part. Its digest is stored.
type place struct {
	report, part int
	// cutShort is set if a cancellation ended it. The whole one is owed if the event is restored.
	cutShort bool
}

// outbox holds the reports that are owed, by name.
type outbox map[string]*owed

// isRefusal reports whether the VTN answered, and objects to the request itself.
func isRefusal(err error) bool {
	failed, ok := errors.AsType[statusError](err)
	return ok && failed.code < http.StatusInternalServerError && failed.code != http.StatusTooManyRequests
}

// inTurn puts first the reports that have waited longest for a try.
func (o outbox) inTurn() []*owed {
	return slices.SortedFunc(maps.Values(o), func(a, b *owed) int {
		return cmp.Or(a.triedAt.Compare(b.triedAt), a.number-b.number)
	})
}

func (o outbox) eventIDs() map[string]bool {
	ids := map[string]bool{}
	for _, r := range o {
		ids[r.EventID] = true
	}
	return ids
}

// lastDue is when the latest of an event's reports fell due, or zero.
func (o outbox) lastDue(eventID string) (at time.Time) {
	for _, r := range o {
		if r.EventID == eventID {
			at = later(at, r.dueAt)
		}
	}
	return at
}

// trim removes and returns the reports that are given up.
func (o outbox) trim(now time.Time) (lost []*owed) {
	for _, r := range slices.SortedFunc(maps.Values(o), func(a, b *owed) int { return a.dueAt.Compare(b.dueAt) }) {
		if len(o) > maxOwed || now.Sub(r.dueAt) > owedFor && !r.triedAt.IsZero() {
			delete(o, r.ReportName)
			lost = append(lost, r)
		}
	}
	return lost
}

// dropSent drops the unsure reports that the ledger or the VTN shows to have been sent. If the VTN refuses to list
// its reports, the rest are sent, since a duplicate does less harm than a gap. The exception is an ifMissing report of a
// series that no leader has recorded.
func (o outbox) dropSent(ctx context.Context, v *vtn, noted memos) {
	doubtful := map[string][]*owed{}
	for name, r := range o {
		if r.unsure && noted.wasSent(r) {
			delete(o, name)
		} else if r.unsure {
			doubtful[r.EventID] = append(doubtful[r.EventID], r)
		}
	}
	for _, reports := range doubtful {
		names, err := v.storedReports(ctx, reports[0].report)
		if err != nil && !isRefusal(err) {
			return
		}
		for _, r := range reports {
			r.unsure = false
			if err != nil && r.ifMissing && len(noted.sent(r)) == 0 || r.isAmong(names) {
				delete(o, r.ReportName)
			}
		}
	}
}

// hasDeleted asks for the list too, since a proxy with no VTN behind it may answer "not found" to anything.
func (v *vtn) hasDeleted(ctx context.Context, eventID string) bool {
	if _, err := v.event(ctx, eventID); !hasStatus(err, http.StatusNotFound) {
		return false
	}
	_, err := pageAt[json.RawMessage](ctx, v, "/events", listingsOf(v.grid.ProgramID, nil)[0].query, 0)
	return err == nil
}

// send tries each report by itself, and says why any that were tried are still owed. One that is refused for a deleted event is not.
func (o outbox) send(ctx context.Context, v *vtn, noted memos, now time.Time) error {
	failures := 0
	refused := map[string]bool{}
	for _, r := range o.inTurn() {
		if failures == failuresPerRound {
			break
		}
		if r.unsure && r.ifMissing || r.refusals >= failuresPerRound && now.Sub(r.triedAt) < refusalPause {
			continue
		}
		r.triedAt, r.failure = now, v.report(ctx, r.report)
		switch {
		case r.failure == nil:
			noted.noteSent(r)
			delete(o, r.ReportName)
		case isRefusal(r.failure):
			r.refusals++
			refused[r.EventID] = true
		default:
			failures++
		}
	}
	for eventID := range refused {
		if v.hasDeleted(ctx, eventID) {
			maps.DeleteFunc(o, func(_ string, r *owed) bool { return r.EventID == eventID && isRefusal(r.failure) })
		}
	}
	for _, r := range slices.Backward(o.inTurn()) {
		if r.failure != nil {
			return fmt.Errorf("%w (%s; %d are owed)", r.failure, r.ReportName, len(o))
		}
	}
	return nil
}
