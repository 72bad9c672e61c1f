// Package command is the state machine of curtailment commands and cordons. Every controller applies the same entries in
// the same order, and so holds the same State. Nothing here reads a clock: entries carry the leader's time.
//
// Start at State.Apply (state.go). A command's life is then in this order:
//   - request.go checks it, ticket.go discards late copies, and submit.go records or releases it. ceilings.go records many at once.
//   - schedule.go starts and ends it, and baseline.go freezes its baseline.
//   - order.go gives the planner the command that binds, and foresee.go gives nodes a schedule.
//   - record.go keeps its evidence for settlement.
//
// Commands on feeds and areas are in scoped.go, and corrections of a wrong clock in guess.go. For an area, area.go has the
// side of the site that took the call, part.go that of each site, and calls.go what one site knows of another's calls.
package command

import (
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The reasons for which an entry is refused, for errors.Is.
var (
	ErrInvalid  = errors.New("invalid request")
	ErrConflict = errors.New("conflict")
	ErrNotFound = errors.New("not found")
)

// The limits of one request.
const (
	LeastPositive      = 0.001
	MaxKW              = 1e7
	MaxForS            = 366 * 24 * 3600
	MaxBaselineWindowS = plan.MaxBaselineS
	MaxMargin          = 0.5
	MaxReleaseS        = 24 * 3600
	MaxNoteBytes       = 500
)

var idPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:-]{0,199}$`)

// Request is the body of POST /v1/curtailments. Its durations are site seconds.
type Request struct {
	// ID is chosen by the sender, so that a request is safe to repeat.
	ID string `json:"id"`
	// Feed names the feed that LimitKW applies to. Without it the command is for the whole site.
	Feed string `json:"feed,omitempty"`
	// Area names the grid area among whose sites the command is divided. Each site's part has it too.
	Area string `json:"area,omitempty"`
	// Exactly one of CutKW (below the baseline) and LimitKW (a ceiling on the site's draw) is set.
	CutKW   *float64 `json:"cut_kw,omitempty"`
	LimitKW *float64 `json:"limit_kw,omitempty"`
	ForS    float64  `json:"for_s"`
	// StartAt schedules the command. If it has passed, the command runs for what is left of ForS.
	StartAt time.Time `json:"start_at,omitzero"`
	// Replaces names a command that this one may weaken or shorten.
	Replaces string `json:"replaces,omitempty"`
	// Alongside commands, like ceilings, neither replace others nor are replaced unless named. The deepest in force binds.
	Alongside bool `json:"alongside,omitempty"`
	// BaselineKW is the contract's own baseline. Without it the meter is averaged over BaselineWindowS.
	BaselineKW      float64 `json:"baseline_kw,omitempty"`
	BaselineWindowS float64 `json:"baseline_window_s,omitempty"`
	// FreshBaseline counts the cut from recent power even during another command.
	FreshBaseline bool `json:"fresh_baseline,omitempty"`
	// BaselineOf names a command that this one continues. It takes the baseline of that one, or of another that names it.
	BaselineOf string `json:"baseline_of,omitempty"`
	// Margin is the share above the cut to aim for.
	Margin         *float64 `json:"margin,omitempty"`
	RampDownKWPerS float64  `json:"ramp_down_kw_per_s,omitempty"`
	// RampUpKWPerS lengthens the release if ReleaseS would be steeper.
	RampUpKWPerS float64  `json:"ramp_up_kw_per_s,omitempty"`
	ReleaseS     *float64 `json:"release_s,omitempty"`
	Note         string   `json:"note,omitempty"`
}

// Validate returns an ErrInvalid that names the first bad field.
func (r Request) Validate() error {
	switch {
	case r.ID == "":
		return invalid("id is required: choose one, so that the request is safe to repeat")
	case !idPattern.MatchString(r.ID):
		return invalid("id must be 1 to 200 letters, digits and . _ : - and start with a letter or digit")
	case r.Replaces != "" && !idPattern.MatchString(r.Replaces):
		return invalid("replaces is not a command's id")
	case r.BaselineOf != "" && !idPattern.MatchString(r.BaselineOf):
		return invalid("baseline_of is not a command's id")
	case r.Replaces == r.ID:
		return invalid("replaces names the command itself; a changed command needs a new id")
	case (r.CutKW == nil) == (r.LimitKW == nil):
		return invalid("give exactly one of cut_kw and limit_kw")
	case r.BaselineKW != 0 && (r.BaselineWindowS != 0 || r.FreshBaseline || r.BaselineOf != ""):
		return invalid("baseline_kw leaves no use for baseline_window_s, fresh_baseline or baseline_of")
	case len(r.Note) > MaxNoteBytes:
		return invalid("note is longer than %d bytes", MaxNoteBytes)
	}
	for _, field := range []struct {
		name        string
		value       *float64
		least, most float64
	}{
		{"cut_kw", r.CutKW, LeastPositive, MaxKW},
		{"limit_kw", r.LimitKW, 0, MaxKW},
		{"for_s", &r.ForS, LeastPositive, MaxForS},
		{"baseline_kw", &r.BaselineKW, 0, MaxKW},
		{"baseline_window_s", &r.BaselineWindowS, 0, MaxBaselineWindowS},
		{"margin", r.Margin, 0, MaxMargin},
		{"ramp_down_kw_per_s", &r.RampDownKWPerS, 0, MaxKW},
		{"ramp_up_kw_per_s", &r.RampUpKWPerS, 0, MaxKW},
		{"release_s", r.ReleaseS, 0, MaxReleaseS},
	} {
		if v := field.value; v != nil && !(*v >= field.least && *v <= field.most) {
			return invalid("%s is %g, but must be from %g to %.10g", field.name, *v, field.least, field.most)
		}
	}
	return r.validateFeed()
}

// AskedAt is the time from which the baseline and the deadline of the entry's request count, if it is recorded now and starts at once.
// That is its first try or its own start, whichever is later. The usual trip to the leader is not counted.
func (e Entry) AskedAt(now time.Time) time.Time {
	const usualTrip = 100 * time.Millisecond
	switch startAt := e.Submit.StartAt; {
	case e.TriedAt.IsZero() || now.Sub(e.TriedAt) < usualTrip || startAt.After(now) && !e.Origin.begun(startAt):
		return now
	case startAt.After(e.TriedAt) && e.Origin.Giver == "": // a part's start may only be when its call was recorded
		return startAt
	}
	return e.TriedAt
}

func (e Entry) waitedS() float64 { return e.At.Sub(e.AskedAt(e.At)).Seconds() * e.ClockScale }

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

func conflict(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrConflict, fmt.Sprintf(format, args...))
}
