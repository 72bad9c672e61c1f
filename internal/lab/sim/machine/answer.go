package machine

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// An answer whose length the request leaves open is lognormal, seeded by the prompt.
const (
	medianTokens = 300
	lengthSigma  = 0.4
	// effortTokens is how long a request with a reasoning_effort thinks.
	effortTokens = 32
)

var (
	poolLetters = [larkspur.PoolCount]byte{larkspur.Large: 'L', larkspur.Small: 'S'}
	firstToken  = regexp.MustCompile(`^[LSAR]\d+\.([0-9a-f]{4})`)
)

// answer is everything that a request will be told, decided before it starts.
type answer struct {
	id        string
	requestID uint64
	// promptTokens includes prefixTokens, the answer so far in a continuation.
	promptTokens, prefixTokens int
	blocks                     []uint64
	blockTokens                int
	// promptHash names the whole prompt. received is set once a prefill worker's context has been fetched for it.
	promptHash uint64
	received   bool
	// onlyFetches is set for a call of one token that brings a context into the cache. The record leaves it out.
	onlyFetches bool
	// untemplated is set if the prompt is a completion's text, with no chat template around it.
	untemplated bool

	// choices holds each choice's tag.
	choices []string
	// Each choice is its reasoning, then its content, then all its calls, which take turns.
	reasoning, content part
	calls              []part
	// tokens is how many of those a choice gets before it is finished or cut short.
	tokens       int
	finishReason string
	// shortTokens, unless 0, is where every choice but the last stops.
	shortTokens int
	// A choice sends nothing for its first hidden tokens, nor for its last withheld until it has them all.
	hidden, withheld int
}

func (a *answer) tokensOf(choice int) int {
	if a.shortTokens > 0 && choice < len(a.choices)-1 {
		return min(a.shortTokens, a.tokens)
	}
	return a.tokens
}

// released is how many of the tokens that a choice has made the parser lets through.
func (a *answer) released(choice, made int) int {
	switch {
	case made >= a.tokensOf(choice):
		return a.tokensOf(choice)
	case min(made, a.tokens-a.withheld) <= a.hidden:
		return 0
	}
	return min(made, a.tokens-a.withheld)
}

// part is a series of tokens numbered from first, with head before them and tail after.
type part struct {
	first, tokens int
	letter        byte
	head, tail    string
	// bare parts are head and tail alone: JSON without a string to hold tokens.
	bare     bool
	function string
}

func (i *instance) compose(r *chatRequest) (*answer, error) {
	prompt, given := r.split()
	seed, blocks := hashPrompt(prompt, i.config.PrefixCache)
	// A real tokenizer, too, reads its own output back as about the tokens that it made.
	thought := len(strings.Fields(given.Reasoning))
	said := len(strings.Fields(string(given.Text)))
	promptTokens := cmp.Or(min(r.PromptTokens, math.MaxInt32), countTokens(prompt))
	a := &answer{
		id: fmt.Sprintf("chatcmpl-%016x", rand.Uint64()), requestID: r.RequestID,
		blocks: blocks, blockTokens: max(1, (blockTokens*promptTokens+countTokens(prompt)/2)/countTokens(prompt)),
		choices: tags(r, prompt, cmp.Or(string(given.Text), given.Reasoning)), finishReason: "stop", shortTokens: r.ShortChoiceTokens,
		promptTokens: promptTokens + thought + said, prefixTokens: thought + said, untemplated: r.completes && bytes.HasPrefix(r.Prompt, []byte(`"`)),
	}
	a.promptHash = seed + uint64(a.promptTokens)
	if r.CacheSalt != "" {
		salt := xxhash.Sum64String(r.CacheSalt)
		for n := range blocks {
			blocks[n] ^= salt
		}
	}
	if strings.HasSuffix(string(given.Text), "\n") { // the template trims nothing
		a.promptTokens++
	}
	context := min(i.physics.ContextTokens, i.physics.KVTokens)
	limit := context - a.promptTokens
	if r.MaxTokens != nil {
		limit = *r.MaxTokens
	}
	if limit < 1 || limit > context-a.promptTokens {
		return nil, fmt.Errorf("this model's maximum context length is %d tokens, but the request has %d in its messages and asks for %d more",
			context, a.promptTokens, max(limit, 1))
	}
	if r.MinTokens > limit {
		return nil, fmt.Errorf("min_tokens must be less than or equal to max_tokens=%d, got %d", limit, r.MinTokens)
	}
	if i.worker { // its engine makes no more
		limit = 1
	}
	length := min(wantedTokens(r, seed), context)
	if r.IgnoreEOS {
		length = said + limit
	}
	if given.Text == "" {
		a.reasoning = part{letter: 'R', first: thought, tokens: max(min(reasoningTokens(r), context)-thought, 0)}
	}
	letter := poolLetters[i.id.Pool]
	if r.adapter != "" {
		letter = 'A'
	}
	if err := a.shape(r, part{letter: letter, first: said, tokens: max(length-said, 0)}); err != nil {
		return nil, err
	}
	if i.config.DropsReasoning && given.Text != "" && reasoningTokens(r) > 0 && string(r.Template.Thinking) != "false" {
		// The prompt has no end of thinking, so the parser takes all that follows for reasoning. vLLM's for Qwen3 does, unless switched off.
		a.reasoning = part{letter: a.content.letter, first: said, tokens: max(length-said, 0)}
		a.content = part{}
		a.calls = nil
		a.finishReason = "stop"
	}
	a.tokens = a.reasoning.tokens + a.content.tokens
	for _, call := range a.calls {
		a.tokens += call.tokens
	}
	if a.tokens > limit || r.IgnoreEOS {
		a.tokens, a.finishReason = limit, "length"
	}
	if r.ToolCallTokens > 0 {
		a.withheld = max(0, a.tokens-a.reasoning.tokens-a.content.tokens)
	}
	if r.IncludeReasoning != nil && !*r.IncludeReasoning {
		a.hidden = a.reasoning.tokens
	}
	return a, nil
}

