package chat

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// PromptTokensField is on the first chunks of a stream that asks for usage. It is the
// prompt's length by the engine's count, or by Ebbgate's estimate until the engine gives one.
const PromptTokensField = "ebbgate_prompt_tokens"

// tally counts an answer's tokens.
type tally struct {
	// Earlier calls produced at least tokensBefore, and at most unsureBefore more.
	tokensBefore, unsureBefore int
	tokensHere                 int
	// firstHere are the first choice's. textTokens are those of them whose text has been let out: see steps.
	// The last of those steps made stepTokens, of which swallowedTokens are known to have come earlier, with no chunk.
	firstHere, textTokens, stepTokens, swallowedTokens int
	// madeIDs covers the output that this call was given and its firstHere tokens. textIDs covers that output and its textTokens.
	madeIDs, textIDs idSums
	// reasoningHere is the engine's count if it gives one, and otherwise the tokens of the chunks that held reasoning.
	reasoningHere int
	// reasoningBefore is the part of tokensBefore that was reasoning, and othersReasoning that of reasoningHere which is not the first choice's.
	reasoningBefore, othersReasoning int

	toldPrompt   int // the last value of PromptTokensField
	enginePrompt int // as this run's engine counts it, so with the text that it continues
	// usageDetails and timings are the engine's last words on the run.
	usageDetails, timings string
	closedTokens          int
	// byChoice counts each choice's tokens, where one running count does not cover them all.
	byChoice []int
	// replyTokens is the same for a reply, and has 0 for a choice whose ids it does not list.
	replyTokens []int
	// closing is what came beside the usage, such as vLLM's system_fingerprint, each member after a comma.
	closing []byte
}

// Tokens is the length of the answer so far, over all its runs and choices.
func (a *Answer) Tokens() int { return a.tokensBefore + a.tokensHere }

// PromptTokens is the length of the client's prompt, as the client is told it: the first engine's count if there is one.
// That may have come back in an event id, which a client can edit, so it is for nothing else.
func (a *Answer) PromptTokens() int {
	return cmp.Or(a.origin.PromptTokens, a.EnginePromptTokens(), a.request.PromptTokens)
}

// EnginePromptTokens is this engine's own count of the client's prompt, or 0 while it has given none.
// vLLM gives it with the first token, and llama.cpp at the end.
func (a *Answer) EnginePromptTokens() int { return max(0, a.enginePrompt-a.tokensBefore) }

// EngineInputTokens is the same count with the text that the engine was given to continue.
func (a *Answer) EngineInputTokens() int { return a.enginePrompt }

// CachedTokens is how much of this run's prompt the engine found in its cache. Most engines say so only at the end, and some never.
func (a *Answer) CachedTokens() (tokens int, known bool) {
	cached := gjson.Get(a.usageDetails, "prompt_tokens_details.cached_tokens")
	if a.handover != nil {
		return a.handover.cachedTokens(cached)
	}
	if !given(cached) {
		cached = gjson.Get(a.timings, "cache_n")
	}
	return tokenCount(cached), given(cached)
}

// ChoicesBegun reports whether one call is making all of several choices, and each has had a token.
func (a *Answer) ChoicesBegun() bool {
	return len(a.byChoice) > 1 && len(a.byChoice) == a.request.Choices && !slices.Contains(a.byChoice, 0)
}

func (a *Answer) firstChoiceTokens() int { return a.tokensBefore + a.textTokens }

// countSent gives the client's position the count of the output in a chunk. If the chunk counts several tokens, its last
// may be a tag that a parser has swallowed, or on vLLM the start of a character. Another engine would write those again, so only bounds are known.
func (a *Answer) countSent(first *item) {
	least, unsure := a.firstChoiceTokens(), 0
	if mayHideTag := first.content == "" || a.request.Tools && a.kind != callIDs || a.finished[0] && !first.cutOff; mayHideTag {
		unsure = max(a.stepTokens-1, 0)
	} else if a.settings.Tokenizer.Proved {
		unsure = min(max(a.stepTokens-a.swallowedTokens, 1), utf8.UTFMax) - 1
	}
	a.at.Tokens, a.at.UnsureTokens, a.at.ids = least-unsure, a.unsureBefore+unsure, a.textIDs
}

