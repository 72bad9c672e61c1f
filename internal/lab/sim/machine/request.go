package machine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

const (
	bytesPerToken = 4
	blockTokens   = 16 // vLLM's default
	maxChoices    = 128
)

// chatRequest is the part of a request that the simulator reads.
type chatRequest struct {
	Model         string    `json:"model"`
	Messages      []message `json:"messages"`
	Stream        bool      `json:"stream"`
	StreamOptions struct {
		IncludeUsage    bool `json:"include_usage"`
		ContinuousUsage bool `json:"continuous_usage_stats"`
	} `json:"stream_options"`
	N                   *int `json:"n"`
	MaxTokens           *int `json:"max_tokens"`
	MaxCompletionTokens *int `json:"max_completion_tokens"`
	MinTokens           int  `json:"min_tokens"`
	IgnoreEOS           bool `json:"ignore_eos"`

	ContinueFinalMessage bool  `json:"continue_final_message"`
	AddGenerationPrompt  *bool `json:"add_generation_prompt"`

	Tools          []tool          `json:"tools"`
	ToolChoice     json.RawMessage `json:"tool_choice"`
	ResponseFormat struct {
		Type       string `json:"type"`
		JSONSchema struct {
			Schema json.RawMessage `json:"schema"`
		} `json:"json_schema"`
	} `json:"response_format"`
	Template struct {
		Thinking json.RawMessage `json:"enable_thinking"`
	} `json:"chat_template_kwargs"`
	ReasoningEffort    string `json:"reasoning_effort"`
	IncludeReasoning   *bool  `json:"include_reasoning"`
	StreamInterval     int    `json:"stream_interval"`
	PromptLogprobs     int    `json:"prompt_logprobs"`
	ReturnTokenStrings bool   `json:"return_token_strs"`

	LoRAPath string `json:"lora_path"`
	// adapter is the one that the engine applies, if any.
	adapter string

	Prompt         json.RawMessage `json:"prompt"`
	Input          json.RawMessage `json:"input"`
	EncodingFormat string          `json:"encoding_format"`
	// inputs is whichever of those two the endpoint reads, and completes is set for /v1/completions.
	inputs    []string
	completes bool

	Transfer  transferParams `json:"kv_transfer_params"`
	CacheSalt string         `json:"cache_salt"`

	RequestID         uint64 `json:"sim_request_id"`
	OutputTokens      *int   `json:"sim_output_tokens"`
	PromptTokens      int    `json:"sim_prompt_tokens"`
	ReasoningTokens   *int   `json:"sim_reasoning_tokens"`
	ToolCallTokens    int    `json:"sim_tool_call_tokens"`
	ShortChoiceTokens int    `json:"sim_short_choice_tokens"`
	PrepareMs         int    `json:"sim_prepare_ms"`
	ErrorStatus       int    `json:"sim_error_status"`
	ErrorAfterTokens  int    `json:"sim_error_after_tokens"`
	ToolCalls         int    `json:"sim_tool_calls"`
	Sampled           bool   `json:"sim_sampled"`
	quirks
}

type tool struct {
	Function struct {
		Name       string          `json:"name"`
		Parameters json.RawMessage `json:"parameters"`
	} `json:"function"`
}

type message struct {
	Role      string `json:"role"`
	Text      text   `json:"content"`
	Reasoning string `json:"reasoning"`
	// OldReasoning is the field's earlier name, which vLLM still reads.
	OldReasoning string `json:"reasoning_content"`
}

// text is a message's content: a string, or the text parts of a list.
type text string

func (t *text) UnmarshalJSON(raw []byte) error {
	content := gjson.ParseBytes(raw)
	switch {
	case content.IsArray():
		var joined strings.Builder
		for _, part := range content.Array() {
			joined.WriteString(part.Get("text").String())
		}
		*t = text(joined.String())
	case content.Type == gjson.String || content.Type == gjson.Null:
		*t = text(content.Str)
	default:
		return errors.New("messages: content must be a string or a list of parts")
	}
	return nil
}

