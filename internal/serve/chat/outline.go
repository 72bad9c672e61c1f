package chat

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
	"strconv"
	"strings"
	"sync"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"
)

// A string of over longBytes is cut to about keptBytes, which is more than any name that a rule looks for.
const longBytes, keptBytes = 256, 64

// outline is a JSON text with its long strings cut short. A long prompt is nearly all such strings, and every walk
// through the text would read and decode them again. So they are read once, and the walks go through the outline.
type outline struct {
	full, short []byte
	cuts        []cut
	// decoded holds the strings that were cut.
	decoded []byte
}

// cut is one long string, which begins at shortAt. By its end, removedBytes have been left out of the outline in all.
type cut struct{ shortAt, removedBytes, decodedFrom, decodedTo int }

var outlines = sync.Pool{New: func() any { return new(outline) }}

// newOutline cuts only strings that are valid, so the outline is valid JSON exactly if text is. The caller may call release.
func newOutline(text []byte) *outline { return newOutlineKnowing(text, nil) }

// newOutlineKnowing gives the same result as newOutline, and does not decode the known strings again.
func newOutlineKnowing(text []byte, known knownStrings) *outline {
	o := outlines.Get().(*outline)
	*o = outline{full: text, cuts: o.cuts[:0], decoded: o.decoded[:0]}
	copied := 0
	for at := bytes.IndexByte(text, '"'); at >= 0; {
		from := len(o.decoded)
		end, valid := o.recall(at, known)
		if !valid {
			end, valid = o.decode(at + 1)
		}
		if !valid {
			break
		}
		if end-at > longBytes && !bytes.HasPrefix(bytes.TrimLeft(text[end:], " \t\r\n"), []byte(":")) {
			o.short = append(o.short, text[copied:at]...)
			shortAt := len(o.short)
			o.short = append(append(o.short, text[at:keptEnd(text, at)]...), '"')
			o.cuts = append(o.cuts, cut{shortAt: shortAt, removedBytes: end - len(o.short), decodedFrom: from, decodedTo: len(o.decoded)})
			copied = end
		} else {
			o.decoded = o.decoded[:from]
		}
		at = bytes.IndexByte(text[end:], '"')
		if at >= 0 {
			at += end
		}
	}
	if copied == 0 {
		o.short = text
	} else {
		o.short = append(o.short, text[copied:]...)
	}
	return o
}

// release ends the use of the outline, and of the strings that its text method gave.
func (o *outline) release() {
	const mostKeptBytes = 2 << 20
	o.full, o.short = nil, nil
	if cap(o.decoded) <= mostKeptBytes {
		outlines.Put(o)
	}
}

// mayBeCut reports whether a string of an outline may be only the start of the text's.
func mayBeCut(value gjson.Result) bool { return len(value.Raw) > keptBytes }

// keptEnd finds a place between two characters, near the start of the long string at text[at].
func keptEnd(text []byte, at int) int {
	end := at + 1
	for end < at+keptBytes || !utf8.RuneStart(text[end]) && end < at+2*keptBytes {
		switch {
		case text[end] != '\\':
			end++
		case text[end+1] == 'u':
			end += len(`\u0000`)
		default:
			end += len(`\n`)
		}
	}
	return end
}

var (
	// special bytes do not stand for themselves in a string.
	special = func() (is [256]bool) {
		for c := range is {
			is[c] = c < ' ' || c == '"' || c == '\\'
		}
		return is
	}()
	unescaped = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}
)

const wordBytes = 8

// plainBytes counts a word's bytes, from its lowest, that come before any special one.
func plainBytes(word uint64) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	// Subtracting sets a byte's high bit if it was too small. A borrow can spoil only the bytes after the first such one.
	control, quote, backslash := word-' '*ones, (word^'"'*ones)-ones, (word^'\\'*ones)-ones
	return bits.TrailingZeros64((control|quote|backslash)&^word&highs) / 8
}

