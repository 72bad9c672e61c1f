package dialect

// StreamCalls has tool calls sent as they come, for a client whose gate does not hold them back.
func (t *Translator) StreamCalls() { t.reply.streamsCalls = true }

// sendCalls writes what has come of the calls. Blocks come one at a time, so a call waits until the one before it is whole.
// One that the API gives in a form of its own waits for the answer's end.
func (r *reply) sendCalls(d dialect, ended bool) {
	for place, call := range r.calls {
		if !call.begun {
			waits := call.tool.kind != "" || len(call.text) == 0 || place > 0 && !isObject(r.calls[place-1].text)
			if waits && !ended {
				return
			}
			r.releaseSpace(d)
			r.open(d, call)
		}
		if call == r.opened && (!call.begun || call.sentBytes < len(call.text)) {
			d.add(r, call, string(call.text[call.sentBytes:]), nil)
		}
		call.begun, call.sentBytes = true, len(call.text)
	}
}

// inCall reports whether a call is being sent, so that any text must wait.
func (r *reply) inCall() bool { return r.opened != nil && r.opened.kind == callBlock }
