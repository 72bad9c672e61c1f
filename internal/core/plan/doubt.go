package plan

import "slices"

// Divided reports whether most of the members are silent, leaving out those whose joining is Doubted. One whose move to
// another host is Doubted may still run at the first, and counts as silent. Some other must be, or the doubt could never end.
func (r *Roster) Divided(heard func(gate string) bool) bool {
	doubtedAt := map[string]string{}
	for _, change := range slices.Backward(r.Changes) {
		if change.Doubted {
			doubtedAt[change.Name] = change.Address
		}
	}
	lead, silent := 0, false
	for i := range r.Members {
		member := &r.Members[i]
		switch address, doubted := doubtedAt[member.Name]; {
		case doubted && hostOf(address) != hostOf(member.Address):
			lead--
		case doubted:
		case heard(member.Name):
			lead++
		default:
			lead, silent = lead-1, true
		}
	}
	return silent && lead < 0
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
