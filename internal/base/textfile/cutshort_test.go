package textfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const whole = `format: 1
commitment_kw: 1200
origins:
  - a.example
  - b.example
classes:
  batch: {pools: [small]}
  coder:
    pools:
      - coder
      - large
`

func TestEveryValidFirstPartOfAWriteIsCutShort(t *testing.T) {
	edited := strings.Replace(whole, "1200", "900\nplacement: spread", 1)
	for _, next := range []string{whole, edited} {
		// A cut inside the last word of an edited file is an edit like any other.
		for size := range strings.LastIndex(next, "- large") {
			if part := []byte(next[:size]); root(part) != nil && len(root(part).Content) > 0 {
				assert.True(t, CutShort([]byte(whole), part, false), "%q", part)
			}
		}
	}
	assert.True(t, CutShort([]byte("a: 1200\n"), []byte("a: 12"), true))
	assert.True(t, CutShort([]byte("a: 1\n"), []byte("a: 1\nb: 12"), false), "inside a new last setting")
	assert.False(t, CutShort([]byte("a: 1"), []byte("a: 1\nb: 12"), false), "an editor that never ends its last line")
}

func TestEditsAreNotCutShort(t *testing.T) {
	without := func(text string) string { return strings.Replace(whole, text, "", 1) }
	for name, next := range map[string]string{
		"no last line feed":     strings.TrimSpace(whole),
		"Windows line ends":     strings.ReplaceAll(whole, "\n", "\r\n"),
		"an earlier key gone":   without("commitment_kw: 1200\n"),
		"an earlier class gone": without("  batch: {pools: [small]}\n"),
		"an earlier item gone":  without("      - coder\n"),
		"the last renamed":      strings.Replace(whole, "  coder:", "  code:", 1),
		"keys in another order": without("format: 1\n") + "format: 1\n",
		"more at the end":       whole + "placement: spread\n",
		"the end gone, marked":  without("      - large\n") + EndMark + "\n",
	} {
		assert.False(t, CutShort([]byte(whole), []byte(next), false), name)
	}
	assert.False(t, CutShort([]byte(whole), []byte(without("      - large\n")), true), "renamed into place")
}

func TestAnEndPromiseHoldsBelowOtherLines(t *testing.T) {
	for _, above := range []string{"", "---\n", "# Managed by a tool.\r\n\r\n---\r\n", "b: 2\n"} {
		var into map[string]int
		whole := above + string(Marked([]byte("a: 1\n")))
		assert.NoError(t, DecodeYAML(strings.NewReader(whole), &into), above)
		part := strings.TrimSuffix(whole, EndMark+"\n")
		assert.ErrorContains(t, DecodeYAML(strings.NewReader(part), &into), "has lost its end", above)
	}
}
