package scenario

import (
	"errors"
	"fmt"
)

// mostTimes bounds how often one event repeats its fault.
const mostTimes = 10_000

func (e *Event) validateTimes(durationS float64) error {
	if e.Times == 0 {
		return nil
	}
	if err := within("times", e.Times, 1, mostTimes); err != nil {
		return err
	}
	if e.BackAfterS == 0 {
		return errors.New("times: needs back_after_s, which is how long each of the faults lasts")
	}
	if lastS := e.AtS + float64(e.Times-1)*e.BackAfterS; lastS > durationS {
		return fmt.Errorf("times: the last fault would begin at %g s, after the scenario's %g", lastS, durationS)
	}
	return nil
}

// spellOutRepeats replaces each event that has Times with that many events.
// A share of a role is drawn by the event's position, so each of them strikes other nodes.
func spellOutRepeats(events []Event) (all []Event) {
	for _, event := range events {
		times, firstS := max(event.Times, 1), event.AtS
		for nth := range times {
			event.AtS, event.Times = firstS+float64(nth)*event.BackAfterS, 0
			all = append(all, event)
		}
	}
	return all
}
