package chat

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// NameStopField asks for the stop string that ends an answer to be named, even on an engine that would not. Messages needs that.
const NameStopField = "ebbgate_name_stop"

// seamStops finds a stop string that began before a continuation. An engine looks only in its own output.
type seamStops struct {
	// stops are those that may still end after the seam, which lies at seamBytes of the text.
	stops     []string
	seamBytes int
	// stoppedAt is the one that was found.
	stoppedAt string
}

func (r *Request) stops() []string { return texts(r.field("stop")) }

// LongestStop is the length of the request's longest stop string.
func (r *Request) LongestStop() (bytes int) {
	for _, stop := range r.stops() {
		bytes = max(bytes, len(stop))
	}
	return bytes
}

// keepsStop reports whether the text includes its stop string, by vLLM's switch or SGLang's.
func (r *Request) keepsStop() bool {
	return r.field(keepStopField).Bool() || r.field("no_stop_trim").Bool()
}

// cutAtStop returns the part of some new text that belongs to the answer.
func (a *Answer) cutAtStop(content string) string {
	if len(a.stops) == 0 || a.inTail {
		return content
	}
	a.stops = slices.DeleteFunc(a.stops, func(stop string) bool { return len(a.text)-a.seamBytes >= len(stop)-1 })
	if a.Tokens() <= a.request.MinTokens {
		return content
	}
	for _, stop := range a.stops {
		tail := string(a.text[max(0, len(a.text)-len(stop)+1):])
		at := strings.Index(tail+content, stop)
		if at >= 0 && len(a.text)-len(tail)+at < a.seamBytes {
			content, a.stoppedAt = content[:at+len(stop)-len(tail)], stop
		}
		if at >= 0 { // of several that end in one step, vLLM takes the first in the request's list
			break
		}
	}
	if a.stoppedAt != "" && !a.request.keepsStop() {
		return ""
	}
	return content
}

// sentStop returns the stop string that the client's text ends in, if its engine failed just before saying so.
func (a *Answer) sentStop() string {
	if len(a.text) == 0 || a.at.Tokens <= a.request.MinTokens || !a.request.keepsStop() {
		return ""
	}
	for _, stop := range a.request.stops() {
		if bytes.HasSuffix(a.text, []byte(stop)) {
			return stop
		}
	}
	return ""
}

// endAtStop ends the first choice as vLLM would.
func (a *Answer) endAtStop(stop string) {
	a.endChoice(0, `"finish_reason":"stop","stop_reason":`+string(quote(stop)))
}

// texts returns the strings of a list that are not empty.
func texts(list gjson.Result) (found []string) {
	for _, value := range list.Array() {
		if value.Str != "" {
			found = append(found, value.Str)
		}
	}
	return found
}