// settleEarlier takes this engine's count of the output that it was given, if that lies within the earlier bounds.
// One that does not is of other tokens than the model chose, or has some of a template's.
func (a *Answer) settleEarlier() {
	if a.unsureBefore == 0 || a.enginePrompt == 0 || a.expected != "" {
		return
	}
	hasReasoning := a.knowsReasoning() && (a.kind != callText || a.settings.Seam.Reasoning)
	more := a.enginePrompt - a.origin.PromptTokens - a.tokensBefore
	if (hasReasoning || !a.at.thought()) && a.origin.PromptTokens > 0 && more >= 0 && more <= a.unsureBefore {
		a.tokensBefore, a.at.Tokens, a.at.UnsureTokens = a.tokensBefore+more, a.at.Tokens+more, max(a.at.UnsureTokens-a.unsureBefore, 0)
		a.unsureBefore = 0
	}
}

// count takes a chunk's tokens into the tally and returns how many the engine has made for it.
func (a *Answer) count(c *chunk) int {
	before, firstBefore := a.tokensHere, a.firstHere
	prompt, completion, counted := c.promptTokens, c.completionTokens, c.counted
	if a.request.prompts > 1 {
		prompt = a.countPrompts(c, prompt)
	}
	if prompt > 0 {
		a.enginePrompt = prompt
		corrects := len(c.items) == 0 && !a.from.Started() // the closing count is the engine's last word
		if (a.origin.PromptTokens == 0 || corrects && a.request.Choices == 1) && !a.continues() && a.request.prompts == 1 {
			a.origin.PromptTokens, a.encodedOrigin = prompt, nil
		}
	}
	closes := len(c.items) == 0 || slices.ContainsFunc(c.items, func(i item) bool { return i.finishes })
	switch {
	case counted && a.choices == 1:
		a.tokensHere = completion
	case counted && a.replied: // llama.cpp counts only the first choice
		a.tokensHere = max(completion, c.scoredTokens())
	case counted && len(c.items) == 0:
		// vLLM closes with one total for all choices, llama.cpp with one for each.
		a.closedTokens += completion
		a.tokensHere = max(a.tokensHere, a.closedTokens)
	default:
		a.countChoices(c)
	}
	if first := c.first(); first != nil && counted {
		a.firstHere = completion
	} else if first != nil && first.produced() {
		a.firstHere++
	}
	a.textTokens, a.stepTokens = a.firstHere, a.firstHere-firstBefore
	if counted && closes {
		a.usageDetails = strings.Clone(c.usage.Raw)
		a.timings = strings.Clone(c.timings.Raw)
	}
	if len(c.items) == 0 {
		a.closing = slices.Clone(c.extra)
	}
	a.countReasoning(c, max(0, a.tokensHere-before))
	return max(0, a.tokensHere-before)
}

// countChoices adds a chunk's tokens to its choices. A running count is one choice's own.
func (a *Answer) countChoices(c *chunk) {
	if a.byChoice == nil {
		a.byChoice = make([]int, a.choices)
	}
	for _, item := range c.items {
		more := c.tokensOf(&item, a.byChoice[item.index])
		a.byChoice[item.index] += more
		a.tokensHere += more
	}
}

// countReasoning takes a chunk of so many tokens into the count of reasoning.
func (a *Answer) countReasoning(c *chunk, tokens int) {
	if at := slices.IndexFunc(c.items, func(i item) bool { return i.reasoning != "" }); at >= 0 {
		// No engine says where the reasoning ends in a chunk that also has text, so its tokens are shared out by their bytes.
		thought, all := len(c.items[at].reasoning), len(c.items[at].reasoning)+len(c.items[at].content)
		tokens = min(max((tokens*thought+all/2)/all, 1), tokens)
		a.reasoningHere += tokens
		if first := c.first(); first == nil || first.reasoning == "" {
			a.othersReasoning += tokens
		}
	}
	// The engine's own count also has the tags around the reasoning. It stops changing once text has come.
	if a.reasoningHere == 0 && a.kind != callReasoning || len(a.text) > 0 || a.choices > 1 {
		return
	}
	if counted := ReasoningTokens(c.usage); counted > 0 {
		a.reasoningHere = counted
	}
}

// ReasoningTokens reads a usage's count of reasoning, by vLLM's name or SGLang's. It is 0 if there is none.
func ReasoningTokens(usage gjson.Result) int {
	return max(tokenCount(usage.Get("completion_tokens_details.reasoning_tokens")), tokenCount(usage.Get("reasoning_tokens")))
}

// reasoningTokens is how many of the answer's Tokens are reasoning, over all its runs.
func (a *Answer) reasoningTokens() int {
	if a.kind == callText || a.kind == callParsed { // what this run labels as reasoning is text, or is dropped
		return a.reasoningBefore
	}
	return a.reasoningBefore + a.reasoningHere
}

