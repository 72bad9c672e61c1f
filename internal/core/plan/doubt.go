package plan

import "slices"

// Divided reports whether most of the members are silent, leaving out those whose joining is Doubted.
func (r *Roster) Divided(heard func(gate string) bool) bool {
	doubted := map[string]bool{}
	for _, change := range r.Changes {
		doubted[change.Name] = doubted[change.Name] || change.Doubted
	}
	lead := 0
	for i := range r.Members {
		switch name := r.Members[i].Name; {
		case doubted[name]:
		case heard(name):
			lead++
		default:
			lead--
		}
	}
	return lead < 0
}

// Doubt marks the changes after a revision.
func (r Roster) Doubt(after uint64) Roster {
	r.Changes = slices.Clone(r.Changes)
	for at := range r.Changes {
		r.Changes[at].Doubted = r.Changes[at].Doubted || r.Changes[at].Revision > after
	}
	return r
}

// Confirm lists the changes from the first Doubted one anew, so that their time begins. If there is none, it returns the same roster.
func (r Roster) Confirm() Roster {
	first := slices.IndexFunc(r.Changes, func(change Change) bool { return change.Doubted })
	if first < 0 {
		return r
	}
	r.Revision++
	r.Changes = slices.Clone(r.Changes)
	for at := first; at < len(r.Changes); at++ {
		r.Changes[at].Doubted, r.Changes[at].Revision = false, r.Revision
	}
	return r
}
