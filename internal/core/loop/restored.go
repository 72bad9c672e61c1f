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
	// histories has what nodes' plans of this epoch were made from, until that is found in the record.
	histories map[holder]plan.History
}

type holder struct {
	node   string
	digest uint64
}

// compare takes what a node says of its plan. unled may be nil.
func (s *spell) compare(node string, held plan.Version, unled *report.Unled) {
	if s.standsIn {
		return
	}
	held.Interim = 0                                                                          // A stand-in goes on from the leader's own last plan.
	if held.Compare(s.version) > 0 || unled != nil && unled.Version.Epoch > s.version.Epoch { // A saved plan's version is only in unled.
		s.ahead.outranking = cmp.Or(s.ahead.outranking, node)
	}
	if unled == nil || unled.Version.Epoch != s.version.Epoch {
		return
	}
	if s.ahead.histories == nil {
		s.ahead.histories = map[holder]plan.History{}
	}
	s.ahead.histories[holder{node, unled.Digest}] = plan.History{Changes: plan.ChangesIn(unled.Digest), Marks: unled.Marks}
}

// restored names a node that has shown the record to be an old copy, or is empty.
func (s *spell) restored(agenda *command.Agenda) (node string) {
	own := plan.History{Changes: agenda.Changes, Marks: agenda.Marks}
	for of, history := range s.ahead.histories {
		if own.Lacks(history) {
			node = min(cmp.Or(node, of.node), of.node)
		} else {
			delete(s.ahead.histories, of)
		}
	}
	return cmp.Or(agenda.Restored, node, s.ahead.outranking)
}
