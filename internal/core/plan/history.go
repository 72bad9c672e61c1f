package plan

// HashBits is how much of a Digest is a hash. The rest is the count of operators' changes.
const HashBits = 32

// ChangesIn is the count of changes in a Digest.
func ChangesIn(digest uint64) uint64 { return digest >> HashBits }

// Marks has a hash of the time of each of the ledger's latest changes, in order. Marks tell a ledger from a restored
// copy, even one that has since taken as many changes of its own.
type Marks []uint32

// Latest is the part that a plan carries.
func (m Marks) Latest() Marks {
	const most = 8
	return m[max(len(m)-most, 0):]
}

// History is how many changes a record has taken, with as many of their marks as are known.
type History struct {
	Changes uint64
	Marks   Marks
}

// Lacks reports whether h is known to lack the last change of another.
func (h History) Lacks(other History) bool {
	if h.Changes < other.Changes {
		return true
	}
	since := h.Changes - other.Changes
	return len(other.Marks) > 0 && since < uint64(len(h.Marks)) && h.Marks[len(h.Marks)-1-int(since)] != other.Marks[len(other.Marks)-1]
}

// Forgets reports whether a plan was made without a change that an earlier one had, as by controllers that were restored.
// A node then keeps the earlier one. A recovery begins a later epoch.
func (p *Plan) Forgets(earlier *Plan) bool {
	if earlier == nil {
		return false
	}
	if p.Version.Epoch != earlier.Version.Epoch {
		return p.Version.Epoch < earlier.Version.Epoch
	}
	return p.History().Lacks(earlier.History())
}

// History is that of the record which the plan was made from.
func (p *Plan) History() History { return History{ChangesIn(p.Digest), p.Marks} }
