package calibrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

const (
	// replyTimeout is how long, in real time, the engine may leave a request without a word.
	replyTimeout = 2 * time.Minute
)

// words are a token each in common vocabularies. Drawn at random, they defeat a prefix cache.
var words = strings.Fields(
	"the and for are but not you all any can had her was one our out day get has him his how man new now old see two way who")

// client sends prompts and answers of chosen lengths.
type client struct {
	engine        *upstream.Engine
	model         string
	embeds        bool
	tokensPerWord float64
	// templateTokens is what the engine adds to any prompt.
	templateTokens int
}

// body is a request of about these lengths.
func (c *client) body(ctx context.Context, r Request) ([]byte, error) {
	if c.tokensPerWord == 0 {
		if err := c.learnToCount(ctx); err != nil {
			return nil, err
		}
	}
	return c.inWords(int(float64(r.PromptTokens-c.templateTokens)/c.tokensPerWord), r)
}

// learnToCount finds how the engine counts tokens from two prompts.
func (c *client) learnToCount(ctx context.Context) error {
	const few, many = 8, 72
	var counted [2]int
	for n, wordCount := range []int{few, many} {
		body, err := c.inWords(wordCount, Request{OutputTokens: 1})
		if err == nil {
			counted[n], err = c.send(ctx, body, func(int) {})
		}
		if err != nil {
			return err
		}
	}
	if counted[1] <= counted[0] {
		return errors.New("the engine does not report a prompt's tokens in usage")
	}
	c.tokensPerWord = float64(counted[1]-counted[0]) / (many - few)
	c.templateTokens = counted[0] - int(few*c.tokensPerWord)
	return nil
}

func (c *client) inWords(wordCount int, r Request) ([]byte, error) {
	prompts := make([]string, max(r.Inputs, 1))
	for i := range prompts {
		var prompt strings.Builder
		for range max(wordCount, 1) {
			prompt.WriteString(words[rand.IntN(len(words))] + " ")
		}
		prompts[i] = prompt.String()
	}
	if c.embeds {
		return json.Marshal(map[string]any{"model": c.model, "input": prompts})
	}
	return json.Marshal(map[string]any{
		"model": c.model, "messages": []any{map[string]string{"role": "user", "content": prompts[0]}},
		"max_tokens": r.OutputTokens, "ignore_eos": true,
		"stream": true, "stream_options": map[string]bool{"include_usage": true, "continuous_usage_stats": true},
	})
}

// send calls got as tokens come, and returns the prompt's length as the engine counts it.
func (c *client) send(ctx context.Context, body []byte, got func(tokens int)) (counted int, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(replyTimeout, func() { cancel(fmt.Errorf("silent for %v", replyTimeout)) })
	defer silence.Stop()
	failed := func(err error) (int, error) { return 0, fmt.Errorf("the engine: %w", cmp.Or(context.Cause(ctx), err)) }

	call := upstream.Call{Body: body}
	if c.embeds {
		call.Endpoint = chat.Embeddings
	}
	stream, err := c.engine.Start(ctx, call)
	if err != nil {
		return failed(err)
	}
	defer stream.Close()
	for seen := 0; ; silence.Reset(replyTimeout) {
		data, err := stream.Next()
		if errors.Is(err, io.EOF) && (seen > 0 || c.embeds) {
			return counted, nil
		} else if err != nil {
			return failed(err)
		}
		chunk := gjson.ParseBytes(data)
		if failure := chunk.Get("error"); failure.IsObject() {
			return failed(errors.New(failure.Get("message").Str))
		}
		counted = max(counted, int(chunk.Get("usage.prompt_tokens").Int()))
		if total := tokensSoFar(chunk, seen); total > seen && !c.embeds {
			got(total - seen)
			seen = total
		}
	}
}

// tokensSoFar uses vLLM's or llama.cpp's running count, and otherwise takes a chunk for a token.
func tokensSoFar(chunk gjson.Result, seen int) int {
	for _, path := range []string{"usage.completion_tokens", "timings.predicted_n"} {
		if count := chunk.Get(path); count.Exists() {
			return int(count.Int())
		}
	}
	delta := chunk.Get("choices.0.delta")
	if delta.Get("content").Str+delta.Get("reasoning").Str+delta.Get("reasoning_content").Str != "" {
		return seen + 1
	}
	return seen
}
