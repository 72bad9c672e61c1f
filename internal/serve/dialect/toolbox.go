package dialect

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// toolName is how a client knows a tool.
type toolName struct {
	// group is the namespace or toolset, if the tool is in one.
	group, name string
	// kind is the tool's type in Responses, where each type has its own item for a call. It is empty for a plain function.
	kind string
}

// function is how the model knows the tool. Engines have only functions, in one flat list.
func (n toolName) function() string {
	if n.group == "" || n.group == "functions" { // OpenAI's namespace for the tools that have no other
		return n.name
	}
	return n.group + "__" + n.name
}

// tool is a tool that the client runs, of any type, as a function.
type tool struct {
	toolName
	description chat.Content
	// parameters and strict are JSON.
	parameters, strict string
	// deferred is set until the conversation loads the tool, and withdrawn if it takes the tool away.
	deferred, withdrawn bool
}

// describe adds a labelled value to what the model is told of the tool, if the value is given.
func (t *tool) describe(label string, value gjson.Result) {
	if given(value) {
		t.description = append(t.description, chat.Part{Text: label + ": " + show(value)})
	}
}

// show returns any value as escaped text.
func show(value gjson.Result) string {
	if value.Type == gjson.String {
		return chat.Escaped(value)
	}
	return escape(string(pretty.Ugly([]byte(value.Raw))))
}

func (t *tool) definition() string {
	description := ""
	if len(t.description) > 0 {
		description = string(t.description.AppendJSON(nil))
	}
	function := members("name", quote(t.function()), "description", description, "parameters", t.parameters, "strict", t.strict)
	return members("type", `"function"`, "function", function)
}

// toolbox holds a request's tools.
type toolbox struct {
	tools      []*tool
	byFunction map[string]*tool
	defined    int
	// searchIsHosted is set if deferred tools wait for a search that the server would run. They are then all offered at once.
	searchIsHosted bool
	// mayRedefine is set once the request's own list has been read. The conversation may then change a tool.
	mayRedefine bool
	choice      struct {
		// mode is chat's word for the choice, if no one tool is named.
		mode string
		tool *tool
	}
}

// add defines a tool, or defines it again.
func (b *toolbox) add(t tool) *fields.Problem {
	b.defined++
	switch {
	case b.defined > chat.MaxTools:
		return fields.Problemf("", "is past the limit of %d tools", chat.MaxTools)
	case t.name == "" || len(t.group)+len(t.name) > chat.MaxToolNameBytes:
		return fields.Problemf("name", "must have from 1 to %d bytes, with its namespace", chat.MaxToolNameBytes)
	}
	earlier := b.byFunction[t.function()]
	if earlier == nil {
		if b.byFunction == nil {
			b.byFunction = map[string]*tool{}
		}
		b.tools, b.byFunction[t.function()] = append(b.tools, &t), &t
		return nil
	}
	if earlier.toolName != t.toolName {
		return fields.Problemf("", "would be offered to the model as %q, and so would another tool", t.function())
	}
	if !b.mayRedefine && earlier.definition() != t.definition() {
		return fields.Problemf("name", "is %.80q, which an earlier tool has with another definition", t.name)
	}
	*earlier = t
	return nil
}

// load offers the model a tool that was deferred or withdrawn. A conversation may name one that the client no longer has.
func (b *toolbox) load(function string) {
	if tool := b.byFunction[function]; tool != nil {
		tool.deferred, tool.withdrawn = false, false
	}
}

func (b *toolbox) withdraw(function string) {
	if tool := b.byFunction[function]; tool != nil {
		tool.withdrawn = true
	}
}

// choose makes the model call one tool.
func (b *toolbox) choose(function string) *fields.Problem {
	b.choice.tool = b.byFunction[function]
	if b.choice.tool == nil {
		return fields.Problemf("tool_choice", "names %.80q, which is not among the tools that the client runs", function)
	}
	b.choice.tool.deferred = false
	return nil
}

func (b *toolbox) offered() []*tool {
	return slices.DeleteFunc(slices.Clone(b.tools), func(t *tool) bool { return t.withdrawn || t.deferred && !b.searchIsHosted })
}

// names finds a tool by what the model calls it. It keeps none of the request.
func (b *toolbox) names() map[string]toolName {
	names, sharing := map[string]toolName{}, map[string]int{}
	for _, tool := range b.tools {
		sharing[tool.name]++
	}
	for _, tool := range b.tools {
		name := toolName{group: strings.Clone(tool.group), name: strings.Clone(tool.name), kind: strings.Clone(tool.kind)}
		names[name.function()] = name
		if sharing[name.name] == 1 && b.byFunction[name.name] == nil { // a client's instructions leave out the group
			names[name.name] = name
		}
	}
	return names
}
