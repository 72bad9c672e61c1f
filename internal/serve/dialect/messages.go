package dialect

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// FinishReasonField gives the engine's own finish reason, beside a stop_reason of max_tokens that only stands in for it.
const FinishReasonField = "ebbgate_finish_reason"

// messages is Anthropic's Messages API.
type messages struct {
	// counts is set for count_tokens.
	counts        bool
	hidesThinking bool
	stopSequences gjson.Result
}

var deltaHeads = [...]string{
	reasoningBlock: `"type":"thinking_delta","thinking":`,
	textBlock:      `"type":"text_delta","text":`,
	refusalBlock:   `"type":"text_delta","text":`,
	callBlock:      `"type":"input_json_delta","partial_json":`,
}

var errorTypes = map[int]string{
	http.StatusUnauthorized: "authentication_error", http.StatusForbidden: "permission_error", http.StatusNotFound: "not_found_error",
	http.StatusRequestTimeout: "timeout_error", http.StatusRequestEntityTooLarge: "request_too_large",
	http.StatusTooManyRequests: "overloaded_error", http.StatusServiceUnavailable: "overloaded_error",
}

func (*messages) errorBody(err *chat.Error) any {
	kind, message := "invalid_request_error", namingEffort(err, "output_config.effort").Message
	if err.Status >= http.StatusInternalServerError {
		kind = "api_error"
	}
	if err.Code == chat.CodePastContext { // Anthropic's words, at which Claude Code shortens its conversation
		message = "prompt is too long: " + message
	}
	fields := object{"type": cmp.Or(errorTypes[err.Status], kind), "message": message, "code": err.Code}
	if err.Reason != "" {
		fields["ebbgate_reason"] = err.Reason
	}
	if err.Param == "thread" { // at which the SDK's tool runner goes on without one
		fields["details"] = object{"error_code": "thread_unsupported_request", "unsupported": []any{err.Param}}
	}
	return object{"type": "error", "error": fields}
}

// fits is false for arguments that are not an object. Streamed as they are, clients would parse as much as they could and run that.
func (*messages) fits(call *block) bool { return isObject(call.text) }

func (d *messages) whole(r *reply) any {
	if d.counts {
		return object{"input_tokens": r.promptTokens}
	}
	message := d.message(r)
	d.addStop(r, message)
	return message
}

func (d *messages) message(r *reply) object {
	blocks := make([]object, len(r.blocks))
	for index, b := range r.blocks {
		blocks[index] = d.contentBlock(b, true)
	}
	return object{
		"id": "msg_" + r.id, "type": "message", "role": "assistant", "model": r.model, "content": blocks,
		"stop_reason": nil, "stop_sequence": nil, "usage": usage(r.counts()),
	}
}

// contentBlock is a block as it begins, or once it is done.
func (d *messages) contentBlock(b *block, done bool) object {
	text := ""
	if done && !d.hides(b) {
		text = string(b.text)
	}
	switch b.kind {
	case reasoningBlock:
		thinking := object{"type": "thinking", "thinking": text, "signature": ""}
		if done {
			thinking["signature"] = d.signature(b)
		}
		return thinking
	case callBlock:
		call := object{"type": "tool_use", "id": b.callID, "name": b.tool.name, "input": json.RawMessage(cmp.Or(text, "{}"))}
		if b.tool.group != "" {
			call["toolset_name"] = b.tool.group
		}
		return call
	default:
		return object{"type": "text", "text": text}
	}
}

func (d *messages) hides(b *block) bool { return d.hidesThinking && b.kind == reasoningBlock }

// signature is never empty, since clients send back only thinking that has one.
func (d *messages) signature(b *block) string {
	if d.hidesThinking || b.abandoned {
		return seal(b)
	}
	return "unsigned"
}

func (d *messages) addStop(r *reply, to object) {
	asked := func(sequence gjson.Result) bool { return sequence.Str == r.stopSequence }
	refuses := func(b *block) bool { return b.kind == refusalBlock }
	to["stop_reason"], to["stop_sequence"] = "end_turn", nil
	switch {
	case r.finishReason == "content_filter" || slices.ContainsFunc(r.blocks, refuses):
		to["stop_reason"] = "refusal"
	case r.finishReason == "length":
		to["stop_reason"] = "max_tokens"
		if r.stopSequence != "" && slices.ContainsFunc(d.stopSequences.Array(), asked) { // it has cut a call short
			to["stop_sequence"] = r.stopSequence
		}
	case r.cutOff(): // the API's one word for an answer that is not whole
		to["stop_reason"], to[FinishReasonField] = "max_tokens", r.finishReason
	case len(r.calls) > 0:
		to["stop_reason"] = "tool_use"
	case r.stopSequence != "" && slices.ContainsFunc(d.stopSequences.Array(), asked):
		to["stop_reason"], to["stop_sequence"] = "stop_sequence", r.stopSequence
	case r.finishReason == "stop_sequence" && d.stopSequences.Exists(): // the engine does not say which
		to["stop_reason"] = "stop_sequence"
		if sequences := d.stopSequences.Array(); len(sequences) == 1 {
			to["stop_sequence"] = sequences[0].Str
		}
	}
}

// usage leaves cached tokens out of the input, as Anthropic does.
func usage(tokens counts) object {
	return object{
		"input_tokens":            max(0, tokens.prompt-tokens.cacheRead-tokens.cacheWritten),
		"cache_read_input_tokens": tokens.cacheRead, "cache_creation_input_tokens": tokens.cacheWritten,
		"output_tokens": tokens.output, "output_tokens_details": object{"thinking_tokens": tokens.reasoning},
	}
}

func (d *messages) begin(r *reply) { r.emit("message_start", object{"message": d.message(r)}) }

func (d *messages) open(r *reply, b *block) {
	b.head = fmt.Appendf(nil, `"index":%d,"delta":{%s`, b.index, deltaHeads[b.kind])
	r.emit("content_block_start", markRestart(b, object{"index": b.index, "content_block": d.contentBlock(b, false)}))
}

func (d *messages) add(r *reply, b *block, text string, _ logprobs) {
	if !d.hides(b) && text != "" {
		r.emitText("content_block_delta", b.head, text, "}")
	}
}

func (d *messages) shut(r *reply, b *block) {
	if b.kind == reasoningBlock {
		r.emit("content_block_delta", object{"index": b.index, "delta": object{"type": "signature_delta", "signature": d.signature(b)}})
	}
	r.emit("content_block_stop", object{"index": b.index})
}

func (d *messages) end(r *reply) {
	delta := object{}
	d.addStop(r, delta)
	r.emit("message_delta", object{"delta": delta, "usage": usage(r.counts())})
	r.emit("message_stop", object{})
}

func (*messages) keepAlive(r *reply) { r.emit("ping", object{}) }

func (d *messages) fail(r *reply, err *chat.Error) { r.emit("error", d.errorBody(err).(object)) }
