package chat

import (
	"bytes"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
)

// Where the engine allows it, a moved answer goes on from token ids. The engine's tokenizer gives those of the client's
// prompt, which must be the first engine's, and those of the reasoning and text so far, which must spell them. The two are the
// prompt of a completion. So no chat template sees the unfinished answer, and none can trim it or drop its reasoning.
//
// A completion runs no parsers. The gate tells reasoning from text by the closing tag, and leaves tool calls to the engine:
// where one may begin, it hands the answer over to a chat request with the same prompt. See raw.go.

// Tokenizer is what a probe has proved of an engine's tokenizer. The zero value continues nothing.
type Tokenizer struct {
	// Proved says that /tokenize gives the prompt that chat is served with, and that a completion takes those ids.
	Proved bool
	// Open and Close are the tokens around reasoning, if the vocabulary has a pair that is known.
	Open, Close Token
	// SpecialTags says that those may be special tokens, which an answer's text leaves out.
	SpecialTags bool
	// Tags are the other tokens that may be special, by id, but for those that mark a tool call. Nobody changes it.
	Tags map[int64]string
}

// FindTags returns what may be such a token in some text.
func FindTags(text string) []string {
	return slices.DeleteFunc(specialTag.FindAllString(text, -1), func(tag string) bool {
		return callMarkupTag.MatchString(tag) || thinkingTag.MatchString(tag) || !strings.ContainsFunc(tag, unicode.IsLetter)
	})
}

var callMarkupTag = regexp.MustCompile(`(?i)(tool|function)[_▁]?call|python_tag`)

// Token is one entry of a vocabulary.
type Token struct {
	ID   int64
	Text string
}

// errNoIDs ends a call that shows that this request cannot be continued from ids on this engine.
var errNoIDs = errors.New("the engine's tokenizer does not give the prompt that was served")

// lookup is a question to the engine's tokenizer.
type lookup struct {
	body func() []byte
	take func(reply gjson.Result) error
}

// prompted is the client's prompt as the engine renders it. It is looked up once for all of a run's calls.
type prompted struct {
	// promptIDs is a JSON array without its brackets.
	promptIDs, promptText string
	// dropsEffort is set once the engine's chat is known to keep reasoning_effort from its template, as vLLM 0.10.2's does.
	dropsEffort bool
	// opensThinking is set if the reasoning that follows it has no opening tag.
	opensThinking bool
	// closesThinking is set if it ends with the closing tag, or that is its last tag before a prefill with tools.
	// A parser may still label some of the text that follows as reasoning.
	closesThinking bool
}

// exact is the part of a call that goes on from ids.
type exact struct {
	// givenIDs are those of the output that the call goes on from, in the form of promptIDs.
	givenIDs    string
	givenTokens int
	// handsOver is set once a completion has come to what may be a tool call.
	handsOver bool
	// checksGiven is set until the ids of the client's output have been compared with those that the engine made.
	checksGiven bool
}

// suitsIDs reports whether the request's prompt is all text, on an engine that takes ids.
func (a *Answer) suitsIDs() bool {
	return a.settings.Tokenizer.Proved && a.request.Continuable && a.request.MediaTokens == 0
}

// canContinueFromIDs reports whether the client's events show what the model wrote, and that is worth keeping.
func (a *Answer) canContinueFromIDs() bool {
	switch {
	case !a.suitsIDs() || a.origin.PromptTokens == 0 || a.at.thought() && a.settings.Tokenizer.Close.Text == "":
		return false
	case !blank(string(a.text)), a.request.Endpoint == Completions:
		return len(a.text) > 0
	case len(a.text) > 0: // after a restart, that whitespace may be from before the reasoning that has come since
		return a.knowsReasoning() && a.at.Restarts == 0
	}
	// An engine that lags gives its tags as reasoning, and loses text in their place. A chat request cannot go on inside reasoning.
	return a.knowsReasoning() && a.lagChars() == 0 && !a.needsChat
}

// knowsReasoning reports whether there has been reasoning, and the gate has all of it.
func (a *Answer) knowsReasoning() bool {
	return len(a.reasoning) > 0 && len(a.reasoning) == a.at.ReasoningBytes
}

func (a *Answer) beginFromIDs() {
	a.thinking = len(a.text) == 0
	if a.needsChat {
		if !a.request.Tools { // only a tool parser needs an overlap
			a.tries = mostOverlaps
		}
		a.beginParsed()
	} else {
		a.begin(callIDs)
		a.lookups = append(a.promptLookups(), a.outputLookup(a.given))
	}
	a.checksGiven = !a.sampled
}

