package load

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const (
	tagLength = 4
	// maxEventBytes bounds one line of a stream; a catch-up event holds a whole answer.
	maxEventBytes = 16 << 20
	readBytes     = 8 << 10
)

var (
	dataField       = []byte("data:")
	doneData        = []byte("[DONE]")
	contentField    = []byte(`"content":`)
	reasoningFields = [][]byte{[]byte(`"reasoning":`), []byte(`"reasoning_content":`)}
	callsField      = []byte(`"tool_calls":`)
	restartField    = []byte(`"ebbgate_restart":`)
	errorField      = []byte(`"error":`)

	errCutShort = errors.New("the stream ended without [DONE]")
	errLongLine = errors.New("the stream has a line of over 16 MB")
)

// section is a part of an answer. They come in this order.
type section uint8

const (
	reasoning section = iota
	content
	toolCall
)

// answer checks a streamed answer token by token. Token k of its reasoning is "R<k>.<tag> ", and token k of
// the rest is "L<k>.<tag> " or "S<k>.<tag> ". It scans bytes and decodes no JSON but a tool call's, as it runs a million
// times a second; tokens need no escapes, so any escape shows up as a garbled token.
type answer struct {
	result    *record.Request
	perTokenS float64
	// tag is set from the first token if it is sampled, that is, chosen by engines at random.
	tag             [tagLength]byte
	tagSet, sampled bool
	poolSet         bool
	next            int
	// partial is the start of a token that an event ended in the middle of.
	partial []byte
	// The tool call is checked at the end, as of when its last piece came.
	function, arguments string
	calledS             float64
	done                bool
}

var readBuffers = sync.Pool{New: func() any { return new([readBytes]byte) }}

// read follows the stream to its end. Tokens are timed by the read that brought them.
func (a *answer) read(body io.Reader, nowS func() float64) error {
	pooled, _ := readBuffers.Get().(*[readBytes]byte)
	defer readBuffers.Put(pooled)
	buffer, held := pooled[:], 0
	for {
		n, readErr := body.Read(buffer[held:])
		rest, err := a.lines(buffer[:held+n], nowS()-a.result.SentS)
		switch {
		case err != nil:
			return err
		case readErr != nil && a.done:
			return nil
		case errors.Is(readErr, io.EOF):
			return errCutShort
		case readErr != nil:
			return readErr
		case len(rest) >= maxEventBytes:
			return errLongLine
		case len(rest) == len(buffer):
			buffer = make([]byte, 2*len(buffer))
		}
		held = copy(buffer, rest)
	}
}

// lines takes the whole lines in data and returns the rest.
func (a *answer) lines(data []byte, afterS float64) (rest []byte, err error) {
	for {
		end := bytes.IndexByte(data, '\n')
		if end < 0 {
			return data, nil
		}
		if payload, ok := bytes.CutPrefix(data[:end], dataField); ok {
			if err := a.event(payload, afterS); err != nil {
				return nil, err
			}
		}
		data = data[end+1:]
	}
}

func (a *answer) event(payload []byte, afterS float64) error {
	if a.result.ReasoningTokens > 0 {
		if bytes.Contains(payload, restartField) {
			a.restart()
		}
		for _, field := range reasoningFields {
			if text := stringField(payload, field); len(text) > 0 {
				a.text(text, reasoning, afterS)
				break
			}
		}
	}
	text := stringField(payload, contentField)
	a.text(text, content, afterS)
	if a.result.HeldTokens > 0 && bytes.Contains(payload, callsField) {
		for _, call := range gjson.GetBytes(payload, "choices.0.delta.tool_calls.#.function").Array() {
			a.function, a.arguments, a.calledS = a.function+call.Get("name").Str, a.arguments+call.Get("arguments").Str, afterS
		}
	}
	switch {
	case len(text) > 0:
	case bytes.Contains(payload, errorField):
		return errors.New(brief(payload))
	case bytes.Equal(bytes.TrimSpace(payload), doneData):
		a.checkCall()
		a.done = true
		if len(a.partial) > 0 {
			a.result.Garbled++
		}
	}
	return nil
}

// stringField returns the text of the first such field, if it is a string.
func stringField(payload, field []byte) []byte {
	_, value, _ := bytes.Cut(payload, field)
	text, isString := bytes.CutPrefix(bytes.TrimLeft(value, " "), []byte{'"'})
	if !isString {
		return nil
	}
	return text[:max(0, bytes.IndexByte(text, '"'))]
}

func (a *answer) restart() {
	a.result.Restart()
	if a.result.Tokens == 0 {
		a.next, a.partial, a.tagSet = 0, nil, !a.sampled
	}
}

// checkCall allows arguments with no closing brace, which is how max_tokens leaves them. The count of tokens shows any other loss.
func (a *answer) checkCall() {
	if a.function == "" && a.arguments == "" {
		return
	}
	tokens, opened := strings.CutPrefix(a.arguments, `{"text":"`)
	if !opened || a.function != toolName {
		a.result.Garbled++
	}
	a.text([]byte(strings.TrimSuffix(tokens, `"}`)), toolCall, a.calledS)
}

func (a *answer) text(text []byte, in section, afterS float64) {
	if len(a.partial) > 0 {
		text, a.partial = append(a.partial, text...), nil
	}
	for len(text) > 0 {
		end := bytes.IndexByte(text, ' ')
		if end < 0 {
			a.partial = bytes.Clone(text)
			return
		}
		a.token(text[:end], in, afterS)
		text = text[end+1:]
	}
}

func (a *answer) token(token []byte, in section, afterS float64) {
	r := a.result
	letter, k, tag, ok := parseToken(token)
	if ok && !a.tagSet {
		a.tag, a.tagSet = tag, true
	}
	if letter != 'R' {
		k += r.ReasoningTokens
	}
	r.Add(afterS, a.perTokenS)
	switch {
	case !ok || tag != a.tag || a.done || in != a.sectionOf(k) || (letter == 'R') != (in == reasoning):
		r.Garbled++
		a.next++
		return
	case k < a.next:
		r.Repeated++
	default:
		r.Skipped += k - a.next
		a.next = k + 1
	}
	if in != reasoning {
		a.checkPool(letter)
	}
}

func (a *answer) sectionOf(k int) section {
	r := a.result
	switch {
	case k < r.ReasoningTokens:
		return reasoning
	case r.HeldTokens > 0 && k >= r.WantTokens-r.HeldTokens:
		return toolCall
	}
	return content
}

func (a *answer) checkPool(letter byte) {
	pool := larkspur.Large
	if letter == 'S' {
		pool = larkspur.Small
	}
	if !a.poolSet {
		a.result.Pool, a.poolSet = pool, true
	}
	if pool != a.result.Pool {
		a.result.Foreign++
	}
}

func parseToken(token []byte) (letter byte, k int, tag [tagLength]byte, ok bool) {
	const maxDigits = 9
	dot := len(token) - tagLength - 1
	if dot < 2 || dot > 1+maxDigits || token[dot] != '.' || (token[0] != 'L' && token[0] != 'S' && token[0] != 'R') {
		return 0, 0, tag, false
	}
	for _, digit := range token[1:dot] {
		if digit < '0' || digit > '9' {
			return 0, 0, tag, false
		}
		k = 10*k + int(digit-'0')
	}
	return token[0], k, [tagLength]byte(token[dot+1:]), true
}

// brief keeps enough of an error's body to name its cause.
func brief(body []byte) string {
	const most = 300
	return string(bytes.TrimSpace(body[:min(len(body), most)]))
}
