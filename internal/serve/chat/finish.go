package chat

import (
	"fmt"
	"slices"
	"strings"
)

// wholeFinishes are the finish reasons of an answer that its model ended. The last two are Text Generation Inference's.
var wholeFinishes = []string{"stop", "tool_calls", "function_call", "eos_token", "stop_sequence"}

// CutOff reports whether a finish reason says that something other than the model ended the answer. One that is not known does.
func CutOff(finishReason string) bool {
	return finishReason != "" && !slices.Contains(wholeFinishes, finishReason)
}

// checkStops returns an error if the engine gave up a choice and called that a stop. SGLang does after a bad token,
// and names "NaN happened" as the string that it matched. The stop strings of its own templates are all markup.
func (a *Answer) checkStops(c *chunk) error {
	const markup = "<>[]#:|\n"
	for _, item := range c.items {
		if item.matched != "" && !strings.ContainsAny(item.matched, markup) && !a.request.stopsAt(item.matched) {
			return fmt.Errorf("the engine gave up the answer: %.80s", item.matched)
		}
	}
	return nil
}

func (r *Request) stopsAt(text string) bool {
	return slices.Contains(r.stops(), text) || slices.Contains(texts(r.field("stop_regex")), text)
}