func parseRequest(path string, body []byte) (*chatRequest, error) {
	r := &chatRequest{}
	if err := json.Unmarshal(body, r); err != nil {
		return nil, fmt.Errorf("the body is not a chat request: %w", err)
	}
	if err := r.asChat(path); err != nil {
		return nil, err
	}
	if r.MaxCompletionTokens != nil {
		r.MaxTokens = r.MaxCompletionTokens
	}
	switch {
	case len(r.Messages) == 0:
		return nil, errors.New("messages must not be empty")
	case r.N != nil && (*r.N < 1 || *r.N > maxChoices):
		return nil, fmt.Errorf("n must be from 1 to %d", maxChoices)
	case r.MaxTokens != nil && *r.MaxTokens < 1:
		return nil, errors.New("max_tokens must be at least 1")
	case r.OutputTokens != nil && *r.OutputTokens < 0, r.ReasoningTokens != nil && *r.ReasoningTokens < 0,
		min(r.PromptTokens, r.ToolCallTokens, r.ShortChoiceTokens, r.PrepareMs, r.ErrorAfterTokens) < 0:
		return nil, errors.New("sim_ counts must not be negative")
	case r.ErrorStatus != 0 && !isErrorStatus(r.ErrorStatus), r.ErrorStatus == 0 && r.ErrorAfterTokens > 0:
		return nil, errors.New("sim_error_status must be from 400 to 599")
	case r.ToolCallTokens > 0 && len(r.Tools) == 0:
		return nil, errors.New("sim_tool_call_tokens needs tools")
	case r.Stream && r.PromptLogprobs != 0:
		return nil, errors.New("`prompt_logprobs` are not available when `stream=True`")
	case r.ToolCalls < 0 || r.ToolCalls > maxChoices:
		return nil, fmt.Errorf("sim_tool_calls must be from 0 to %d", maxChoices)
	case r.ContinueFinalMessage && (r.AddGenerationPrompt == nil || *r.AddGenerationPrompt):
		return nil, errors.New("continue_final_message needs add_generation_prompt to be false")
	}
	return r, r.checkQuirks()
}

func isErrorStatus(status int) bool { return status >= 400 && status <= 599 }

// split separates the conversation from the partial answer that a continuation ends with.
func (r *chatRequest) split() (prompt []message, given message) {
	last := len(r.Messages) - 1
	if !r.ContinueFinalMessage || r.Messages[last].Role != "assistant" {
		return r.Messages, message{}
	}
	given = r.Messages[last]
	given.Reasoning = cmp.Or(given.Reasoning, given.OldReasoning)
	return r.Messages[:last], given
}

func (r *chatRequest) dropReasoning() {
	for n := range r.Messages {
		r.Messages[n].Reasoning, r.Messages[n].OldReasoning = "", ""
	}
}

func countTokens(messages []message) int {
	size := 0
	for _, m := range messages {
		size += len(m.Text)
	}
	return max(1, (size+bytesPerToken-1)/bytesPerToken)
}

func lastUserText(messages []message) (last text) {
	for _, m := range messages {
		if m.Role == "user" {
			last = m.Text
		}
	}
	return last
}

// hashPrompt names the prompt, and if asked each of its whole blocks, by all the text up to its end.
func hashPrompt(messages []message, withBlocks bool) (whole uint64, blocks []uint64) {
	const blockBytes = blockTokens * bytesPerToken
	digest, size := xxhash.New(), 0
	for _, m := range messages {
		_, _ = digest.WriteString("\x00" + m.Role + "\x00") // never fails
		rest := string(m.Text)
		for withBlocks && size+len(rest) >= blockBytes {
			_, _ = digest.WriteString(rest[:blockBytes-size])
			blocks = append(blocks, digest.Sum64())
			rest, size = rest[blockBytes-size:], 0
		}
		_, _ = digest.WriteString(rest)
		size += len(rest)
	}
	return digest.Sum64(), blocks
}
