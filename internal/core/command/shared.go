package command

import "cmp"

// BaselineGroup is the same for commands that share a baseline.
func (c Command) BaselineGroup() string { return cmp.Or(c.BaselineOf, c.ID) }

// lender is the first started command that c shares a baseline with, or nil.
func (s *State) lender(c *Command) *Command {
	if c.BaselineOf == "" {
		return nil
	}
	for i := range s.Commands {
		other := &s.Commands[i]
		if other != c && other.Started() && other.BaselineGroup() == c.BaselineGroup() {
			return other
		}
	}
	return nil
}

// lenders returns the ids of the commands whose baselines still matter: a waiting command will share one, or an active
// command has inherited it.
func (s *State) lenders() map[string]bool {
	ids := map[string]bool{}
	for i := range s.Commands {
		if c := &s.Commands[i]; c.Outcome == Active && c.Baseline.InheritedFrom != "" {
			ids[c.Baseline.InheritedFrom] = true // News of its start may yet correct it.
		}
		if !s.Commands[i].Waiting() {
			continue
		}
		if lender := s.lender(&s.Commands[i]); lender != nil {
			ids[lender.ID] = true
		}
	}
	return ids
}

func (s *State) sharedBaseline(c *Command) (shared Frozen, found bool) {
	lender := s.lender(c)
	if lender == nil {
		return Frozen{}, false
	}
	shared = lender.Baseline
	shared.InheritedFrom = cmp.Or(shared.InheritedFrom, lender.ID)
	return shared, true
}
