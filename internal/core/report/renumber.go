package report

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Renumbered returns a copy of a gate's states with classes numbered as another node does. own gives that node's ID on one instance.
func Renumbered(states []Instance, own func(index int, id fleet.ClassID) fleet.ClassID) []Instance {
	states = slices.Clone(states)
	for i := range states {
		flow := func(f Flow) Flow { return f.In(own(i, f.Class())) }
		s := &states[i]
		s.Running = slices.Clone(s.Running)
		s.Started = slices.Clone(s.Started)
		s.Unread = slices.Clone(s.Unread)
		s.Finished = slices.Clone(s.Finished)
		s.Grown = slices.Clone(s.Grown)
		for at, answer := range s.Running {
			s.Running[at] = AnswerOf(flow(answer.Flow()), int(answer.Tokens()))
		}
		for at := range s.Started {
			s.Started[at].Flow = flow(s.Started[at].Flow)
		}
		for at := range s.Unread {
			s.Unread[at].Told.Flow = flow(s.Unread[at].Told.Flow)
		}
		for at := range s.Finished {
			finished := &s.Finished[at]
			finished.Flow, finished.Growth.Class = flow(finished.Flow), own(i, finished.Growth.Class)
		}
		for at := range s.Grown {
			s.Grown[at].Class = own(i, s.Grown[at].Class)
		}
	}
	return states
}
