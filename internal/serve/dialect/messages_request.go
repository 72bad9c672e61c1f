package dialect

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// billingLine opens Claude Code's system prompt. It is for Anthropic's servers, and it differs between
// sessions, so that with it no two prompts would share a cached prefix.
const billingLine = "x-anthropic-billing-header:"

func (d *messages) rule() *fields.Rule {
	if d.counts {
		return &countRule
	}
	return &messagesRule
}

func (d *messages) request(top chat.Fields, to *request) *fields.Problem {
	d.hidesThinking = top["thinking"].Get("display").Str == "omitted"
	if top["stop_sequences"].Get("0").Exists() {
		d.stopSequences = gjson.Parse(strings.Clone(top["stop_sequences"].Raw))
		to.set("stop", d.stopSequences.Raw)
		to.set(chat.NameStopField, "true")
	}
	to.copy("top_k")
	to.set("user", top["metadata"].Get("user_id").Raw)
	to.set("reasoning_effort", top["output_config"].Get("effort").Raw)
	for _, format := range []gjson.Result{top["output_format"], top["output_config"].Get("format")} {
		if given(format) {
			to.setSchema(`"output"`, format)
		}
	}
	problem := cmp.Or(
		to.setCap("max_tokens"),
		to.from.Each(top["tools"], func(tool chat.Fields) *fields.Problem { return addMessagesTool(tool, to) }).In("tools"),
		readTurns(top, to),
		readMessagesChoice(top["tool_choice"], to))
	readThinking(top, to)
	clearThinking(top["context_management"].Get("edits"), to)
	return problem
}

func readTurns(top chat.Fields, to *request) *fields.Problem {
	to.mayRedefine = true
	if system := withoutBillingLine(readBlocks(top["system"], to)); len(system) > 0 {
		to.say("system", system)
	}
	usersLeft := 0
	_ = to.from.Each(top["messages"], func(message chat.Fields) *fields.Problem {
		if message["role"].Str == "user" {
			usersLeft++
		}
		return nil
	})
	problem := to.from.Each(top["messages"], func(message chat.Fields) *fields.Problem {
		switch message["role"].Str {
		case "assistant":
			readAssistant(message["content"], to)
		case "user":
			usersLeft--
			said := readBlocks(message["content"], to)
			if len(said) > 0 || to.lastRole() == "assistant" { // even an empty turn ends the assistant's
				to.say("user", said)
			}
		default:
			to.set("reasoning_effort", message["output_config"].Get("effort").Raw)
			said := readBlocks(message["content"], to)
			if len(said) > 0 && (message["clear_at"].Str != "next_user_message" || usersLeft == 0) {
				to.say("system", said)
			}
			change := func(block chat.Fields) *fields.Problem { return changeTools(block, to) }
			return to.from.Each(message["content"], change).In("content")
		}
		return nil
	})
	to.dropIfEmpty("assistant") // templates cannot continue it
	if problem == nil && len(to.turns) == 0 {
		problem = fields.Problemf("", "must hold at least one message")
	}
	// A last message from the assistant is the start of the answer.
	if to.lastRole() == "assistant" && len(to.forUserTurn) == 0 && len(to.turn("assistant").calls) == 0 {
		to.set("continue_final_message", "true")
		to.set("add_generation_prompt", "false")
	}
	return problem.In("messages")
}

func withoutBillingLine(system chat.Content) chat.Content {
	for place, part := range system {
		if strings.HasPrefix(part.Text, billingLine) {
			_, rest, _ := strings.Cut(gjson.Parse(`"`+part.Text+`"`).Str, "\n")
			system[place].Text = escape(rest)
		}
	}
	return slices.DeleteFunc(system, func(part chat.Part) bool { return part.Text == "" })
}

func readAssistant(content gjson.Result, to *request) {
	var said prose
	said.add(chat.Escaped(content), false)
	_ = to.from.Each(content, func(block chat.Fields) *fields.Problem {
		switch block["type"].Str {
		case "text":
			said.add(chat.Escaped(block["text"]), block["citations"].Get("0").Exists())
		case "thinking":
			to.think(to.unseal(block["signature"], text(chat.Escaped(block["thinking"]))))
		case "tool_use":
			called := toolName{group: block["toolset_name"].Str, name: block["name"].Str}
			to.call(chat.Escaped(block["id"]), called.function(), block["input"].Raw)
		}
		return nil
	})
	to.say("assistant", said.content())
}

