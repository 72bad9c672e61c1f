package chat

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
)

// checkJSON validates text, and bounds its nesting first because the validator recurses.
func checkJSON(text []byte) error {
	if nestsPast(text, MaxDepth) {
		return fmt.Errorf("JSON nests deeper than %d levels", MaxDepth)
	}
	if gjson.ValidBytes(text) {
		return nil
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage))); ok {
		return fmt.Errorf("malformed JSON at byte %d: %w", syntax.Offset, syntax)
	}
	return errors.New("malformed JSON")
}

func nestsPast(text []byte, limit int) bool {
	if bytes.Count(text, []byte("{"))+bytes.Count(text, []byte("[")) <= limit { // far quicker than the walk
		return false
	}
	depth, inString := 0, false
	for i := 0; i < len(text); i++ {
		c := text[i]
		switch {
		case c == '"':
			inString = !inString
		case inString:
			if c == '\\' {
				i++
			}
		case c == '{' || c == '[':
			depth++
			if depth > limit {
				return true
			}
			if c == '[' {
				i += flatBytes(text[i+1:])
			}
		case c == '}' || c == ']':
			depth--
		}
	}
	return false
}

// flatBytes measures a start of text that has no string, object or list, nor the end of one, as most of a list of numbers has not.
func flatBytes(text []byte) (count int) {
	const blockBytes = 512
	for block := range slices.Chunk(text, blockBytes) {
		for _, sign := range []byte(`"{}[]`) {
			if bytes.IndexByte(block, sign) >= 0 { // five of these are far quicker than one IndexAny
				return count
			}
		}
		count += len(block)
	}
	return count
}

// view parses text without the copy that gjson.ParseBytes makes. The result,
// and every string taken from it, is valid only while text is unchanged.
func view(text []byte) gjson.Result {
	return gjson.Parse(stringOf(text))
}

// given reports whether a field is present and not null.
func given(value gjson.Result) bool { return value.Type != gjson.Null }

// filled reports whether a field says anything: engines pad deltas with null, "" and [].
func filled(value gjson.Result) bool {
	return given(value) && value.Raw != `""` && value.Raw != "[]" && value.Raw != "{}" && value.Raw != "false"
}

// appendMember adds a member, both parts already JSON, to an object that is still open.
func appendMember(object []byte, key, value string) []byte {
	if object[len(object)-1] != '{' {
		object = append(object, ',')
	}
	return append(append(append(object, key...), ':'), value...)
}

// appendMembers copies the members of source whose names pass keep to an open object.
func appendMembers(object []byte, source gjson.Result, keep func(name string) bool) []byte {
	if !source.IsObject() {
		return object
	}
	for key, value := range source.ForEach {
		if keep(key.Str) {
			object = appendMember(object, key.Raw, value.Raw)
		}
	}
	return object
}
