package upstream

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/base/contain"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// OutOfMemory reports whether an error is llama.cpp's for a full KV memory. Where its slots share one, it ends all of their answers.
func OutOfMemory(err *chat.Error) bool { return err.Message == "Context size has been exceeded." }

// llamaCompletion has a completion's stop as a list, the only form that llama.cpp reads there. It rejects what that would ignore.
func llamaCompletion(body []byte) ([]byte, error) {
	request := gjson.ParseBytes(body)
	var ignored string
	switch {
	case request.Get("echo").Bool():
		ignored = "echo"
	case request.Get("suffix").String() != "":
		ignored = "suffix"
	case request.Get("best_of").Num > max(request.Get("n").Num, 1):
		ignored = "best_of"
	case cmp.Or(request.Get("response_format.type").Str, "text") != "text" && request.Get("grammar").Str == "" && !request.Get("json_schema").IsObject():
		ignored = "response_format"
	}
	if ignored != "" {
		return nil, chat.Invalid(ignored, "%s is not supported by this model's engine", ignored)
	}
	if stop := request.Get("stop"); stop.Str != "" {
		body, _ = sjson.SetRawBytes(body, "stop", []byte("["+stop.Raw+"]")) // the path is well formed
	}
	return body, nil
}

// inEnginesTerms returns a request as this engine must get it, and what finds its stop strings if the engine is not to.
func (e *Engine) inEnginesTerms(ctx context.Context, body []byte) (_ []byte, stops *stopFinder, err error) {
	defer contain.Panic(func() { err = chat.Bug() })
	if !e.madeBy(llamaCpp) {
		return body, nil, nil
	}
	namesStop := bytes.Contains(body, []byte(chat.NameStopField)) && gjson.GetBytes(body, chat.NameStopField).Bool()
	if namesStop {
		body, _ = sjson.DeleteBytes(body, chat.NameStopField) // the paths are well formed
	}
	body, _ = sjson.SetBytes(chat.WithPlainToolChoice(body), "timings_per_token", true) // its only way to give running token counts
	request := gjson.ParseBytes(body)
	if leavesJSONUnbound(request) {
		body, _ = sjson.SetRawBytes(body, "response_format.schema", []byte(`{"type":"object"}`))
	}
	several := request.Get("n").Int() > 1 || request.Get("prompt.1").Exists() && request.Get("prompt.0").Type != gjson.Number
	if request.Get("logprobs").Bool() || !namesStop && !several { // a stream lacks the logprobs of text that was held back
		return body, nil, nil
	}
	// Only a stream can be ended at a stop string, and a reply counts only the first of several choices.
	// llama.cpp has one parser for both modes, so the answer is the same.
	if !request.Get("stream").Bool() {
		body, _ = sjson.SetBytes(body, "stream", true)
		body, _ = sjson.SetBytes(body, "stream_options.include_usage", true)
	}
	if several {
		return body, nil, nil
	}
	stops = newStopFinder(request)
	if stops.markupStops, err = e.sortMarkup(ctx, stops.stops, request); err != nil {
		return nil, nil, err
	}
	if len(stops.kept) > 0 {
		body, _ = sjson.SetBytes(body, "stop", stops.kept)
	} else {
		body, _ = sjson.DeleteBytes(body, "stop")
	}
	return body, stops, nil
}

// leavesJSONUnbound reports whether a request asks for any JSON object, which binds nothing on llama.cpp, and can be given a schema for that.
// One would take the place of the request's own grammar or schema, and rule out a tool call.
// llama.cpp also feeds a prefill to the schema's grammar. It rejects prose there, and its process aborts at an end token.
func leavesJSONUnbound(request gjson.Result) bool {
	bound := request.Get("response_format.schema.@keys.0").Exists() || request.Get("json_schema.@keys.0").Exists() || request.Get("grammar").Str != ""
	continues := request.Get("continue_final_message").Type
	prefilled := request.Get("messages.@reverse.0.role").Str == "assistant" || continues != gjson.Null && continues != gjson.False
	return request.Get("response_format.type").Str == "json_object" && !bound && !mayCall(request) && !prefilled
}

func mayCall(request gjson.Result) bool {
	return request.Get("tools.0").Exists() && request.Get("tool_choice").Str != "none"
}

// stopFinder ends an answer at a stop string in llama.cpp's place, which would not say that it had met one, or which.
type stopFinder struct {
	stops []string
	markupStops
	// mayThink is set unless thinking is switched off, thought once reasoning has come, and answered once text or a call has.
	mayThink, thought, answered bool
	// prefill is the start of the answer, which some builds send again before their first token.
	prefill string
	// reasoning and content are held back while they end in the start of a stop string.
	reasoning, content string
	found              string
	// argumentsEnd is the end of the last call's arguments, in which a stop string may have begun.
	argumentsEnd string
	// finished is set once the engine has ended the answer itself. Its count is then still to come.
	finished bool
}

