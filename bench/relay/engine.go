package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/profiles"
)

// These engines write vLLM's chunks at the pace of Larkspur's at peak. They have no
// physics, and give the first token at once, so that any wait for it is the relay's.
const answerTokens = 500

var steps = [larkspur.PoolCount]time.Duration{larkspur.Large: 19 * time.Millisecond, larkspur.Small: 7 * time.Millisecond}

// engines has each pool's host:ports.
type engines [larkspur.PoolCount][]string

func startEngines(ctx context.Context, machines, ranks int) (engines, error) {
	var all engines
	for _, pool := range larkspur.Pools {
		for range machines {
			listener, err := node.Listen(ctx, "engine", "")
			if err != nil {
				return all, err
			}
			e := &engine{model: profiles.LarkspurName(pool.Name()), ranks: ranks, step: steps[pool], epoch: time.Now().Add(-rand.N(steps[pool]))}
			e.metrics = metricsPage(e.model, ranks)
			server := &http.Server{Handler: e, ReadHeaderTimeout: time.Minute}
			go func() { _ = server.Serve(listener) }() // it ends with Close
			context.AfterFunc(ctx, func() { server.Close() })
			all[pool] = append(all[pool], listener.Addr().String())
		}
	}
	return all, nil
}

type engine struct {
	model   string
	ranks   int
	metrics []byte
	// As in a batch, all of an engine's answers get a token at the same steps.
	step  time.Duration
	epoch time.Time
}

func (e *engine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/v1/models":
		fmt.Fprintf(w, `{"data":[{"id":%q,"owned_by":"vllm"}]}`, e.model)
	case "/metrics":
		w.Header().Set("Content-Length", strconv.Itoa(len(e.metrics)))
		_, _ = w.Write(e.metrics) // the gate asks again
	case "/tokenize": // so that gates ask for token ids, as they do of vLLM
		reply(w, fmt.Appendf(nil, `{"tokens":%s}`, tokenIDs(leastPromptTokens)))
	case chat.Chat.Path(), chat.Completions.Path(), chat.Embeddings.Path():
		if rank, _ := strconv.Atoi(r.Header.Get("X-Data-Parallel-Rank")); rank >= e.ranks {
			http.Error(w, `{"error":{"message":"data_parallel_rank is out of range"}}`, http.StatusBadRequest)
		} else if c := e.read(r); c.streamed {
			e.stream(r.Context(), w, c)
		} else {
			e.whole(r.Context(), w, c)
		}
	}
}

// metricsPage is about as large as that of vLLM 0.10.2, which has 327 lines and 37 KB for each rank, mostly of histograms.
func metricsPage(model string, ranks int) (page []byte) {
	for rank := range ranks {
		labels := fmt.Sprintf(`engine="%d",model_name=%q`, rank, model)
		page = fmt.Appendf(page, "vllm:num_requests_running{%s} 0.0\nvllm:num_requests_waiting{%[1]s} 0.0\n", labels)
		page = fmt.Appendf(page, "vllm:request_prompt_tokens_bucket{le=\"5.0\",%s} 0.0\n", labels) // it counts no prompt as so short
		for bucket := range 400 {
			page = fmt.Appendf(page, "vllm:request_inference_time_seconds_bucket{le=\"%d.0\",%s} 0.0\n", bucket, labels)
		}
	}
	return page
}

// leastPromptTokens is the count of every short prompt, such as those of a gate's probes.
const leastPromptTokens = 150

// call is what an engine reads of a request.
type call struct {
	path, head                  string
	streamed, counted, namesIDs bool
	// handsOver is set for a prefill worker's call.
	handsOver bool
	// number opens the prompt, and decides the answer.
	number, parts                  int
	promptTokens, length, interval int
}

// read walks the body once, so that it takes as long in whatever order a relay has left the fields.
func (e *engine) read(r *http.Request) call {
	body := bytes.NewBuffer(make([]byte, 0, max(r.ContentLength, 0)+bytes.MinRead))
	_, _ = body.ReadFrom(r.Body) // a short one gives a wrong answer, which its client reports
	fields := gjson.Parse(body.String()).Map()
	c := call{
		path: r.URL.Path, parts: int(fields["input"].Get("#").Int()),
		streamed: fields["stream"].Bool(), counted: fields["stream_options"].Get("continuous_usage_stats").Bool(),
		length: cmp.Or(int(fields["max_tokens"].Int()), 1), interval: cmp.Or(int(fields["stream_interval"].Int()), 1),
		head:     fmt.Sprintf(`{"id":"chatcmpl-%016x%016x","created":%d,"model":%q`, rand.Uint64(), rand.Uint64(), time.Now().Unix(), e.model),
		namesIDs: fields["return_token_ids"].Bool(), handsOver: fields[chat.TransferField].Get("do_remote_decode").Bool(),
	}
	prompt := cmp.Or(fields["messages"].Get("0.content").Raw, fields["prompt"].Raw, fields["input"].Raw)
	c.promptTokens = max(len(cmp.Or(fields["messages"].Raw, prompt))/4, leastPromptTokens)
	_, _ = fmt.Sscan(strings.TrimLeft(prompt, `["`), &c.number) // a probe has none
	return c
}

