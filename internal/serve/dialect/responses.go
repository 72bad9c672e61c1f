package dialect

import (
	"bytes"
	"encoding/json"
	"maps"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// responses is OpenAI's Responses API, without its state.
type responses struct {
	// settings are the request's fields that every response object repeats.
	settings object
	// omitted are the types of the server's tools that the request offered.
	omitted map[string]bool
	// summarizes and seals say whether reasoning is also given as its summary, and as encrypted_content.
	summarizes, seals bool
	events            int
}

// form is how Responses writes one kind of block.
type form struct {
	item, idPrefix string
	// member holds the block's text in its part, or a call's arguments in its item.
	member string
	// delta and done are the events that stream the text. A call that has none comes whole.
	delta, done string
	// part is the type of the part that holds the text, if one does. It has its own events, and its own index in them.
	part, partEvents, partIndex string
}

func streamed(f form, events string) *form {
	f.delta, f.done = "response."+events+".delta", "response."+events+".done"
	return &f
}

func contentForm(item, idPrefix, part, member string) *form {
	return streamed(form{
		item: item, idPrefix: idPrefix, member: member, part: part, partEvents: "response.content_part", partIndex: "content_index",
	}, part)
}

var (
	textForm      = contentForm("message", "msg_", "output_text", "text")
	refusalForm   = contentForm("message", "msg_", "refusal", "refusal")
	reasoningForm = contentForm("reasoning", "rs_", "reasoning_text", "text")
	summaryForm   = streamed(form{
		item: "reasoning", idPrefix: "rs_", member: "text",
		part: "summary_text", partEvents: "response.reasoning_summary_part", partIndex: "summary_index",
	}, "reasoning_summary_text")

	// callForms are by a toolName's kind.
	callForms = map[string]*form{
		"":                     streamed(form{item: "function_call", idPrefix: "fc_", member: "arguments"}, "function_call_arguments"),
		"custom":               streamed(form{item: "custom_tool_call", idPrefix: "ctc_", member: "input"}, "custom_tool_call_input"),
		"local_shell":          {item: "local_shell_call", idPrefix: "lsh_", member: "action"},
		"shell":                {item: "shell_call", idPrefix: "sh_", member: "action"},
		"apply_patch":          {item: "apply_patch_call", idPrefix: "apc_", member: "operation"},
		"computer":             {item: "computer_call", idPrefix: "cu_", member: "actions"},
		"computer_use_preview": {item: "computer_call", idPrefix: "cu_", member: "action"},
		"tool_search":          {item: "tool_search_call", idPrefix: "tsc_", member: "arguments"},
	}
)

func (d *responses) form(b *block) *form {
	switch {
	case b.kind == textBlock:
		return textForm
	case b.kind == refusalBlock:
		return refusalForm
	case b.kind == callBlock:
		return callForms[b.tool.kind]
	case d.summarizes: // Engines make no summary, so the reasoning stands for it. Codex and the Vercel AI SDK show nothing else.
		return summaryForm
	}
	return reasoningForm
}

func (*responses) errorBody(err *chat.Error) any {
	return json.RawMessage(namingEffort(err, "reasoning.effort").JSON())
}

// fits is true of any arguments to a function, since the API gives them as text and the client sees what is wrong.
func (*responses) fits(call *block) bool {
	switch {
	case call.tool.kind == "":
		return true
	case !isObject(call.text):
		return false
	case call.tool.kind == "custom":
		return gjson.GetBytes(call.text, "input").Type == gjson.String
	case call.tool.kind == "computer":
		return gjson.GetBytes(call.text, "actions").IsArray()
	}
	return true
}

// shown is a block's text as the API gives it.
func shown(b *block) string {
	if b.tool.kind == "custom" {
		return gjson.GetBytes(b.text, "input").Str
	}
	return string(b.text)
}

func (d *responses) whole(r *reply) any {
	response := d.response(r, "completed")
	if r.cutOff() {
		reason := r.finishReason
		if reason == "length" {
			reason = "max_output_tokens"
		}
		response["status"], response["incomplete_details"] = "incomplete", object{"reason": reason}
	}
	tokens := r.counts()
	response["usage"] = object{
		"input_tokens": tokens.prompt, "output_tokens": tokens.output, "total_tokens": tokens.prompt + tokens.output,
		"input_tokens_details":  object{"cached_tokens": tokens.cacheRead, "cache_write_tokens": tokens.cacheWritten},
		"output_tokens_details": object{"reasoning_tokens": tokens.reasoning},
	}
	return response
}

func (d *responses) response(r *reply, status string) object {
	output := make([]object, len(r.blocks))
	for index, b := range r.blocks {
		output[index] = d.item(r, b, true)
	}
	if status == "failed" && r.opened != nil {
		output[r.opened.index]["status"] = "incomplete"
	}
	response := object{
		"id": "resp_" + r.id, "object": "response", "created_at": r.created, "model": r.model, "status": status, "output": output,
		"error": nil, "incomplete_details": nil, "usage": nil, "store": false,
	}
	maps.Copy(response, d.settings)
	return response
}

func (d *responses) itemID(r *reply, b *block) string {
	return d.form(b).idPrefix + r.id + strconv.Itoa(b.index)
}

// item is a block as it begins, or once it is done.
func (d *responses) item(r *reply, b *block, done bool) object {
	item := object{"type": d.form(b).item, "id": d.itemID(r, b), "status": "in_progress"}
	if done {
		item["status"] = "completed"
	}
	if done && (b.abandoned || r.cutOff() && r.isLast(b)) {
		item["status"] = "incomplete"
	}
	parts := func(as *form) []object {
		if !done {
			return []object{}
		}
		return []object{part(as, b, shown(b))}
	}
	switch b.kind {
	case reasoningBlock:
		item["summary"], item["content"] = []object{}, parts(reasoningForm)
		if d.summarizes {
			item["summary"] = parts(summaryForm)
		}
		if done && (d.seals || b.abandoned) {
			item["encrypted_content"] = seal(b)
		}
	case callBlock:
		addCall(item, b, done)
	default:
		item["role"], item["content"] = "assistant", parts(d.form(b))
	}
	return item
}

func addCall(item object, call *block, done bool) {
	form := callForms[call.tool.kind]
	item["call_id"], item[form.member] = call.callID, json.RawMessage(call.text)
	switch call.tool.kind {
	case "", "custom":
		item["name"], item[form.member] = call.tool.name, ""
		if done {
			item[form.member] = shown(call)
		}
		if call.tool.group != "" {
			item["namespace"] = call.tool.group
		}
	case "local_shell":
		action := object{"env": object{}}
		for key, value := range gjson.ParseBytes(call.text).ForEach {
			action[key.Str] = json.RawMessage(value.Raw)
		}
		action["type"], item["action"] = "exec", action
	case "shell":
		item["environment"] = object{"type": "local"}
	case "computer":
		item["actions"], item["pending_safety_checks"] = json.RawMessage(gjson.GetBytes(call.text, "actions").Raw), []object{}
	case "computer_use_preview":
		item["pending_safety_checks"] = []object{}
	case "tool_search":
		item["execution"] = "client"
	}
}

func part(form *form, b *block, text string) object {
	part := object{"type": form.part, form.member: text}
	if form == textForm {
		part["annotations"], part["logprobs"] = []object{}, b.scores()
	}
	return part
}

func (d *responses) emit(r *reply, kind string, fields object) {
	fields["sequence_number"] = d.events
	d.events++
	r.emit(kind, fields)
}

// within adds to an event the members that place it inside a block.
func (d *responses) within(r *reply, b *block, fields object) object {
	fields["item_id"], fields["output_index"] = d.itemID(r, b), b.index
	if form := d.form(b); form.part != "" {
		fields[form.partIndex] = 0
	}
	return fields
}

func (d *responses) begin(r *reply) {
	d.emit(r, "response.created", object{"response": d.response(r, "in_progress")})
	d.emit(r, "response.in_progress", object{"response": d.response(r, "in_progress")})
}

func (d *responses) open(r *reply, b *block) {
	b.head = bytes.Trim(encode(nil, d.within(r, b, object{})), "{}")
	d.emit(r, "response.output_item.added", markRestart(b, object{"output_index": b.index, "item": d.item(r, b, false)}))
	if form := d.form(b); form.part != "" {
		d.emit(r, form.partEvents+".added", d.within(r, b, object{"part": part(form, b, "")}))
	}
}

func (d *responses) add(r *reply, b *block, text string, scores logprobs) {
	form, after := d.form(b), ""
	switch {
	case form.delta == "":
		return
	case b.tool.kind == "custom":
		text = shown(b)
	case len(scores) > 0:
		after = `,"logprobs":` + scores.String()
	case b.kind == textBlock:
		after = `,"logprobs":[]`
	}
	r.scratch = append(append(r.scratch[:0], b.head...), `,"sequence_number":`...)
	r.scratch = append(strconv.AppendInt(r.scratch, int64(d.events), 10), `,"delta":`...)
	d.events++
	r.emitText(form.delta, r.scratch, text, after)
}

func (d *responses) shut(r *reply, b *block) {
	form, text := d.form(b), shown(b)
	fields := object{form.member: text}
	if b.kind == textBlock {
		fields["logprobs"] = b.scores()
	}
	if b.kind == callBlock {
		fields["name"] = b.tool.name
	}
	if form.done != "" {
		d.emit(r, form.done, d.within(r, b, fields))
	}
	if form.part != "" {
		d.emit(r, form.partEvents+".done", d.within(r, b, object{"part": part(form, b, text)}))
	}
	d.emit(r, "response.output_item.done", object{"output_index": b.index, "item": d.item(r, b, true)})
}

func (d *responses) end(r *reply) {
	response := d.whole(r).(object)
	d.emit(r, "response."+response["status"].(string), object{"response": response})
}

func (d *responses) keepAlive(r *reply) {
	if r.begun { // the official clients need response.created first
		d.emit(r, "keepalive", object{})
	}
}

// fail gives the error three ways: flat, as the API has it; nested, without which the official
// clients would not raise it; and in response.failed, which is all that Codex reads.
func (d *responses) fail(r *reply, err *chat.Error) {
	r.begin(d)
	fields := object{"code": err.Code, "message": err.Message, "param": orNull(err.Param)}
	fields["error"] = object{"type": err.Kind(), "code": err.Code, "message": err.Message, "param": orNull(err.Param)}
	d.emit(r, "error", fields)
	response := d.response(r, "failed")
	response["error"] = object{"code": err.Code, "message": err.Message}
	d.emit(r, "response.failed", object{"response": response})
}
