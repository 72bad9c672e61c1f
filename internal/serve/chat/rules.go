package chat

import "github.com/ebbgate/ebbgate/internal/serve/fields"

// Reasons for a rejection that several APIs share.
const (
	NeedsState   = "needs state on the server, and Ebbgate keeps none: send the whole conversation in each request"
	NeedsHosting = "needs a tool on the server, and Ebbgate runs none"
)

// NoModeration is the rule for OpenAI's moderation field.
var NoModeration = fields.Reject("needs a moderation service, and Ebbgate has none")

// These are the engines' own APIs, so a field is carried as it came, and so is one that is not listed.
// Only what engines would accept and then ignore is rejected, and what would let a client direct an engine's network or another's answer.
var (
	// These name a host or a rank to fetch KV memory from, or have the engine keep some for another.
	// vLLM also reads the first two in vllm_xargs. Then come SGLang's and TensorRT-LLM's.
	transferFields = []string{
		"kv_transfer_params", "ec_transfer_params",
		"bootstrap_host", "bootstrap_port", "bootstrap_room", "bootstrap_pair_key", "disagg_prefill_dp_rank",
		"routed_dp_rank", "data_parallel_rank", "disaggregated_params",
	}
	transferRules = fields.Each(fields.Reject("directs the engine's own networking, which clients may not do", "{}"), transferFields...)
	engineRules   = fields.Members{
		"vllm_xargs": fields.Object(transferRules).AndOthers(), "session_params": fields.Reject(NeedsState, "{}"),
		"allowed_token_ids": fields.Reject("can change other clients' answers on vLLM: use logit_bias or a grammar"),
		"use_beam_search":   fields.Reject("would share cached prompts with other API keys on vLLM: use n", "false"),
	}

	samplingRules = fields.Each(fields.Any, "model", "max_tokens", "n", "seed", "stop", "stream", "stream_options", "user",
		"temperature", "top_p", "frequency_penalty", "presence_penalty", "logit_bias", "logprobs")

	oldFunctions = fields.Reject("is the old form of tools, which engines ignore: use tools, tool_choice and tool_calls",
		"[]", `"none"`, `"auto"`)
	messageRules = fields.Members{"name": fields.Any, "content": fields.AnyArray.OrString()}

	chatMessage = fields.OneOf("role",
		fields.Each(fields.Object(messageRules).AndOthers(), "system", "developer", "user"),
		fields.Variants{
			"assistant": fields.Object(messageRules, fields.Members{
				"tool_calls": fields.Any, "refusal": fields.String, "function_call": oldFunctions, "audio": fields.Reject(NeedsState),
			}).AndOthers(),
			"tool":     fields.Object(messageRules, fields.Members{"tool_call_id": fields.Any}).AndOthers(),
			"function": oldFunctions,
		}).AndOthers()

	rules = [...]fields.Rule{
		Chat: fields.Object(samplingRules, transferRules, engineRules,
			fields.Each(fields.Any, "max_completion_tokens", "top_logprobs", "reasoning_effort", "verbosity", "response_format",
				"tools", "tool_choice", "parallel_tool_calls", "audio", "modalities", "prediction", "metadata", "store", "service_tier",
				"safety_identifier", "prompt_cache_key", "prompt_cache_options", "prompt_cache_retention"),
			fields.Members{
				"messages": fields.List(chatMessage).Needed(), "functions": oldFunctions, "function_call": oldFunctions,
				"web_search_options": fields.Reject(NeedsHosting), "moderation": NoModeration,
			}).AndOthers(),
		Completions: fields.Object(samplingRules, transferRules, engineRules,
			fields.Each(fields.Any, "prompt", "suffix", "echo", "best_of")).AndOthers(),
		Embeddings: fields.Object(transferRules, fields.Each(fields.Any, "model", "input", "dimensions", "encoding_format", "user")).AndOthers(),
	}
)

// Rule says what becomes of each field of the endpoint's requests.
func (e Endpoint) Rule() *fields.Rule { return &rules[e] }

// Rejection returns the 400 for a problem, or nil for none.
func Rejection(problem *fields.Problem) *Error {
	if problem == nil {
		return nil
	}
	return Invalid(problem.Path, "%s %s", problem.Path, problem.Why)
}
