package chat

// Movable reports whether a gate may end the run by choice, since another could go on from what the client has.
// No run can go on inside a tail that has been streamed, nor from a message whose frame may hide a call.
func (a *Answer) Movable() bool {
	return a.released == 0 && a.Continuable() && (!a.request.Tools || a.suitsIDs() || !a.settings.Seam.Framed)
}

// Unsent reports whether the client has none of the answer's output, so that another run would be free to write any.
func (a *Answer) Unsent() bool {
	return a.released == 0 && a.at.TextBytes == 0 && a.at.ReasoningBytes == 0
}
