package openadr

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Sender is the "by" of the grid's commands. No key can have this name.
const Sender = "grid:openadr"

// A command's id is oadr.EVENT.WHAT.TRY. WHAT is a hash of what is asked and
// until when, so every leader names a directive alike and none runs it twice.
// TRY rises if the VTN withdraws a directive and later brings it back.
// If the event said "now", -now-TIME follows, in Unix milliseconds.
const (
	idPrefix   = "oadr."
	calledMark = "-now-"
)

func (d directive) id(try int) string {
	if d.called.IsZero() {
		return fmt.Sprint(d.stem(), try)
	}
	return fmt.Sprintf("%s%d%s%d", d.stem(), try, calledMark, d.called.UnixMilli())
}

// calledAtOf is zero for a command whose event gave its start.
func calledAtOf(c command.Command) time.Time {
	_, text, _ := strings.Cut(c.ID[strings.LastIndex(c.ID, ".")+1:], calledMark)
	ms, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMilli(ms)
}

func (d directive) stem() string {
	sum := sha256.Sum256(fmt.Append(nil, d.payloadType, " ", d.kw, d.isCeiling, d.to.UnixMilli()))
	return fmt.Sprintf("%s%s.%x.", idPrefix, d.eventID, sum[:5])
}

// eventOf is the event behind a command, or "" if the grid did not send it.
func eventOf(c command.Command) string {
	if c.By != Sender {
		return ""
	}
	eventID, _, _ := strings.Cut(strings.TrimPrefix(c.ID, idPrefix), ".")
	return eventID
}

// changes bring the ledger into line with the VTN. Submissions go first, so
// that a changed event keeps its baseline and power does not rise in between.
type changes struct {
	submit  []command.Request
	release []string
}

// reconcile compares directives with the ledger. It releases nothing that
// belongs to an event in doubt.
func reconcile(
	directives []directive, commands []command.Command, inDoubt map[string]bool, grid config.Grid, now time.Time, clockScale float64,
) (todo changes) {
	tries, wanted := map[string][]command.Command{}, map[string]bool{}
	for _, c := range commands {
		if eventOf(c) != "" {
			stem := c.ID[:strings.LastIndex(c.ID, ".")+1]
			tries[stem] = append(tries[stem], c)
		}
	}
	for _, d := range chop(directives, now, clockScale) {
		stem, try := d.stem(), 0
		if wanted[stem] {
			continue
		}
		wanted[stem] = true
		if earlier := tries[stem]; len(earlier) > 0 {
			last := earlier[len(earlier)-1]
			sameStart := later(last.Start, now).Equal(later(d.from, now))
			// A command that an operator ended stays ended: that is how a site opts out.
			if last.Open() && sameStart || !last.Open() && last.EndedBy != Sender {
				wanted[last.ID] = true
				continue
			}
			_, _ = fmt.Sscan(strings.TrimPrefix(last.ID, stem), &try)
		}
		todo.submit = append(todo.submit, d.request(d.id(try+1), grid, now, clockScale))
	}
	for _, c := range commands {
		eventID := eventOf(c)
		if eventID != "" && c.Open() && now.Before(c.End) && !wanted[c.ID] && !inDoubt[eventID] {
			todo.release = append(todo.release, c.ID)
		}
	}
	return todo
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
	r.Note = strings.TrimSpace(fmt.Sprintf("OpenADR %s of event %s %.60s", d.payloadType, d.eventID, d.eventName))
	r.CutKW = &d.kw
	if d.isCeiling {
		r.CutKW, r.LimitKW = nil, &d.kw
	}
	return r
}
