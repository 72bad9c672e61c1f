package dialect

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// repeatedFields has what a response says of each setting that its request left out.
var repeatedFields = map[string]string{
	"instructions": "null", "max_output_tokens": "null", "metadata": "{}", "parallel_tool_calls": "true", "reasoning": "null",
	"temperature": "null", "text": `{"format":{"type":"text"}}`, "tool_choice": `"auto"`, "tools": "[]", "top_p": "null",
}

func (*responses) rule() *fields.Rule { return &responsesRule }

func (d *responses) request(top chat.Fields, to *request) *fields.Problem {
	d.settings, d.omitted = object{}, map[string]bool{}
	for name, value := range repeatedFields {
		if given(top[name]) {
			value = top[name].Raw
		}
		d.settings[name] = json.RawMessage(value)
	}
	d.readOutputSettings(top, to)
	to.copy("parallel_tool_calls", "user", "safety_identifier", "prompt_cache_key")
	return cmp.Or(
		to.setCap("max_output_tokens"),
		d.addTools(top["tools"], to, false).In("tools"),
		d.readInput(top, to).In("input"),
		d.reportOmitted(to),
		readResponsesChoice(top["tool_choice"], to))
}

func (d *responses) readOutputSettings(top chat.Fields, to *request) {
	includes := func(name string) bool {
		return slices.ContainsFunc(top["include"].Array(), func(item gjson.Result) bool { return item.Str == name })
	}
	d.seals = includes("reasoning.encrypted_content")
	if top["top_logprobs"].Num != 0 || includes("message.output_text.logprobs") {
		to.set("logprobs", "true")
		to.copy("top_logprobs")
	}
	summary := cmp.Or(top["reasoning"].Get("summary").Str, top["reasoning"].Get("generate_summary").Str)
	d.summarizes = summary != "" && summary != "none"
	configure(top, to)
}

// configure reads the settings that a request has, and that an item of its input may update.
func configure(from chat.Fields, to *request) {
	to.set("reasoning_effort", from["reasoning"].Get("effort").Raw)
	to.set("verbosity", from["text"].Get("verbosity").Raw)
	format := from["text"].Get("format")
	switch format.Get("type").Str {
	case "json_schema":
		to.setSchema(format.Get("name").Raw, format)
	case "json_object":
		to.set("response_format", format.Raw)
	case "text":
		delete(to.settings, "response_format")
	}
}

func (d *responses) readInput(top chat.Fields, to *request) *fields.Problem {
	to.mayRedefine = true
	if given(top["instructions"]) {
		to.say("system", text(chat.Escaped(top["instructions"])))
	}
	if top["input"].Type == gjson.String {
		to.say("user", text(chat.Escaped(top["input"])))
	}
	problem := to.from.Each(top["input"], func(item chat.Fields) *fields.Problem { return d.readItem(item, to) })
	if problem == nil && len(to.turns) == 0 {
		return fields.Problemf("", "must hold at least one message")
	}
	// A last message from the assistant is answered, which some engines must be told.
	if to.lastRole() == "assistant" && !given(top["add_generation_prompt"]) && !given(top["continue_final_message"]) {
		to.set("add_generation_prompt", "true")
	}
	if top["reasoning"].Get("context").Str == "current_turn" {
		answers := 1
		if to.lastRole() == "user" {
			answers = 0
		}
		to.keepReasoning(answers)
	}
	return problem
}

func (d *responses) readItem(item chat.Fields, to *request) *fields.Problem {
	kind := item["type"].Str
	switch {
	case kind == "item_reference", kind == "" && given(item["id"]) && !given(item["role"]) && !given(item["content"]):
		// The Vercel AI SDK refers to reasoning in every tool loop, and most templates would drop that anyway.
		if !strings.HasPrefix(item["id"].Str, reasoningForm.idPrefix) {
			return fields.Problemf("id", "%s (in the Vercel AI SDK, set store: false)", chat.NeedsState)
		}
	case kind == "message", kind == "":
		return readMessageItem(item, to)
	case kind == "reasoning":
		shown := readParts(item["content"], to)
		if len(shown) == 0 {
			shown = readParts(item["summary"], to)
		}
		to.think(to.unseal(item["encrypted_content"], shown))
	case kind == "agent_message":
		to.say("user", labelled(kind, item, readParts(item["content"], to), "author", "recipient"))
	case kind == "configuration_update":
		configure(item, to)
	case kind == "additional_tools":
		return d.addTools(item["tools"], to, false).In("tools")
	case strings.HasSuffix(kind, "_call"):
		readCall(item, to)
	default:
		return d.readResult(item, to)
	}
	return nil
}

