package upstream

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A cache that ignores salts still matches a prompt only from its start. So a prompt that begins with a line which only its sender
// can have is safe in every tier, and in a store that several engines share. The price is that the model reads that line too.

// WithMark returns a chat request whose prompt begins with the mark of its sender and its own salts.
// Templates differ in what they put first, so the mark opens the first tool's description, the first message and the user's first.
func WithMark(body []byte, sender chat.Namespace) []byte {
	request := gjson.ParseBytes(body)
	sum := sha256.Sum256([]byte("mark\x00" + string(sender) + "\x00" + request.Get("[cache_salt,extra_key]").Raw))
	mark := fmt.Sprintf("[cache %x]\n", sum[:8])
	messages := request.Get("messages").Array()
	usersFirst := slices.IndexFunc(messages, func(message gjson.Result) bool { return message.Get("role").Str == "user" })
	for _, at := range slices.Compact([]int{0, max(usersFirst, 0)}) {
		body = markText(body, "messages."+strconv.Itoa(at)+".content", mark)
	}
	if request.Get("tools.0.function").IsObject() {
		body = markText(body, "tools.0.function.description", mark)
	}
	return body
}

// markLosingFields cut off a prompt's start, replace the prompt, or put a client's text before its messages.
var markLosingFields = []string{"truncate_prompt_tokens", "input_ids", "prompt_embeds", "documents"}

// CheckMarkable rejects a chat request that would be cached without its mark, where any other sender could match it.
func CheckMarkable(request *chat.Request) *chat.Error {
	for _, name := range markLosingFields {
		if request.AsksFor(name) {
			return chat.Invalid(name, "%s would share cached prompts with other API keys on this model's engine: leave it out", name)
		}
	}
	return nil
}

// markText puts the mark before a text, which may be missing, or before a list of parts.
func markText(body []byte, path, mark string) []byte {
	text := gjson.GetBytes(body, path)
	if text.Get("0").IsObject() && text.IsArray() {
		body, _ = sjson.SetRawBytes(body, path, fmt.Appendf(nil, `[{"type":"text","text":%q},%s`, mark, text.Raw[1:])) // the path is well formed
		return body
	}
	body, _ = sjson.SetBytes(body, path, mark+text.Str)
	return body
}
