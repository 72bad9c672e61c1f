package chat

import (
	"cmp"
	"encoding/json"
	"regexp"
	"strings"
)

// vLLM's pythonic parser streams a list of calls whatever follows it, but finds none in a whole reply that goes on after the list.

var (
	pythonCallsHead = regexp.MustCompile(`^\[\s*\w+\(`)
	// pythonToken matches what JSON writes in another way: a string, a name with any bracket or equals sign after it, and a call's end.
	pythonToken = regexp.MustCompile(`(?s)"(\\.|[^"\\])*"|'(\\.|[^'\\])*'|\w+(\(|\s*=)?|\)`)
	pythonWords = map[string]string{"True": "true", "False": "false", "None": "null", ")": "}}"}
	// pythonEscapes leaves alone an escape that JSON lacks, so that its call is not read.
	pythonEscapes = strings.NewReplacer(`\\`, `\\`, `\"`, `\"`, `\'`, `'`, `"`, `\"`, `\/`, `\\/`)
)

// readPythonCalls returns the calls of a list such as [f(a=1)] at the start of a model's output, or none if it cannot read them all.
// If that output was cut off, it returns those that are whole. after is empty or blank unless text follows the list.
func readPythonCalls(raw string, cut bool) (calls toolCalls, after string) {
	if !pythonCallsHead.MatchString(raw) {
		return nil, ""
	}
	asJSON := pythonToken.ReplaceAllStringFunc(raw, pythonAsJSON)
	list := json.NewDecoder(strings.NewReader(asJSON))
	_, err := list.Token() // its opening bracket
	for err == nil && list.More() {
		var call struct {
			Name      string          `json:"name"`
			Arguments json.RawMessage `json:"arguments"`
		}
		if err = list.Decode(&call); err == nil {
			calls.open(toolCall{name: call.Name, arguments: call.Arguments})
		}
	}
	if end, _ := list.Token(); err == nil && end == json.Delim(']') {
		return calls, asJSON[list.InputOffset():]
	} else if !cut {
		return nil, ""
	}
	return calls, ""
}

func pythonAsJSON(token string) string {
	switch start := token[:len(token)-1]; token[len(start)] {
	case '"', '\'':
		return `"` + pythonEscapes.Replace(start[1:]) + `"`
	case '(':
		return `{"name":"` + start + `","arguments":{`
	case '=':
		return `"` + strings.TrimSpace(start) + `": `
	}
	return cmp.Or(pythonWords[token], token)
}
