package load

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

const (
	filler = "the tide goes out and comes in. "
	// nameBytes is the length of the text that makes a message unlike any other.
	nameBytes = 16

	toolName = "note"
	tools    = `[{"type":"function","function":{"name":"` + toolName +
		`","parameters":{"type":"object","properties":{"text":{"type":"string"}}}}}]`
)

// chatBody returns a request whose messages have the arrival's size, and the tag
// that its answer has unless sampled. No text in them needs escaping.
//
// Requests share only their system prompt and their session: each turn is the same opening, as
// much history as makes up its length, and a new question.
func chatBody(arrival traffic.Arrival, id uint64, sampled bool) (body []byte, tag [tagLength]byte) {
	size := arrival.PromptBytes
	// An engine is told the lengths that it would reach with no max_tokens.
	uncapped := arrival
	uncapped.MaxTokens = 0
	body = fmt.Appendf(make([]byte, 0, size+1024), `{"model":"%s","stream":true,"sim_prompt_tokens":%d,"sim_output_tokens":%d,"%s":%d,`,
		arrival.Class, arrival.PromptTokens, arrival.OutputTokens-uncapped.ReasoningTokens(), record.RequestIDField, id)
	if sampled {
		body = append(body, `"sim_sampled":true,`...)
	}
	if arrival.MaxTokens > 0 {
		body = fmt.Appendf(body, `"max_tokens":%d,`, arrival.MaxTokens)
	}
	if arrival.User != "" {
		body = fmt.Appendf(body, `"user":%s,`, gjson.AppendJSONString(nil, arrival.User))
	}
	if arrival.Effort != "" {
		body = fmt.Appendf(body, `"reasoning_effort":%s,"sim_reasoning_tokens":%d,`,
			gjson.AppendJSONString(nil, arrival.Effort), uncapped.ReasoningTokens())
	}
	if arrival.ToolCallTokens > 0 {
		body = fmt.Appendf(body, `"tools":%s,"sim_tool_call_tokens":%d,`, tools, arrival.ToolCallTokens)
	}
	body = append(body, `"messages":[`...)
	if arrival.SystemPrompt != "" {
		system := pad(name(xxhash.Sum64String(arrival.SystemPrompt)), max(arrival.SystemBytes(), nameBytes))
		body = fmt.Appendf(body, `{"role":"system","content":"%s"},`, system)
		size -= len(system)
	}
	if arrival.Session != "" && size > 2*nameBytes {
		opening := name(xxhash.Sum64String(arrival.Session))
		body = fmt.Appendf(body, `{"role":"user","content":"%s"},{"role":"assistant","content":"%s"},`, opening, pad("", size-2*nameBytes))
		size = nameBytes
	}
	question := pad(name(id), max(size, 1))
	body = fmt.Appendf(body, `{"role":"user","content":"%s"}]}`, question)

	sum := sha256.Sum256([]byte(question))
	hex.Encode(tag[:], sum[:tagLength/2])
	return body, tag
}

// name spreads a number over all its digits, so that even a prompt of one token seldom repeats.
func name(n uint64) string {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return fmt.Sprintf("%0*x", nameBytes, n*oddMultiplier)
}

func pad(text string, size int) string {
	return (text + strings.Repeat(filler, size/len(filler)+1))[:size]
}
