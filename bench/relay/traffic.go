package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// api is one of the clients' APIs.
type api struct {
	path, promptField, capField string
	// hasTurns is set if the prompt is a list of messages.
	hasTurns bool
	// ending is somewhere in every whole answer.
	ending string
}

var (
	chatAPI        = api{chat.Chat.Path(), "messages", "max_tokens", true, `"finish_reason":"stop"`}
	completionsAPI = api{chat.Completions.Path(), "prompt", "max_tokens", false, `"finish_reason":"stop"`}
	embeddingsAPI  = api{path: chat.Embeddings.Path(), promptField: "input"}
	// The engines speak neither of these two, so only Ebbgate can relay them.
	messagesAPI  = api{dialect.MessagesPath, "messages", "max_tokens", true, `"stop_reason":"end_turn"`}
	responsesAPI = api{dialect.ResponsesPath, "input", "max_output_tokens", true, `"status":"completed"`}
)

// shape is a kind of request.
type shape struct {
	api
	promptBytes int
	// parts is how many messages the prompt has, or how many texts are to be embedded.
	parts int
	// length is the tokens of a whole answer.
	length   int
	streamed bool
	// keyPrefix, if set, begins each request's idempotency key.
	keyPrefix string
	// options are more members of the body, each before a comma.
	options string
	// gradual leaves out the opening burst, of over four times the rate, and so waits for the longest answer to end.
	gradual bool
	// keyFlags are given to `ebbgate keys add`. With tenants set, each request names one, as a gateway's does.
	keyFlags []string
	tenants  bool
	// ranks is how many data-parallel ranks each engine has.
	ranks int
	// workers makes the engines of every second machine prefill workers.
	workers bool
}

// traits each change a stream of chat with a short prompt. A run's traffic is one or more of them, as in agent+messages+keyed.
var traits = map[string]func(*shape){
	"stream":      func(*shape) {},
	"whole":       func(s *shape) { s.streamed = false },
	"short":       func(s *shape) { s.streamed, s.length, s.promptBytes = false, 4, 600 },
	"gathered":    func(s *shape) { s.options += `"stream_interval":3,` },
	"sampled":     func(s *shape) { s.options += `"temperature":1,` },
	"long":        func(s *shape) { s.promptBytes = 100_000 },
	"agent":       func(s *shape) { s.promptBytes, s.parts, s.gradual = 400_000, 201, true },
	"burst":       func(s *shape) { s.gradual = false },
	"completions": func(s *shape) { s.api, s.parts = completionsAPI, 1 },
	"messages":    func(s *shape) { s.api = messagesAPI },
	"responses":   func(s *shape) { s.api = responsesAPI },
	"embeddings":  func(s *shape) { s.api, s.streamed, s.length, s.promptBytes = embeddingsAPI, false, 1, 600 },
	"batch":       func(s *shape) { s.parts, s.promptBytes = 64, 64*s.promptBytes },
	"keyed":       func(s *shape) { s.keyPrefix = "order-" },
	"private":     func(s *shape) { s.keyPrefix = chat.PrivateKeyPrefix },
	"gateway":     func(s *shape) { s.keyFlags, s.tenants = append(s.keyFlags, "--role", "gateway"), true },
	"waiting":     func(s *shape) { s.keyFlags = append(s.keyFlags, "--may-wait-s", "600") },
	"prefill":     func(s *shape) { s.workers = true },
	"group":       func(s *shape) { s.ranks = 4 },
}

func parseShape(traffic string, answerTokens int) (shape, error) {
	s := shape{api: chatAPI, promptBytes: 2400, parts: 1, length: answerTokens, streamed: true, ranks: 1}
	for name := range strings.SplitSeq(traffic, "+") {
		trait, known := traits[name]
		if !known {
			return s, fmt.Errorf("no traffic is called %q", name)
		}
		trait(&s)
	}
	return s, nil
}

// corpus is the lines that prompts are cut from, each escaped for JSON.
type corpus []string

// readCorpus takes the source of Go's net/http: real code and prose, which every machine that builds Ebbgate has.
func readCorpus(ctx context.Context) (lines corpus, err error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return nil, err
	}
	paths, _ := filepath.Glob(filepath.Join(strings.TrimSpace(string(root)), "src/net/http/*.go")) // the pattern is well formed
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(source)) {
			quoted, _ := json.Marshal(line) // a string cannot fail
			lines = append(lines, string(quoted[1:len(quoted)-1]))
		}
	}
	if lines == nil {
		return nil, fmt.Errorf("prompts are cut from Go's source, which is not in %s", root)
	}
	return lines, nil
}

// body gives each request's number another stretch of the corpus.
func (s *shape) body(lines corpus, model string, number, tokens int) []byte {
	body := fmt.Appendf(make([]byte, 0, s.promptBytes*5/4), `{"model":%q,`, model)
	if s.api != embeddingsAPI {
		body = fmt.Appendf(body, `"stream":%t,%q:%d,`, s.streamed, s.capField, tokens)
	}
	body = fmt.Appendf(body, `%s%q:[`, s.options, s.promptField)
	start, line := len(body), rand.New(rand.NewPCG(2, uint64(number))).IntN(len(lines))
	for part := range s.parts {
		before, after := "", `",`
		if s.hasTurns {
			before, after = `{"role":"`+[]string{"user", "assistant"}[part%2]+`","content":`, `"},`
		}
		body = fmt.Appendf(body, `%s"%d `, before, number)
		for ; len(body)-start < s.promptBytes*(part+1)/s.parts; line++ {
			body = append(body, lines[line%len(lines)]...)
		}
		body = append(body, after...)
	}
	return append(body[:len(body)-1], "]}"...)
}
