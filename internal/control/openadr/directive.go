package openadr

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// The payload types that move power.
const (
	capacityLimit        = "IMPORT_CAPACITY_LIMIT"
	capacitySubscription = "IMPORT_CAPACITY_SUBSCRIPTION"
	capacityReservation  = "IMPORT_CAPACITY_RESERVATION"
	dispatchSetpoint     = "DISPATCH_SETPOINT"
	relativeSetpoint     = "DISPATCH_SETPOINT_RELATIVE"
	controlSetpoint      = "CONTROL_SETPOINT"
	simpleLevel          = "SIMPLE"
)

// powerTypes are those with a unit.
var powerTypes = []string{capacityLimit, capacitySubscription, capacityReservation, dispatchSetpoint, relativeSetpoint, controlSetpoint}

// standardName maps the names in the User Guide's examples to those of the schema.
func standardName(payloadType string) string {
	if payloadType == "CAPACITY_SUBSCRIPTION" || payloadType == "CAPACITY_RESERVATION" {
		return "IMPORT_" + payloadType
	}
	return payloadType
}

// maxDirectives is how many of the soonest are kept in the ledger at once.
const maxDirectives = 200

// directive is one value of one payload, over its time or a piece of that.
type directive struct {
	span
	// whole and what are the interval's own time and value, which masking and reservations leave alone.
	whole span
	what  string

	eventID, eventName string
	payloadType        string
	// changed is when the event was last written, and called is when it said "now", if it did.
	changed, called time.Time
	// priority is lower for the one that wins a conflict.
	priority int
	// kw is a ceiling or a cut. A cut of 0 asks for nothing, but may outrank one that does.
	kw        float64
	isCeiling bool
	fresh     bool
}

// directivesOf reads what an event asks from now on.
func directivesOf(e event, t timetable, grid config.Grid, now, horizon time.Time) (directives []directive, err error) {
	for _, s := range t.upcoming(now, horizon) {
		more, err := s.directives(e, t, grid, now)
		if err != nil {
			return nil, err
		}
		directives = append(directives, more...)
	}
	return directives, nil
}

func (s slot) directives(e event, t timetable, grid config.Grid, now time.Time) (directives []directive, err error) {
	for _, p := range s.payloads {
		for i, value := range p.Values {
			d := directive{
				eventID: e.ID, eventName: e.Name, payloadType: standardName(p.Type), changed: e.changed(), called: t.immediate, priority: e.rank(),
			}
			moves, err := d.read(value, e, grid)
			if err != nil {
				return nil, fmt.Errorf("%.40s in interval %d: %w", p.Type, s.id, err)
			}
			d.span = s.part(i, len(p.Values))
			d.to = earlier(d.to, t.end)
			d.whole = d.span
			if d.from.Equal(t.immediate) {
				d.from = earlier(d.from, now) // The VTN's clock may be ahead.
			}
			if moves && !d.empty() && d.to.After(now) {
				d.what = cmp.Or(d.what, whatOf(d.payloadType, d.kw, d.isCeiling))
				directives = append(directives, d)
			}
		}
	}
	return directives, nil
}

func (s span) part(i, of int) span {
	each := s.to.Sub(s.from) / time.Duration(of)
	part := span{s.from.Add(time.Duration(i) * each), s.from.Add(time.Duration(i+1) * each)}
	if i == of-1 {
		part.to = s.to
	}
	return part
}

// read sets what the directive asks, and reports false for a payload that is not about power, such as a price.
func (d *directive) read(value any, e event, grid config.Grid) (bool, error) {
	number, isNumber := value.(float64)
	meaning, setting := config.Ceiling, ""
	switch d.payloadType {
	case capacityLimit, capacitySubscription, capacityReservation, dispatchSetpoint:
	case relativeSetpoint:
		meaning, setting = grid.RelativeSetpoint, "relative_setpoint"
	case controlSetpoint:
		meaning, setting = grid.ControlSetpoint, "control_setpoint"
	case simpleLevel:
		return true, d.readLevel(value, grid)
	default:
		return false, nil
	}
	kwPerUnit, err := e.kwPerUnit(d.payloadType)
	switch {
	case err != nil:
		return false, err
	case meaning == "":
		return false, fmt.Errorf("the standard leaves its meaning open: set grid.%s", setting)
	case !isNumber || math.Abs(number*kwPerUnit) > command.MaxKW || meaning == config.Ceiling && number < 0:
		return false, fmt.Errorf("%.40s is not a usable power", fmt.Sprint(value))
	case meaning == config.NegativeCuts:
		number = -number
	}
	// Ebbgate cannot add load, so a call for more asks nothing of it.
	d.kw, d.isCeiling = max(number*kwPerUnit, 0), meaning == config.Ceiling
	d.fresh = !d.isCeiling && grid.RelativeToPresent
	return true, nil
}

