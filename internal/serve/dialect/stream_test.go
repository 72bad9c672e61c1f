package dialect_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

func TestAChunkTranslatesTheSameWhetherOrNotItRepeatsTheLast(t *testing.T) {
	shapes := []string{
		`"choices":[{"index":0,"delta":{"content":TEXT},"finish_reason":null}]`,
		`"choices":[{"index":0,"delta":{"role":"assistant","reasoning":TEXT}}],"ebbgate_prompt_tokens":5`,
		`"choices":[{"index":0,"delta":{"reasoning_content":TEXT,"content":"and"}}]`,
		`"choices":[{"index":0,"delta":{"content":TEXT,"refusal":"no"}}]`,
		`"choices":[{"index":0,"delta":{"content":TEXT},"logprobs":{"content":[{"token":"a","logprob":-1}]}}]`,
		`"choices":[{"index":0,"delta":{"content":TEXT}}],"usage":{"prompt_tokens":5,"completion_tokens":COUNT}`,
		`"choices":[{"index":0,"delta":{}}],"ebbgate_restart":"reasoning"`,
	}
	texts := []string{`"a"`, `" word"`, `"\"}]\\"`, `"\u00e9\n"`, `""`}
	random := rand.New(rand.NewPCG(1, 1))
	for _, path := range []string{dialect.ResponsesPath, dialect.MessagesPath} {
		for range 50 {
			repeating, varying := dialect.For(path), dialect.For(path)
			var shape string
			for count := range 40 {
				if count%4 == 0 {
					shape = shapes[random.IntN(len(shapes))]
				}
				members := strings.NewReplacer("TEXT", texts[random.IntN(len(texts))], "COUNT", strings.Repeat("1", 1+count%3)).Replace(shape)
				want := varying.Lines(nil, []byte("data: {"+strings.Repeat(" ", count)+members+"}\n\n"))
				require.Equal(t, string(want), string(repeating.Lines(nil, []byte("data: {"+members+"}\n\n"))))
			}
			done := []byte("data: [DONE]\n\n")
			require.Equal(t, string(varying.Lines(nil, done)), string(repeating.Lines(nil, done)))
		}
	}
}
