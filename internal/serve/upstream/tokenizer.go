package upstream

import (
	"cmp"
	"context"
	"encoding/json"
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
	return proved
}

// CutsAtLastMatch reports whether the engine is known to render a continued message with Hugging Face's code.
func (e *Engine) CutsAtLastMatch() bool { return e.madeBy(vLLM) }
