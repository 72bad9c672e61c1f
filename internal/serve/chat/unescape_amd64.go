//go:build !purego

package chat

import "golang.org/x/sys/cpu"

// hasVectors is set on Intel's processors from Ice Lake on, and AMD's from Zen 4 on.
var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// unescapeQuickly decodes the start of a JSON string's content, up to its closing quote, a \u, a mistake, or the last block of text.
// It may do less, and outline.decode does the rest. It may write to as much of out as text is long. See journal/reading-long-prompts.md.
func unescapeQuickly(out, text []byte) (read, written int) {
	if !hasVectors || len(text) < blockBytes {
		return 0, 0
	}
	return unescapeAVX512(&out[:len(text)][0], &text[0], len(text), &unescaped)
}

//go:noescape
func unescapeAVX512(out, text *byte, bytes int, table *[256]byte) (read, written int)
