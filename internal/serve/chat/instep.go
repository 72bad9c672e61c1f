package chat

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// inStep keeps a token's logprobs and id with its text, on an engine whose text lags. Sent ahead, they would be sent
// again if the answer moved. So a step's details wait for all of its text, and its text waits until it is whole.
type inStep struct {
	waiting []heldStep
	// reasoning and content have come and not been given. named is as in item.
	reasoning, content string
	named              [2]bool
	// cameChars is the length of all the text that has come.
	cameChars int
	given     stepEnd
	// unaligned follows the chunks as the engine sent them. outputTokens is its count at the last that had output.
	unaligned    lag
	outputTokens int
}

// heldStep has an end of 0 chars if it brought no text, and so did not show where its own ends.
type heldStep struct {
	end           stepEnd
	logprobs, ids string
}

// align leaves in the first choice of a chunk the text and details of the steps that are now whole.
func (l *lag) align(c *chunk) {
	s, first := l.inStep, c.first()
	c.alignedBy = nil
	if s == nil || first == nil || !c.counted && len(s.waiting) == 0 {
		return
	}
	c.alignedBy = s
	if tokens := s.unaligned.shownTokens(first, c.completionTokens); first.produced() {
		s.outputTokens = tokens
	}
	s.take(c, first, l.heldChars)
	whole, end := len(s.waiting), stepEnd{s.cameChars, c.completionTokens}
	hidden := whole > 2*(l.heldChars+utf8.UTFMax) // a parser keeps their text
	if !first.finishes && !first.beyondText && !hidden {
		whole, end = 0, s.given
		for at, step := range s.waiting {
			if step.end.chars > 0 && step.end.chars <= s.cameChars {
				whole, end = at+1, step.end
			}
		}
	}
	s.giveText(c, first, end.chars-s.given.chars)
	giveDetails(c, first, s.waiting[:whole])
	s.waiting, s.given = slices.Delete(s.waiting, 0, whole), end
}

// tokensAtOutput is the call's count when a chunk's output came. Text that has waited here must not vouch for the tokens since.
func (a *Answer) tokensAtOutput(c *chunk) int {
	if c.alignedBy != nil {
		return c.alignedBy.outputTokens
	}
	return a.tokensHere
}

func (s *inStep) take(c *chunk, first *item, heldChars int) {
	choice := gjson.Get(c.choices, strconv.Itoa(first.place))
	step := heldStep{logprobs: strings.Clone(choice.Get("logprobs").Raw), ids: strings.Clone(choice.Get("token_ids").Raw)}
	if chars := utf8.RuneCountInString(first.reasoning) + utf8.RuneCountInString(first.content); chars > 0 {
		s.cameChars += chars
		step.end = stepEnd{s.cameChars + heldChars, c.completionTokens}
	}
	if first.reasoning != "" {
		s.named = first.named
	}
	s.reasoning, s.content = s.reasoning+strings.Clone(first.reasoning), s.content+strings.Clone(first.content)
	s.waiting = append(s.waiting, step)
}

func (s *inStep) giveText(c *chunk, first *item, chars int) {
	next := func(text *string) (part string) {
		bytes := 0
		for ; chars > 0 && bytes < len(*text); chars-- {
			_, size := utf8.DecodeRuneInString((*text)[bytes:])
			bytes += size
		}
		part, *text = (*text)[:bytes], (*text)[bytes:]
		return part
	}
	c.dropReasoning(first)
	if first.reasoning = next(&s.reasoning); first.reasoning != "" {
		first.named = s.named
		for _, name := range reasoningNames(s.named) {
			c.choices, _ = sjson.Set(c.choices, strconv.Itoa(first.place)+".delta."+name, first.reasoning) // the path is well formed
		}
	}
	if content := next(&s.content); content != first.content {
		c.setContentOf(first, content)
	}
}

func giveDetails(c *chunk, first *item, steps []heldStep) {
	c.dropAllDetails(first)
	var names []string
	lists := map[string][]string{}
	add := func(name string, list gjson.Result) {
		if !list.IsArray() {
			return
		}
		for _, entry := range list.ForEach {
			if lists[name] == nil {
				names = append(names, name)
			}
			lists[name] = append(lists[name], entry.Raw)
		}
	}
	for _, step := range steps {
		for name, list := range gjson.Parse(step.logprobs).ForEach {
			add("logprobs."+name.Str, list)
		}
		add("token_ids", gjson.Parse(step.ids))
	}
	for _, name := range names {
		c.choices, _ = sjson.SetRaw(c.choices, strconv.Itoa(first.place)+"."+name, "["+strings.Join(lists[name], ",")+"]") // the path is well formed
		first.detailed = true
	}
}
