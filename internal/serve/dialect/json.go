package dialect

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"
)

type object = map[string]any

func given(value gjson.Result) bool { return value.Type != gjson.Null }

// members writes an object from names and JSON values, leaving out those that are empty or null.
func members(pairs ...string) string {
	out := []byte("{")
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] == "" || pair[1] == "null" {
			continue
		}
		if len(out) > 1 {
			out = append(out, ',')
		}
		out = appendAll(out, `"`, pair[0], `":`, pair[1])
	}
	return string(append(out, '}'))
}

func appendAll(out []byte, pieces ...string) []byte {
	for _, piece := range pieces {
		out = append(out, piece...)
	}
	return out
}

func quote(text string) string { return string(encode(nil, text)) }

// escape is quote without the quotes.
func escape(text string) string {
	quoted := quote(text)
	return quoted[1 : len(quoted)-1]
}

func encode(text []byte, value any) []byte {
	buffer := bytes.NewBuffer(text)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // all raw values come from JSON that has been checked
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
}

// isObject reports whether text, which a model wrote, is a JSON object.
func isObject(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) && json.Valid(text)
}

// orNull is a string, or null for none.
func orNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}
