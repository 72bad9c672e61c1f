package command

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Outcome is where a command stands.
type Outcome string

// The outcomes. An operator's act is final. Completed and Missed follow from the time, and may be taken back if that was wrong: see Guess.
const (
	Scheduled Outcome = "scheduled" // waits for its start, or for a baseline
	Active    Outcome = "active"
	Completed Outcome = "completed" // ran to its end
	Released  Outcome = "released"  // ended early by an operator
	Replaced  Outcome = "replaced"
	Cancelled Outcome = "cancelled" // released before it started
	Missed    Outcome = "missed"    // its end came before it could start
)

// Command is a recorded request and what became of it.
type Command struct {
	Request
	// Schedule is the id of the schedule that the command is a ceiling of, if any, and ScheduleHash is that one's Hash.
	Schedule     string `json:"schedule,omitempty"`
	ScheduleHash string `json:"schedule_hash,omitempty"`
	// By names the credential that sent it.
	By         string    `json:"by"`
	RecordedAt time.Time `json:"recorded_at"`
	// ClockScale is site seconds per real second. All times here are real UTC.
	ClockScale float64 `json:"clock_scale"`
	Outcome    Outcome `json:"outcome"`
	// Start is when it was due; StartedAt is when it took effect, which is earlier if it had notice.
	Start     time.Time `json:"start"`
	StartedAt time.Time `json:"started_at,omitzero"`
	// WaitedS is how long before Start it was asked for, if it was slow to be recorded. Its baseline and its deadline count from then.
	WaitedS float64 `json:"waited_s,omitempty"`
	// Ahead is set while it sheds before its start, so as to be in place by then. Until then it replaces nothing.
	Ahead bool `json:"ahead,omitempty"`
	// End is when its release starts or started, or when it was replaced.
	End      time.Time `json:"end"`
	Baseline Frozen    `json:"baseline,omitzero"`
	// Vetted is set if the command's baseline is checked against the site's power. Older commands lack it, and must replay
	// as they first ran.
	Vetted bool `json:"vetted,omitempty"`
	// Format is that of the entry that recorded it, or 0 before format 8. It chooses the rules that apply when time alone starts it.
	Format uint64 `json:"format,omitempty"`
	// FromKW is the cut that was already in force when it started. A ramp down goes on from there.
	FromKW float64 `json:"from_kw,omitempty"`
	// Yields is set on a command with a limited ramp down. Such a command replaces another only once its ramp has reached
	// that one's level, unless it names that one in Replaces.
	Yields bool `json:"yields,omitempty"`
	// EndCutKW is how much of its cut was really there when it ended, if that is known. Its release starts from there.
	EndCutKW *float64 `json:"end_cut_kw,omitempty"`
	// RiseKW is how far power has to rise after the command's end, if its ramp up is limited. That may exceed the cut, since
	// traffic may have grown.
	RiseKW float64 `json:"rise_kw,omitempty"`
	// SiteRampUpKWPerS is the site's standing limit when the command started. Its release keeps that as it does its own.
	SiteRampUpKWPerS float64 `json:"site_ramp_up_kw_per_s,omitempty"`
	// Warning says why it looked out of reach when it was scheduled.
	Warning string `json:"warning,omitempty"`
	// EndedBy is the credential that released the command, or the command that replaced it. A release after the end is noted
	// too, if a correction of the time may yet undo that end.
	EndedBy string `json:"ended_by,omitempty"`
	// ReleasedBy is the credential that released it after it was replaced, if a correction of the time may yet undo that.
	ReleasedBy string `json:"released_by,omitempty"`
	// Parts is the division of a command for an area. It is replaced, never changed.
	Parts []Part `json:"parts,omitempty"`
	// Redivisions counts the changes to that division.
	Redivisions int `json:"redivisions,omitempty"`
	// OwedUntil is set on a command for an area that was released after its planned end. A site whose clock differs may hold
	// its part until then. A cancelled one is owed until the end of the calls that it was to replace.
	OwedUntil time.Time `json:"owed_until,omitzero"`
	// CallEnd is set on a call for an area, and on a part, once the call has been released or withdrawn. See Ending.
	CallEnd Ending `json:"call_end,omitzero"`
	// Origin is set on a site's part, and on a command for an area that another site took.
	Origin Origin `json:"origin,omitzero"`
}

// Open reports whether the command is scheduled or active.
func (c Command) Open() bool { return c.Outcome == Scheduled || c.Outcome == Active }

// Started reports whether the command ever took effect.
func (c Command) Started() bool { return !c.StartedAt.IsZero() }

// TargetKW is the cut asked. For a ceiling above the baseline it is negative.
func (c Command) TargetKW() float64 { return c.Baseline.KW - c.levelKW(c.Baseline.KW) }

// Excess returns a warning if a cut is larger than the site's whole draw, as with a wrong unit. Otherwise it is empty.
func Excess(cutKW, baselineKW float64) string {
	if baselineKW <= 0 || cutKW <= baselineKW {
		return ""
	}
	return fmt.Sprintf("the cut of %.1f kW exceeds the site's whole draw of %.1f kW", cutKW, baselineKW)
}

// CutFromKW is the cut that the request asks of a site with that baseline.
func (r Request) CutFromKW(baselineKW float64) float64 {
	return baselineKW - Command{Request: r}.levelKW(baselineKW)
}

// BaselineTo is the end of a started command's baseline window.
func (c Command) BaselineTo() time.Time {
	if c.Started() && c.StartedAt.Before(c.Start) {
		return c.StartedAt
	}
	if c.WaitedS > 0 {
		return c.Start.Add(-c.Real(c.WaitedS))
	}
	return c.Start
}

