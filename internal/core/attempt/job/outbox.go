package job

import "github.com/ebbgate/ebbgate/internal/core/attempt/action"

// Outbox collects what the present step asks of the shell, and knows which streams the shell has open for the request.
type Outbox struct {
	// Awaited is the action that the request waits for. The part that asks for the next one sets it.
	Awaited action.Awaited
	// open and closing have a bit for each action.Close. closing is empty between steps.
	open, closing uint8
}

// Opened says that the awaited action opens a stream. Any earlier stream of that kind is closed first.
func (o *Outbox) Opened(stream action.Close) {
	o.Close(stream)
	o.open |= 1 << stream
}

// Close has the shell close a stream, if it is open.
func (o *Outbox) Close(stream action.Close) {
	o.closing |= o.open & (1 << stream)
	o.open &^= 1 << stream
}

// CloseAll is for a request that has ended.
func (o *Outbox) CloseAll() { o.open, o.closing = 0, o.closing|o.open }

// Relay awaits a relay, which takes over the streams that were open as the step began.
func (o *Outbox) Relay(relay action.Awaited) { *o = Outbox{Awaited: relay} }

// AppendCloses adds the step's notices to close streams.
func (o *Outbox) AppendCloses(actions []action.Action) []action.Action {
	for stream := action.Close(0); o.closing != 0; stream, o.closing = stream+1, o.closing>>1 {
		if o.closing&1 != 0 {
			actions = append(actions, stream)
		}
	}
	return actions
}
