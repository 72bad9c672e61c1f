package upstream

import (
	"cmp"
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// llama.cpp takes the tags around reasoning and tool calls out of the text that it sends, so a stop string there cannot be found in it.

const (
	// Only a stop string with one of the brackets can be markup.
	brackets = "<>[]◁▷"
	// maxBracketedBytes bounds a request's stop strings that have one, since the template is searched for each of their tags.
	maxBracketedBytes = 32 << 10

	thinkingWord = `think|thought|reason`
	markupWord   = `(` + thinkingWord + `|tool|function|call|invoke|param|\barg|response)`
)

var (
	// markup matches a stop string that may be in such a tag, and tags the parts of it that a template would have.
	markup = regexp.MustCompile(`(?i)[<\[]/?$|<[|｜]|[|｜]>|` + markupWord + `[\w ]*[>\]]|[<\[][\w/: ]*` + markupWord)
	tags   = regexp.MustCompile(`[<\[][^<>\[\]\s]*[>\]]?|[^<>\[\]\s]*[>\]]`)
	// anyTag matches words at a bracket of any kind. They are markup if the template puts them in a turn.
	anyTag = regexp.MustCompile(`[<\[◁][/|｜]*\pL[^<>\[\]◁▷\n]*[>\]▷]?|\pL[\pL_:|｜]*[>\]▷]`)
	// A template may have listTag only in its list of tools. It may ask for other tags in its instructions, and show them in no turn.
	listTag = regexp.MustCompile(`^</?(tools|functions?|parameters?)>$`)

	// The parser looks for no toolTag unless a tool may be called.
	toolTag = regexp.MustCompile(`(?i)tool|function|call|invoke|param|\barg`)
	// No parser takes out resultTag, which a template puts only around a tool's result.
	resultTag = regexp.MustCompile(`(?i)(tool|function)[_▁-]?(response|result|output)`)

	thinkingTag = regexp.MustCompile(`(?i)` + thinkingWord)
	// The parser knows usualThinkingTag whatever the template has.
	usualThinkingTag = regexp.MustCompile(`^([<\[]/?)?(think|THINK)[>\]]?$`)
	callTag          = regexp.MustCompile(`(?i)^\s*[<\[][^<>\[\]\s]*(call|invoke|function=)[^<>\[\]\s]*[>\]]?\s*$`)
	closingTag       = regexp.MustCompile(`(?i)/|end|<\w+\|>`)
)

// markupStops are those of a request's stop strings that may be in such tags.
type markupStops struct {
	// kept are left to the engine, which does not say when it has met one.
	kept []string
	// opensCall, if set, comes before every call, so it has been met once one begins.
	opensCall string
}

// sortMarkup goes by the engine's chat template, and the request. Without that, the engine keeps all that looks like markup.
func (e *Engine) sortMarkup(ctx context.Context, stops []string, request gjson.Result) (sorted markupStops, _ error) {
	stops = slices.DeleteFunc(slices.Clone(stops), func(stop string) bool { return !strings.ContainsAny(stop, brackets) })
	bytes := 0
	for _, stop := range stops {
		bytes += len(stop)
	}
	if bytes > maxBracketedBytes {
		return sorted, chat.Invalid("stop", "the stop sequences that have brackets are past this engine's limit of %d bytes in all", maxBracketedBytes)
	}
	if !slices.ContainsFunc(stops, markup.MatchString) && !slices.ContainsFunc(stops, anyTag.MatchString) {
		return sorted, nil
	}
	props, _ := e.get(ctx, "/props") // a proxy may hide it
	template := gjson.GetBytes(props, "chat_template").Str + gjson.GetBytes(props, "chat_template_tool_use").Str
	turns := sync.OnceValue(func() string { return cmp.Or(e.renderTurns(ctx), template) })
	inTurn := func(tag string) bool {
		return strings.Contains(template, tag) && (thinkingTag.MatchString(tag) || strings.Contains(turns(), tag))
	}
	opening := sync.OnceValue(func() string { return e.renderOpening(ctx, request.Get("chat_template_kwargs")) })
	calls := mayCall(request)
	parsed := func(tag string) bool {
		switch {
		case toolTag.MatchString(tag) && !calls:
			return false
		case listTag.MatchString(tag):
			return inTurn(tag)
		case resultTag.MatchString(tag), thinkingTag.MatchString(tag) && closesThinking(opening(), tag):
			return false
		}
		return strings.Contains(template, tag) || thinkingTag.MatchString(tag) && (usualThinkingTag.MatchString(tag) || strings.Contains(template, strings.Replace(tag, "/", "", 1)))
	}
	for _, stop := range stops {
		switch {
		case !markup.MatchString(stop):
			if slices.ContainsFunc(anyTag.FindAllString(stop, -1), inTurn) {
				sorted.kept = append(sorted.kept, stop)
			}
		case template == "":
			sorted.kept = append(sorted.kept, stop)
		case !slices.ContainsFunc(tags.FindAllString(stop, -1), parsed): // this model's parser takes it for text
		case sorted.opensCall == "" && callTag.MatchString(stop) && !closingTag.MatchString(stop):
			sorted.opensCall = stop
		default:
			sorted.kept = append(sorted.kept, stop)
		}
	}
	return sorted, nil
}

// renderTurns returns prompts with each thing that a model can write, or nothing if the engine will not say.
// They lack the template's tags for other things, such as its list of tools.
func (e *Engine) renderTurns(ctx context.Context) (prompts string) {
	answer := fields{"role": "assistant", "content": word, "reasoning_content": word}
	for _, messages := range [][]fields{{ping, answer, ping, sampleCall, sampleResult}, {ping, answer}} { // some tags are only in the last turn
		reply, _ := e.post(ctx, "/apply-template", fields{"messages": messages})
		if reply.Get("prompt").Str == "" {
			return ""
		}
		prompts += reply.Get("prompt").Str
	}
	return prompts
}

// renderOpening returns a prompt as it is before an answer, or nothing.
func (e *Engine) renderOpening(ctx context.Context, arguments gjson.Result) string {
	request := fields{"messages": []fields{ping}}
	if arguments.IsObject() {
		request["chat_template_kwargs"] = json.RawMessage(arguments.Raw)
	}
	reply, _ := e.post(ctx, "/apply-template", request)
	return reply.Get("prompt").Str
}

// closesThinking reports whether a prompt ends the thinking block that a tag opens or closes. The parser then takes that tag for text.
func closesThinking(prompt, tag string) bool {
	name := strings.Trim(tag, "</>")
	return strings.HasSuffix(strings.TrimSpace(prompt), "</"+name+">")
}

// atThinking returns the kept stop string that ends an answer before its text, if any. After reasoning, that is no opening tag.
func (m markupStops) atThinking(thought bool) (met string) {
	for _, stop := range m.kept {
		switch {
		case !thinkingTag.MatchString(stop):
		case !thought && !closingTag.MatchString(stop):
			return stop
		case met == "" && !strings.HasPrefix(strings.TrimSpace(stop), "<"+thinkingTag.FindString(stop)):
			met = stop
		}
	}
	return met
}
