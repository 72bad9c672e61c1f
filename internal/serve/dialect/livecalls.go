package dialect

import (
	"bytes"
	"slices"
)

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
		call.torn = call.torn || call != r.opened && len(bytes.TrimSpace(call.text[call.sentBytes:])) > 0
		call.begun, call.sentBytes = true, len(call.text)
	}
}

// inCall reports whether a call is being sent, so that any text must wait.
func (r *reply) inCall() bool { return r.opened != nil && r.opened.kind == callBlock }

// setAside keeps reasoning or a refusal that comes in the middle of a call, whose block could not be opened again. It reports whether it has.
func (r *reply) setAside(kind blockKind, text string) bool {
	if !r.inCall() || isObject(r.opened.text) {
		return false
	}
	if len(r.aside) == 0 || r.aside[len(r.aside)-1].kind != kind {
		r.aside = append(r.aside, &block{kind: kind})
	}
	last := r.aside[len(r.aside)-1]
	last.text = append(last.text, text...)
	r.keptBytes += len(text)
	return true
}

func (r *reply) releaseAside(d dialect) {
	for _, b := range r.aside {
		r.keptBytes -= len(b.text)
		r.open(d, &block{kind: b.kind})
		r.extend(d, string(b.text), nil)
	}
	r.aside = nil
}

func (r *reply) dropReasoningAside() {
	r.aside = slices.DeleteFunc(r.aside, func(b *block) bool { return b.kind == reasoningBlock })
}