func newStopFinder(request gjson.Result) *stopFinder {
	f := &stopFinder{mayThink: request.Get("chat_template_kwargs.enable_thinking").Type != gjson.False}
	for _, stop := range request.Get("stop").Array() {
		if stop.Str != "" {
			f.stops = append(f.stops, stop.Str)
		}
	}
	if last := request.Get("messages.@reverse.0"); last.Get("role").Str == "assistant" {
		f.thought, f.answered = last.Get("reasoning_content").Str != "", last.Get("content").Str != ""
		f.prefill = strings.TrimRightFunc(last.Get("content").Str, unicode.IsSpace)
	}
	return f
}

// rewrite returns an event with only the text that is known to come before any stop string. It names one as vLLM does.
func (f *stopFinder) rewrite(data []byte) []byte {
	if f.finished {
		return data
	}
	choice := gjson.GetBytes(data, "choices.0")
	reasoning, content := choice.Get("delta.reasoning_content").Str, choice.Get("delta.content").Str
	finish, calls := choice.Get("finish_reason").Str, choice.Get("delta.tool_calls.0").Exists()
	f.finished = finish != ""
	textEnds := f.finished || calls
	f.thought, f.answered = f.thought || reasoning != "", f.answered || content != "" || calls
	set := func(path string, value string) { data, _ = sjson.SetBytes(data, "choices.0."+path, value) } // the paths are well formed

	passedReasoning := f.pass(&f.reasoning, reasoning, textEnds || content != "")
	if passedReasoning != reasoning {
		set("delta.reasoning_content", passedReasoning)
	}
	passed := ""
	if f.found == "" {
		echo := f.takeEcho(content)
		passed = echo + f.pass(&f.content, content[len(echo):], textEnds)
	}
	if passed != content {
		set("delta.content", passed)
	}
	switch {
	case f.found != "":
	case calls && f.opensCall == "":
		data = f.cutArguments(data)
		calls = false // what is left of them stays
	case calls:
		f.found = f.opensCall
	case finish == "stop" && (f.mayThink || f.thought) && !f.answered: // no model ends its turn before its answer
		f.found = f.atThinking(f.thought)
	}
	if f.found != "" {
		if calls {
			data, _ = sjson.DeleteBytes(data, "choices.0.delta.tool_calls")
		}
		set("finish_reason", "stop")
		set("stop_reason", f.found)
		return data
	}
	return data
}

// cutArguments ends an event's calls at a stop string in their arguments. Any start of it that earlier events had has been passed on.
func (f *stopFinder) cutArguments(data []byte) []byte {
	const path = "choices.0.delta.tool_calls"
	var kept []string
	for _, piece := range gjson.GetBytes(data, path).Array() {
		if piece.Get("function.name").Exists() {
			f.argumentsEnd = ""
		}
		earlier := len(f.argumentsEnd)
		passed := f.pass(&f.argumentsEnd, piece.Get("function.arguments").Str, false)
		if f.found != "" {
			last, _ := sjson.Set(piece.Raw, "function.arguments", passed[min(earlier, len(passed)):]) // the paths are well formed
			data, _ = sjson.SetRawBytes(data, path, []byte("["+strings.Join(append(kept, last), ",")+"]"))
			break
		}
		kept = append(kept, piece.Raw)
	}
	return data
}

// takeEcho returns the part of the first text that only repeats the prefill.
func (f *stopFinder) takeEcho(content string) (echo string) {
	if len(content) > len(f.prefill) && strings.HasPrefix(content, f.prefill) {
		echo = f.prefill
	}
	if content != "" {
		f.prefill = ""
	}
	return echo
}

// pass adds to some held text, and returns what may be sent. It is all or none, so that an event's count of tokens is that of the text sent.
func (f *stopFinder) pass(held *string, more string, ends bool) string {
	text := *held + more
	*held = ""
	end := len(text)
	for _, stop := range f.stops {
		if at := strings.Index(text, stop); at >= 0 && at < end {
			end, f.found = at, stop
		}
	}
	begun := func(stop string) bool { return endsInStartOf(text, stop) }
	if f.found == "" && !ends && slices.ContainsFunc(f.stops, begun) {
		*held = text
		return ""
	}
	return text[:end]
}

func endsInStartOf(text, stop string) bool {
	for length := min(len(text), len(stop)-1); length > 0; length-- {
		if strings.HasSuffix(text, stop[:length]) {
			return true
		}
	}
	return false
}