// decode appends the string whose content begins at full[at], and returns the place after its closing quote.
func (o *outline) decode(at int) (end int, valid bool) {
	text, out := o.full, o.decoded
	if room := len(out) + len(text) - at; cap(out) < room { // nothing is longer decoded than it is written
		out = append(make([]byte, 0, room), out...)
	}
	n, out := len(out), out[:cap(out)]
	for at < len(text) {
		if at+wordBytes < len(text) {
			word := binary.LittleEndian.Uint64(text[at:])
			binary.LittleEndian.PutUint64(out[n:], word)
			plain := plainBytes(word)
			if plain == wordBytes { // With a constant step, the processor can load the next word before it has judged this one.
				n, at = n+wordBytes, at+wordBytes
				continue
			}
			n, at = n+plain, at+plain
		}
		c := text[at]
		switch {
		case !special[c]:
			out[n] = c
			n, at = n+1, at+1
		case c == '"':
			o.decoded = out[:n]
			return at + 1, true
		case c != '\\' || at+1 == len(text):
			return 0, false
		case unescaped[text[at+1]] != 0:
			out[n] = unescaped[text[at+1]]
			n, at = n+1, at+2
		default:
			r, size := decodeRune(text[at:])
			if size == 0 {
				return 0, false
			}
			n, at = n+utf8.EncodeRune(out[n:], r), at+size
		}
	}
	return 0, false
}

// decodeRune reads one \u escape, or a pair of them. size is 0 if there is none.
func decodeRune(text []byte) (r rune, size int) {
	const escapeBytes = len(`\u0000`)
	unit := func(text []byte) (rune, bool) {
		if len(text) < escapeBytes || text[0] != '\\' || text[1] != 'u' {
			return 0, false
		}
		value, err := strconv.ParseUint(string(text[2:escapeBytes]), 16, 16)
		return rune(value), err == nil
	}
	first, found := unit(text)
	if !found {
		return 0, 0
	}
	if utf16.IsSurrogate(first) {
		second, _ := unit(text[escapeBytes:]) // 0 makes no pair
		if pair := utf16.DecodeRune(first, second); pair != utf8.RuneError {
			return pair, 2 * escapeBytes
		}
	}
	return first, escapeBytes
}

// root is the outline's value. The methods below take values that were reached from it by ForEach.
func (o *outline) root() gjson.Result { return view(o.short) }

// member is the root's member of that name.
func (o *outline) member(name string) gjson.Result {
	for key, value := range o.root().ForEach {
		if key.Str == name {
			return value
		}
	}
	return gjson.Result{}
}

// cutsBefore counts the strings that were cut and begin before a place in the outline.
func (o *outline) cutsBefore(shortAt int) int {
	return sort.Search(len(o.cuts), func(i int) bool { return o.cuts[i].shortAt >= shortAt })
}

func (o *outline) fullAt(shortAt int) int {
	if before := o.cutsBefore(shortAt); before > 0 {
		return shortAt + o.cuts[before-1].removedBytes
	}
	return shortAt
}

// raw is a value's JSON in the full text.
func (o *outline) raw(value gjson.Result) string {
	return stringOf(o.full[o.fullAt(value.Index):o.fullAt(value.Index+len(value.Raw))])
}

// text is the whole of a string, and empty for any other value.
func (o *outline) text(value gjson.Result) string {
	next := o.cutsBefore(value.Index)
	if value.Type == gjson.String && next < len(o.cuts) && o.cuts[next].shortAt == value.Index {
		return stringOf(o.decoded[o.cuts[next].decodedFrom:o.cuts[next].decodedTo])
	}
	return value.Str
}

// string is the whole of a string, and otherwise the value's own String.
func (o *outline) string(value gjson.Result) string {
	if value.Type == gjson.String {
		return o.text(value)
	}
	return o.expand(value).String()
}

// expand gives the value as the full text has it. The result outlasts the outline.
func (o *outline) expand(value gjson.Result) gjson.Result {
	value.Str, value.Raw, value.Index = strings.Clone(o.text(value)), o.raw(value), o.fullAt(value.Index)
	return value
}

func stringOf(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }
