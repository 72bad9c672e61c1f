package upstream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// thinkingTags are the pairs of tokens that vLLM's reasoning parsers take out of an answer, and nothing else with them.
var thinkingTags = [][2]string{{"<think>", "</think>"}, {"<seed:think>", "</seed:think>"}}

// tokenizer proves that the engine can go on from token ids. Only vLLM is asked, since only its endpoints have been run.
func (p *seamProbe) tokenizer(ctx context.Context) (proved chat.Tokenizer) {
	if !p.engine.madeBy(vLLM) || p.err != nil {
		return proved
	}
	p.thinking = nil
	prompt, _ := p.render(ctx, p.request(nil, false))
	if len(prompt) == 0 || len(prompt) != p.serve(ctx, nil, false).promptTokens {
		return proved
	}
	for _, tags := range thinkingTags {
		reply, err := p.engine.post(ctx, "/tokenize", fields{
			"model": p.model, "prompt": tags[0] + tags[1], "add_special_tokens": false, "return_token_strs": true,
		})
		p.err = cmp.Or(p.err, err)
		ids, texts := reply.Get("tokens").Array(), reply.Get("token_strs").Array()
		if len(ids) == 0 { // it renders only messages
			return proved
		}
		if at := slices.IndexFunc(texts, func(text gjson.Result) bool { return text.Str == tags[0] }); at >= 0 && len(ids) == at+2 {
			proved.Open, proved.Close = chat.Token{ID: ids[at].Int(), Text: tags[0]}, chat.Token{ID: ids[at+1].Int(), Text: tags[1]}
			break
		}
	}
	request := fields{"model": p.model, "prompt": json.RawMessage("[" + strings.Join(prompt, ",") + "]"), "max_tokens": 1}
	reply, err := p.engine.post(ctx, chat.Completions.Path(), request)
	p.err = cmp.Or(p.err, err)
	proved.Proved = reply.Get("choices.0.text").Exists() && int(reply.Get("usage.prompt_tokens").Int()) == len(prompt)
	if proved.Proved && proved.Close.Text != "" {
		// vLLM 0.10.2 can apply one request's allowed_token_ids to another, so a bias picks the tag.
		request["logit_bias"], request["temperature"] = map[int64]int{proved.Close.ID: 100}, 0
		reply, err = p.engine.post(ctx, chat.Completions.Path(), request)
		p.err = cmp.Or(p.err, err)
		proved.SpecialTags = !strings.Contains(reply.Get("choices.0.text").Str, proved.Close.Text)
	}
	if proved.Proved {
		proved.Tags = p.findTags(ctx)
	}
	return proved
}

// findTags reads the whole vocabulary, since vLLM lists its special tokens only with a flag. An engine may reject a batch of ids
// for its length, or because it passes the vocabulary's end, so smaller ones follow.
func (p *seamProbe) findTags(ctx context.Context) map[int64]string {
	const mostCalls = 128
	if p.tags != nil {
		return p.tags
	}
	found := map[string]bool{}
	for from, size, calls := 0, 1<<15, 0; size > 0 && calls < mostCalls && p.err == nil; calls++ {
		ids := make([]int, size)
		for place := range ids {
			ids[place] = from + place
		}
		reply, err := p.engine.post(ctx, "/detokenize", fields{"model": p.model, "tokens": ids})
		if told, answered := errors.AsType[*chat.Error](err); !answered || told.Refusal() {
			p.err = err
		}
		if reply.Get("prompt").Str == "" {
			size /= 8
			continue
		}
		from += size
		for _, tag := range chat.FindTags(reply.Get("prompt").Str) {
			found[tag] = true
		}
	}
	if len(found) == 0 || p.err != nil {
		return nil
	}
	// Tokens that stand side by side may spell a tag by chance.
	reply, err := p.engine.post(ctx, "/tokenize", fields{
		"model": p.model, "prompt": strings.Join(slices.Sorted(maps.Keys(found)), ""), "add_special_tokens": false, "return_token_strs": true,
	})
	if p.err = err; err != nil {
		return nil
	}
	p.tags = map[int64]string{}
	ids, names := reply.Get("tokens").Array(), reply.Get("token_strs").Array()
	for place, name := range names[:min(len(names), len(ids))] {
		if found[name.Str] {
			p.tags[ids[place].Int()] = strings.Clone(name.Str)
		}
	}
	return p.tags
}

// CutsAtLastMatch reports whether the engine is known to render a continued message with Hugging Face's code.
func (e *Engine) CutsAtLastMatch() bool { return e.madeBy(vLLM) }

// Tokenizes reports whether the engine may give a text's ids, though no answer can go on from those. Call Models first.
func (e *Engine) Tokenizes() bool { return e.madeBy(sgLang) || e.madeBy(llamaCpp) }