func (d *directive) readLevel(value any, grid config.Grid) error {
	level := slices.Index([]any{0.0, 1.0, 2.0, 3.0}, value)
	switch {
	case level < 0:
		return fmt.Errorf("%.40s is not a level from 0 to 3", fmt.Sprint(value))
	case level > len(grid.SimpleKW):
		return fmt.Errorf("no cut is agreed for level %d: set grid.simple_kw", level)
	case level > 0:
		// The level is what the utility asks. An edit of simple_kw makes no new call.
		d.kw, d.what = grid.SimpleKW[level-1], whatOf(d.payloadType, float64(level), false, " level")
	}
	return nil
}

func (d directive) asksNothing() bool { return !d.isCeiling && d.kw == 0 }

// outranks reports whether other must give way while d stands.
// Directives of different types can both be obeyed, by obeying the deeper.
func (d directive) outranks(other directive) bool {
	if d.payloadType != other.payloadType {
		return d.payloadType == capacityLimit && other.payloadType == capacitySubscription
	}
	// A VTN restates all of a site's reservations with each new one.
	return d.priority < other.priority ||
		d.payloadType == capacityReservation && d.priority == other.priority && d.changed.After(other.changed)
}

// resolve returns the soonest of the directives that stand.
func resolve(directives []directive, now, horizon time.Time) []directive {
	isReservation := func(d directive) bool { return d.payloadType == capacityReservation }
	reservations := slices.DeleteFunc(slices.Clone(directives), func(d directive) bool { return !isReservation(d) })
	reservations = unmasked(reservations, now, horizon)
	var standing []directive
	for _, d := range unmasked(slices.DeleteFunc(slices.Clone(directives), isReservation), now, horizon) {
		standing = append(standing, d.raisedBy(reservations)...)
	}
	standing = slices.DeleteFunc(standing, func(d directive) bool { return d.empty() || !d.to.After(now) })
	slices.SortStableFunc(standing, byStart)
	return standing[:min(len(standing), maxDirectives)]
}

func byStart(a, b directive) int {
	return cmp.Or(a.from.Compare(b.from), cmp.Compare(a.eventID, b.eventID))
}

// raisedBy splits a subscription where reservations, which are in order, add to it.
func (d directive) raisedBy(reservations []directive) (pieces []directive) {
	for _, r := range reservations {
		shared := span{later(d.from, r.from), earlier(d.to, r.to)}
		if d.payloadType != capacitySubscription || r.kw == 0 || shared.empty() {
			continue
		}
		before, during := d, d
		before.to = shared.from
		during.span = shared
		during.kw = min(d.kw+r.kw, command.MaxKW)
		pieces, d.from = append(pieces, before, during), shared.to
	}
	return append(pieces, d)
}

// unmasked takes from each directive the times at which another outranks it, and returns the rest in order. On a tie both stand.
func unmasked(directives []directive, now, horizon time.Time) (standing []directive) {
	slices.SortStableFunc(directives, byStart)
	keep := func(d directive, from, to time.Time) {
		d.span = (span{from, to})
		if !d.empty() && to.After(now) && from.Before(horizon) {
			standing = append(standing, d)
		}
	}
	// rivals are the directives that start before the one in hand ends, less those that are over by its start.
	var rivals []*directive
	taken := 0
	for _, d := range directives {
		if len(standing) >= 2*maxDirectives && d.from.After(now) {
			break
		}
		if d.asksNothing() {
			continue
		}
		for ; taken < len(directives) && directives[taken].from.Before(d.to); taken++ {
			rivals = append(rivals, &directives[taken])
		}
		rivals = slices.DeleteFunc(rivals, func(other *directive) bool { return !other.to.After(d.from) })
		from := d.from
		for _, other := range rivals {
			if !other.from.Before(d.to) {
				break
			}
			if other.outranks(d) {
				keep(d, from, other.from)
				from = later(from, other.to)
			}
		}
		keep(d, from, d.to)
	}
	slices.SortStableFunc(standing, byStart)
	return standing
}
