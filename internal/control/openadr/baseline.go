package openadr

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// goesOnIn reports whether d is the interval that a command was made for, perhaps with another end.
func (r record) goesOnIn(d directive, now time.Time) bool {
	// A VTN that drops the time that has passed may do so by a clock that is ahead.
	latestStart := later(r.Start, now).Add(command.SkewS * time.Second)
	return r.interval.eventID == d.eventID && r.what == d.what && !r.isWithdrawal() &&
		r.Start.Before(d.whole.to) && r.until.After(d.whole.from.Add(rounding)) && !d.whole.from.After(latestStart)
}

// baselineGroup names the baseline that an interval shares under relative_to_present, or returns "" if it needs a new
// one. An interval keeps its baseline if another event splits it, or if the utility only moves its end. A started
// command's measured baseline is preferred to that of a scheduled one.
func (h history) baselineGroup(d directive, noted memos, now time.Time) (group string) {
	records := slices.DeleteFunc(slices.Clone(h[d.eventID]), func(r record) bool { return !r.goesOnIn(d, now) })
	isPaused := func(r record) bool { return noted.get(pausedKey+r.ID) != "" }
	for _, r := range slices.Backward(records) {
		if r.Outcome == command.Active || isPaused(r) {
			return r.BaselineGroup()
		}
	}
	for _, r := range slices.Backward(records) {
		// If the event was written after the command was released, the utility has called again.
		masked := r.EndedBy == Sender && d.changed.Before(r.End)
		recovered := later(r.until, r.ReleasedAt().Add(r.Real(r.WindowS())))
		switch {
		case !r.Open() && !masked && r.Outcome != command.Completed, now.After(recovered):
			return group
		case r.Started():
			return r.BaselineGroup()
		case r.Open():
			group = cmp.Or(group, r.BaselineGroup())
		}
	}
	return group
}

// notePauses marks each started command that is released while its interval goes on, as when another event outranks it.
// The mark lasts until the interval ends or is withdrawn.
func (asked demands) notePauses(h history, releasing []string, now time.Time) {
	paused := map[string]bool{}
	for eventID, records := range h {
		for _, r := range records {
			key := pausedKey + r.ID
			if !r.FreshBaseline || !r.Started() || asked.noted.get(key) == "" && !slices.Contains(releasing, r.ID) {
				continue
			}
			goesOn := slices.ContainsFunc(asked.intervals, func(d directive) bool { return r.goesOnIn(d, now) })
			if paused[key] = goesOn || asked.inDoubt[eventID]; paused[key] {
				asked.noted.set(key, "paused")
			}
		}
	}
	for key := range asked.noted.stored {
		if strings.HasPrefix(key, pausedKey) && !paused[key] {
			asked.noted.set(key, "")
		}
	}
}
