package loop

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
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
