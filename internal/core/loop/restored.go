package loop

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Controllers that were all restored cannot tell from each other that they have lost anything. Only nodes can show it,
// by a plan that the leader's record cannot have led to. The leader's plans must then not replace theirs, which may hold a cut.
// A leader that has been deposed may see such a plan too, but it can record nothing.

// ahead is what nodes have shown of a history that is ahead of the leader's.
type ahead struct {
	// outranking holds a plan with a later version than any that the leader has made.
	outranking string
	// changes is the most that any node's plan of this epoch was made from, and changed is that node.
	changes uint64
	changed string
}

// compare takes what a node says of its plan. unled may be nil.
func (s *spell) compare(node string, held plan.Version, unled *report.Unled) {
	if s.standsIn {
		return
	}
	held.Interim = 0 // A stand-in goes on from the leader's own last plan.
	if held.Compare(s.version) > 0 {
		s.ahead.outranking = cmp.Or(s.ahead.outranking, node)
	}
	// A plan of 0.4.0 has no time, and no count in its digest.
	if unled == nil || unled.MadeAtMS == 0 || unled.Version.Epoch != s.version.Epoch {
		return
	}
	if changes := command.ChangesIn(unled.Digest); changes > s.ahead.changes {
		s.ahead.changes, s.ahead.changed = changes, node
	}
}

// restored names a node that has shown the record to be an old copy, or is empty.
func (s *spell) restored(agenda *command.Agenda) string {
	if agenda.Restored == "" && s.ahead.changes > command.ChangesIn(agenda.Digest) {
		return s.ahead.changed
	}
	return cmp.Or(agenda.Restored, s.ahead.outranking)
}
