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
	// itemBytes is about the most that one item costs while a request is read.
	itemBytes = 512
)

// tokenFields may hold long lists of token ids, of which no record is made.
var tokenFields = []string{"prompt", "input", "input_ids"}

// ItemBytes is about the most that reading a body's lists will cost, beside copies of the body.
func ItemBytes(body []byte) int {
	return itemBytes * min(mostItems(body), MaxItems)
}

// mostItems is far quicker than a count, and never less.
func mostItems(text []byte) int {
	return bytes.Count(text, []byte(",")) + bytes.Count(text, []byte("["))
}

// checkItems takes a valid JSON object.
func checkItems(text []byte) *Error {
	if mostItems(text) <= MaxItems {
		return nil
	}
	items := 0
	for name, value := range view(text).ForEach {
		if !slices.Contains(tokenFields, name.Str) || strings.Contains(value.Raw, "{") {
			items += countItems(value, itemLevels-1)
		}
	}
	if items <= MaxItems {
		return nil
	}
	return Errorf(http.StatusRequestEntityTooLarge, "request_too_large",
		"the request's lists, such as its messages, their parts and its tools, hold more than the limit of %d items", MaxItems)
}

// countItems stops soon after MaxItems.
func countItems(value gjson.Result, levels int) (items int) {
	if value.Type != gjson.JSON || levels == 0 {
		return 0
	}
	isList := value.IsArray()
	for _, inner := range value.ForEach {
		items += countItems(inner, levels-1)
		if isList {
			items++
		}
		if items > MaxItems {
			break
		}
	}
	return items
}
