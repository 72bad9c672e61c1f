package command

import "time"

// HeldUntil is the end of the command in force that allows least power, or zero if none is in force. It goes on through the
// commands that follow with no gap, or outlast it, for as long as they too allow less than underKW.
func (s *State) HeldUntil(now time.Time, underKW float64) (until time.Time) {
	_, active := lowest(s.running(), now)
	if active == nil {
		return until
	}
	until = active.End
	for extended := true; extended; {
		extended = false
		for i := range s.Commands {
			c := &s.Commands[i]
			if !c.Open() || !c.End.After(until) || c.Start.After(until.Add(c.Real(SkewS))) {
				continue
			}
			if c.LimitKW != nil && *c.LimitKW < underKW || c.CutKW != nil && active.Baseline.KW-*c.CutKW < underKW {
				until, extended = c.End, true
			}
		}
	}
	return until
}
