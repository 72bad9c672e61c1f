package chat

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// toolOffer is what a request lets the model call.
type toolOffer struct {
	tools []gjson.Result
	names []string
	// chosen are the only ones that tool_choice allows, if it names any.
	chosen []string
	// single is set if the client takes only one call.
	single bool
}

func (r *Request) toolOffer() toolOffer {
	tools := r.field("tools")
	return toolOffer{
		tools: tools.Array(), names: functionNames(tools), chosen: chosenTools(r.field("tool_choice")),
		single: r.field("parallel_tool_calls").Type == gjson.False,
	}
}

// chosenTools returns the names in order, each once.
func chosenTools(choice gjson.Result) []string {
	names := functionNames(choice.Get("allowed_tools.tools"))
	if name := choice.Get("function.name").Str; name != "" {
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// functionNames walks a list of tools. A path with # would also lead into an object, and so to lists that checkItems has not counted.
func functionNames(tools gjson.Result) (names []string) {
	if !tools.IsArray() {
		return nil
	}
	for _, tool := range tools.ForEach {
		if name := tool.Get("function.name").Str; name != "" {
			names = append(names, name)
		}
	}
	return names
}

// RequiresCall reports whether tool_choice makes the model call a tool.
func (r *Request) RequiresCall() bool {
	choice := r.field("tool_choice")
	return choice.Str == "required" || choice.Get("function.name").Exists() || choice.Get("allowed_tools.mode").Str == "required"
}

func (o toolOffer) allows(name string) bool {
	return len(o.chosen) == 0 || slices.Contains(o.chosen, name)
}

// mayAllow is allows for a name that may not be whole yet.
func (o toolOffer) mayAllow(start string) bool {
	return len(o.chosen) == 0 || slices.ContainsFunc(o.chosen, func(name string) bool { return strings.HasPrefix(name, start) })
}

// required is the list of the arguments that a tool must be given.
func (o toolOffer) required(name string) gjson.Result {
	for _, tool := range o.tools {
		if tool.Get("function.name").Str == name {
			return tool.Get("function.parameters.required")
		}
	}
	return gjson.Result{}
}

func (o toolOffer) needsArguments(name string) bool { return o.required(name).Get("0").Exists() }

// lacksArguments reports whether a call leaves out any that its tool requires. Arguments that are not JSON show their own fault.
func (o toolOffer) lacksArguments(call *toolCall) bool {
	if call.hasArguments() && checkJSON(call.arguments) != nil {
		return false
	}
	arguments := view(call.arguments).Map()
	return slices.ContainsFunc(texts(o.required(call.name)), func(name string) bool { return !arguments[name].Exists() })
}

// checkToolChoice rejects a choice that no call could meet.
func (f Fields) checkToolChoice() *Error {
	if !f["tool_choice"].IsObject() {
		return nil
	}
	offered := map[string]bool{}
	for _, name := range functionNames(f["tools"]) {
		offered[name] = true
	}
	for _, name := range chosenTools(f["tool_choice"]) {
		if !offered[name] {
			return Invalid("tool_choice", "tool_choice names %.80q, which is not among the tools", name)
		}
	}
	return nil
}

// WithPlainToolChoice returns a request that offers only the tools that its tool_choice names, and has a word
// in place of that. llama.cpp reads only the words, and takes any other choice for "auto".
func WithPlainToolChoice(body []byte) []byte {
	choice := view(body).Get("tool_choice")
	chosen := chosenTools(choice)
	if len(chosen) == 0 {
		return body
	}
	mode := "required"
	if choice.Get("allowed_tools.mode").Str == "auto" {
		mode = "auto"
	}
	var kept []string
	for _, tool := range view(body).Get("tools").Array() {
		if _, found := slices.BinarySearch(chosen, tool.Get("function.name").Str); found {
			kept = append(kept, tool.Raw)
		}
	}
	body, _ = sjson.SetRawBytes(body, "tools", []byte("["+strings.Join(kept, ",")+"]")) // the paths are well formed
	body, _ = sjson.SetBytes(body, "tool_choice", mode)
	return body
}
