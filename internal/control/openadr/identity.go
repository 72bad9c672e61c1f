package openadr

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Sender is the "by" of the grid's commands. No key can have this name.
const Sender = "grid:openadr"

// A command's id is oadr.EVENT.WHAT-END.TRY. WHAT is a hash of the interval's type and value, and END is
// the interval's own end, whatever pieces other events cut it into. TRY counts the interval's commands.
// If the event said "now", -now-TIME follows. Times are in Unix milliseconds.
//
// Releases up to 0.4.0 wrote no END, and hashed the end of the piece into WHAT.
var idPattern = regexp.MustCompile(`^oadr\.([^.]+)\.([0-9a-f]+)(?:-(\d+))?\.(\d+)(?:-now-(\d+))?$`)

// identity names an interval. Every leader derives the same one.
// The start is not part of it, since a VTN may drop the time that has passed.
type identity struct {
	eventID, what   string
	endMS, calledMS int64
}

func (i identity) id(try int) string {
	id := fmt.Sprintf("oadr.%s.%s", i.eventID, i.what)
	if i.endMS != 0 {
		id += fmt.Sprint("-", i.endMS)
	}
	id += fmt.Sprint(".", try)
	if i.calledMS != 0 {
		id += fmt.Sprint("-now-", i.calledMS)
	}
	return id
}

func whatOf(payloadType string, kw float64, isCeiling bool, more ...any) string {
	sum := sha256.Sum256(fmt.Append(nil, append([]any{payloadType, " ", kw, isCeiling}, more...)...))
	return fmt.Sprintf("%x", sum[:5])
}

func (d directive) identity() identity {
	i := identity{eventID: d.eventID, what: d.what, endMS: d.whole.to.UnixMilli()}
	if !d.called.IsZero() {
		i.calledMS = d.called.UnixMilli()
	}
	return i
}

// formerIdentity is what releases up to 0.4.0 called this piece.
func (d directive) formerIdentity() identity {
	i := d.identity()
	i.what, i.endMS = whatOf(d.payloadType, d.kw, d.isCeiling, d.to.UnixMilli()), 0
	return i
}

// record is a command of the grid's, with what its id says.
type record struct {
	command.Command
	interval identity
	try      int
	// what and until are the interval's value and end. For a former id they are the piece's.
	what  string
	until time.Time
}

// recordOf reports false for a command that the grid did not send.
func recordOf(c command.Command) (record, bool) {
	if c.By != Sender {
		return record{}, false
	}
	parts := idPattern.FindStringSubmatch(c.ID)
	if parts == nil {
		return record{}, false
	}
	number := func(text string) int64 {
		n, _ := strconv.ParseInt(text, 10, 64) // An absent part is 0.
		return n
	}
	r := record{Command: c, try: int(number(parts[4])), what: parts[2]}
	r.interval = identity{eventID: parts[1], what: parts[2], endMS: number(parts[3]), calledMS: number(parts[5])}
	r.until = time.UnixMilli(r.interval.endMS)
	if r.isFormer() {
		payloadType, _, _ := strings.Cut(strings.TrimPrefix(c.Note, notePrefix), " ")
		r.what, r.until = whatOf(payloadType, r.kw(), c.LimitKW != nil), r.asked().to
	}
	return r, true
}

// eventOf is the event behind a command, or "" if the grid did not send it.
func eventOf(c command.Command) string {
	r, _ := recordOf(c)
	return r.interval.eventID
}

func (r record) isFormer() bool { return r.interval.endMS == 0 }

func (r record) kw() float64 {
	if r.LimitKW != nil {
		return *r.LimitKW
	}
	return *r.CutKW
}

// asked is the time that the command was to run for, however it ended.
func (r record) asked() span { return span{r.Start, r.StartAt.Add(r.Real(r.ForS))} }

// isOf reports whether the command was made for the interval that d is a piece of.
func (r record) isOf(d directive) bool {
	if !r.isFormer() {
		return r.interval == d.identity()
	}
	within := r.until.After(d.whole.from.Add(rounding)) && r.until.Before(d.whole.to.Add(rounding))
	// Its piece may have ended early for another event. If none does now, and the event has been written since, it was extended.
	extended := r.isOptOut() && d.changed.After(r.RecordedAt) && d.whole.to.Sub(r.until) >= rounding && d.to.Sub(r.until).Abs() >= rounding
	return r.interval.eventID == d.eventID && within && !extended && r.asksAs(d)
}

// asksAs reports whether the command was made for d's value. A former id shows only its own kW.
func (r record) asksAs(d directive) bool {
	return r.what == d.what || r.isFormer() && r.what == whatOf(d.payloadType, d.kw, d.isCeiling)
}

// rounding is how far apart two times may be after a trip through a command's seconds.
const rounding = time.Millisecond

// endsWith reports whether the command asked what a piece does, until the same time.
func (r record) endsWith(d directive) bool {
	return r.kw() == d.kw && r.asked().to.Sub(d.to).Abs() < rounding
}