func wantedTokens(r *chatRequest, seed uint64) int {
	if r.OutputTokens != nil {
		return max(*r.OutputTokens, r.MinTokens)
	}
	normal := rand.New(rand.NewPCG(seed, 0)).NormFloat64()
	return max(int(medianTokens*math.Exp(lengthSigma*normal)), r.MinTokens, 1)
}

func reasoningTokens(r *chatRequest) int {
	switch {
	case r.ReasoningTokens != nil:
		return *r.ReasoningTokens
	case r.ReasoningEffort != "" && r.ReasoningEffort != "none":
		return effortTokens
	}
	return 0
}

func tags(r *chatRequest, prompt []message, prefix string) []string {
	tags := make([]string, 1)
	if r.N != nil {
		tags = make([]string, *r.N)
	}
	sum := sha256.Sum256([]byte(lastUserText(prompt)))
	for n := range tags {
		tags[n] = hex.EncodeToString(sum[:2])
		if !r.Sampled {
			continue
		}
		if kept := firstToken.FindStringSubmatch(prefix); kept != nil {
			tags[n] = kept[1]
		} else {
			tags[n] = fmt.Sprintf("%04x", rand.N(1<<16))
		}
	}
	return tags
}

// shape makes the rest of the answer plain text, JSON, tool calls, or text and then calls.
// Like a real engine's grammar, JSON and calls alone start from the top even in a continuation.
func (a *answer) shape(r *chatRequest, rest part) (err error) {
	length := rest.first + rest.tokens
	a.content = rest
	tools, named, err := calledTools(r)
	switch {
	case err != nil:
	case len(tools) > 0:
		if !named {
			a.finishReason = "tool_calls"
		}
		first := 0
		if r.ToolCallTokens > 0 {
			first = max(length-r.ToolCallTokens, 0)
		}
		a.content.tokens = max(first-rest.first, 0)
		a.calls = make([]part, cmp.Or(r.ToolCalls, 1))
		for n := 0; n < len(a.calls) && err == nil; n++ {
			call, function := &a.calls[n], tools[n%len(tools)].Function
			*call, err = jsonPart(function.Parameters, (length-first)/len(a.calls))
			call.function, call.first, call.letter = function.Name, first, rest.letter
		}
	case r.ResponseFormat.Type == "json_schema", r.ResponseFormat.Type == "json_object":
		a.content, err = jsonPart(r.ResponseFormat.JSONSchema.Schema, length)
		a.content.letter = rest.letter
	}
	return err
}

// calledTools lists the tools to call. Left to itself, the model calls one unless it has just heard from one.
func calledTools(r *chatRequest) (tools []tool, named bool, err error) {
	choice := gjson.ParseBytes(r.ToolChoice)
	if choice.IsObject() {
		name := choice.Get("function.name").String()
		for _, t := range r.Tools {
			if t.Function.Name == name {
				return []tool{t}, true, nil
			}
		}
		return nil, false, fmt.Errorf("tool_choice names %q, which is not among the tools", name)
	}
	prompt, given := r.split()
	answering := given.Text != "" || (len(prompt) > 0 && prompt[len(prompt)-1].Role == "tool")
	if choice.Str == "none" || (answering && choice.Str != "required" && r.ToolCallTokens == 0) {
		return nil, false, nil
	}
	return r.Tools, false, nil
}
