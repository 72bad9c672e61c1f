package chat

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// vLLM's /detokenize may tidy its text, as by taking the space out of "cd ..". The names of the tokens lose nothing, so the gate
// reads those. It uses a text that it has read so only if the engine gives the same ids for it, or its client has that very text.

// byteOf undoes the alphabet of byte-level vocabularies, which show printable bytes as themselves and the others, in order, from U+0100.
var byteOf = func() map[rune]byte {
	table, next := map[rune]byte{}, rune(0x100)
	for b := range rune(0x100) {
		if b > ' ' && b < 0x7F || b > 0xA0 && b != 0xAD {
			table[b] = byte(b)
		} else {
			table[next] = byte(b)
			next++
		}
	}
	return table
}()

// spellBytes returns the text of a byte-level token. An added token may be outside the alphabet, and is then its own text.
func spellBytes(name string) string {
	text := make([]byte, 0, len(name))
	for _, r := range name {
		b, known := byteOf[r]
		if !known {
			return name
		}
		text = append(text, b)
	}
	return string(text)
}

// spellPiece returns the text of a SentencePiece token.
func spellPiece(name string) string {
	if digits, isByte := strings.CutPrefix(name, "<0x"); isByte {
		if b, err := strconv.ParseUint(strings.TrimSuffix(digits, ">"), 16, 8); err == nil {
			return string([]byte{byte(b)})
		}
	}
	return strings.ReplaceAll(name, "▁", " ")
}

// spellings returns the text of a tokenizer's reply, as each of those two kinds of vocabulary would mean it.
func spellings(reply gjson.Result) (ofBytes, ofPieces string) {
	var bytes, pieces strings.Builder
	for _, name := range reply.Get("token_strs").ForEach {
		bytes.WriteString(spellBytes(name.Str))
		pieces.WriteString(spellPiece(name.Str))
	}
	return bytes.String(), pieces.String()
}

// SpellPrompt returns the text of a tokenizer's reply that has a space or a line break, which shows the kind of its vocabulary.
func SpellPrompt(reply gjson.Result) string {
	ofBytes, ofPieces := spellings(reply)
	if strings.ContainsAny(ofPieces, "ĠĊ") {
		return ofBytes
	}
	return ofPieces
}
