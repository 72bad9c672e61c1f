package chat

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// dropAllDetails removes a choice's description of its tokens.
func (c *chunk) dropAllDetails(from *item) {
	if !from.detailed {
		return
	}
	for _, member := range []string{"logprobs", "token_ids"} {
		c.choices, _ = sjson.Delete(c.choices, strconv.Itoa(from.place)+"."+member) // the path is well formed
	}
	from.detailed = false
}

// dropDetails removes those of the first so many bytes of a choice's text, which may be all of it. The tokens that are left spell the rest.
func (c *chunk) dropDetails(from *item, bytes int, all bool) {
	if bytes == 0 || !from.detailed {
		return
	}
	if all {
		c.dropAllDetails(from)
		return
	}
	choice := strconv.Itoa(from.place)
	first := choice + ".logprobs.content.0"
	for bytes > 0 && gjson.Get(c.choices, first).Exists() {
		token := gjson.Get(c.choices, first+".token").Str
		if len(token) > bytes {
			c.respell(first, strings.Clone(token[bytes:]))
			return
		}
		bytes -= len(token)
		c.choices, _ = sjson.Delete(c.choices, first) // the paths are well formed
		c.choices, _ = sjson.Delete(c.choices, choice+".token_ids.0")
	}
}

// detailLists have an item for each token of a choice.
var detailLists = []string{"token_ids", "logprobs.content", "logprobs.tokens", "logprobs.token_logprobs", "logprobs.top_logprobs", "logprobs.text_offset"}

// dropSentDetails removes those of the first tokens of a character, if the last engine sent them with the text before it.
func (a *Answer) dropSentDetails(c *chunk, first *item) {
	if !first.detailed || !a.settings.Tokenizer.Proved || a.from.TextBytes == 0 || a.from.UnsureTokens == 0 || a.unsureBefore > 0 {
		return
	}
	fresh := int64(max(a.tokensBefore+a.firstHere-a.from.Tokens-a.from.UnsureTokens, 0))
	for _, list := range detailLists {
		for path := strconv.Itoa(first.place) + "." + list; gjson.Get(c.choices, path+".#").Int() > fresh; {
			c.choices, _ = sjson.Delete(c.choices, path+".0") // the path is well formed
		}
	}
}

// shiftOffsets makes a completion's text offsets go on from the text that is continued, if its engine counts from its own output.
func (j *joint) shiftOffsets(c *chunk, of *item) {
	if !of.bare || !of.detailed {
		return
	}
	path := strconv.Itoa(of.place) + ".logprobs.text_offset"
	var offsets []int64
	for _, offset := range gjson.Get(c.choices, path).Array() {
		if j.offsetShift == nil {
			j.offsetShift = new(int64)
			if offset.Int() == 0 {
				*j.offsetShift = int64(utf8.RuneCountInString(j.given))
			}
		}
		offsets = append(offsets, offset.Int()+*j.offsetShift)
	}
	if len(offsets) > 0 {
		c.choices, _ = sjson.Set(c.choices, path, offsets) // the path is well formed
	}
}

// respell changes the text of the token at path.
func (c *chunk) respell(path, token string) {
	c.choices, _ = sjson.Set(c.choices, path+".token", token) // the paths are well formed
	if !gjson.Get(c.choices, path+".bytes").IsArray() {
		return
	}
	numbers := make([]int, len(token))
	for at := range numbers {
		numbers[at] = int(token[at])
	}
	c.choices, _ = sjson.Set(c.choices, path+".bytes", numbers)
}
