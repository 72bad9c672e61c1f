package openadr

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// notePrefix starts the note of each of the grid's commands.
const notePrefix = "OpenADR "

// demands is what the VTN asks, as of one poll.
type demands struct {
	// intervals are whole. pieces are the parts of them that stand, soonest first.
	intervals, pieces []directive
	// inDoubt has the events that could not be read. Nothing of theirs is released.
	inDoubt map[string]bool
	// masks are the times at which those outrank others.
	masks []directive
	noted memos
	// lost has the ids of the commands that nodes have run and the ledger lacks, as after a recovery.
	lost []string
}

// changes bring the ledger into line with the VTN. Submissions go first, so
// that a changed event keeps its baseline and power does not rise in between.
type changes struct {
	submit  []command.Request
	release []string
}

// reconcile compares what is asked with the ledger.
func reconcile(asked demands, h history, grid config.Grid, now time.Time, clockScale float64) (todo changes) {
	tries := h.lastTries()
	for _, id := range asked.lost { // Under its old id, a command gets its old baseline.
		if r, ok := recordOf(command.Command{By: Sender, Request: command.Request{ID: id, CutKW: new(0.0)}}); ok {
			tries[r.interval] = max(tries[r.interval], r.try-1)
		}
	}
	nextID := func(interval identity) string {
		tries[interval]++
		return interval.id(tries[interval])
	}
	wanted, groups := map[string]bool{}, map[identity]string{}
	for _, d := range distinct(h.withoutOptOuts(asked.pieces, now), now) {
		if id, recorded := h.commandFor(d, now); recorded {
			wanted[id] = true
			continue
		}
		request := d.request(nextID(d.identity()), grid, now, clockScale)
		if d.fresh {
			request.BaselineOf = cmp.Or(groups[d.identity()], h.baselineGroup(d, asked.noted, now), request.ID)
			groups[d.identity()] = request.BaselineOf
		}
		todo.submit = append(todo.submit, request)
	}
	for _, eventID := range slices.Sorted(maps.Keys(h)) {
		if asked.inDoubt[eventID] {
			continue
		}
		for _, r := range h[eventID] {
			if r.Open() && now.Before(r.End) && !wanted[r.ID] && !asked.awaitsDoubt(r) {
				todo.release = append(todo.release, r.ID)
			}
		}
		withdrawn := map[identity]bool{}
		for _, r := range h.optOuts(eventID, now) {
			if withdrawn[r.interval] || slices.ContainsFunc(asked.intervals, r.isOf) || slices.ContainsFunc(asked.pieces, r.isOf) {
				continue
			}
			withdrawn[r.interval] = true
			id := nextID(r.interval)
			todo.submit, todo.release = append(todo.submit, withdrawal(id, now)), append(todo.release, id)
		}
	}
	return todo
}

// distinct drops the pieces that an event asks for twice.
func distinct(pieces []directive, now time.Time) []directive {
	type key struct {
		identity
		fromMS, toMS int64
	}
	seen := map[key]bool{}
	return slices.DeleteFunc(pieces, func(d directive) bool {
		k := key{d.identity(), later(d.from, now).UnixMilli(), d.to.UnixMilli()}
		twice := seen[k]
		seen[k] = true
		return twice
	})
}

// commandFor finds the command that carries out a piece.
func (h history) commandFor(d directive, now time.Time) (id string, found bool) {
	for _, r := range slices.Backward(h[d.eventID]) {
		if !r.endsWith(d) || !r.isOf(d) {
			continue
		}
		sameStart := later(r.Start, now).Sub(later(d.from, now)).Abs() < rounding
		// One that ran out did so by a clock that was ahead of this leader's.
		if r.Open() && sameStart || r.Outcome == command.Completed {
			return r.ID, true
		}
	}
	return "", false
}

// chop ends very long directives at fixed dates, since a command must have an end.
// The next piece is always in the ledger before the present one is over.
func chop(directives []directive, now time.Time, clockScale float64) (pieces []directive) {
	longest := time.Duration(float64(120*24*time.Hour) / max(clockScale, 1))
	for _, d := range directives {
		from := later(d.from, now)
		first := from.Truncate(longest).Add(longest)
		if d.to.Sub(d.from) <= longest || !first.Before(d.to) {
			pieces = append(pieces, d)
			continue
		}
		head, tail := d, d
		head.to, tail.span = first, span{first, earlier(d.to, first.Add(longest))}
		pieces = append(pieces, head)
		if first.Sub(now) < horizon {
			pieces = append(pieces, tail)
		}
	}
	return pieces
}

func (d directive) request(id string, grid config.Grid, now time.Time, clockScale float64) command.Request {
	r := grid.Terms()
	r.ID = id
	r.StartAt = later(d.from, now)
	r.FreshBaseline = d.fresh
	r.ForS = d.to.Sub(r.StartAt).Seconds() * clockScale
	r.Note = strings.TrimSpace(fmt.Sprintf("%s%s of event %s %.60s", notePrefix, d.payloadType, d.eventID, d.eventName))
	r.CutKW = &d.kw
	if d.isCeiling {
		r.CutKW, r.LimitKW = nil, &d.kw
	}
	return r
}
