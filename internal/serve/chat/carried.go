package chat

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A continuation gives an engine the answer so far as prompt, and may go to another of its endpoints. That keeps the effect of only
// the fields that this file lists as kept. A request with a field that depends on the engine's own output is written again from its start,
// by the very call that began it. So is one with an unknown field, if it has one right text. Otherwise that goes on at its own endpoint.

// keptFields mean the same to a continuation on every engine that reads them.
var keptFields = slices.Concat(
	// These make the prompt, which each way checks.
	templateFields, ownPromptFields, adapterFields,
	[]string{
		"model", "prompt", "suffix", "documents", "chat_template_kwargs", "reasoning_effort", "reasoning", "verbosity", "truncate_prompt_tokens",
		"mm_processor_kwargs", "tool_choice", "parallel_tool_calls", "functions", "function_call",
	},
	// The gate counts on for these, or holds the text back if they are switched on.
	lengthFields, constraintFields, wholeOnlyFields,
	[]string{"n", "n_cmpl", "best_of", "min_tokens", "stop", "include_stop_str_in_output", "no_stop_trim", "response_format", "echo"},
	// These only tune what one of those switches on, or are rejected unless they are off.
	[]string{"use_beam_search", "length_penalty", "guided_decoding_backend", "guided_whitespace_pattern", "mirostat_tau", "mirostat_eta"},
	// These treat each token alike, whatever came before it.
	[]string{
		"temperature", "top_p", "top_k", "min_p", "typical_p", "top_n_sigma", "dynatemp_range", "dynatemp_exponent", "min_keep", "samplers",
		"xtc_probability", "xtc_threshold", "logit_bias", "allowed_token_ids", "stop_token_ids", "ignore_eos",
	},
	// llama.cpp's own penalties look back into the prompt.
	[]string{"repeat_penalty", "repeat_last_n", "dry_multiplier", "dry_base", "dry_allowed_length", "dry_penalty_last_n", "dry_sequence_breakers"},
	// These say how tokens are shown.
	detailFields,
	[]string{
		"stream", "stream_options", "stream_interval", "top_logprobs", "return_tokens_as_token_ids", "post_sampling_probs", "skip_special_tokens",
		"spaces_between_special_tokens", "include_reasoning", "stream_reasoning", "separate_reasoning", "timings_per_token", "return_progress",
		"modalities", NameStopField, ImpliedSwitchField,
	},
	// These label, schedule or cache a request.
	[]string{
		"user", "safety_identifier", "metadata", "store", "service_tier", "prediction", "priority", "request_id", "rid", "session_id",
		"cache_salt", "extra_key", "cache_prompt", "prompt_cache_key", "prompt_cache_options", "prompt_cache_retention",
	},
)

// simulatorPrefix begins the fields of Ebbgate's simulated engine, which reads a continued answer as its own.
const simulatorPrefix = "sim_"

// switchFields depend on the output so far, but do nothing while they are empty or 0.
var switchFields = []string{"bad_words", "logits_processors", "custom_logit_processor", "custom_params", "vllm_xargs", "mirostat"}

// budgetFields count the engine's own reasoning, unless they are negative.
var budgetFields = []string{"thinking_token_budget", "thinking_budget_tokens", "reasoning_budget_tokens"}

// loss is what a continuation would cost a request.
type loss int

const (
	losesNothing loss = iota
	// losesUnknown is for a field that Ebbgate does not know, and that another endpoint may lack.
	losesUnknown
	// losesSeed gives other draws than the client's seed would have.
	losesSeed
	// losesPenalty changes the odds of the tokens that the client has had.
	losesPenalty
	// losesRule may give output that the request forbids, or give the model a prompt that it did not write.
	losesRule
)

// carriage is what a request's fields ask of a move.
type carriage struct {
	// loss is the worst that a continuation would cost.
	loss loss
	// inexact says why the answer was not continued, once a continuation has been given up.
	inexact error
	// needsChat is set if a completion cannot stand in for a chat request, and hasUnknown if an unknown field is a reason.
	needsChat, hasUnknown bool
}

func carriageOf(r *Request, s *Settings) (c carriage) {
	for _, member := range r.members {
		if !slices.Contains(keptFields, member.name) && !strings.HasPrefix(member.name, simulatorPrefix) {
			lost := fieldLoss(member.name, gjson.Parse(member.value), r.greedy(), s)
			c.loss, c.hasUnknown = max(c.loss, lost), c.hasUnknown || lost == losesUnknown
		}
	}
	c.needsChat = (c.hasUnknown || r.detailed) && r.Endpoint == Chat // a completion's logprobs have another form, which holds less
	return c
}

// needsRepeat reports whether a move must first try to write the answer afresh.
func (a *Answer) needsRepeat() bool {
	return a.loss > losesUnknown || a.loss == losesUnknown && a.request.greedy()
}

// hasNoWayOn reports whether only luck could finish the answer after a move. The client has not asked for a repeatable answer,
// and either a continuation would break one of its rules, or the engine continues nothing and no grammar can hold it.
func (a *Answer) hasNoWayOn(proved Seam) bool {
	continuesNothing := a.request.Endpoint == Chat && a.settings.SeamKnown && !proved.Text && !a.suitsIDs()
	return (a.loss == losesRule || continuesNothing && !a.takesGrammar()) && !a.request.greedy() && !isSeed(a.request.field("seed"))
}

func fieldLoss(name string, value gjson.Result, greedy bool, s *Settings) loss {
	lost, applies := losesUnknown, given(value)
	switch {
	case name == "seed":
		lost, applies = losesSeed, isSeed(value) && !greedy
	case name == "presence_penalty" && value.Num < 0: // the gate can turn a draw down, but cannot make one likelier
		lost, applies = losesRule, !s.PenalizesPrompt
	case slices.Contains(penaltyFields, name):
		lost, applies = losesPenalty, penalizesOwnOutput(name, value, s)
	case slices.Contains(switchFields, name):
		lost, applies = losesRule, filled(value) && value.Raw != "0"
	case slices.Contains(budgetFields, name):
		lost, applies = losesRule, applies && value.Float() >= 0
	}
	if !applies {
		return losesNothing
	}
	return lost
}

// greedy reports whether the client has asked for the likeliest token at each step.
func (r *Request) greedy() bool {
	temperature := r.field("temperature")
	return given(temperature) && temperature.Float() <= 0 || r.field("top_k").Num == 1
}
