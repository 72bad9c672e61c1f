package command

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
)

// ErrRestored refuses a change to a State that is known to be an old copy.
var ErrRestored = errors.New("the controllers' data is out of date, as after a restore")

// RestoredError is the ErrRestored that a node has shown.
func RestoredError(node string) error {
	return fmt.Errorf("%w: %s had a newer plan, so commands may be missing; "+
		"no change is taken and no plan is sent until you run `ebbgate recover`", ErrRestored, node)
}

// noteRecovery notes the time that an old copy lacks. That is done as soon as the copy is known to be old, and again at its
// recovery, since its leader goes on recording in between.
func (s *State) noteRecovery(e Entry) {
	if shown := e.Restored != "" && s.Restored == "" && !e.Before7; !shown && !e.Recovers {
		return
	}
	end := s.latest(func(c *Command) bool { return c.EndedBy != "" }) // Its leader may already have let commands run out.
	s.Recoveries = append(slices.Clip(s.Recoveries), Span{max(end.UnixMilli()+1, 0), e.At.UnixMilli()})
}

// count notes a change that an operator has made.
func (s *State) count(e Entry) {
	const mostMarks = 256
	mark := fnv.New32a()
	fmt.Fprint(mark, e.At.UnixNano())
	s.Changes++
	s.Marks = append(slices.Clone(s.Marks[max(len(s.Marks)+1-mostMarks, 0):]), mark.Sum32())
}
