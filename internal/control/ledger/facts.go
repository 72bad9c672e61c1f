package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// facts lists what operators have done in a history. It leaves the rest of the state out: an old snapshot lacks the fields that
// came after it, so two sound members' states need not be equal.
func facts(history raftgroup.History) (found []string, err error) {
	var state command.State
	if _, err := storedGroup(&state).Check(history); err != nil {
		return nil, err
	}
	for _, c := range slices.Concat(state.Commands, state.FeedCommands, state.AreaCommands) {
		found = append(found, fmt.Sprintf("the command %s of %s", c.ID, c.RecordedAt.UTC().Format(time.RFC3339Nano)))
		if c.EndedBy != "" {
			found = append(found, fmt.Sprintf("the end of %s by %s", c.ID, c.EndedBy))
		}
	}
	for _, c := range state.Cordons {
		kind := "cordon"
		if c.Retired {
			kind = "retirement"
		}
		found = append(found, fmt.Sprintf("the %s of %s", kind, c.Selector))
	}
	return found, nil
}
