package command

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// BeginAhead begins each scheduled command that must start shedding now to be in place at its start, and returns those
// starts. leadS is the time that power needs to fall from powerKW to a level. The baseline is frozen first, so the early
// fall does not lower it. firm reports whether a call made now would surely bring power to a level.
func (a *Agenda) BeginAhead(
	now time.Time, powerKW float64, baseline func(windowS float64) Baseline, leadS func(levelKW float64) float64, firm func(levelKW float64) bool,
) (added []Start) {
	for i := range a.Commands {
		c := &a.Commands[i]
		leftS := -c.SinceStartS(now)
		if c.Outcome != Scheduled || leftS <= 0 || leftS > plan.NoticeS+c.rampDownS(c.CutFromKW(powerKW)) {
			continue
		}
		start := Start{ID: c.ID, At: now, Baseline: baseline(c.WindowS())}
		begun := *c
		begun.Baseline = a.freeze(c, Entry{At: now, Baseline: start.Baseline})
		levelKW := begun.Baseline.KW - begun.TargetKW()
		if a.holdsUntil(c.Start, levelKW, now) {
			continue
		}
		neededS := leadS(levelKW)
		if neededS > 0 {
			neededS += c.rampDownS(powerKW - levelKW)
		}
		lostKW := a.baselineLossKW(&begun, now, c.Start.Add(-c.Real(neededS)))
		if begun.Baseline.KW > 0 && (leftS <= neededS || lostKW > 0 && !firm(levelKW-lostKW)) {
			a.begin(start)
			added = append(added, start)
		}
	}
	return added
}

// baselineLossKW is how much lower a cut's baseline will be if it begins later, when this is its last chance to keep that of
// a command whose release is ending. Its own window would then have some of that command's hold.
func (s *State) baselineLossKW(c *Command, now, later time.Time) (kw float64) {
	const lastChanceS, samples = 2, 30
	if c.CutKW == nil || c.Baseline.InheritedFrom == "" || c.Baseline.Source == FromContract {
		return 0
	}
	running := s.running()
	if slices.ContainsFunc(running, func(other *Command) bool {
		return other.CutKW != nil && other.ReleasedAt().After(now.Add(c.Real(lastChanceS)))
	}) {
		return 0
	}
	for i := range samples {
		at, heldKW := later.Add(-c.Real(c.WindowS()*float64(i)/samples)), 0.0
		for _, other := range running {
			if other.CutKW != nil && at.After(other.StartedAt) && at.Before(other.ReleasedAt()) {
				heldKW = max(heldKW, other.releasedKW()*other.unreleasedShare(at))
			}
		}
		kw += heldKW / samples
	}
	return kw
}

// holdsUntil reports whether a command in force keeps the site at or under a level from now until a time.
func (s *State) holdsUntil(until time.Time, levelKW float64, now time.Time) bool {
	return slices.ContainsFunc(s.running(), func(c *Command) bool {
		return c.inForce(now) && !c.End.Before(until.Add(-instant)) && c.rampedKW(now) <= levelKW+LeastPositive
	})
}

// rampDownS is the least time in which the command lets power fall by so much.
func (c *Command) rampDownS(byKW float64) float64 {
	if c.RampDownKWPerS == 0 {
		return 0
	}
	return max(byKW, 0) / c.RampDownKWPerS
}

// reachStarts lets each command that began ahead take over from others, once its start has come.
func (s *State) reachStarts(now time.Time) {
	for _, c := range s.running() {
		if c.Ahead && c.Open() && !now.Before(c.Start) {
			c.Ahead = false
			s.takeOver(c, Entry{At: c.Start})
		}
	}
}
