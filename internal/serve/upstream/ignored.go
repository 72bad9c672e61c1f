package upstream

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Engines accept fields that they do not know, and each has its own names for a grammar. vLLM changed them in release 0.11.

const structuredField = "structured_outputs"

var guidedFields = []string{"guided_json", "guided_regex", "guided_choice", "guided_grammar"}

// ignoredFields returns those that would change an answer's form, and that the engine is known to ignore.
func (p *seamProbe) ignoredFields(ctx context.Context, tokenizer chat.Tokenizer) []string {
	switch {
	case p.engine.madeBy(llamaCpp):
		return append([]string{structuredField, "structural_tag", "regex", "ebnf", chat.ModalitiesField}, guidedFields...)
	case p.engine.madeBy(sgLang):
		return append([]string{structuredField, "grammar", chat.ModalitiesField}, guidedFields...)
	case !tokenizer.Proved:
		return nil
	}
	ignored, checksTypes := []string{"grammar", "json_schema", "regex", "ebnf"}, false
	for _, names := range [][]string{{structuredField}, guidedFields, {chat.ModalitiesField}} {
		if p.err != nil {
			return nil
		}
		// vLLM rejects a number in any of these that it knows.
		reply, err := p.engine.post(ctx, chat.Chat.Path(), fields{"model": p.model, "messages": []fields{ping}, "max_tokens": 1, names[0]: 1})
		if p.err = cmp.Or(p.err, err); reply.Get("choices").Exists() {
			ignored = slices.Concat(ignored, names)
		} else {
			checksTypes = true
		}
	}
	if !checksTypes || p.err != nil {
		return nil
	}
	return ignored
}
