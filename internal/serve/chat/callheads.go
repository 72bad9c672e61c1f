package chat

import (
	"slices"
	"strings"
)

// A resuming client chooses both the tools and the text, so the search for the head of a call must not cost their product.

// nameSigns come just before a tool's name in every syntax for calls.
const nameSigns = "\"'=>[.:\n"

// toolNames are sorted, and none begins with another.
type toolNames []string

func newToolNames(names []string) (shortest toolNames) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		if len(name) < callHeadBytes && (len(shortest) == 0 || !strings.HasPrefix(name, shortest[len(shortest)-1])) {
			shortest = append(shortest, name)
		}
	}
	return shortest
}

// leading returns the name that text begins with, or "".
func (n toolNames) leading(text string) string {
	place, same := slices.BinarySearch(n, text)
	if !same {
		place--
	}
	if place < 0 || !strings.HasPrefix(text, n[place]) {
		return ""
	}
	return n[place]
}

// find returns the first name that follows a sign at or after text[from]: the place of the sign, and the end of the name.
func (n toolNames) find(text string, from int) (sign, end int, found bool) {
	for sign = from; sign < len(text); sign++ {
		if strings.IndexByte(nameSigns, text[sign]) < 0 {
			continue
		}
		if name := n.leading(text[sign+1:]); name != "" {
			return sign, sign + 1 + len(name), true
		}
	}
	return 0, 0, false
}

// inHead reports whether text, which begins with the opening of a call, goes on to name a tool.
func (n toolNames) inHead(text string) bool {
	_, _, found := n.find(text[:min(len(text), callHeadBytes)], 0)
	return found
}

// inAnyHead is inHead for each opening in the text. It passes over the names and the openings once.
func (n toolNames) inAnyHead(text string) bool {
	opening, headEnd := callOpening.FindStringIndex(text), 0
	for sign, end, found := n.find(text, 0); found; sign, end, found = n.find(text, sign+1) {
		for opening != nil && opening[0] <= sign {
			from := opening[1]
			headEnd = opening[0] + callHeadBytes
			if opening = callOpening.FindStringIndex(text[from:]); opening != nil {
				opening[0], opening[1] = from+opening[0], from+opening[1]
			}
		}
		if end <= headEnd {
			return true
		}
	}
	return false
}
