package chat

import (
	"bytes"
	"slices"

	"github.com/tidwall/gjson"
)

// promptCounts are the members of an engine's counts that give the prompt's length.
var promptCounts = []string{"prompt_tokens", "prompt_n", "cache_n"}

// pattern is an event that carried only text. Most that follow differ from it in nothing but that text and
// the numbers in its running counts, and comparing the rest costs a fraction of parsing it.
type pattern struct {
	// event is empty if there is no pattern.
	event []byte
	item  item
	// numbers are the places in event of those that may change. The answer's length begins at completionFrom.
	numbers        []span
	completionFrom int
	// Without counts, their place is the event's end.
	choices, counts span
}

type span struct{ from, to int }

func spanOf(value gjson.Result) span { return span{value.Index, value.Index + len(value.Raw)} }

// learn makes a pattern of the event that has just been parsed, if it suits.
func (c *chunk) learn(data []byte, choices, completion gjson.Result) {
	if len(c.items) != 1 || given(c.usage) && given(c.timings) {
		return
	}
	only, counts := c.items[0], *c.counts()
	if !given(counts) {
		counts = gjson.Result{Index: len(data)}
	}
	if only.texts != 1 || !only.produced() || only.detailed || only.matched != "" || counts.Index < only.textTo {
		return
	}
	p := &c.pattern
	p.event = append(p.event, data...)
	p.item = only
	p.completionFrom = completion.Index
	p.choices, p.counts = spanOf(choices), spanOf(counts)
	p.findNumbers(counts)
}

// counts is the member in which this engine gives its running counts.
func (c *chunk) counts() *gjson.Result {
	if c.timings.Type != gjson.Null {
		return &c.timings
	}
	return &c.usage
}

func (p *pattern) findNumbers(counts gjson.Result) {
	if !counts.IsObject() {
		return
	}
	for key, value := range counts.ForEach {
		if value.Type == gjson.Number && !slices.Contains(promptCounts, key.Str) {
			p.numbers = append(p.numbers, spanOf(value))
		}
		p.findNumbers(value)
	}
}

// match does what parse would, if data fits the pattern.
func (c *chunk) match(data []byte) bool {
	p := &c.pattern
	rest, fits := bytes.CutPrefix(data, p.event[:min(p.item.textFrom, len(p.event))])
	if !fits || len(p.event) == 0 {
		return false
	}
	raw, text := leadingString(rest)
	if text == "" {
		return false
	}
	rest = rest[len(raw):]
	at, completion := p.item.textTo, c.completionTokens
	for _, number := range p.numbers {
		rest, fits = bytes.CutPrefix(rest, p.event[at:number.from])
		whole, size := leadingNumber(rest)
		if !fits || size == 0 {
			return false
		}
		if number.from == p.completionFrom {
			completion = whole
		}
		rest, at = rest[size:], number.to
	}
	if !bytes.Equal(rest, p.event[at:]) {
		return false
	}

	c.items = append(c.items[:0], p.item)
	if p.item.content != "" { // the old text is gone, but not its length
		c.items[0].content = text
	} else {
		c.items[0].reasoning = text
	}
	grown := len(raw) - (p.item.textTo - p.item.textFrom)
	c.completionTokens = completion
	c.choices = stringOf(data[p.choices.from : p.choices.to+grown])
	c.usage.Raw, c.timings.Raw = "", ""
	c.counts().Raw = stringOf(data[p.counts.from+grown : len(data)-(len(p.event)-p.counts.to)])
	return true
}

// Repeats finds the events of a stream that say what the one before said, but for its one piece of text.
type Repeats struct{ last chunk }

// Read must be given every event. If it is such a repeat, one of reasoning and content is set. They point into data.
func (r *Repeats) Read(data []byte) (reasoning, content string) {
	c := &r.last
	if !c.match(data) {
		_ = c.parse(data, 1) // an event that it cannot read leaves no pattern
		return "", ""
	}
	if only := &c.items[0]; !only.beyondText && !only.bare && len(c.pattern.numbers) == 0 {
		return only.reasoning, only.content
	}
	return "", ""
}

// leadingString reads the JSON string at the start of data. text is empty if there is none.
func leadingString(data []byte) (raw, text string) {
	if len(data) == 0 || data[0] != '"' {
		return "", ""
	}
	end := 1
	for end < len(data) && !special[data[end]] {
		end++
	}
	if end < len(data) && data[end] == '"' {
		return stringOf(data[:end+1]), stringOf(data[1:end])
	}
	escaped := view(data)
	if !gjson.Valid(escaped.Raw) {
		return "", ""
	}
	return escaped.Raw, escaped.Str
}

// leadingNumber reads the JSON number at the start of data, as far as any exponent. size is 0 if there is none, or it is negative or huge.
func leadingNumber(data []byte) (whole, size int) {
	const mostDigits = 15
	isDigit := func(at int) bool { return at < len(data) && data[at]-'0' <= 9 }
	for ; isDigit(size); size++ {
		whole = 10*whole + int(data[size]-'0')
	}
	if size == 0 || size > mostDigits || size > 1 && data[0] == '0' {
		return 0, 0
	}
	if isDigit(size+1) && data[size] == '.' {
		size++
		for isDigit(size) {
			size++
		}
	}
	return whole, size
}