// firstChoiceReasoning is the part of that which another run would keep.
func (a *Answer) firstChoiceReasoning() int { return a.reasoningTokens() - a.othersReasoning }

// countPrompts returns the count of several prompts so far. A choice's chunk counts only its own prompt.
func (a *Answer) countPrompts(c *chunk, prompt int) int {
	switch {
	case len(c.items) == 0 || a.replied:
		return prompt
	case c.items[0].finishes && c.items[0].index%(a.request.Choices/a.request.prompts) == 0:
		return a.enginePrompt + prompt
	}
	return a.enginePrompt
}

// appendCounts returns a streamed chunk's extra members, with the counts that its client asked for.
func (a *Answer) appendCounts(c *chunk) []byte {
	extra := slices.Clip(c.extra) // the next chunk may use it again
	opening := len(a.text)+len(a.reasoning)+len(a.tail) == 0
	if opening && a.request.IncludeUsage && a.toldPrompt != a.PromptTokens() {
		a.toldPrompt = a.PromptTokens()
		extra = a.appendPromptTokens(extra)
	}
	return a.appendRunningUsage(extra, a.Tokens())
}

// replayedCounts returns the same counts for a replayed chunk, which takes its client from some point to so many tokens.
func (a *Answer) replayedCounts(from Position, tokens int) (extra []byte) {
	if a.request.IncludeUsage && from.TextBytes+from.ReasoningBytes == 0 {
		extra = a.appendPromptTokens(extra)
	}
	return a.appendRunningUsage(extra, tokens)
}

func (a *Answer) appendPromptTokens(extra []byte) []byte {
	return strconv.AppendInt(append(extra, `,"`+PromptTokensField+`":`...), int64(a.PromptTokens()), 10)
}

func (a *Answer) appendRunningUsage(extra []byte, tokens int) []byte {
	if !a.request.runningUsage {
		return extra
	}
	return append(a.appendTotals(append(extra, `,"usage":{`...), tokens), '}')
}

func (a *Answer) appendTotals(usage []byte, tokens int) []byte {
	usage = appendMember(usage, `"prompt_tokens"`, strconv.Itoa(a.PromptTokens()))
	usage = appendMember(usage, `"completion_tokens"`, strconv.Itoa(tokens))
	return appendMember(usage, `"total_tokens"`, strconv.Itoa(a.PromptTokens()+tokens))
}

// appendUsage appends the usage member of the whole answer, after a comma. Its details are the last
// engine's, corrected for the earlier runs that the engine took for part of its prompt.
func (a *Answer) appendUsage(extra []byte) []byte {
	details := gjson.Parse(a.usageDetails)
	usage := appendMembers(a.appendTotals([]byte("{"), a.Tokens()), details, func(name string) bool {
		return name != "prompt_tokens" && name != "completion_tokens" && name != "total_tokens"
	})
	usage = append(usage, '}')
	set := func(path string, tokens int) { usage, _ = sjson.SetBytes(usage, path, tokens) } // the paths are well formed

	cached, known := a.CachedTokens()
	cached = min(cached, a.PromptTokens())
	if known {
		set("prompt_tokens_details.cached_tokens", cached)
	}
	const created = "prompt_tokens_details.created_cache_tokens"
	if tokenCount(details.Get(created)) > a.PromptTokens()-cached {
		set(created, a.PromptTokens()-cached)
	}
	reasoning := a.reasoningTokens()
	if a.tokensBefore == 0 {
		reasoning = cmp.Or(ReasoningTokens(details), reasoning)
	}
	if reasoning > 0 || ReasoningTokens(details) > 0 {
		set("completion_tokens_details.reasoning_tokens", reasoning)
	}
	if given(details.Get("reasoning_tokens")) {
		set("reasoning_tokens", reasoning)
	}
	extra = append(append(extra, `,"usage":`...), usage...)
	if a.timings != "" && a.tokensBefore == 0 { // they describe one run
		extra = appendMember(extra, `"timings"`, a.timings)
	}
	return extra
}

// scoredTokens counts the tokens of all choices that have logprobs.
func (c *chunk) scoredTokens() (tokens int) {
	for _, count := range gjson.Get(c.choices, "#.logprobs.content.#").ForEach {
		tokens += int(count.Int())
	}
	return tokens
}

// tokensOf is what a chunk adds to a choice that had so many tokens. A running count also has those that made no chunk.
func (c *chunk) tokensOf(choice *item, before int) int {
	switch {
	case c.counted && len(c.items) == 1:
		return max(c.completionTokens-before, 0)
	case choice.produced():
		return 1
	}
	return 0
}
