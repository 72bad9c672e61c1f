package dialect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// BenchmarkRequest is a router's work on a body: its translation, if any, and its parse.
func BenchmarkRequest(b *testing.B) {
	for _, size := range []struct {
		name         string
		turns, lines int
	}{{"200B", 1, 3}, {"1MB_text", 1, 21_000}, {"1MB_turns", 5000, 3}, {"400KB_agent", 200, 40}} {
		text := `"` + strings.Repeat(`A line of \"ordinary\" text, with a break in it.\n`, size.lines) + `"`
		list := func(item string) string { return "[" + strings.Repeat(item+",", size.turns-1) + item + "]" }
		for _, api := range []struct{ path, members string }{
			{chat.Chat.Path(), `"messages":` + list(`{"role":"user","content":[{"type":"text","text":`+text+`}]}`)},
			{dialect.ResponsesPath, `"input":` + list(`{"role":"user","content":[{"type":"input_text","text":`+text+`}]}`)},
			{dialect.MessagesPath, `"max_tokens":9,"messages":` + list(`{"role":"user","content":[{"type":"text","text":`+text+`}]}`)},
			{chat.Completions.Path(), `"prompt":"` + strings.Repeat(text[1:len(text)-1], size.turns) + `"`},
			{chat.Embeddings.Path(), `"input":[` + strings.Repeat(text+",", min(size.turns, chat.MaxInputs)-1) + text + "]"},
		} {
			b.Run(size.name+api.path, func(b *testing.B) {
				original := []byte(`{"model":"m",` + api.members + `}`)
				endpoint, _ := chat.EndpointAt(api.path)
				b.SetBytes(int64(len(original)))
				for b.Loop() {
					body, document := original, chat.Document{}
					if translator := dialect.For(api.path); translator != nil {
						body, document, _ = translator.Translate(body)
					}
					if _, err := endpoint.ParseTranslation(body, document); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// BenchmarkStream is a router's added work on a whole stream. Chat and completions need none.
func BenchmarkStream(b *testing.B) {
	token := []byte(chunk(`"content":" word"`, `,"logprobs":null`+open))
	for _, path := range []string{dialect.ResponsesPath, dialect.MessagesPath} {
		for _, tokens := range []int{10, 10_000} {
			b.Run(fmt.Sprint(tokens, path), func(b *testing.B) {
				var out []byte
				for b.Loop() {
					translator := dialect.For(path)
					for range tokens {
						out = translator.Lines(out[:0], token)
					}
					out = translator.Lines(out[:0], []byte("data: [DONE]\n\n"))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tokens), "ns/token")
			})
		}
	}
}
