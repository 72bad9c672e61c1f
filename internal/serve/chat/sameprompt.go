package chat

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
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

// PromptIDs stands for a prompt's ids. It is zero if an engine gave none.
type PromptIDs struct {
	Digest uint64
	Count  int
}

// TokenizedIDs reads the reply to a TokenizeBody.
func TokenizedIDs(reply []byte) PromptIDs {
	if checkJSON(reply) != nil {
		return PromptIDs{}
	}
	return promptIDsOf(view(reply).Get("tokens"))
}

// GivenIDs reads a body whose prompt is of ids.
func GivenIDs(body []byte) PromptIDs {
	if prompt := view(body).Get("prompt"); prompt.Get("0").Type == gjson.Number {
		return promptIDsOf(prompt)
	}
	return PromptIDs{}
}

func promptIDsOf(ids gjson.Result) PromptIDs {
	if !ids.IsArray() {
		return PromptIDs{}
	}
	hash := xxhash.New()
	hashUnspaced(hash, ids.Raw)
	return PromptIDs{hash.Sum64(), int(ids.Get("#").Int())}
}

// AskingForIDs returns a PromptOnly body whose reply has its prompt's ids, which serve where a proxy hides /tokenize.
func AskingForIDs(body []byte) []byte {
	return slices.Concat(bytes.TrimSuffix(body, []byte("}")), []byte(`,"return_token_ids":true}`))
}

// readDigest reads such a reply, from either endpoint.
func readDigest(reply gjson.Result) uint64 {
	return cmp.Or(promptIDsOf(reply.Get("prompt_token_ids")).Digest, promptIDsOf(reply.Get("choices.0.prompt_token_ids")).Digest)
}

// ForcesCall reports whether an EngineBody has a tool_choice that a worker cannot be given.
func ForcesCall(body []byte) bool {
	choice := view(body).Get("tool_choice")
	return given(choice) && choice.Str != "none" && choice.Str != "auto"
}

// ChoiceTestBodies are streams of one token that differ only in whether and how they force a call.
func ChoiceTestBodies(model string) (bodies [][]byte) {
	const rest = `"messages":[{"role":"user","content":"x"}],"max_tokens":1,"stream":true,` +
		`"stream_options":{"include_usage":true,"continuous_usage_stats":true},"tools":[` +
		`{"type":"function","function":{"name":"f","parameters":{"type":"object","properties":{}}}},` +
		`{"type":"function","function":{"name":"g","parameters":{"type":"object","properties":{}}}}]`
	for _, choice := range []string{``, `"tool_choice":"required",`, `"tool_choice":{"type":"function","function":{"name":"f"}},`} {
		bodies = append(bodies, []byte(`{"model":`+string(quote(model))+`,`+choice+rest+`}`))
	}
	return bodies
}

// PromptTokensIn returns an event's count of its prompt, or 0.
func PromptTokensIn(event []byte) int { return tokenCount(view(event).Get("usage.prompt_tokens")) }
