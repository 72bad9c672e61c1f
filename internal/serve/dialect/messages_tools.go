package dialect

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

func addMessagesTool(from chat.Fields, to *request) *fields.Problem {
	kind := fields.Undated(from["type"].Str)
	date := strings.TrimPrefix(from["type"].Str, kind+"_")
	var t tool
	switch kind {
	case "tool_search_tool_regex", "tool_search_tool_bm25":
		to.searchIsHosted = true
		return nil
	case "computer_toolset":
		return addToolset("computer", computerToolset, from["configs"], to)
	case "browser_toolset":
		return addToolset("browser", browserToolset, from["configs"], to)
	case "bash":
		t = bashTool()
	case "wait":
		t = builtIn("", "Wait until a tool call that is still running has a result.", integerNamed("timeout_seconds", "The longest to wait"))
		t.describe("The most seconds that one wait may last", from["max_wait_seconds"])
	case "memory":
		t = memoryTool()
	case "text_editor":
		t = editorTool(date)
		t.describe("The most characters that a view shows", from["max_characters"])
	case "computer":
		t = computerTool(date, from["enable_zoom"].Bool())
		t.describe("Screen width in pixels", from["display_width_px"])
		t.describe("Screen height in pixels", from["display_height_px"])
		t.describe("X11 display", from["display_number"])
	default:
		t = describedTool(from, "input_schema")
	}
	t.name = from["name"].Str
	t.strict = from["strict"].Raw
	t.deferred = from["defer_loading"].Bool()
	t.describe("Examples of its input", from["input_examples"])
	return to.add(t)
}

// describedTool is a tool that the client describes itself, with its schema in the named member.
func describedTool(from chat.Fields, schemaName string) tool {
	t := tool{parameters: from[schemaName].Raw}
	if given(from["description"]) {
		t.description = text(chat.Escaped(from["description"]))
	}
	return t
}

func addToolset(group string, tools []tool, configs gjson.Result, to *request) *fields.Problem {
	for _, t := range tools {
		config := configs.Get(t.name)
		t.group, t.deferred = group, config.Get("defer_loading").Bool()
		if enabled := config.Get("enabled"); given(enabled) {
			t.withdrawn = !enabled.Bool()
		}
		if t.withdrawn {
			continue
		}
		if problem := to.add(t); problem != nil {
			return problem
		}
	}
	return nil
}

// changeTools applies a block that adds a tool in mid-conversation, or removes one.
func changeTools(block chat.Fields, to *request) *fields.Problem {
	change := block["tool"]
	name := change.Get("name").Str
	switch {
	case !given(change):
	case block["type"].Str == "tool_removal":
		to.withdraw(name)
	case change.Get("type").Str == "tool_definition":
		definition := change.Get("definition").Map()
		problem := addMessagesTool(definition, to)
		to.load(definition["name"].Str)
		return problem.In("tool.definition")
	default:
		to.load(name)
	}
	return nil
}

func readMessagesChoice(choice gjson.Result, to *request) *fields.Problem {
	if choice.Get("disable_parallel_tool_use").Bool() {
		to.set("parallel_tool_calls", "false")
	}
	switch kind := choice.Get("type").Str; kind {
	case "tool":
		return to.choose(choice.Get("name").Str)
	case "any":
		to.choice.mode = "required"
	default:
		to.choice.mode = kind
	}
	return nil
}

func bashTool() tool {
	return builtIn("", "Run a command in a bash shell. The shell keeps its state between calls, and cannot take interactive input.",
		stringNamed("command", "The command to run. Required unless restart is true"),
		typed("restart", "boolean", "Set this to start a new shell"))
}

// fileParameters are those of a tool that views and edits files. newText names the text to insert.
func fileParameters(newText string, commands ...string) []parameter {
	parameters := []parameter{
		wordNamed("command", "What to do", slices.Concat([]string{"view", "create", "str_replace", "insert"}, commands)...).needed(),
		stringNamed("path", "The file or directory"),
		listNamed("view_range", "For view: the first and last line to show, counted from 1. A last line of -1 is the end", integerSchema),
		stringNamed("file_text", "For create: the whole content"),
		stringNamed("old_str", "For str_replace: the exact text to replace, which must occur once"),
		stringNamed("new_str", "The text to put in"),
		integerNamed("insert_line", "For insert: the line after which "+newText+" goes, or 0 for the start"),
	}
	if newText != "new_str" {
		parameters = append(parameters, stringNamed(newText, "For insert: the text to insert"))
	}
	return parameters
}

func editorTool(date string) tool {
	const description = "View, create and edit text files, and list directories. Every command needs a path."
	switch {
	case date < "20250429":
		return builtIn("", description, fileParameters("new_str", "undo_edit")...)
	case date < "20250728":
		return builtIn("", description, fileParameters("new_str")...)
	}
	return builtIn("", description, fileParameters("insert_text")...)
}

func memoryTool() tool {
	return builtIn("", "Keep notes that outlast this conversation, as files under /memories. View that directory before you start a task.",
		append(fileParameters("insert_text", "delete", "rename"),
			stringNamed("old_path", "For rename: the present path"), stringNamed("new_path", "For rename: the new path"))...)
}
