package chat

import (
	"encoding/binary"
	"math/bits"
)

// shortenVectors leaves out the middle of each list of numbers, which is nearly all of a reply of embeddings, so that the reply's
// checks need not walk it again. It leaves out only valid numbers, each with its comma, and so cannot make malformed JSON valid.
func shortenVectors(text []byte) []byte {
	var short []byte
	copied, inString := 0, false
	for at := 0; at < len(text); at++ {
		switch c := text[at]; {
		case c == '"':
			inString = !inString
		case c == '\\':
			at++
		case c == '[' && !inString:
			second := at + 1 + numberBytes(text[at+1:])
			end := second
			for size := numberBytes(text[end:]); size > 0; size = numberBytes(text[end:]) {
				end += size
			}
			if end > second {
				short, copied, at = append(short, text[copied:second]...), end, end-1
			}
		}
		for inString && at+wordBytes < len(text) && plainBytes(binary.LittleEndian.Uint64(text[at+1:])) == wordBytes { // as in base64
			at += wordBytes
		}
	}
	if copied-len(short) < len(text)/2 { // too little to pay for a copy of the rest
		return text
	}
	if short = append(short, text[copied:]...); checkJSON(short) != nil { // its error would name the wrong byte
		return text
	}
	return short
}

// numberBytes measures the JSON number at the start of text, with the comma right after it. It is 0 if either is missing.
func numberBytes(text []byte) int {
	if len(text) == 0 {
		return 0
	}
	at := 0
	if text[0] == '-' { // This compiles to no branch, where skip's would be guessed wrong for every second number.
		at = 1
	}
	skip := func(c byte) bool {
		if at < len(text) && text[at] == c {
			at++
			return true
		}
		return false
	}
	skipDigits := func() bool {
		count := digitBytes(text[at:])
		at += count
		return count > 0
	}
	if !skip('0') && !skipDigits() || skip('.') && !skipDigits() {
		return 0
	}
	if skip('e') || skip('E') {
		if _ = skip('-') || skip('+'); !skipDigits() {
			return 0
		}
	}
	if !skip(',') {
		return 0
	}
	return at
}

// digitBytes counts the digits at the start of text, a word at a time. It may miss those in the last word.
func digitBytes(text []byte) (count int) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; count+wordBytes <= len(text); count += wordBytes {
		// A digit becomes 0 to 9, and adding sets the high bit of anything larger. A carry can spoil only the bytes after the first such one.
		word := binary.LittleEndian.Uint64(text[count:]) ^ '0'*ones
		if others := (word + (0x80-10)*ones | word) & highs; others != 0 {
			return count + bits.TrailingZeros64(others)/8
		}
	}
	return count
}

const wordBytes = 8

// plainBytes counts a word's bytes, from its lowest, that come before any special one.
func plainBytes(word uint64) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	// Subtracting sets a byte's high bit if it was too small. A borrow can spoil only the bytes after the first such one.
	control, quote, backslash := word-' '*ones, (word^'"'*ones)-ones, (word^'\\'*ones)-ones
	return bits.TrailingZeros64((control|quote|backslash)&^word&highs) / 8
}