// beginParsed readies the next try of a chat request that goes on from the exact prompt.
func (a *Answer) beginParsed() {
	if a.tries > mostOverlaps {
		a.beginWithoutIDs()
		return
	}
	if a.kind == callIDs && len(a.text) == 0 && !a.closesThinking { // the tag that closed the reasoning has been made since the client's last event
		a.at.Tokens, a.at.UnsureTokens = a.at.Tokens+1, max(a.Tokens()+a.unsureBefore-a.at.Tokens-1, 0)
	}
	// A tag that opens the text reads the same without the whitespace before it, which the model need not write again.
	opensWithTag := a.kind == callIDs && a.sentNoText() && strings.HasPrefix(strings.TrimSpace(a.steps.held), "<")
	a.begin(callParsed)
	cut := len(a.given)
	if !opensWithTag {
		a.tries++
		cut = a.parsedFrom()
	}
	a.lookups = append(a.promptLookups(), a.outputLookup(a.given))
	if cut < len(a.given) {
		a.overlapFrom(cut)
		shorter := a.outputLookup(a.given)
		a.lookups = append(a.lookups, lookup{body: shorter.body, take: func(reply gjson.Result) error {
			whole := a.givenTokens
			err := shorter.take(reply)
			a.setOverlapTokens(whole - a.givenTokens)
			return err
		}})
	}
	a.lookups = append(a.lookups, a.joinedLookup())
}

// parsedFrom is the place in the client's text from which the present try goes on: its last word, then its last signs, and then its end.
// If a call may have opened in that text, each try goes on from the word before it.
func (a *Answer) parsedFrom() int {
	switch {
	case a.headStart != nil:
		return overlapStart(a.given[:*a.headStart], 0)
	case a.tries < mostOverlaps:
		return overlapStart(a.given, 0)
	case a.tries == mostOverlaps:
		return len(strings.TrimRightFunc(a.given, isSign))
	}
	return len(a.given)
}

// templateFields are those of a request that decide its prompt.
var templateFields = []string{
	"messages", "tools", "add_generation_prompt", "continue_final_message", "add_special_tokens", "chat_template",
}

func (a *Answer) promptLookups() []lookup {
	if a.promptIDs != "" {
		return nil
	}
	body := func() []byte {
		root := view(a.request.Body)
		body := appendMembers(a.openLookup(), root, func(name string) bool { return slices.Contains(templateFields, name) })
		if a.request.Tools || a.needsChat { // a parsed call may need its text
			body = appendMember(body, `"return_token_strs"`, "true")
		}
		if a.request.Endpoint == Completions {
			return append(appendMember(body, `"prompt"`, onlyPrompt(root.Get("prompt")).Raw), '}')
		}
		// A chat request gives these to its template, and /tokenize has no fields for them.
		arguments := appendMembers([]byte("{"), root, func(name string) bool { return name == "reasoning_effort" && !a.dropsEffort || name == "documents" })
		arguments = appendMembers(arguments, root.Get("chat_template_kwargs"), func(string) bool { return true })
		return append(appendMember(body, `"chat_template_kwargs"`, string(arguments)+"}"), '}')
	}
	return []lookup{{body: body, take: a.takePrompt}}
}

func (a *Answer) takePrompt(reply gjson.Result) error {
	const endTokens = 3 // a tag, and whitespace after it
	tags, count := &a.settings.Tokenizer, 0
	// With tools, vLLM's reasoning parser stops at a closing tag in the prompt, and labels only the first word after a prefill as reasoning.
	stopsParser := a.request.Tools && a.request.prefilled && a.request.field("continue_final_message").Bool() && !blank(a.request.field("messages").Get("@reverse|0.content").Str)
	for _, id := range reply.Get("tokens").ForEach {
		count++
		if opens, closes := id.Int() == tags.Open.ID, id.Int() == tags.Close.ID; opens || closes {
			ends := count > a.origin.PromptTokens-endTokens
			a.opensThinking, a.closesThinking = opens && ends, closes && (ends || stopsParser)
		}
	}
	if count != a.origin.PromptTokens || a.origin.PromptSum != 0 && sumPrompt(reply.Get("tokens")) != a.origin.PromptSum {
		if a.dropsEffort || !given(a.request.field("reasoning_effort")) {
			return errNoIDs
		}
		a.prompted = prompted{dropsEffort: true}
		a.lookups = slices.Insert(a.lookups, 1, a.lookups[0])
		return nil
	}
	a.promptIDs, a.promptText = idsIn(reply), SpellPrompt(reply)
	a.thinking = a.thinking && (!a.closesThinking || !a.request.Tools) // with tools, vLLM labels only the first token so
	return nil
}

// outputLookup asks for the ids of what the model wrote up to the end of some text.
func (a *Answer) outputLookup(text string) lookup {
	return lookup{body: func() []byte { return a.textLookupBody(a.written(text)) }, take: func(reply gjson.Result) error {
		// A tokenizer may put a space before a text, or normalize it.
		if ofBytes, ofPieces := spellings(reply); !reply.Get("tokens").IsArray() || a.written(text) != ofBytes && a.written(text) != ofPieces {
			return errNoIDs
		}
		a.givenIDs, a.givenTokens = idsIn(reply), int(reply.Get("tokens.#").Int())
		// Some parsers take all output for reasoning with no opening tag. The model then made one token fewer than these.
		if a.knowsReasoning() && !a.opensThinking && !a.closesThinking && a.lagChars() == 0 &&
			a.givenTokens == a.at.Tokens+a.at.UnsureTokens+1 {
			_, a.givenIDs, _ = strings.Cut(a.givenIDs, ",")
			a.givenTokens, a.opensThinking = a.givenTokens-1, true
		}
		a.madeIDs = sumIDs(a.givenIDs, &a.settings.Tokenizer)
		a.planPresence()
		if a.checksGiven {
			a.checksGiven = false
			return a.checkGiven(a.madeIDs)
		}
		return nil
	}}
}

