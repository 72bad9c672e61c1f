package dialect

import (
	"bytes"
	"strings"

	"github.com/tidwall/gjson"
)

// logprobs are the entries of chat's logprobs.content, one for each token.
type logprobs []string

func readLogprobs(content gjson.Result) (entries logprobs) {
	for _, entry := range content.Array() {
		entries = append(entries, entry.Raw)
	}
	return entries
}

// String is the entries as a JSON array, even if there are none.
func (l logprobs) String() string { return "[" + strings.Join(l, ",") + "]" }

// MarshalJSON is String.
func (l logprobs) MarshalJSON() ([]byte, error) { return []byte(l.String()), nil }

// within returns the entries of the tokens that spell text. If they cannot be found, it returns them all.
func (l logprobs) within(text string) logprobs {
	if text == "" {
		return nil
	}
	var spelled []byte
	starts := make([]int, len(l)+1)
	for place, entry := range l {
		spelled = appendToken(spelled, gjson.Parse(entry))
		starts[place+1] = len(spelled)
	}
	start := bytes.LastIndex(spelled, []byte(text)) // reasoning comes first, and may quote the text
	if start < 0 {
		return l
	}
	var kept logprobs
	for place, entry := range l {
		if starts[place+1] > start && starts[place] < start+len(text) {
			kept = append(kept, entry)
		}
	}
	return kept
}

// appendToken prefers an entry's bytes, since a token may be a part of a character.
func appendToken(text []byte, entry gjson.Result) []byte {
	if !entry.Get("bytes").IsArray() {
		return append(text, entry.Get("token").Str...)
	}
	for _, value := range entry.Get("bytes").Array() {
		text = append(text, byte(value.Int()))
	}
	return text
}
