package chat_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// tokenEvents are those of one answer, as vLLM writes them.
func tokenEvents() [][]byte {
	events := make([][]byte, 500)
	for k := range events {
		events[k] = fmt.Appendf(nil, `{"id":"chatcmpl-9f0c1d2e3a4b5c6d7e8f9a0b1c2d3e4f","object":"chat.completion.chunk",`+
			`"created":1799149127,"model":"org/model 8B","choices":[{"index":0,"delta":{"content":"L%d.8f43 "},`+
			`"logprobs":null,"finish_reason":null,"token_ids":null}],"usage":{"prompt_tokens":250,"total_tokens":%d,"completion_tokens":%d}}`, k, 251+k, k+1)
	}
	return events
}

func BenchmarkToken(b *testing.B) {
	request, events := parse(b, body(streamed)), tokenEvents()
	var answer *chat.Answer
	for k := 0; b.Loop(); k = (k + 1) % len(events) {
		if k == 0 {
			answer = start(b, request, chat.Progress{})
		}
		if _, err := answer.Feed(events[k]); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkTokenNotStreamed(b *testing.B) {
	request, events := parse(b, body("")), tokenEvents()
	var answer *chat.Answer
	for k := 0; b.Loop(); k = (k + 1) % len(events) {
		if k == 0 {
			answer = start(b, request, chat.Progress{})
		}
		if _, err := answer.Feed(events[k]); err != nil {
			b.Fatal(err)
		}
	}
}

// agentTurn is 400 KB of this package's own source in 201 messages. Repeated text would teach the processor every branch.
func agentTurn(b *testing.B) []byte {
	const messages, messageBytes = 201, 1800
	paths, _ := filepath.Glob("*.go")
	var source []byte
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(b, err)
		source = append(source, text...)
	}
	var turns []string
	for at := range messages {
		content, _ := json.Marshal(string(source[at*messageBytes:][:messageBytes]))
		turns = append(turns, fmt.Sprintf(`{"role":%q,"content":%s}`, []string{"user", "assistant"}[at%2], content))
	}
	return []byte(withMessages(strings.Join(turns, ",")))
}

// BenchmarkAgentPrompt is what this package does with such a turn at a router and at a gate, beside a plain copy.
func BenchmarkAgentPrompt(b *testing.B) {
	text := agentTurn(b)
	parsed, _ := chat.Parse(text)
	into := make([]byte, len(text))
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"copy", func() { copy(into, text) }},
		{"router", func() {
			chat.ItemBytes(text)
			_, _ = chat.Parse(text)
		}},
		{"digest", func() { parsed.Digest() }},
		{"gate", func() {
			request, _ := chat.Chat.ParseAgain(parsed.Body, parsed.Summary)
			request.ScopeNames("key")
			start(b, request, chat.Progress{}).EngineBody()
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			b.ReportAllocs()
			for b.Loop() {
				step.do()
			}
		})
	}
}

// BenchmarkTokenByDecoding is the design that lost: decode each event, edit it and encode it again.
func BenchmarkTokenByDecoding(b *testing.B) {
	events := tokenEvents()
	for k := 0; b.Loop(); k = (k + 1) % len(events) {
		var event map[string]any
		if err := json.Unmarshal(events[k], &event); err != nil {
			b.Fatal(err)
		}
		event["id"] = "chatcmpl-other"
		delete(event, "usage")
		if _, err := json.Marshal(event); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkParse(b *testing.B) {
	for _, size := range []int{1 << 10, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			text := []byte(withMessages(`{"role":"user","content":"` + strings.Repeat("word", size/4) + `"}`))
			for b.Loop() {
				if _, err := chat.Parse(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkEmbeddings is a gate's work on a reply of so many vectors.
func BenchmarkEmbeddings(b *testing.B) {
	request, _ := chat.Embeddings.Parse([]byte(`{"model":"m","input":"a"}`))
	vector := `{"object":"embedding","index":0,"embedding":[` + strings.Repeat("-0.0123456789,", 1023) + `0]}`
	for _, vectors := range []int{1, 256} {
		reply := []byte(`{"object":"list","data":[` + strings.Repeat(vector+",", vectors-1) + vector + `],"model":"org/model 8B","usage":{"prompt_tokens":5}}`)
		b.Run(strconv.Itoa(vectors), func(b *testing.B) {
			for b.Loop() {
				if _, err := start(b, request, chat.Progress{}).Feed(reply); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkShortPrompt is what this package does with a short request at a router and at a gate together.
func BenchmarkShortPrompt(b *testing.B) {
	text := []byte(`{"model":"large","stream":false,"max_tokens":4,"messages":[{"role":"user","content":"` + strings.Repeat(`some words\n`, 50) + `"}]}`)
	b.ReportAllocs()
	for b.Loop() {
		parsed, _ := chat.Parse(text)
		request, _ := chat.Chat.ParseAgain(parsed.Body, parsed.Summary)
		request.ScopeNames("key")
		start(b, request, chat.Progress{}).EngineBody()
	}
}
