package command

import "time"

// HeldUntil is the end of the command in force that allows least power, or zero if none is in force. It goes on through the
// commands that follow with no gap, or outlast it, for as long as they too allow less than underKW.
func (s *State) HeldUntil(now time.Time, underKW float64) (until time.Time) {
	_, active := lowest(s.running(), now)
	if active == nil {
		return until
	}
	endOf := s.foreseenEnds()
	until = endOf(active)
	for extended := true; extended; {
		extended = false
		for i := range s.Commands {
			c := &s.Commands[i]
			if !c.Open() || !endOf(c).After(until) || c.Start.After(until.Add(c.Real(SkewS))) {
				continue
			}
			if c.LimitKW != nil && *c.LimitKW < underKW || c.CutKW != nil && active.Baseline.KW-*c.CutKW < underKW {
				until, extended = endOf(c), true
			}
		}
	}
	return until
}

// foreseenEnds gives each command's end, or the start of a scheduled one that names it if that is sooner.
// Nodes end the command then, even with no controller.
func (s *State) foreseenEnds() func(*Command) time.Time {
	replacedAt := map[*Command]time.Time{}
	for i := range s.Commands {
		if c := &s.Commands[i]; c.pending() && c.Replaces+c.Origin.Replaces != "" {
			for _, named := range []*Command{s.find(c.Replaces), s.replacedPart(c)} {
				if sooner(c.Start, replacedAt[named]) {
					replacedAt[named] = c.Start
				}
			}
		}
	}
	return func(c *Command) time.Time {
		if sooner(replacedAt[c], c.End) {
			return replacedAt[c]
		}
		return c.End
	}
}
