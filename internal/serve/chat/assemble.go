package chat

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// An engine, or a proxy before it, may stream a reply that was not asked for so. This file makes one body of its chunks.

// joinedFields are the strings that arrive in pieces. Any other is said whole.
var joinedFields = []string{"content", "text", "reasoning", "reasoning_content", "refusal", "name", "arguments", "transcript", "data"}

// gather adds a chunk to an answer that is not streamed.
func (a *Answer) gather(data []byte, addedBytes int) {
	a.whole.merge("", view(data))
	a.keptBytes += addedBytes
}

// assemble builds the body of a response that is not streamed.
func (a *Answer) assemble() []byte {
	whole := &a.whole
	whole.merge("", view(a.compose("[]", a.closing)))
	if a.request.Endpoint == Chat {
		makeMessages(whole)
	}
	body := whole.appendTo(nil)
	return append(a.appendUsage(body[:len(body)-1]), '}', '\n')
}

// makeMessages turns each choice's merged deltas into its message.
func makeMessages(whole *node) {
	whole.member("object").raw = []byte(`"chat.completion"`)
	for _, choice := range whole.member("choices").items {
		message := choice.member("delta")
		message.name = "message"
		message.member("content")
		if role := message.member("role"); role.raw == nil {
			role.raw = []byte(`"assistant"`)
		}
		if calls := message.find("tool_calls"); calls != nil {
			for _, call := range calls.items {
				call.members = slices.DeleteFunc(call.members, func(member *node) bool { return member.name == "index" })
			}
			if content := message.member("content"); string(content.raw) == `""` && len(calls.items) > 0 {
				content.raw = nil
			}
		}
	}
}

// node is a JSON value that grows by deltas. Scalars stay as the engine wrote them.
type node struct {
	name              string
	index             int64 // of an item in choices or tool_calls
	raw               []byte
	members, items    []*node
	isObject, isArray bool
}

func (n *node) merge(name string, delta gjson.Result) {
	switch {
	case !given(delta):
	case delta.IsObject():
		n.isObject = true
		for key, value := range delta.ForEach {
			n.member(key.Str).merge(key.Str, value)
		}
	case delta.IsArray():
		n.isArray = true
		for _, value := range delta.ForEach {
			n.item(name, value).merge("", value)
		}
	case delta.Type == gjson.String && len(n.raw) > 0 && n.raw[0] == '"' && (delta.Str == "" || slices.Contains(joinedFields, name)):
		n.join(delta.Raw)
	default:
		n.raw = append(n.raw[:0], delta.Raw...)
	}
}

// join adds a JSON string to the one that the node holds.
func (n *node) join(raw string) { n.raw = append(n.raw[:len(n.raw)-1], raw[1:]...) }

func (n *node) find(name string) *node {
	for _, member := range n.members {
		if member.name == name {
			return member
		}
	}
	return nil
}

// member returns the named member, which it adds as null if it is missing.
func (n *node) member(name string) *node {
	member := n.find(name)
	if member == nil {
		member = &node{name: strings.Clone(name)}
		n.members, n.isObject = append(n.members, member), true
	}
	return member
}

// item returns the item that value adds to: choices and tool calls merge by index, others are appended.
func (n *node) item(list string, value gjson.Result) *node {
	place, item := len(n.items), &node{}
	if list == "choices" || list == "tool_calls" {
		item.index = value.Get("index").Int()
		var found bool
		place, found = slices.BinarySearchFunc(n.items, item.index, func(other *node, index int64) int { return int(other.index - index) })
		if found {
			return n.items[place]
		}
	}
	n.items = slices.Insert(n.items, place, item)
	return item
}

func (n *node) appendTo(text []byte) []byte {
	switch {
	case n.isObject:
		text = append(text, '{')
		for _, member := range n.members {
			text = member.appendTo(appendMember(text, string(quote(member.name)), ""))
		}
		return append(text, '}')
	case n.isArray:
		text = append(text, '[')
		for place, item := range n.items {
			if place > 0 {
				text = append(text, ',')
			}
			text = item.appendTo(text)
		}
		return append(text, ']')
	case n.raw == nil:
		return append(text, "null"...)
	}
	return append(text, n.raw...)
}