// joinedLookup checks that the text of a parsed call gives the very ids that it stands for. Its two parts may join in one token.
func (a *Answer) joinedLookup() lookup {
	return lookup{body: func() []byte { return a.textLookupBody(a.parsedPrompt()) }, take: func(reply gjson.Result) error {
		if sumPrompt(reply.Get("tokens")) != sumPrompt(gjson.Parse(a.inputIDs())) {
			return errNoIDs
		}
		return nil
	}}
}

func (a *Answer) parsedPrompt() string { return a.promptText + a.written(a.given) }

func (a *Answer) inputIDs() string {
	return "[" + strings.TrimSuffix(a.promptIDs+","+a.givenIDs, ",") + "]"
}

func (a *Answer) textLookupBody(text string) []byte {
	body := appendMember(a.openLookup(), `"prompt"`, string(quote(text)))
	if a.settings.Tokenizes { // llama.cpp's name for it
		body = appendMember(body, `"content"`, string(quote(text)))
	}
	return append(body, `,"add_special_tokens":false,"return_token_strs":true}`...)
}

func (a *Answer) openLookup() []byte { return a.appendWeights([]byte("{")) }

func idsIn(reply gjson.Result) string {
	return strings.Clone(strings.Trim(reply.Get("tokens").Raw, "[] \n"))
}

// LooksUp reports whether the present call only asks the engine something, so that its reply adds nothing to the answer.
func (a *Answer) LooksUp() bool { return len(a.lookups) > 0 || a.question != nil }

func (a *Answer) takeLookup(data []byte) error {
	if checkJSON(data) != nil {
		return errNoIDs
	}
	a.over = true
	return a.lookups[0].take(view(data))
}

// lacksIDs reports whether a call from ids has turned out to be impossible here. told is the engine's error, if it gave one.
// A proxy may hide the tokenizer, and newer vLLM rejects a request's own template unless it was started to trust those.
func (a *Answer) lacksIDs(told *Error) bool {
	refused := told != nil && told.Status < http.StatusInternalServerError && !told.Refusal() && !told.InStream
	return errors.Is(a.failure, errNoIDs) || a.fromIDs() && refused && told.Code != CodePastContext
}

// checkPrompt catches an engine that has made another prompt than it was given.
func (a *Answer) checkPrompt(c *chunk) error {
	if c.promptTokens > 0 && a.enginePrompt == 0 && c.promptTokens != a.inputTokens() {
		return errNoIDs
	}
	return nil
}

func (a *Answer) inputTokens() int { return a.origin.PromptTokens + a.givenTokens }

// written is the model's output up to the end of some text, with the tags that a parser took out.
func (a *Answer) written(text string) string {
	if text = a.withUnshown('t', text, a.text); !a.at.thought() {
		return text
	}
	tags, thought := &a.settings.Tokenizer, ""
	if a.knowsReasoning() {
		thought = strings.TrimPrefix(a.withUnshown('r', string(a.reasoning), a.reasoning), tags.Open.Text)
	}
	if a.closesThinking {
		return thought + text
	}
	if !a.opensThinking {
		thought = tags.Open.Text + thought
	}
	// An engine that lags puts the characters that it had held back at the closing tag before its text.
	closing, lag := tags.Close.Text, a.lagChars()
	switch {
	case a.thinking:
		return thought
	case lag >= len(closing) && bytes.Contains(a.text, []byte(closing)):
		return thought + text
	case lag < len(closing):
		text = strings.TrimPrefix(text, closing[len(closing)-lag:])
	}
	return thought + closing + text
}

// appendExactPrompt adds the prompt of a call from ids.
func (a *Answer) appendExactPrompt(body []byte) []byte {
	body = appendMember(body, `"add_special_tokens"`, "false")
	if a.kind == callParsed {
		body = appendMember(body, `"messages"`, `[{"role":"user","content":""}]`)
		body = appendMember(body, `"chat_template"`, strconv.Quote("{{ ebbgate_prompt }}"))
		return appendMember(body, `"chat_template_kwargs"`, `{"ebbgate_prompt":`+string(quote(a.parsedPrompt()))+"}")
	}
	if a.request.Tools { // the tag that opens a call may be a special token
		body = appendMember(body, `"skip_special_tokens"`, "false")
	}
	return appendMember(body, `"prompt"`, a.inputIDs())
}
