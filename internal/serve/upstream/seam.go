package upstream

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// SeamProof finds out how an engine continues a message. It goes by a few requests for one token each, and the lengths that the engine
// gives for their prompts. What an engine renders on request counts only if it has that length: vLLM serves gpt-oss by another renderer.
type SeamProof struct {
	engine *Engine
	model  string
	// answered holds each request's sample, so that a slow or busy engine is not asked twice.
	answered map[string]sample
	// tags is nil until they have been found.
	tags map[int64]string
}

// SeamProof returns a proof that has asked nothing yet. It is not safe for concurrent use.
func (e *Engine) SeamProof(model string) *SeamProof {
	return &SeamProof{engine: e, model: model, answered: map[string]sample{}}
}

// Try goes on with the proof. With an error, what could not be found out is false, and a later try may tell more.
func (s *SeamProof) Try(ctx context.Context) (seams chat.Seams, err error) {
	probe := seamProbe{SeamProof: s, found: map[shape]chat.Seam{}}
	var defaultInBlock, onInBlock bool
	seams.Tokenizer = probe.tokenizer(ctx)
	seams.Ignored = probe.ignoredFields(ctx, seams.Tokenizer)
	seams.Default, defaultInBlock = probe.find(ctx, nil)
	answered := probe.accepted
	seams.Off, _ = probe.find(ctx, new(false))
	if answered && !probe.accepted && probe.err == nil {
		seams.Default.NoSwitch = true
		return seams, nil
	}
	seams.On, onInBlock = probe.find(ctx, new(true))
	seams.Off.ThinkingOff = seams.Off.Text
	if defaultInBlock {
		seams.Default = seams.TextOnly()
	}
	if onInBlock {
		seams.On = seams.TextOnly()
	}
	probe.findThoughtTags(ctx, nil, &seams.Default)
	probe.findThoughtTags(ctx, new(true), &seams.On)
	return seams, probe.err
}

// seamProbe is one try. It keeps the first error of its requests, and sends none after it.
type seamProbe struct {
	*SeamProof
	err error
	// thinking, if set, is the template's switch in each request.
	thinking *bool
	// accepted is whether the engine took the plain question with that switch.
	accepted bool
	// found spares most requests where the switch changes nothing.
	found map[shape]chat.Seam
}

// shape is how an engine meets a question, and the same with its answer begun.
type shape struct {
	questionTokens, begunTokens int
	questionThinks, begunThinks bool
}

const (
	// word and phrase are the starts of an answer. spaced is word with whitespace that no tokenizer joins to it.
	word, phrase, spaced = "one", "one two three four", "one \n \n"
	// wordTokens is the most that word can add to a prompt, with a space before it.
	wordTokens = 3
)

func saying(content string) fields { return fields{"role": "assistant", "content": content} }

// find proves one setting of the switch. inBlock says that the text would lie in a thinking block that the prompt had opened.
func (p *seamProbe) find(ctx context.Context, thinking *bool) (seam chat.Seam, inBlock bool) {
	p.thinking = thinking
	question := p.serve(ctx, nil, false)
	p.accepted = question.accepted
	if question.promptTokens == 0 {
		return seam, false
	}
	begun := p.serve(ctx, saying(word), true)
	added := begun.promptTokens - question.promptTokens
	appended := added > 0 && added <= wordTokens
	if begun.promptTokens == 0 || appended && begun.thinks {
		return seam, appended
	}
	seen := shape{question.promptTokens, begun.promptTokens, question.thinks, begun.thinks}
	seam, known := p.found[seen]
	if !known {
		seam = p.examine(ctx, begun, appended)
		p.found[seen] = seam
	}
	return seam, false
}

// findThoughtTags notes how SGLang, which has no member for a message's reasoning, can be given that in the text. It asks nothing new.
// A model whose first token shows as reasoning had its opening tag in the prompt. Each move checks by its count that the tags are the model's.
func (p *seamProbe) findThoughtTags(ctx context.Context, thinking *bool, seam *chat.Seam) {
	p.thinking = thinking
	question := p.serve(ctx, nil, false)
	if !p.engine.madeBy(sgLang) || question.promptTokens == 0 {
		return
	}
	if added := p.serve(ctx, saying(word), true).promptTokens - question.promptTokens; added <= 0 || added > wordTokens {
		return
	}
	if seam.ThoughtClose = "</think>"; !question.thinks {
		seam.ThoughtOpen = "<think>"
	}
}

