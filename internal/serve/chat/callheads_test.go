package chat

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func offering(count int, prefix string) []byte {
	tools := make([]string, count)
	for i := range tools {
		tools[i] = fmt.Sprintf(`{"type":"function","function":{"name":"%s%d"}}`, prefix, i)
	}
	return []byte(`{"model":"m","stream":true,"messages":[{"role":"user","content":"hi"}],"tools":[` + strings.Join(tools, ",") + `]}`)
}

func TestChatHoldsToolsToTheirLimits(t *testing.T) {
	for past, wanted := range []assert.ValueAssertionFunc{assert.Nil, assert.NotNil} {
		_, err := Parse(offering(MaxTools+past, "tool"))
		wanted(t, err)
		_, err = Parse(offering(1, strings.Repeat("x", MaxToolNameBytes-1+past)))
		wanted(t, err)
	}
}

func TestAResumedAnswerDoesNotCostItsTextTimesItsTools(t *testing.T) {
	body, text := offering(500, "tool"), strings.Repeat("<|", 2000)
	request, err := Parse(body)
	require.Nil(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = NewAnswer(request, Settings{Tokenizer: Tokenizer{Proved: true}, Seam: Seam{Text: true}},
		Progress{Position: Position{Stage: StageText, Tokens: 10, TextBytes: len(text)}, Text: text})
	runtime.ReadMemStats(&after)
	require.Nil(t, err)
	assert.Less(t, int(after.TotalAlloc-before.TotalAlloc), 100*(len(body)+len(text)))
}

func TestOnePassFindsTheSameHeadsAsASearchFromEachOpening(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	names := []string{"get", "get_time", "go", "a.b", "b", strings.Repeat("x", 100), strings.Repeat("y", 200)}
	pieces := slices.Concat(names, []string{"<tool_call>", "<|", "[TOOL", "think> [", `"`, "=", "\n", " ", "ge", "<"})
	found := 0
	for range 3000 {
		var offered []string
		text, want := "", false
		for range 3 {
			offered = append(offered, names[random.IntN(len(names))])
		}
		for range 12 {
			text += pieces[random.IntN(len(pieces))]
		}
		for _, opening := range callOpening.FindAllStringIndex(text, -1) {
			head, named := text[opening[0]:min(len(text), opening[0]+callHeadBytes)], false
			for _, sign := range nameSigns {
				named = named || slices.ContainsFunc(offered, func(name string) bool { return strings.Contains(head, string(sign)+name) })
			}
			require.Equal(t, named, newToolNames(offered).inHead(text[opening[0]:]), "%q in %q", offered, head)
			want = want || named
		}
		require.Equal(t, want, newToolNames(offered).inAnyHead(text), "%q in %q", offered, text)
		if want {
			found++
		}
	}
	assert.Greater(t, found, 100)
}