func (e *engine) stream(ctx context.Context, w http.ResponseWriter, c call) {
	w.Header().Set("Content-Type", "text/event-stream")
	open, closing := `"delta":{"content":"`, `"}`
	if c.path == chat.Completions.Path() {
		open, closing = `"text":"`, `"`
	}
	var event []byte
	write := func(open, finish string, from, to int) {
		event = append(append(append(event[:0], "data: "...), c.head...), `,"object":"chat.completion.chunk","choices":[{"index":0,`...)
		event = append(appendText(append(event, open...), c.number+from, to-from), closing...)
		event = append(append(event, `,"logprobs":null,"finish_reason":`...), finish...)
		if c.namesIDs && to > from {
			event = append(append(event, `,"token_ids":`...), tokenIDs(to-from)...)
		}
		event = append(event, "}]"...)
		if c.counted {
			event = c.appendUsage(event, to)
		}
		if c.namesIDs && to == 0 {
			event = append(append(event, `,"prompt_token_ids":`...), tokenIDs(c.promptTokens)...)
		}
		event = append(event, "}\n\n"...)
		_, _ = w.Write(event) // the request's context says when the client has gone
	}
	if c.path == chat.Chat.Path() {
		write(`"delta":{"role":"assistant","content":"`, "null", 0, 0)
		event = nil // it may be large
	}
	for k, sent := 1, 0; k <= c.length && ctx.Err() == nil; k++ {
		if k == 1 || k == c.length || k-sent == c.interval {
			write(open, "null", sent, k)
			w.(http.Flusher).Flush()
			sent = k
		}
		time.Sleep(e.step - time.Since(e.epoch)%e.step)
	}
	write(open, `"stop"`, c.length, c.length)
	fmt.Fprint(w, "data: [DONE]\n\n")
}

func (e *engine) whole(ctx context.Context, w http.ResponseWriter, c call) {
	select {
	case <-time.After(time.Duration(c.length-1) * e.step):
	case <-ctx.Done():
	}
	body, text := []byte(c.head), appendText(nil, c.number, c.length)
	switch c.path {
	case chat.Embeddings.Path():
		body = append(append(body, `,"object":"list","data":`...), embeddings(c.number, c.parts)...)
	case chat.Completions.Path():
		body = fmt.Appendf(body, `,"object":"text_completion","choices":[{"index":0,"text":"%s","finish_reason":"stop"}]`, text)
	default:
		body = fmt.Appendf(body, `,"object":"chat.completion","choices":[{"index":0,"message":{"role":"assistant","content":"%s"},"finish_reason":"stop"}]`, text)
	}
	if c.handsOver {
		body = fmt.Appendf(body, `,%q:{"do_remote_prefill":true,"remote_block_ids":%s}`, chat.TransferField, tokenIDs(c.promptTokens/16))
	}
	reply(w, append(c.appendUsage(body, c.length), '}'))
}

// reply declares its length, as vLLM does.
func reply(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // the client reports a short one
}

func (c call) appendUsage(to []byte, tokens int) []byte {
	to = strconv.AppendInt(append(to, `,"usage":{"prompt_tokens":`...), int64(c.promptTokens), 10)
	to = strconv.AppendInt(append(to, `,"total_tokens":`...), int64(c.promptTokens+tokens), 10)
	return append(strconv.AppendInt(append(to, `,"completion_tokens":`...), int64(tokens), 10), '}')
}

func tokenIDs(count int) string { return "[" + strings.Repeat("1234,", count-1) + "1234]" }

// appendText adds a stretch of an answer. Its tokens count up from the request's number, so a client can check that each is its own and in its place.
func appendText(to []byte, first, count int) []byte {
	for k := range count {
		to = append(strconv.AppendInt(append(to, ' '), int64(first+k), 10), tokenEnd)
	}
	return to
}

// embeddings is a list of vectors of 1,024 dimensions. The first of each is the request's number.
func embeddings(number, count int) []byte {
	list := append(make([]byte, 0, count*(len(vectorEnd())+64)), '[')
	for index := range count {
		list = append(fmt.Appendf(list, `{"index":%d,"object":"embedding","embedding":[%d`, index, number), vectorEnd()...)
	}
	return append(bytes.TrimSuffix(list, []byte(",")), ']')
}

var vectorEnd = sync.OnceValue(func() (text []byte) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 1023 {
		text = strconv.AppendFloat(append(text, ','), float64(float32(random.NormFloat64()/32)), 'g', -1, 64)
	}
	return append(text, "]},"...)
})
