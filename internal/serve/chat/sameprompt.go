package chat

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/sjson"
)

// A decoder uses whatever context it fetches, and exits if its own prompt is the longer. So before a fetch,
// both engines' tokenizers are given the same body, and must make the same ids of it.

// TokenizeBody asks vLLM's /tokenize for the ids of a PrefillBody's prompt. It is nil for a prompt of ids.
func TokenizeBody(body []byte) []byte {
	own := []string{
		"model", "prompt", "messages", "tools", "chat_template_kwargs", "mm_processor_kwargs",
		"add_generation_prompt", "continue_final_message", "add_special_tokens",
	}
	root := view(body)
	if root.Get("prompt").IsArray() {
		return nil
	}
	asked := append(appendMembers(openObject(len(body)), root, func(name string) bool { return slices.Contains(own, name) }), '}')
	for _, name := range []string{"documents", "reasoning_effort"} { // which it takes only as the template's arguments
		if value := root.Get(name); given(value) {
			asked, _ = sjson.SetRawBytes(asked, "chat_template_kwargs."+name, []byte(value.Raw)) // the path is well formed
		}
	}
	return asked
}

// PromptDigest hashes the ids in the reply to a TokenizeBody. It is 0 if there are none.
func PromptDigest(reply []byte) uint64 {
	ids := view(reply).Get("tokens")
	if checkJSON(reply) != nil || !ids.IsArray() {
		return 0
	}
	hash := xxhash.New()
	hashUnspaced(hash, ids.Raw)
	return hash.Sum64()
}
