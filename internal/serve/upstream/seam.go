package upstream

import (
	"cmp"
	"context"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Seam finds out how the engine continues a message. It goes by a few requests for one token each, and the lengths that the engine
// gives for their prompts. What an engine renders on request counts only if it has that length: vLLM serves gpt-oss by another renderer.
// With an error, what could not be found out is false, and asking later may tell more.
func (e *Engine) Seam(ctx context.Context, model string) (chat.Seam, error) {
	probe := seamProbe{engine: e, model: model}
	seam := probe.find(ctx)
	return seam, probe.err
}

// seamProbe keeps the first error of its requests, and sends none after it.
type seamProbe struct {
	engine *Engine
	model  string
	err    error
	// thinkingOff adds the template's switch to each request.
	thinkingOff bool
}

const (
	// word and phrase are the starts of an answer. spaced is word with whitespace that no tokenizer joins to it.
	word, phrase, spaced = "one", "one two three four", "one \n \n"
	// wordTokens is the most that word can add to a prompt, with a space before it.
	wordTokens = 3
)

func saying(content string) fields { return fields{"role": "assistant", "content": content} }

func (p *seamProbe) find(ctx context.Context) (seam chat.Seam) {
	question := p.serve(ctx, nil, false)
	if question.promptTokens == 0 {
		return seam
	}
	begun := p.serve(ctx, saying(word), true)
	if begun.promptTokens == 0 || p.serve(ctx, saying(phrase), true).promptTokens <= begun.promptTokens {
		return seam
	}
	added := begun.promptTokens - question.promptTokens
	appended := added > 0 && added <= wordTokens
	if appended && begun.thinks { // so the text lies in a thinking block that the prompt had opened
		if p.thinkingOff {
			return seam
		}
		p.thinkingOff = true
		return p.find(ctx)
	}
	seam.Text = appended || p.obeys(ctx, begun) || p.endsIn(ctx, saying, begun)
	if !seam.Text {
		return seam
	}
	seam.ThinkingOff = p.thinkingOff
	seam.Prefill = p.serve(ctx, saying(word), false).promptTokens == begun.promptTokens
	seam.Trims = p.serve(ctx, saying(spaced), true).promptTokens == begun.promptTokens
	thinking := func(text string) fields {
		return fields{"role": "assistant", "content": "", "reasoning_content": text, "reasoning": text}
	}
	seam.Reasoning = !p.thinkingOff && p.endsIn(ctx, thinking, p.serve(ctx, thinking(word), true))
	return seam
}

// obeys reports whether continue_final_message alone takes the end of the message out of the prompt.
func (p *seamProbe) obeys(ctx context.Context, begun sample) bool {
	request := p.request(saying(word), true)
	delete(request, "continue_final_message")
	return p.send(ctx, request).promptTokens > begun.promptTokens
}

// endsIn reports whether the prompt that was served ends in what its last message says: another word there changes its last token.
func (p *seamProbe) endsIn(ctx context.Context, say func(string) fields, served sample) bool {
	one, two := p.render(ctx, say(word)), p.render(ctx, say("two"))
	return len(one) > 0 && len(one) == served.promptTokens && len(two) > 0 && one[len(one)-1] != two[len(two)-1]
}

// request is the question, followed by the assistant's message if there is one.
func (p *seamProbe) request(last fields, continued bool) fields {
	request := fields{"model": p.model, "messages": []fields{ping}}
	if last != nil {
		request["messages"] = []fields{ping, last}
	}
	if continued {
		request["continue_final_message"], request["add_generation_prompt"] = true, false
	}
	if p.thinkingOff {
		request["chat_template_kwargs"] = fields{"enable_thinking": false, "thinking": false}
	}
	return request
}

func (p *seamProbe) serve(ctx context.Context, last fields, continued bool) sample {
	return p.send(ctx, p.request(last, continued))
}

func (p *seamProbe) send(ctx context.Context, request fields) (got sample) {
	if p.err == nil {
		request["max_tokens"] = 1
		got, p.err = p.engine.sample(ctx, chat.Chat, request)
	}
	return got
}

// render returns the tokens of the prompt that continues a message. It is empty if the engine cannot or will not say.
func (p *seamProbe) render(ctx context.Context, last fields) (tokens []string) {
	request := p.request(last, true)
	if p.engine.madeBy(llamaCpp) {
		reply, err := p.engine.post(ctx, "/apply-template", request)
		p.err = cmp.Or(p.err, err)
		request = fields{"content": reply.Get("prompt").Str, "add_special": true}
	}
	reply, err := p.engine.post(ctx, "/tokenize", request)
	p.err = cmp.Or(p.err, err)
	for _, token := range reply.Get("tokens").Array() {
		tokens = append(tokens, token.Raw)
	}
	return tokens
}
