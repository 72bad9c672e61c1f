package chat

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// It is not parallel, since it changes hasVectors.
func TestStringsAreDecodedAlikeWithAndWithoutVectors(t *testing.T) {
	had := hasVectors
	defer func() { hasVectors = had }()
	sound := []string{"a", "n", "some words ", "é", "\x7f", `\\`, `\\\\\\`, `\"`, `\n`, `\t`, `\/`, `\b`, `\f`, `\r`}
	rare := []string{`\u00e9`, `\ud83d\ude42`, `\`, `"`, "\x00", "\x1f", `\x`, `\î`, "\\\n", `\u12`}
	random, valid := rand.New(rand.NewPCG(1, 1)), 0
	for range 20_000 {
		var content strings.Builder
		for range random.IntN(150) {
			pieces := sound
			if random.IntN(80) == 0 {
				pieces = rare
			}
			content.WriteString(pieces[random.IntN(len(pieces))])
		}
		text, want := []byte(`"`+content.String()+`"`), ""
		err := json.Unmarshal(text, &want)
		for _, hasVectors = range []bool{false, had} {
			o := outline{full: text}
			end, ok := o.decode(1)
			require.Equal(t, err == nil, ok && end == len(text), "%s", text)
			if err == nil {
				require.Equal(t, want, string(o.decoded))
				valid++
			}
		}
	}
	require.Greater(t, valid, 10_000)
}
