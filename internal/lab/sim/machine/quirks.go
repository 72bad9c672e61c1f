package machine

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// The quirks of real engines and models that a request can ask for with sim_quirk.
const (
	// oneIndex streams whole calls, all with the index 0.
	oneIndex = "one_index"
	// brokenArguments ends each call's arguments with Python's spelling of true.
	brokenArguments = "broken_arguments"
	// repetition is vLLM's end of an answer that loops, and nanStop is SGLang's after a bad token.
	// Both come halfway. A bad token is the engine's accident, so a continuation does not meet it again.
	repetition = "repetition"
	nanStop    = "nan_stop"
)

// quirks are the fields of a request that this file reads.
type quirks struct {
	Quirk    string          `json:"sim_quirk"`
	Logprobs json.RawMessage `json:"logprobs"`
}

// checkQuirks also holds a conversation to what Qwen 3.5's template takes.
func (r *chatRequest) checkQuirks() error {
	if !slices.Contains([]string{"", oneIndex, brokenArguments, repetition, nanStop}, r.Quirk) {
		return fmt.Errorf("sim_quirk must be %s, %s, %s or %s", oneIndex, brokenArguments, repetition, nanStop)
	}
	for place, m := range r.Messages {
		if m.Role == "developer" || m.Role == "system" && place > 0 {
			return errors.New("the chat template takes one system message, at the start, and no developer message")
		}
	}
	return nil
}

// applyQuirks changes an answer that has not started, and returns the writer for it.
func (r *chatRequest) applyQuirks(a *answer, w http.ResponseWriter) http.ResponseWriter {
	quirky := &quirkyWriter{ResponseWriter: w, quirk: r.Quirk, streams: r.Stream, scores: string(r.Logprobs) == "true"}
	switch {
	case r.Quirk == oneIndex:
		a.withheld = max(0, a.tokens-a.reasoning.tokens-a.content.tokens)
	case r.Quirk == brokenArguments:
		for n := range a.calls {
			a.calls[n].tail = strings.TrimSuffix(a.calls[n].tail, "}") + `,"dry_run":True}`
		}
	case r.Quirk == repetition:
		a.tokens, a.finishReason = (a.tokens+1)/2, repetition
	case r.Quirk == nanStop && a.prefixTokens == 0:
		a.tokens, a.finishReason = (a.tokens+1)/2, "stop"
	default:
		quirky.quirk = ""
	}
	if quirky.quirk == "" && !quirky.scores {
		return w
	}
	return quirky
}

// quirkyWriter edits what the renderer wrote, so that ordinary answers pay nothing for quirks. Each write is whole events, or a whole body.
type quirkyWriter struct {
	http.ResponseWriter
	quirk           string
	streams, scores bool
}

func (w *quirkyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *quirkyWriter) Write(data []byte) (int, error) {
	var edited []byte
	for line := range bytes.Lines(data) {
		start := bytes.IndexByte(line, '{')
		if start < 0 {
			edited = append(edited, line...)
			continue
		}
		object := string(bytes.TrimSpace(line[start:]))
		for place, choice := range gjson.Get(object, "choices").Array() {
			object, _ = sjson.SetRaw(object, fmt.Sprint("choices.", place), w.edit(choice.Raw)) // the paths here are well formed
		}
		edited = fmt.Appendf(edited, "%s%s\n", line[:start], object)
	}
	_, err := w.ResponseWriter.Write(edited)
	return len(data), err
}

func (w *quirkyWriter) edit(choice string) string {
	if w.quirk == nanStop && gjson.Get(choice, "finish_reason").Str != "" {
		choice, _ = sjson.Set(choice, "matched_stop", "NaN happened")
	}
	if w.quirk == oneIndex {
		for place := range gjson.Get(choice, "delta.tool_calls").Array() {
			choice, _ = sjson.Set(choice, fmt.Sprint("delta.tool_calls.", place, ".index"), 0)
		}
	}
	if w.scores {
		choice = w.score(choice)
	}
	return choice
}

// score gives each token of the text a logprob. Like llama.cpp's, a chunk has only its last token's.
func (w *quirkyWriter) score(choice string) string {
	var entries []map[string]any
	for token := range strings.FieldsSeq(gjson.Get(choice, "delta.content").Str + gjson.Get(choice, "message.content").Str) {
		entries = append(entries, map[string]any{"token": token + " ", "logprob": -1, "bytes": nil, "top_logprobs": []any{}})
	}
	if len(entries) == 0 {
		return choice
	}
	if w.streams {
		entries = entries[len(entries)-1:]
	}
	choice, _ = sjson.Set(choice, "logprobs", map[string]any{"content": entries})
	return choice
}