// examine goes on from the sample of a begun answer. appended says that its prompt was the question's and the word.
func (p *seamProbe) examine(ctx context.Context, begun sample, appended bool) (seam chat.Seam) {
	longer := p.serve(ctx, saying(phrase), true)
	if longer.promptTokens <= begun.promptTokens {
		return seam
	}
	seam.Text = appended || p.obeys(ctx, begun) || p.endsIn(ctx, saying, begun)
	if !seam.Text {
		return seam
	}
	seam.Appends = appended
	frame := p.frame(ctx)
	seam.Framed, seam.FinalTokens = frame != "", p.finalTokens(ctx, frame)
	seam.Mislabels = !appended && (begun.thinks || longer.thinks)
	seam.Echoes = strings.HasPrefix(longer.output, phrase)
	seam.EchoesInReply = p.echoesInReply(ctx)
	seam.Prefill = p.serve(ctx, saying(word), false).promptTokens == begun.promptTokens
	seam.Trims = p.serve(ctx, saying(spaced), true).promptTokens == begun.promptTokens
	thinking := func(text string) fields {
		return fields{"role": "assistant", "content": "", "reasoning_content": text, "reasoning": text}
	}
	seam.Reasoning = !seam.Echoes && p.endsIn(ctx, thinking, p.serve(ctx, thinking(word), true))
	return seam
}

// echoesInReply reports whether a reply that is not streamed begins with the message that it continues. Only llama.cpp's may.
func (p *seamProbe) echoesInReply(ctx context.Context) bool {
	if !p.engine.madeBy(llamaCpp) || p.err != nil {
		return false
	}
	request := p.request(saying(phrase), true)
	request["max_tokens"] = 1
	reply, err := p.engine.post(ctx, chat.Chat.Path(), request)
	p.err = err
	return strings.HasPrefix(reply.Get("choices.0.message.content").Str, phrase)
}

// obeys reports whether continue_final_message alone takes the end of the message out of the prompt.
func (p *seamProbe) obeys(ctx context.Context, begun sample) bool {
	request := p.request(saying(word), true)
	delete(request, "continue_final_message")
	return p.send(ctx, request).promptTokens > begun.promptTokens
}

// endsIn reports whether the prompt that was served ends in what its last message says: another word there changes its last token.
func (p *seamProbe) endsIn(ctx context.Context, say func(string) fields, served sample) bool {
	one, _ := p.render(ctx, p.request(say(word), true))
	two, _ := p.render(ctx, p.request(say("two"), true))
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
	if p.thinking != nil { // templates differ in the switch's name
		request["chat_template_kwargs"] = fields{"enable_thinking": *p.thinking, "thinking": *p.thinking}
	}
	return request
}

func (p *seamProbe) serve(ctx context.Context, last fields, continued bool) sample {
	return p.send(ctx, p.request(last, continued))
}

func (p *seamProbe) send(ctx context.Context, request fields) sample {
	key := fmt.Sprint(request) // maps print in the order of their keys
	got, known := p.answered[key]
	if known || p.err != nil {
		return got
	}
	request["max_tokens"] = 1
	got, p.err = p.engine.sample(ctx, chat.Chat, request)
	if p.err == nil {
		p.answered[key] = got
	}
	return got
}

// frame returns what the template opens the text with, if that is more than the question's prompt and a thinking block.
func (p *seamProbe) frame(ctx context.Context) string {
	_, asked := p.render(ctx, p.request(nil, false))
	_, begun := p.render(ctx, p.request(saying(word), true))
	frame, extends := strings.CutPrefix(begun[:max(strings.LastIndex(begun, word), 0)], asked)
	if asked == "" || !extends || !letter.MatchString(frame) || thinkingTag.MatchString(frame) {
		return ""
	}
	return frame
}

// finalTokens returns the length of gpt-oss's header between reasoning and a final message, if a preamble's is longer.
func (p *seamProbe) finalTokens(ctx context.Context, frame string) int {
	const final, preamble = "<|channel|>final<|message|>", "<|channel|>commentary<|message|>"
	if !strings.HasSuffix(frame, final) || !p.engine.madeBy(llamaCpp) {
		return 0
	}
	count := func(channel string) int {
		reply, err := p.engine.post(ctx, "/tokenize", fields{"content": "<|end|><|start|>assistant" + channel})
		p.err = cmp.Or(p.err, err)
		return len(reply.Get("tokens").Array())
	}
	if tokens := count(final); tokens < count(preamble) {
		return tokens
	}
	return 0
}

// letter leaves out the signs by which tokenizers spell whitespace.
var letter = regexp.MustCompile(`[A-Za-z]`)

// render returns a request's prompt. It is empty if the engine cannot or will not say.
func (p *seamProbe) render(ctx context.Context, request fields) (tokens []string, text string) {
	request["return_token_strs"] = true // vLLM's way to give the text
	if p.engine.madeBy(llamaCpp) {
		reply, err := p.engine.post(ctx, "/apply-template", request)
		p.err = cmp.Or(p.err, err)
		text = reply.Get("prompt").Str
		request = fields{"content": text, "add_special": true}
	}
	reply, err := p.engine.post(ctx, "/tokenize", request)
	p.err = cmp.Or(p.err, err)
	for _, token := range reply.Get("tokens").Array() {
		tokens = append(tokens, token.Raw)
	}
	for _, token := range reply.Get("token_strs").Array() {
		text += token.Str
	}
	return tokens, text
}
