package loop

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// heldUntil is when the machines that rest are to wake, if no controller is left to say otherwise.
// That is the end of the last command that the site could not keep with them awake and idle.
func (s *spell) heldUntil(now time.Time, agenda *command.Agenda) time.Time {
	awakeKW := s.status.PowerKW
	if s.status.Rest != nil {
		awakeKW += s.status.Rest.SavedKW
	}
	return agenda.HeldUntil(now, awakeKW)
}

// ceilingsAhead lists the scheduled ceilings, while any machine rests. A scheduled cut is left out, since machines that stayed
// off for it would only lower its baseline.
func (s *spell) ceilingsAhead(now time.Time, agenda *command.Agenda) (ceilings []rest.Ceiling) {
	if len(agenda.Rests.All()) == 0 {
		return nil
	}
	for i := range agenda.Commands {
		if c := &agenda.Commands[i]; c.Outcome == command.Scheduled && c.LimitKW != nil {
			ceilings = append(ceilings, rest.Ceiling{InS: -c.SinceStartS(now), RoomKW: *c.LimitKW - s.status.PowerKW})
		}
	}
	return ceilings
}