// readBlocks returns what a string or some blocks say. Tool results go to the request, as turns of their own.
func readBlocks(content gjson.Result, to *request) (said chat.Content) {
	if content.Type == gjson.String {
		return text(chat.Escaped(content))
	}
	_ = to.from.Each(content, func(block chat.Fields) *fields.Problem {
		said = append(said, readBlock(block, to)...)
		return nil
	})
	return said
}

func readBlock(block chat.Fields, to *request) chat.Content {
	switch block["type"].Str {
	case "text":
		return text(chat.Escaped(block["text"]))
	case "image":
		return media("image_url", members("url", sourceURL(block["source"])))
	case "document":
		return labelled("document", block, readDocument(block["source"], to), "title", "context")
	case "search_result":
		return labelled("search_result", block, readBlocks(block["content"], to), "source", "title")
	case "browser_state":
		return labelled("browser_state", block, nil, "tabs", "state_changes")
	case "tool_reference":
		to.load(block["tool_name"].Str)
		return text("The tool " + chat.Escaped(block["tool_name"]) + " can now be called.")
	case "tool_result":
		status := block["status"].Str
		if block["is_error"].Bool() {
			status = "failed"
		}
		to.result(chat.Escaped(block["tool_use_id"]), readBlocks(block["content"], to), status)
	}
	return nil
}

// labelled marks up content with the named members of its block, if it has any of them.
func labelled(tag string, block chat.Fields, content chat.Content, names ...string) chat.Content {
	var labels []string
	for _, name := range names {
		if given(block[name]) {
			labels = append(labels, "<"+name+">"+show(block[name])+"</"+name+">")
		}
	}
	if len(labels) == 0 {
		return content
	}
	return slices.Concat(text("<"+tag+`>\n`+strings.Join(labels, `\n`)), content, text("</"+tag+">"))
}

func readDocument(source gjson.Result, to *request) chat.Content {
	switch source.Get("type").Str {
	case "text":
		return text(chat.Escaped(source.Get("data")))
	case "content":
		return readBlocks(source.Get("content"), to)
	}
	return media("file", members("file_data", sourceURL(source)))
}

func sourceURL(source gjson.Result) string {
	if source.Get("type").Str == "url" {
		return source.Get("url").Raw
	}
	return `"data:` + chat.Escaped(source.Get("media_type")) + ";base64," + chat.Escaped(source.Get("data")) + `"`
}

// readThinking switches thinking off unless it is asked for. Many models think by default, and would spend a small cap on it.
func readThinking(top chat.Fields, to *request) {
	thinking, arguments := top["thinking"], top["chat_template_kwargs"]
	var on bool
	switch thinking.Get("type").Str {
	case "enabled", "adaptive":
		on = true
	case "between_tools":
		on = to.lastRole() == "tool"
	case "":
		on = top["reasoning_effort"].Str != "" && top["reasoning_effort"].Str != "none" // chat's own way to ask
	}
	// Templates differ in the switch's name. The client's own arguments stand.
	switches := chat.Fields{"enable_thinking": gjson.Parse(strconv.FormatBool(on)), "thinking_budget": thinking.Get("budget_tokens")}
	switches["thinking"] = switches["enable_thinking"]
	if given(arguments.Get("enable_thinking")) || given(arguments.Get("thinking")) {
		delete(switches, "enable_thinking")
		delete(switches, "thinking")
	}
	maps.Copy(switches, arguments.Map())
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(switches)) {
		pairs = append(pairs, escape(name), switches[name].Raw)
	}
	to.set("chat_template_kwargs", members(pairs...))
	if len(arguments.Map()) == 0 {
		to.set(chat.ImpliedSwitchField, "true")
	}
}

// clearThinking applies the edits of context_management, all of which clear earlier thinking.
func clearThinking(edits gjson.Result, to *request) {
	answers := len(to.turns)
	for _, edit := range edits.Array() {
		keep := edit.Get("keep")
		if keep.Str != "all" && keep.Get("type").Str != "all" {
			answers = min(answers, max(1, int(keep.Get("value").Int())))
		}
	}
	to.keepReasoning(answers)
}
