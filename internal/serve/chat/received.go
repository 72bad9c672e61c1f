package chat

import (
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// The body fields in which a resuming client returns the content and the reasoning that it has.
const (
	ReceivedField          = fields.Received
	ReceivedReasoningField = fields.ReceivedReasoning
)

// Received is what a client keeps of a stream, so that another machine can continue it.
type Received struct {
	reasoning, content []byte
	// lacksStart is set if the client resumed without its content.
	lacksStart bool
}

// ReceivedIn returns what a request says that its client has.
func ReceivedIn(body []byte) Received {
	return Received{reasoning: []byte(gjson.GetBytes(body, ReceivedReasoningField).Str), content: []byte(gjson.GetBytes(body, ReceivedField).Str)}
}

// Reach says that what has been received so far should reach a mark.
func (r *Received) Reach(mark []byte) {
	r.lacksStart = len(r.content) == 0 && sizesAt(mark).TextBytes > 0
}

// Add takes the data of an event at StageText.
func (r *Received) Add(data []byte) {
	for key, value := range view(data).ForEach {
		switch key.Str {
		case RestartField:
			r.reasoning = r.reasoning[:0]
		case "choices":
			var first item
			_ = first.parse(value.Get("0"), 1) // the gate has checked it
			r.reasoning = append(r.reasoning, first.reasoning...)
			r.content = append(r.content, first.content...)
		}
	}
}

// Body returns the request with as much of what has been received as fits.
func (r *Received) Body(request []byte) []byte {
	body := appendMember(openWithoutReceived(request), `"`+ReceivedField+`"`, string(quote(string(r.content))))
	if r.lacksStart || len(body) >= maxRepeatBytes { // the gate that has the answer needs no text
		return append(openWithoutReceived(request), '}')
	}
	// Reasoning can start again, so it is not worth a body that is too large.
	reasoning := quote(string(r.reasoning))
	if len(r.reasoning) > 0 && len(body)+len(reasoning)+2*len(ReceivedReasoningField) < maxRepeatBytes {
		body = appendMember(body, `"`+ReceivedReasoningField+`"`, string(reasoning))
	}
	return append(body, '}')
}

// openWithoutReceived copies a request, less its closing brace.
func openWithoutReceived(request []byte) []byte {
	return appendMembers([]byte("{"), view(trimMark(request)), func(name string) bool { return !strings.HasPrefix(name, ReceivedField) })
}
