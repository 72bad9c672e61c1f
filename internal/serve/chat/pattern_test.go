package chat

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEventReadsTheSameWhateverCameBeforeIt(t *testing.T) {
	shapes := []string{
		`{"id":"a","choices":[{"index":0,"delta":{"content":TEXT},"logprobs":null,"finish_reason":null}],"usage":COUNTS}`,
		`{"choices":[{"finish_reason":null,"index":1,"delta":{"reasoning_content":TEXT,"content":null}}],"timings":COUNTS,"model":"m"}`,
		` { "choices" : [ { "delta" : { "role":"assistant", "reasoning" : TEXT } } ] , "usage" : null, "other": [1] } `,
		`{"choices":[{"index":0,"text":TEXT,"finish_reason":"stop"}],"usage":COUNTS,"timings":null}`,
		`{"choices":[{"delta":{"reasoning":TEXT,"reasoning_content":"same"}}],"usage":COUNTS}`,
		`{"usage":COUNTS,"choices":[{"delta":{"content":TEXT}}]}`,
	}
	texts := []string{`"a"`, `" word"`, `"\"}}]\\"`, `"\u00e9\n"`, `"語"`, `""`, `null`, `7`, `"\x"`, `"a","tool_calls":[{}]`, `"open`}
	counts := []string{
		`{"prompt_tokens":5,"completion_tokens":NUMBER,"total_tokens":NUMBER}`, `{"predicted_n": NUMBER,"predicted_ms": NUMBER,"prompt_n":2}`,
		`{"prompt_tokens":NUMBER,"details":{"completion_tokens":NUMBER},"completion_tokens":NUMBER}`, `null`, `{`, ``, `{},"error":{}`,
	}
	numbers := []string{"9", "10", "0", "131072", "2.75", "07", "1.", "1e2", "-1", "99999999999999999999"}
	type reading struct {
		choices, extra, counts string
		items                  []item
		prompt, completion     int
		counted, failed        bool
	}
	read := func(c *chunk, data []byte) (r reading) {
		if c.parse(data, 2) != nil {
			return reading{failed: true}
		}
		r.prompt, r.completion, r.counted = c.promptTokens, c.completionTokens, c.counted
		if given(*c.counts()) {
			r.counts = c.counts().Raw
		}
		r.choices, r.extra, r.items = c.choices, string(c.extra), append([]item{}, c.items...)
		for place := range r.items {
			r.items[place].textTo = 0
		}
		return r
	}
	random, matched := rand.New(rand.NewPCG(1, 1)), 0
	pick := func(from []string) string { return from[min(random.IntN(len(from)), random.IntN(len(from)))] }
	var c chunk
	var count string
	for round := range 40_000 {
		if round%10 == 0 {
			count = pick(counts)
		}
		event := strings.NewReplacer("TEXT", pick(texts), "COUNTS", count).Replace(shapes[round/50%len(shapes)])
		for strings.Contains(event, "NUMBER") {
			event = strings.Replace(event, "NUMBER", pick(numbers), 1)
		}
		data := []byte(event)
		if at := random.IntN(4 * len(data)); at < len(data) {
			data = slices.Replace(data, at, at+random.IntN(2), []byte(`"{}[],:1 \`)[random.IntN(10)])
		}
		if c.match(data) {
			matched++
		}
		require.Equal(t, read(new(chunk), data), read(&c, data), "%s", data)
		clear(data)
	}
	require.Greater(t, matched, 2000)
}

func TestAWholeAnswerIsTheSameWithAndWithoutPatterns(t *testing.T) {
	shapes := []string{
		`{"choices":[{"index":0,"delta":{"content":TEXT}}],"fingerprint":"f"}`,
		`{"choices":[{"index":1,"delta":{"role":"assistant","reasoning":TEXT}}]}`,
		`{"choices":[{"index":0,"delta":{"reasoning_content":TEXT},"experts":[1]}]}`,
		`{"choices":[{"index":1,"delta":{"content":TEXT,"refusal":"no"}}]}`,
		`{"choices":[{"index":0,"index":1,"delta":{"content":TEXT}}]}`,
	}
	texts := []string{`"a"`, `" word"`, `"\"[\\"`, `"\u00e9\n"`, `""`}
	random := rand.New(rand.NewPCG(1, 1))
	for _, fields := range []string{"", `"include_reasoning":false,`} {
		request, err := Parse([]byte(`{"model":"m","n":2,` + fields + `"messages":[{"role":"user","content":"hi"}]}`))
		require.Nil(t, err)
		quick, _ := NewAnswer(request, Settings{}, Progress{})
		slow, _ := NewAnswer(request, Settings{}, Progress{})
		slow.head = quick.head
		for range 200 {
			shape := shapes[random.IntN(len(shapes))]
			for range 5 {
				data := strings.Replace(shape, "TEXT", texts[random.IntN(len(texts))], 1)
				slow.chunk = chunk{}
				require.NoError(t, errors.Join(quick.take([]byte(data)), slow.take([]byte(data))))
			}
		}
		require.Equal(t, string(slow.assemble()), string(quick.assemble()))
	}
}