func readMessageItem(item chat.Fields, to *request) *fields.Problem {
	for _, name := range []string{"role", "content"} {
		if !given(item[name]) {
			return fields.Problemf(name, "is required")
		}
	}
	switch item["role"].Str {
	case "assistant":
		return readAnswer(item["content"], to).In("content")
	case "user":
		to.say("user", readParts(item["content"], to))
	default:
		to.say("system", readParts(item["content"], to))
	}
	return nil
}

func readAnswer(content gjson.Result, to *request) *fields.Problem {
	var said prose
	said.add(chat.Escaped(content), false)
	problem := to.from.Each(content, func(part chat.Fields) *fields.Problem {
		read := readPart(part)[0]
		if read.Other != "" {
			return fields.Problemf("type", "is %q, and an assistant's message can hold only text", part["type"].Str)
		}
		said.add(read.Text, false)
		return nil
	})
	to.say("assistant", said.content())
	return problem
}

// readParts returns what a string or some parts say.
func readParts(content gjson.Result, to *request) (said chat.Content) {
	if content.Type == gjson.String {
		return text(chat.Escaped(content))
	}
	_ = to.from.Each(content, func(part chat.Fields) *fields.Problem {
		said = append(said, readPart(part)...)
		return nil
	})
	return said
}

func readPart(part chat.Fields) chat.Content {
	switch part["type"].Str {
	case "input_image", "computer_screenshot":
		return media("image_url", members("url", part["image_url"].Raw, "detail", part["detail"].Raw))
	case "input_file":
		return media("file", members("file_data", part["file_data"].Raw, "filename", part["filename"].Raw, "detail", part["detail"].Raw))
	case "refusal", "encrypted_content":
		return text(chat.Escaped(part[part["type"].Str]))
	}
	return text(chat.Escaped(part["text"]))
}

// readCall turns a call of any type into the function call that the model made.
func readCall(item chat.Fields, to *request) {
	kind := item["type"].Str
	called := toolName{group: item["namespace"].Str, name: cmp.Or(item["name"].Str, strings.TrimSuffix(kind, "_call"))}
	var arguments string
	switch kind {
	case "function_call":
		arguments = cmp.Or(item["arguments"].Str, "{}")
		if !isObject([]byte(arguments)) { // engines parse it for the template, so it would fail every later turn
			arguments = members("invalid_arguments", item["arguments"].Raw)
		}
	case "custom_tool_call":
		arguments = members("input", item["input"].Raw)
	case "apply_patch_call":
		arguments = item["operation"].Raw
	case "tool_search_call":
		arguments = item["arguments"].Raw
	default:
		arguments = item["action"].Raw
		if given(item["actions"]) || !given(item["action"]) {
			arguments = members("action", arguments, "actions", item["actions"].Raw)
		}
	}
	to.call(chat.Escaped(item["call_id"]), called.function(), arguments)
}

func (d *responses) readResult(item chat.Fields, to *request) (problem *fields.Problem) {
	var result chat.Content
	output := item["output"]
	switch item["type"].Str {
	case "tool_search_output":
		problem = d.addTools(item["tools"], to, true).In("tools")
		result = text("These can now be called: " + show(item["tools"].Get("#.name")))
	case "shell_call_output":
		result = text(show(output))
	case "computer_call_output":
		result = readPart(output.Map())
	default:
		result = readParts(output, to)
	}
	callID := cmp.Or(chat.Escaped(item["call_id"]), chat.Escaped(item["id"])) // a local shell's result has only the second
	to.result(callID, result, item["status"].Str)
	return problem
}
