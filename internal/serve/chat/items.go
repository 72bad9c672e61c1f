package chat

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	// MaxItems bounds a request's list items, such as messages, their parts and tools. Readers make a record
	// for each, which can be a hundred times as large as the item's JSON.
	MaxItems = 100_000
	// itemLevels is how deep those readers go. The body's own object is the first level.
	itemLevels = 6
	// blockLevels is how deep they go through nestingMembers, as to an image in a document in a tool's result.
	blockLevels = 12
	// itemBytes is about the most that one item costs while a request is read.
	itemBytes = 512
	// fewItems cost so little that a bound on their number will do.
	fewItems = MaxItems / 10
)

// nestingMembers are those by which one block of content holds others.
var nestingMembers = []string{"content", "source"}

// holdsTokenIDs reports whether a top-level field is a list of token ids or texts, of which no record is made.
func holdsTokenIDs(name string, value gjson.Result) bool {
	named := slices.Contains([]string{"prompt", "input", "input_ids", "logit_bias"}, name) || strings.Contains(name, "token_ids")
	return named && !strings.Contains(value.Raw, "{")
}

// ItemBytes is about the most that reading a body's lists will cost, beside copies of the body.
func ItemBytes(body []byte) int {
	items := mostItems(body)
	if items > fewItems { // they may be token ids, or commas in text
		o := newOutline(body)
		defer o.release()
		items = countBodyItems(o.short)
	}
	return itemBytes * min(items, MaxItems)
}

// mostItems is far quicker than a count, and never less.
func mostItems(text []byte) int {
	return bytes.Count(text, []byte(",")) + bytes.Count(text, []byte("["))
}

// checkItems takes a valid JSON object.
func checkItems(text []byte) *Error {
	if mostItems(text) <= MaxItems || countBodyItems(text) <= MaxItems {
		return nil
	}
	return Errorf(http.StatusRequestEntityTooLarge, "request_too_large",
		"the request's lists, such as its messages, their parts and its tools, hold more than the limit of %d items", MaxItems)
}

func countBodyItems(text []byte) (items int) {
	for name, value := range view(text).ForEach {
		if !holdsTokenIDs(name.Str, value) {
			items += countItems(value, 2, true)
		}
	}
	return items
}

// countItems takes a value at some level of the body, and stops soon after MaxItems. inBlocks is whether only lists and nestingMembers lead to it.
func countItems(value gjson.Result, level int, inBlocks bool) (items int) {
	if value.Type != gjson.JSON {
		return 0
	}
	isList := value.IsArray()
	for name, inner := range value.ForEach {
		nests := inBlocks && (isList && inner.IsObject() || slices.Contains(nestingMembers, name.Str))
		if level < itemLevels || nests && level < blockLevels {
			items += countItems(inner, level+1, nests)
		}
		if isList {
			items++
		}
		if items > MaxItems {
			break
		}
	}
	return items
}
