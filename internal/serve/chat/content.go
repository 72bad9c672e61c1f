package chat

import (
	"slices"

	"github.com/tidwall/gjson"
)

// Part is a piece of what a message says.
type Part struct {
	// Text is escaped as in a JSON string, and has no quotes. So a client's text is copied, and never decoded.
	Text string
	// Other, if set, is the JSON of a part that is not text, such as an image.
	Other string
}

// Content is what a message says.
type Content []Part

// Escaped returns a JSON string's text as a Part has it, or "" for any other value.
func Escaped(value gjson.Result) string {
	if value.Type != gjson.String {
		return ""
	}
	return value.Raw[1 : len(value.Raw)-1]
}

// AppendJSON appends the content. If it is all text it becomes one string of paragraphs, since some templates take nothing else.
func (c Content) AppendJSON(out []byte) []byte {
	if slices.ContainsFunc(c, func(part Part) bool { return part.Other != "" }) {
		return c.appendParts(out)
	}
	out = append(out, '"')
	start := len(out)
	for _, part := range c {
		if len(out) > start && part.Text != "" {
			out = append(out, `\n\n`...)
		}
		out = append(out, part.Text...)
	}
	return append(out, '"')
}

func (c Content) appendParts(out []byte) []byte {
	out = append(out, '[')
	for place, part := range c {
		if place > 0 {
			out = append(out, ',')
		}
		if part.Other != "" {
			out = append(out, part.Other...)
			continue
		}
		out = append(out, `{"type":"text","text":"`...)
		out = append(out, part.Text...)
		out = append(out, `"}`...)
	}
	return append(out, ']')
}

// readContent takes a chat message's content apart.
func readContent(value gjson.Result) (content Content) {
	if !value.IsArray() {
		return Content{{Text: Escaped(value)}}
	}
	for _, part := range value.ForEach {
		text := part.Get("text")
		if text.Type == gjson.String && part.Get("type").Str == "text" {
			content = append(content, Part{Text: Escaped(text)})
		} else {
			content = append(content, Part{Other: part.Raw})
		}
	}
	return content
}
