//go:build long

package audit

import (
	"math"
	"net/http"
	"slices"
)

// story is what the operator can know about one command. Each time is +Inf if it never happened.
type story struct {
	order Order
	// sentS is the first try that may have recorded it.
	sentS float64
	// knownS and endedS are when a reply first showed it recorded, and ended. No later call may go back on that.
	knownS, endedS float64
	// releasedS is the first try that may have released it.
	releasedS float64
	first     Command
	created   int
}

func (c *checker) stories() map[string]*story {
	stories := map[string]*story{}
	never := math.Inf(1)
	for _, call := range c.Calls {
		if call.Op == Curtail && stories[call.Order.ID] == nil {
			stories[call.Order.ID] = &story{order: call.Order, sentS: never, knownS: never, endedS: never, releasedS: never}
		}
	}
	for _, call := range c.Calls {
		switch s := stories[call.Order.ID]; {
		case s == nil || call.Refused:
		case call.Op == Release:
			s.releasedS = min(s.releasedS, call.FromS)
		case call.Op == Curtail:
			s.sentS = min(s.sentS, call.FromS)
			if call.Code == http.StatusCreated {
				s.created++
			}
		}
		for _, command := range call.Commands {
			if s := stories[command.ID]; s != nil {
				s.saw(command, call.ToS)
			}
		}
	}
	return stories
}

func (s *story) saw(command Command, atS float64) {
	if atS < s.knownS {
		s.knownS, s.first = atS, command
	}
	if !live(command) {
		s.endedS = min(s.endedS, atS)
	}
}

func live(command Command) bool { return command.Outcome == "active" || command.Outcome == "scheduled" }

func (c *checker) checkCommands() {
	stories := c.stories()
	for id, s := range stories {
		if s.created > 1 {
			c.breach("command_doubled", "%s got 201 %d times", id, s.created)
		}
		if !math.IsInf(s.knownS, 1) {
			c.Counts["commands"]++
		}
	}
	for _, call := range c.Calls {
		for _, command := range call.Commands {
			if s := stories[command.ID]; s != nil {
				c.checkReported(call, command, s)
			}
		}
		switch s := stories[call.Order.ID]; {
		case call.Op == List && call.succeeded():
			c.checkList(call, stories)
		case call.Op == Look && call.succeeded():
			c.checkInForce(call, stories)
		case s != nil && s.knownS < call.FromS && call.Code/100 == 4:
			c.breach("command_lost", "%s of %s got %d at %.2f s", call.Op, s.order.ID, call.Code, call.FromS)
		case s != nil && call.Op != Record && (call.Code == 0 || call.Code == http.StatusServiceUnavailable):
			c.Counts["writes that met a fault"]++
		}
	}
}

func (c *checker) checkReported(call Call, command Command, s *story) {
	switch {
	case call.ToS < s.sentS:
		c.breach("refused_but_recorded", "%s is reported at %.2f s, though every try so far was refused", command.ID, call.ToS)
	case command.Order != s.order || command.RecordedAt != s.first.RecordedAt,
		s.first.Baseline.KW != 0 && call.FromS > s.knownS && command.Baseline != s.first.Baseline:
		c.breach("command_changed", "%+v at %.2f s was first %+v", command, call.ToS, s.first)
	case live(command) && (call.FromS > s.endedS || call.Op == Release):
		c.breach("command_revived", "%s is %s at %.2f s, after its end", command.ID, command.Outcome, call.FromS)
	case !live(command) && command.Outcome != "replaced" && call.ToS < s.releasedS && call.ToS < s.sentS+s.order.ForS:
		c.breach("command_lost", "%s is %s at %.2f s, though nobody released it", command.ID, command.Outcome, call.ToS)
	}
}

func (c *checker) checkList(call Call, stories map[string]*story) {
	c.Counts["lists"]++
	listed := map[string]bool{}
	for _, command := range call.Commands {
		listed[command.ID] = true
	}
	for id, s := range stories {
		if s.knownS < call.FromS && !listed[id] {
			c.breach("command_lost", "%s, known since %.2f s, is not listed at %.2f s", id, s.knownS, call.FromS)
		}
	}
	for i, command := range call.Commands {
		mayReplace := func(later Command) bool { return later.Replaces == command.ID || later.CutKW >= command.CutKW }
		if stories[command.ID] != nil && command.Outcome == "replaced" && !slices.ContainsFunc(call.Commands[i+1:], mayReplace) {
			c.breach("command_lost", "%s was replaced by %.2f s, but no later command names it or is as deep", command.ID, call.ToS)
		}
	}
}

// checkInForce checks that status names the command that must be in force, and never one that has ended.
func (c *checker) checkInForce(call Call, stories map[string]*story) {
	status := call.Status
	cutting := slices.Contains([]string{"shedding", "holding", "short"}, status.State)
	if s := stories[status.CommandID]; cutting && s != nil && call.FromS > s.endedS {
		c.breach("status_stale", "status at %.2f s is %s for %s, which ended by %.2f s", call.FromS, status.State, status.CommandID, s.endedS)
	}
	for id, s := range stories {
		if s.first.Outcome == "active" && s.knownS < call.FromS && call.ToS < s.safeUntilS(stories) && (!cutting || status.CommandID != id) {
			c.breach("status_stale", "status at %.2f s is %s for %q, while %s is in force", call.FromS, status.State, status.CommandID, id)
		}
	}
}

// safeUntilS is the first moment at which something may have ended the command.
func (s *story) safeUntilS(stories map[string]*story) float64 {
	untilS := min(s.releasedS, s.sentS+s.order.ForS)
	for _, other := range stories {
		if other != s && other.knownS >= s.sentS {
			untilS = min(untilS, other.sentS)
		}
	}
	return untilS
}
