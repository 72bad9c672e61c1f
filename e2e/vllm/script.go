package vllm

import (
	"encoding/base64"
	"encoding/json"
)

// AnyDigit stands in a part given to Say for a digit that each run picks anew, as a GPU may write another token in another batch.
// A run that continues an answer keeps the digits that were written.
const AnyDigit = "\x00"

// Say returns the text of a message, or a completion's prompt, to which the model answers with these parts and then stops.
// Each part is tokenized alone, so Say("val", "ue") writes a word in tokens that the tokenizer would not choose.
// Markup such as <think> and <tool_call> is written as given, and the engine's parsers see it only in the output.
//
// The model continues from any start of the text, whether that comes as an assistant's message, after the prompt, or as token ids.
// If the reasoning was dropped from that start, it continues the answer. If the start is not the text's, it stops at once.
// Where the template opens a thinking block and the text has none, the model thinks "Well." first.
// The last script in a prompt counts. A script takes about one prompt token for each byte.
func Say(parts ...string) string {
	return script(map[string]any{"parts": append([]string{}, parts...)})
}

// Ramble is like Say, for so many words of one token each. Each depends on the engine's Weights and on every token id before it,
// so a continuation from a prompt that is wrong in one token goes another way. With no script the model rambles without end.
func Ramble(words int) string { return script(map[string]any{"words": words}) }

// script is read by python/dictation.py.
func script(members map[string]any) string {
	text, _ := json.Marshal(members) // strings and numbers cannot fail
	return "(script " + base64.StdEncoding.EncodeToString(text) + ")"
}
