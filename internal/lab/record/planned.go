package record

import (
	"net/http"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// PlannedCall is an area's command as each site's scorer is told of it, but for its id and size. It counts from the operator's first try.
func PlannedCall(command *scenario.Command, atS float64) Call {
	call := Call{Op: Curtail, SentS: atS, ForS: command.ForS, Code: http.StatusCreated}
	if command.StartInS > 0 {
		call.StartS = atS + command.StartInS
	}
	if command.DueInS > 0 {
		call.DueS = atS + command.StartInS + command.DueInS
	}
	return call
}
