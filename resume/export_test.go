package resume

import "time"

// NoteLook stands in for a stall of the process, which fake time cannot make.
func (t *Transport) NoteLook(due, now time.Time) { t.stalls.note(due, now) }
