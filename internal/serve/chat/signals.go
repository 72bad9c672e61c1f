package chat

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// Effort is how hard a request asks its model to think.
type Effort uint8

// The efforts. With EffortUnset the model's template decides, and some models always think.
const (
	EffortUnset Effort = iota
	EffortNone
	EffortMinimal
	EffortLow
	EffortMedium
	EffortHigh
	EffortMax
	EffortOn // switched on, with no level
)

var effortByName = map[string]Effort{
	"none": EffortNone, "minimal": EffortMinimal, "low": EffortLow, "medium": EffortMedium,
	"high": EffortHigh, "xhigh": EffortMax, "max": EffortMax,
}

// constraintFields bind the output to a grammar.
var constraintFields = []string{
	"structured_outputs", "guided_json", "guided_regex", "guided_choice", "guided_grammar", "structural_tag",
	"grammar", "json_schema", "regex", "ebnf",
}

// String is the level's name, "on", or "" if it is unset.
func (e Effort) String() string {
	return [...]string{"", "none", "minimal", "low", "medium", "high", "max", "on"}[e]
}

// EffortNamed reads a level of reasoning_effort.
func EffortNamed(name string) Effort { return effortByName[name] }

// Signals are what a request tells of its size and of its answer's length. They hold none of its text.
type Signals struct {
	// PromptBytes counts the text of messages, tool calls and tool definitions.
	PromptBytes int
	// MediaTokens is the allowance for images, sounds and files, which PromptBytes leaves out.
	MediaTokens int
	// SystemHash identifies the system and developer messages that open the prompt. It is 0 if there are none.
	SystemHash uint64
	// UserHash identifies the end user, and CacheKeyHash the prompt_cache_key. Each is 0 if there is none.
	UserHash, CacheKeyHash uint64
	// LastAnswerBytes is the size of the conversation's last assistant turn, or 0.
	LastAnswerBytes int
	Effort          Effort
	// ThinkingTokens is the budget for reasoning, or 0. It does not bound the text that follows.
	ThinkingTokens int
	// Tools is whether the model may call a tool.
	Tools bool
	// Constrained is whether a schema, a grammar or a required tool binds the output.
	Constrained bool
	MinTokens   int
	// IgnoreEOS makes the answer run to its cap.
	IgnoreEOS bool
}

func readSignals(top Fields, read prompt) Signals {
	template := top["chat_template_kwargs"]
	return Signals{
		PromptBytes: read.bytes, MediaTokens: read.mediaParts * MediaPartTokens,
		SystemHash: read.system, LastAnswerBytes: read.lastAnswerBytes,
		UserHash: nameHash(cmp.Or(top["user"].Str, top["safety_identifier"].Str)), CacheKeyHash: nameHash(top["prompt_cache_key"].Str),
		Effort: top.effort(),
		ThinkingTokens: cmp.Or(tokenCount(top["thinking_token_budget"]), tokenCount(top["thinking_budget_tokens"]),
			tokenCount(top["custom_params"].Get("thinking_budget")), tokenCount(template.Get("thinking_budget"))),
		Tools:       filled(top["tools"]) && top["tool_choice"].Str != "none",
		Constrained: top.constrained(),
		MinTokens:   tokenCount(top["min_tokens"]),
		IgnoreEOS:   top["ignore_eos"].Bool(),
	}
}

func nameHash(name string) uint64 {
	if name == "" {
		return 0
	}
	return xxhash.Sum64String(name)
}

// HeaderExpectedTokens is a caller's hint of how many tokens the answer will have.
const HeaderExpectedTokens = "Ebbgate-Expected-Tokens" //nolint:gosec // the name of a header, not a credential

// ExpectedTokens reads that hint. It is 0 if there is none.
func ExpectedTokens(header http.Header) (int, *Error) {
	text := header.Get(HeaderExpectedTokens)
	if text == "" {
		return 0, nil
	}
	tokens, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, Invalid("", HeaderExpectedTokens+" must be a whole number of tokens, from 0 to 2147483647")
	}
	return int(tokens), nil
}

// tokenCount reads a count that the engine will check, as 0 if it is none.
func tokenCount(value gjson.Result) int { return int(min(max(value.Num, 0), math.MaxInt32)) }

// effort reads the reasoning switches. As in the engines, a switch in the template's arguments overrides a level.
func (f Fields) effort() Effort {
	template := f["chat_template_kwargs"]
	level := effortByName[cmp.Or(f["reasoning_effort"].Str, f["reasoning"].Get("effort").Str, template.Get("reasoning_effort").Str)]
	for _, on := range []gjson.Result{template.Get("enable_thinking"), template.Get("thinking"), f["reasoning"].Get("enabled")} {
		switch {
		case on.Type == gjson.False:
			return EffortNone
		case on.Type == gjson.True && level <= EffortNone:
			return EffortOn
		}
	}
	return level
}

// constrained is false for an answer that may turn into a tool call, and true for one that must be one.
func (f Fields) constrained() bool {
	if format := f["response_format"]; given(format) && format.Get("type").Str != "text" {
		return true
	}
	choice := f["tool_choice"]
	binds := func(name string) bool { return filled(f[name]) || f[name].IsObject() } // the empty schema asks for any JSON
	return slices.ContainsFunc(constraintFields, binds) || given(choice) && choice.Str != "auto" && choice.Str != "none"
}
