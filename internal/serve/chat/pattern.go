package chat

import (
	"bytes"

	"github.com/tidwall/gjson"
)

// pattern is an event that carried only text. Most that follow differ from it in nothing but that text and
// the running counts, and comparing the rest costs a fraction of parsing it.
type pattern struct {
	// event is empty if there is no pattern.
	event []byte
	item  item
	// These are places in event. Without counts, theirs are both its end.
	choicesFrom, choicesTo, countsFrom, countsTo int
	timed                                        bool
	// text is the JSON string of the last event that fitted. gathered, if set, is what it adds to in an answer that is not streamed.
	text     string
	gathered *node
}

// learn makes a pattern of the event that has just been parsed, if it suits.
func (c *chunk) learn(data []byte, choices gjson.Result) {
	if len(c.items) != 1 || given(c.usage) && given(c.timings) {
		return
	}
	only, counts := c.items[0], c.usage
	if given(c.timings) {
		counts = c.timings
	} else if !given(counts) {
		counts = gjson.Result{Index: len(data)}
	}
	if only.texts != 1 || !only.produced() || only.detailed || only.matched != "" || counts.Index < only.textTo {
		return
	}
	c.pattern = pattern{
		event: append(c.pattern.event, data...), item: only, timed: given(c.timings),
		choicesFrom: choices.Index, choicesTo: choices.Index + len(choices.Raw), countsFrom: counts.Index, countsTo: counts.Index + len(counts.Raw),
	}
}

// match does what parse would, if data fits the pattern.
func (c *chunk) match(data []byte) bool {
	p := &c.pattern
	if len(p.event) == 0 {
		return false
	}
	rest, ok := bytes.CutPrefix(data, p.event[:p.item.textFrom])
	if !ok || !bytes.HasPrefix(rest, []byte(`"`)) {
		return false
	}
	text := view(rest)
	counts, middleFits := bytes.CutPrefix(rest[len(text.Raw):], p.event[p.item.textTo:p.countsFrom])
	counts, endFits := bytes.CutSuffix(counts, p.event[p.countsTo:])
	if !middleFits || !endFits || text.Str == "" || !gjson.Valid(text.Raw) {
		return false
	}
	if counted := p.countsFrom < p.countsTo; !counted && len(counts) > 0 || counted && checkJSON(counts) != nil {
		return false
	}
	only := p.item
	if only.content != "" { // the old text is gone, but not its length
		only.content = text.Str
	} else {
		only.reasoning = text.Str
	}
	c.items, p.text = append(c.items[:0], only), text.Raw
	c.choices = view(data[p.choicesFrom : p.choicesTo+len(text.Raw)-(only.textTo-only.textFrom)]).Raw
	if c.usage, c.timings = view(counts), (gjson.Result{}); p.timed {
		c.usage, c.timings = c.timings, c.usage
	}
	return true
}
