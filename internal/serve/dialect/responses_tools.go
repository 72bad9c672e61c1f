package dialect

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// OmittedToolsField is a response's list of the types of the server's tools that the model was not offered.
const OmittedToolsField = "ebbgate_omitted_tools"

// addTools reads a list of tools. Those that a search has found are offered even if they were deferred.
func (d *responses) addTools(list gjson.Result, to *request, found bool) *fields.Problem {
	return to.from.Each(list, func(from chat.Fields) *fields.Problem {
		kind := from["type"].Str
		_, searchesWeb := webSearches[kind]
		switch {
		case searchesWeb:
			d.omitted[strings.Clone(kind)] = true
			return nil
		case kind == "tool_search" && from["execution"].Str != "client":
			to.searchIsHosted = true
			return nil
		case kind == "namespace":
			return addNamespace(from, to, found).In("tools")
		}
		return to.add(responsesTool(from, found))
	})
}

func addNamespace(namespace chat.Fields, to *request, found bool) *fields.Problem {
	group, description := namespace["name"].Str, namespace["description"]
	return to.from.Each(namespace["tools"], func(from chat.Fields) *fields.Problem {
		t := responsesTool(from, found)
		t.group = group
		// Said once, since it may be long.
		t.describe("About all the tools whose names begin with "+escape(group)+"__", description)
		description = gjson.Result{}
		return to.add(t)
	})
}

// reportOmitted rejects a request whose only tools are the server's, since its client is counting on them.
func (d *responses) reportOmitted(to *request) *fields.Problem {
	if len(d.omitted) == 0 {
		return nil
	}
	kinds := slices.Sorted(maps.Keys(d.omitted))
	if len(to.tools) == 0 {
		return fields.Problemf("tools[0].type", "is %q, which %s", kinds[0], chat.NeedsHosting)
	}
	d.settings[OmittedToolsField] = kinds
	return nil
}

func responsesTool(from chat.Fields, found bool) tool {
	kind := from["type"].Str
	t := describedTool(from, "parameters")
	switch kind {
	case "function":
		t.name, kind = from["name"].Str, ""
		t.describe("The JSON schema of its result", from["output_schema"])
	case "custom":
		t.name = from["name"].Str
		t.parameters = schema(stringNamed("input", "The tool's whole input, as plain text").needed())
		t.describe("The input must follow this "+chat.Escaped(from["format"].Get("syntax"))+" grammar", from["format"].Get("definition"))
	case "tool_search":
		t.name = kind
	case "local_shell":
		t = localShellTool()
	case "shell":
		t = shellTool()
		t.describe("Skills, each described in the files at its path", from["environment"].Get("skills"))
	case "apply_patch":
		t = patchTool()
	case "computer":
		t = builtIn("computer", screenDescription, listNamed("actions", "What to do, in order", schema(screenAction...)).needed())
	case "computer_use_preview":
		t = builtIn("computer", screenDescription, screenAction...)
		t.describe("Screen width in pixels", from["display_width"])
		t.describe("Screen height in pixels", from["display_height"])
		t.describe("Environment", from["environment"])
	}
	t.kind = kind
	t.strict = from["strict"].Raw
	t.deferred = from["defer_loading"].Bool() && !found
	return t
}

// builtInName is the function for a tool that has only a type.
func builtInName(kind string) string {
	if strings.HasPrefix(kind, "computer") {
		return "computer"
	}
	return kind
}

func readResponsesChoice(choice gjson.Result, to *request) *fields.Problem {
	function := func(choice gjson.Result) string {
		return toolName{group: choice.Get("namespace").Str, name: cmp.Or(choice.Get("name").Str, builtInName(choice.Get("type").Str))}.function()
	}
	if !choice.IsObject() {
		to.choice.mode = choice.Str
		return nil
	}
	if choice.Get("type").Str != "allowed_tools" {
		return to.choose(function(choice))
	}
	// Engines have no such choice, so the model is offered only these.
	for _, tool := range to.tools {
		tool.withdrawn = true
	}
	for _, allowed := range choice.Get("tools").Array() {
		if problem := to.choose(function(allowed)); problem != nil {
			return problem
		}
		to.load(function(allowed))
	}
	to.choice.mode, to.choice.tool = choice.Get("mode").Str, nil
	return nil
}

func localShellTool() tool {
	return builtIn("local_shell", "Run a program on the user's machine.",
		listNamed("command", "The program and its arguments", stringSchema).needed(),
		stringNamed("working_directory", "Where to run it"),
		integerNamed("timeout_ms", "How long it may take, in milliseconds"),
		typed("env", "object", "Environment variables to set", "additionalProperties", stringSchema))
}

func shellTool() tool {
	return builtIn("shell", "Run shell commands on the user's machine. They cannot take interactive input.",
		listNamed("commands", "The command lines, in order", stringSchema).needed(),
		integerNamed("timeout_ms", "How long they may take, in milliseconds"),
		integerNamed("max_output_length", "The most characters of output to return"))
}

func patchTool() tool {
	return builtIn("apply_patch", "Create, change or delete one file.",
		wordNamed("type", "What to do", "create_file", "update_file", "delete_file").needed(),
		stringNamed("path", "The file, relative to the workspace").needed(),
		stringNamed("diff", "To create: every line, after a +. To update: hunks with no file headers or line numbers. "+
			"Each opens with a line of @@, and its lines begin with a space for context, - to remove or + to add"))
}

const screenDescription = "Use a computer's screen, mouse and keyboard. Take a screenshot to see where things are."

var screenAction = []parameter{
	wordNamed("type", "What to do", "screenshot", "click", "double_click", "move", "drag", "scroll", "type", "keypress", "wait").needed(),
	pointX, pointY,
	wordNamed("button", "For click: the button", "left", "right", "wheel", "back", "forward"),
	listNamed("path", "For drag: the points to pass through", schema(pointX.needed(), pointY.needed())),
	integerNamed("scroll_x", "For scroll: pixels to the right"),
	integerNamed("scroll_y", "For scroll: pixels down"),
	stringNamed("text", "For type: the text"),
	listNamed("keys", "For keypress: the keys to press together. Otherwise, keys to hold meanwhile", stringSchema),
}
