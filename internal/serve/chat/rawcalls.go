package chat

import (
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"strings"
)

// nameBefore matches the end of a call's head, in the syntaxes that give only its arguments as JSON: Kimi's, and DeepSeek's.
var nameBefore = regexp.MustCompile(`(?:functions\.([\w.-]+):\d+\s*(<\|tool_call_argument_begin\|>)|([\w.-]+)(<｜tool▁sep｜>|` + "\n```json" + `))\s*$`)

// callLead matches the end of what may come before a call: nothing, or a tag, and then only separators. An object after prose is no call.
var callLead = regexp.MustCompile("(^|>|]|```\\w*)[\\s\\[,;]*$")

// callFrame matches output that has only tags, fences and separators once its calls are taken out. A limit may have cut its last tag.
var callFrame = regexp.MustCompile(`^(\[/?TOOL_[A-Z]+]|(function)?<[^\s<>]+(>|$)|` + "```(json)?" + `|[\s\[\],;])*$`)

func opensAsCall(raw string) bool { return raw != "" && strings.Contains(callOpeners, raw[:1]) }

// readRawCalls returns the calls in a model's output that opens with one, and the text around them. It returns none unless each outermost object
// is a whole call, but output that was cut off may end in an unfinished one, which is left out.
func readRawCalls(raw string, cut bool) (calls toolCalls, around string) {
	if raw = strings.TrimSpace(raw); !opensAsCall(raw) {
		return nil, ""
	}
	if listed, after := readPythonCalls(raw, cut); len(listed) > 0 {
		return listed, after
	}
	for start := strings.IndexByte(raw, '{'); start >= 0; start = strings.IndexByte(raw, '{') {
		head := nameBefore.FindStringSubmatch(raw[:start])
		if head == nil && !callLead.MatchString(raw[:start]) {
			break
		}
		lead := nameBefore.ReplaceAllString(raw[:start], "$2$4")
		var object json.RawMessage
		err := json.NewDecoder(strings.NewReader(raw[start:])).Decode(&object)
		if cut && errors.Is(err, io.ErrUnexpectedEOF) {
			return calls, around + lead
		} else if err != nil || len(lead) > callHeadBytes {
			return nil, ""
		}
		name, arguments := view(object).Get("name").Str, view(object).Get("[arguments,parameters]|0")
		if head != nil {
			name, arguments = head[1]+head[3], view(object)
		}
		if nameAlone := view(object).Get("@keys.#").Int() == 1 && head == nil; name == "" || !arguments.IsObject() && !nameAlone {
			return nil, ""
		}
		calls.open(toolCall{name: name, arguments: []byte(arguments.Raw)})
		around, raw = around+lead, raw[start+len(object):]
	}
	return calls, around + raw
}
