package chat

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/bits"
	"sort"
	"strings"
	"sync"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"
)

// A string of over longBytes is cut to keptBytes and an ellipsis, which no name that a rule looks for has.
const longBytes, keptBytes, ellipsis = 256, 12, "…"

// outline is a JSON text with its long strings cut short. A long prompt is nearly all such strings, and every walk
// through the text would read and decode them again. So they are read once, and the walks go through the outline.
type outline struct {
	full, short []byte
	cuts        []cut
	// decoded holds the strings that were cut.
	decoded []byte
	// top has the root's keys and values, once they have been asked for. Each walk to them would pass over all the messages.
	top [][2]gjson.Result
}

// cut is one long string, which begins at shortAt. By its end, removedBytes have been left out of the outline in all.
type cut struct{ shortAt, removedBytes, decodedFrom, decodedTo int }

var outlines = sync.Pool{New: func() any { return new(outline) }}

// newOutline cuts only strings that are valid, so the outline is valid JSON exactly if text is. The caller may call release.
func newOutline(text []byte) *outline { return newOutlineKnowing(text, nil) }

// newOutlineKnowing gives the same result as newOutline, and does not decode the known strings again.
func newOutlineKnowing(text []byte, known knownStrings) *outline {
	o := outlines.Get().(*outline)
	*o = outline{full: text, cuts: o.cuts[:0], decoded: o.decoded[:0], top: o.top[:0]}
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
			o.short = appendStub(o.short, o.decoded[from:])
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
	clear(o.top)
	if cap(o.decoded) <= mostKeptBytes {
		outlines.Put(o)
	}
}

// mayBeCut reports whether a string of an outline may be only the start of the text's.
func mayBeCut(value gjson.Result) bool { return strings.HasSuffix(value.Raw, ellipsis+`"`) }

// appendStub writes what stands for a long string: its start, with spaces for special bytes. No walk then has to decode it.
func appendStub(short, decoded []byte) []byte {
	end := min(len(decoded), keptBytes)
	for end > 0 && end < len(decoded) && !utf8.RuneStart(decoded[end]) {
		end--
	}
	from := len(short) + 1
	short = append(append(short, '"'), decoded[:end]...)
	for at, c := range short[from:] {
		if special[c] {
			short[from+at] = ' '
		}
	}
	return append(short, ellipsis+`"`...)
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

// A string is decoded a block at a time. Code has an escape in every 15 bytes, and a loop that asks of each word whether it has one
// spends most of its time on wrong guesses. So all of a block's special bytes are found first, with no branch.
const blockBytes = 64

type block = [blockBytes]byte

// specialBits has a bit for each special byte of a block, from the lowest. The bytes that follow a special one may have theirs set too.
func specialBits(b *block) uint64 {
	word := func(at int) uint64 {
		const ones, highs, gather = 0x0101010101010101, 0x8080808080808080, 0x0002040810204081
		// Subtracting sets a byte's high bit if it was too small. The xor with 2 makes a quote the next byte after the controls.
		w := binary.LittleEndian.Uint64(b[at:])
		found := (((w ^ 2*ones) - '!'*ones) | ((w ^ '\\'*ones) - ones)) &^ w & highs
		return found * gather >> 56 << at
	}
	return word(0) | word(8) | word(16) | word(24) | word(32) | word(40) | word(48) | word(56)
}

// copyBlock moves a block in parts that fit a register. The compiler would call memmove for any larger.
func copyBlock(to, from []byte) {
	type part = [16]byte
	t, f := (*block)(to), (*block)(from)
	*(*part)(t[0:]), *(*part)(t[16:]) = *(*part)(f[0:]), *(*part)(f[16:])
	*(*part)(t[32:]), *(*part)(t[48:]) = *(*part)(f[32:]), *(*part)(f[48:])
}

// decode appends the string whose content begins at full[at], and returns the place after its closing quote.
func (o *outline) decode(at int) (end int, valid bool) {
	text, out := o.full, o.decoded
	// Nothing is longer decoded than it is written, but whole blocks are copied.
	if room := len(out) + len(text) - at + 2*blockBytes; cap(out) < room {
		out = append(make([]byte, 0, room), out...)
	}
	n, out := len(out), out[:cap(out)]
	var padded [2 * blockBytes]byte
	for at < len(text) {
		read, written := unescapeQuickly(out[n:], text[at:])
		at, n = at+read, n+written
		// A block can be read from anywhere in the first half of the window. Zeros after the text's end are no valid string.
		window := &padded
		if at+len(padded) <= len(text) {
			window = (*[2 * blockBytes]byte)(text[at:])
		} else {
			clear(padded[copy(padded[:], text[at:]):])
		}
		from := 0
		for found := specialBits((*block)(window[:])); found != 0; found &= math.MaxUint64 << from {
			place := bits.TrailingZeros64(found) % blockBytes
			copyBlock(out[n:], window[from%blockBytes:])
			n += place - from
			switch c, next := window[place], unescaped[window[place+1]]; {
			case c == '\\' && next != 0:
				out[n] = next
				n, from = n+1, place+2
			case c == '"':
				o.decoded = out[:n]
				return at + place + 1, true
			case c == '\\':
				r, size := decodeRune(window[place:])
				if size == 0 {
					return 0, false
				}
				n, from = n+utf8.EncodeRune(out[n:], r), place+size
			case c < ' ':
				return 0, false
			default: // it is not special after all, and has been copied
				n, from = n+1, place+1
			}
		}
		if from < blockBytes {
			copyBlock(out[n:], window[from:])
			n, from = n+blockBytes-from, blockBytes
		}
		at += from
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
		var value [2]byte
		if _, err := hex.Decode(value[:], text[2:escapeBytes]); err != nil {
			return 0, false
		}
		return rune(binary.BigEndian.Uint16(value[:])), true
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

// mostMembers is more than any request may have.
const mostMembers = 2 * maxTranslatedFields

// eachMember yields the root's keys and values, or enough of them to show that there are too many.
func (o *outline) eachMember(yield func(key, value gjson.Result) bool) {
	if len(o.top) == 0 {
		for key, value := range o.root().ForEach {
			if o.top = append(o.top, [2]gjson.Result{key, value}); len(o.top) > mostMembers {
				break
			}
		}
	}
	for _, member := range o.top {
		if !yield(member[0], member[1]) {
			return
		}
	}
}

// member is the root's member of that name.
func (o *outline) member(name string) gjson.Result {
	for key, value := range o.eachMember {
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
