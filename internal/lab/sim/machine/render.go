package machine

import (
	"encoding/json"
	"fmt"
	"sort"
	"strconv"
	"time"

	"github.com/tidwall/gjson"
)

// renderer writes an answer in vLLM's format. It appends bytes and marshals
// nothing: a full site makes over a million tokens a second.
type renderer struct {
	*answer
	// envelope is the fields that every chunk repeats.
	envelope string
	out      []byte
	// sent counts, by choice, the tokens written.
	sent            []int
	continuousUsage bool
	reportsCache    bool
	completes       bool
	cachedTokens    int
	transfer        *transferParams
}

func newRenderer(a *answer, model string, r *chatRequest, reportsCache bool) *renderer {
	object := "chat.completion"
	if r.completes {
		object = "text_completion"
	} else if r.Stream {
		object += ".chunk"
	}
	return &renderer{
		answer: a, sent: make([]int, len(a.choices)), reportsCache: reportsCache, completes: r.completes,
		envelope: fmt.Sprintf(`{"id":%q,"object":%q,"created":%d,"model":%s,"choices":[`,
			a.id, object, time.Now().Unix(), gjson.AppendJSONString(nil, model)),
		continuousUsage: r.StreamOptions.IncludeUsage && r.StreamOptions.ContinuousUsage,
	}
}

func (r *renderer) add(text string) { r.out = append(r.out, text...) }
func (r *renderer) addInt(n int)    { r.out = strconv.AppendInt(r.out, int64(n), 10) }

// addEscaped adds text inside a JSON string.
func (r *renderer) addEscaped(text string) {
	if text != "" {
		quoted := gjson.AppendJSONString(nil, text)
		r.out = append(r.out, quoted[1:len(quoted)-1]...)
	}
}

// addTokens adds a part's tokens [from, to) as a JSON string.
func (r *renderer) addTokens(choice int, p *part, from, to int) {
	r.add(`"`)
	if from == 0 && to > 0 {
		r.addEscaped(p.head)
	}
	for k := from; k < to && !p.bare; k++ {
		r.out = append(r.out, p.letter)
		r.addInt(p.first + k)
		r.add(".")
		r.add(r.choices[choice])
		r.add(" ")
	}
	if from < to && to == p.tokens {
		r.addEscaped(p.tail)
	}
	r.add(`"`)
}

// callTokens is how many tokens a call has got when the calls have got total between them.
func (r *renderer) callTokens(call, total int) int {
	// Calls take turns, and drop out when they are done.
	turns := func(round, upTo int) (sum int) {
		for n := range r.calls {
			sum += min(r.calls[n].tokens, round)
			if n < upTo && r.calls[n].tokens > round {
				sum++
			}
		}
		return sum
	}
	return sort.Search(r.calls[call].tokens, func(round int) bool { return turns(round, call) >= total })
}

// addCalls adds what the calls gain between two totals.
func (r *renderer) addCalls(choice, from, to int, streamed bool) {
	r.add(`"tool_calls":[`)
	comma := ""
	for n := range r.calls {
		first, last := r.callTokens(n, from), r.callTokens(n, to)
		if first == last {
			continue
		}
		r.add(comma + "{")
		comma = ","
		if streamed {
			r.out = fmt.Appendf(r.out, `"index":%d,`, n)
		}
		if first == 0 {
			r.out = fmt.Appendf(r.out, `"id":"%s-tool-%d-%d","type":"function","function":{"name":%s,`,
				r.id, choice, n, gjson.AppendJSONString(nil, r.calls[n].function))
		} else {
			r.add(`"function":{`)
		}
		r.add(`"arguments":`)
		r.addTokens(choice, &r.calls[n], first, last)
		r.add("}}")
	}
	r.add("]")
}

// addFields adds the members of a delta or message that hold a choice's tokens up to to.
func (r *renderer) addFields(choice, to int, streamed bool) {
	from := max(r.sent[choice], r.hidden)
	thinking := r.reasoning.tokens
	speaking := r.content.tokens
	r.sent[choice] = to
	if r.completes {
		r.add(`,"text":`)
		r.addTokens(choice, &r.content, from, to)
		return
	}
	comma := ""
	if from < min(to, thinking) {
		r.add(`"reasoning":`)
		r.addTokens(choice, &r.reasoning, from, min(to, thinking))
		comma = ","
	}
	from, to = max(from-thinking, 0), to-thinking
	switch {
	case from < min(to, speaking), r.tokens == 0:
		r.add(comma + `"content":`)
		r.addTokens(choice, &r.content, from, min(to, speaking))
		comma = ","
	case !streamed:
		r.add(comma + `"content":null`)
		comma = ","
	}
	if to > speaking && len(r.calls) > 0 {
		r.add(comma)
		r.addCalls(choice, max(from-speaking, 0), to-speaking, streamed)
	}
}

func (r *renderer) allTokens() (sum int) {
	for choice := range r.choices {
		sum += r.tokensOf(choice)
	}
	return sum
}

func (r *renderer) addUsage(completionTokens int, final bool) {
	r.add(`,"usage":{"prompt_tokens":`)
	r.addInt(r.promptTokens)
	r.add(`,"total_tokens":`)
	r.addInt(r.promptTokens + completionTokens)
	r.add(`,"completion_tokens":`)
	r.addInt(completionTokens)
	if final && r.reportsCache {
		r.out = fmt.Appendf(r.out, `,"prompt_tokens_details":{"cached_tokens":%d}`, r.cachedTokens)
	}
	r.add("}")
}

func (r *renderer) openChunk(choice int) {
	r.add("data: ")
	r.add(r.envelope)
	r.add(`{"index":`)
	r.addInt(choice)
	r.wrap(`,"delta":{`)
}

// wrap adds a part of the object around a choice's output, which a completion does not have.
func (r *renderer) wrap(text string) {
	if !r.completes {
		r.add(text)
	}
}

func (r *renderer) closeChoice(choice int, finished bool) {
	r.wrap("}")
	if !finished {
		r.add(`,"logprobs":null,"finish_reason":null}`)
		return
	}
	reason := r.finishReason
	if r.tokensOf(choice) < r.tokens {
		reason = "stop"
	}
	r.add(`,"logprobs":null,"finish_reason":"` + reason + `","stop_reason":null}`)
}

// closeChunk counts only its own choice's tokens, as vLLM's running totals do.
func (r *renderer) closeChunk(choice int, finished bool) {
	r.closeChoice(choice, finished)
	r.add("]")
	if r.continuousUsage {
		r.addUsage(r.sent[choice], false)
	}
	r.add("}\n\n")
}

func (r *renderer) roleChunks() {
	if r.completes {
		return
	}
	for choice := range r.choices {
		r.openChunk(choice)
		r.add(`"role":"assistant","content":""`)
		r.closeChunk(choice, false)
	}
}

// tokenChunk adds one chunk with all of a choice's unsent tokens up to to.
func (r *renderer) tokenChunk(choice, to int) {
	r.openChunk(choice)
	r.addFields(choice, to, true)
	r.closeChunk(choice, to == r.tokensOf(choice))
}

func (r *renderer) endOfStream(withUsage bool) {
	if withUsage {
		r.add("data: " + r.envelope + "]")
		r.addUsage(r.allTokens(), true)
		r.add("}\n\n")
	}
	r.add("data: [DONE]\n\n")
}

func (r *renderer) whole() {
	r.add(r.envelope)
	for choice := range r.choices {
		if choice > 0 {
			r.add(",")
		}
		r.out = fmt.Appendf(r.out, `{"index":%d`, choice)
		r.wrap(`,"message":{"role":"assistant",`)
		r.addFields(choice, r.tokensOf(choice), false)
		r.closeChoice(choice, true)
	}
	r.add("]")
	r.addUsage(r.allTokens(), true)
	if r.transfer != nil {
		params, _ := json.Marshal(r.transfer) // these types always can be
		r.add(`,"kv_transfer_params":` + string(params))
	}
	r.add("}\n")
}