// WindowS is the time over which the meter is averaged for a baseline.
func (r Request) WindowS() float64 { return cmp.Or(r.BaselineWindowS, plan.DefaultBaselineS) }

// ReleaseSpanS is the length of the ramp back up.
func (c Command) ReleaseSpanS() float64 {
	spanS := valueOr(c.ReleaseS, plan.DefaultReleaseS)
	if upKWPerS := c.upKWPerS(); upKWPerS > 0 {
		spanS = max(spanS, max(c.releasedKW(), c.RiseKW)*(1+c.margin())/upKWPerS)
	}
	return min(spanS, MaxReleaseS)
}

// upKWPerS is the lesser of the limits on its release's rise, or 0 if there is none.
func (c Command) upKWPerS() float64 {
	return min(cmp.Or(c.RampUpKWPerS, c.SiteRampUpKWPerS), cmp.Or(c.SiteRampUpKWPerS, c.RampUpKWPerS))
}

// releasedKW is the cut that the release gives back.
func (c Command) releasedKW() float64 { return valueOr(c.EndCutKW, c.TargetKW()) }

// unreleasedShare is how much of the release is still to come at a time after the end.
func (c Command) unreleasedShare(at time.Time) float64 {
	if !at.After(c.End) {
		return 1
	}
	return max(0, 1-at.Sub(c.End).Seconds()/c.ReleasedAt().Sub(c.End).Seconds())
}

// measureEnd records how much of an ended command's cut was really in place, from the site's power at a time. An end may
// be noticed late, so the release's ramp is made to pass through that power.
func (c *Command) measureEnd(at time.Time, site Baseline) {
	share := c.unreleasedShare(at)
	if site.PowerKW <= 0 || !c.Started() || share == 0 {
		return
	}
	if c.upKWPerS() > 0 {
		c.RiseKW = max(0, site.UncutKW-max(site.PowerKW, c.levelKW(0)))
	}
	if c.TargetKW() > 0 {
		cutKW := (c.Baseline.KW - site.PowerKW) / share
		c.EndCutKW = new(min(max(cutKW, 0), c.TargetKW()))
	}
}

// outgrown reports whether the command is a ceiling above its own baseline, which traffic had grown to reach by its end.
func (c Command) outgrown() bool { return c.RiseKW > 0 && c.TargetKW() <= 0 }

// ReleasedAt is when the ramp back up is over. A replaced or cancelled command has none, unless its rise is limited.
func (c Command) ReleasedAt() time.Time {
	if (c.Outcome == Replaced || c.Outcome == Cancelled) && c.RampUpKWPerS == 0 || !c.Started() {
		return c.End
	}
	return c.End.Add(c.Real(c.ReleaseSpanS()))
}

// Real is the real time that siteS site seconds of this command take.
func (c Command) Real(siteS float64) time.Duration {
	return time.Duration(siteS / c.ClockScale * float64(time.Second))
}

// SinceStartS is the site seconds from when the command was due until at.
func (c Command) SinceStartS(at time.Time) float64 { return at.Sub(c.Start).Seconds() * c.ClockScale }

func (c Command) margin() float64 { return valueOr(c.Margin, plan.DefaultMargin) }

// levelKW is the most that the command lets the site draw. sharedKW stands in for its baseline if it has none.
func (c Command) levelKW(sharedKW float64) float64 {
	if c.LimitKW != nil {
		return *c.LimitKW
	}
	return cmp.Or(c.Baseline.KW, c.BaselineKW, sharedKW) - *c.CutKW
}

// allowedKW is the most that a started command lets the site draw at a time, its release included but not its ramp down.
func (c Command) allowedKW(at time.Time) float64 {
	switch {
	case c.EndCutKW == nil && !at.After(c.End):
		return c.Baseline.KW - c.TargetKW()
	case c.outgrown():
		return c.levelKW(0) + c.RiseKW*(1-c.unreleasedShare(at))
	case c.TargetKW() <= 0:
		return math.Inf(1)
	default:
		return c.Baseline.KW - c.releasedKW()*c.unreleasedShare(at)
	}
}

// rampedKW is allowedKW with the ramp down, which may take hours to reach that level.
func (c Command) rampedKW(at time.Time) float64 {
	if c.RampDownKWPerS == 0 || !c.inForce(at) {
		return c.allowedKW(at)
	}
	fallenKW := c.FromKW + c.RampDownKWPerS*max(at.Sub(c.StartedAt).Seconds()*c.ClockScale, 0)
	return max(c.allowedKW(at), c.Baseline.KW-fallenKW)
}

// inForce reports whether a started command has yet to end at a time.
func (c Command) inForce(at time.Time) bool { return c.Open() && at.Before(c.End) }

// weakens reports whether c would let the site draw more than other does.
// powerKW stands in for a baseline that is not frozen yet.
func (c Command) weakens(other Command, powerKW float64) bool {
	sharedKW := cmp.Or(other.Baseline.KW, other.BaselineKW, powerKW)
	return c.levelKW(sharedKW) > other.levelKW(sharedKW)
}

func valueOr(value *float64, fallback float64) float64 {
	if value == nil {
		return fallback
	}
	return *value
}

// Span covers the command from when it was due or took effect until it ended, or was to end.
func (c Command) Span() Span {
	from := min(c.BaselineTo().UnixMilli(), c.End.UnixMilli())
	return Span{from, max(c.End.UnixMilli(), c.plannedEnd().UnixMilli())}
}

// Overlaps reports whether two spans share a millisecond.
func (s Span) Overlaps(other Span) bool { return s.FromMS <= other.ToMS && other.FromMS <= s.ToMS }
