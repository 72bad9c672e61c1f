package router_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

// A step is what a scripted engine does in place of its next token.
type step int

const (
	emit       step = iota
	reset           // break the connection
	closeClean      // end the body with no finish reason
	errorEvent      // an error event and then [DONE], as vLLM does
	hang            // say nothing until the request is cancelled
)

// run is one request on a scripted engine.
type run struct {
	*http.Request
	engine *engine
	// number counts the site's runs from 1, and from is the first token that this one makes.
	number, from int
	body         gjson.Result
}

// script is called before token k. It may block, and must then watch the run's context.
type script func(r run, k int) step

// engine speaks vLLM's protocol. Token k is "<k>.<tag> ". Each fresh run draws
// a new tag, as sampling would, so that splicing two runs cannot go unseen.
type engine struct {
	*httptest.Server
	asleep  atomic.Bool
	site    *site
	machine *machine

	model, maker atomic.Value
	// root, if set, is the path of its weights.
	root atomic.Pointer[string]
	// grammarField, if set, is where it takes a grammar that begins its answer. Unless thinking is off, that would bind only the thinking.
	grammarField atomic.Value
	// heedsSeed has a run draw its tag from the request's seed.
	heedsSeed atomic.Bool
	// adapter, if set, names one that it has loaded, from adapterPath.
	adapter     atomic.Value
	adapterPath string
	// serves, if set, answers in place of the script.
	serves atomic.Pointer[reciter]
	// answers, if set, is an http.Handler that takes every request for tokens.
	answers       atomic.Value
	down, trims   atomic.Bool
	contextTokens atomic.Int64
	foreign       atomic.Int64
	running, peak atomic.Int64
	starts        atomic.Int64
	peakMu        sync.Mutex
	hidesMetrics  atomic.Bool
	// moreMetrics, if set, is a line for the end of its metrics.
	moreMetrics atomic.Pointer[string]
	// ranks is how many data-parallel ranks its metrics show. The first has all the work.
	ranks atomic.Int64
	// listsAfter delays /v1/models, in real nanoseconds.
	listsAfter atomic.Int64
	// frozen keeps /health from answering.
	frozen atomic.Bool
}

func newEngine(t testing.TB, m *machine, model string) *engine {
	e := &engine{site: m.site, machine: m}
	e.model.Store(model)
	e.maker.Store("")
	mux := http.NewServeMux()
	mux.HandleFunc("/health", func(_ http.ResponseWriter, r *http.Request) {
		if e.frozen.Load() {
			<-r.Context().Done()
		}
	})
	mux.HandleFunc("/is_sleeping", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"is_sleeping":%t}`, e.asleep.Load()) })
	mux.HandleFunc("/v1/models", func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-time.After(time.Duration(e.listsAfter.Load())):
		case <-r.Context().Done():
		}
		adapters, root := "", ""
		if path := e.root.Load(); path != nil {
			root = fmt.Sprintf(`"root":%q,`, *path)
		}
		if name := e.adapter.Load(); name != nil {
			adapters = fmt.Sprintf(`,{"id":%q,"parent":%q,"root":%q}`, name, e.model.Load(), e.adapterPath)
		}
		fmt.Fprintf(w, `{"data":[{"id":%q,%s"owned_by":%q,"max_model_len":%d}%s]}`, e.model.Load(), root, e.maker.Load(), e.contextTokens.Load(), adapters)
	})
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		if e.hidesMetrics.Load() {
			w.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprintf(w, "vllm:num_requests_running{engine=\"0\"} %d\n", e.running.Load()+e.foreign.Load())
		for rank := int64(1); rank < e.ranks.Load(); rank++ {
			fmt.Fprintf(w, "vllm:num_requests_running{engine=\"%d\"} 0\n", rank)
		}
		if line := e.moreMetrics.Load(); line != nil {
			fmt.Fprintln(w, *line)
		}
	})
	mux.HandleFunc("/slots", func(w http.ResponseWriter, _ *http.Request) { // llama.cpp's
		fmt.Fprintf(w, `[{"id":0,"id_task":%d}]`, e.starts.Load()-1)
	})
	mux.HandleFunc("/v1/chat/completions", e.chat)
	mux.HandleFunc("/v1/completions", e.chat)
	mux.HandleFunc("/v1/embeddings", e.embed)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if e.down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if model := e.serves.Load(); model != nil && r.Method == http.MethodPost {
			model.ServeHTTP(w, r)
			return
		}
		if handler, set := e.answers.Load().(http.Handler); set && r.Method == http.MethodPost {
			handler.ServeHTTP(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
	e.Server = &httptest.Server{Listener: m.site.listen("").Listener, Config: &http.Server{Handler: handler}}
	e.Start()
	t.Cleanup(func() {
		e.CloseClientConnections()
		e.Close()
	})
	return e
}

// seen is the last message, as the chat template leaves it.
func (e *engine) seen(body gjson.Result) string {
	text := body.Get("messages.@reverse.0.content").Str
	if e.trims.Load() {
		return strings.TrimSpace(text)
	}
	return text
}

// promptTokens counts the question as one, and each byte of a message that is continued as another.
func (e *engine) promptTokens(body gjson.Result) int {
	if !body.Get("continue_final_message").Bool() {
		return 1
	}
	return 1 + len(e.seen(body))
}

func (e *engine) chat(w http.ResponseWriter, r *http.Request) {
	raw, _ := io.ReadAll(r.Body)
	body := gjson.ParseBytes(raw)
	send := func(format string, args ...any) {
		fmt.Fprintf(w, "data: "+format+"\n\n", args...)
		w.(http.Flusher).Flush()
	}
	delta := func(delta, finish string) {
		output := `"delta":` + delta
		if body.Get("prompt").Exists() {
			output = fmt.Sprintf(`"text":%q`, gjson.Get(delta, "content").Str)
		}
		send(`{"id":"x","model":%q,"choices":[{"index":0,%s,"finish_reason":%s}]}`, e.model.Load(), output, finish)
	}
	if body.Get("temperature").Num < 0 {
		http.Error(w, `{"error":{"message":"temperature must not be negative"}}`, http.StatusBadRequest)
		return
	}
	if status := body.Get("status"); status.Exists() {
		e.site.errors.Add(1)
		http.Error(w, `{"error":{"message":"not this one"}}`, int(status.Int()))
		return
	}
	// A word of the prompt is a token, however long it is.
	if limit := e.contextTokens.Load(); limit > 0 && int64(len(strings.Fields(body.Get("messages.0.content").Str))) >= limit {
		http.Error(w, `{"error":{"message":"This model's maximum context length is less","code":400}}`, http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	if !body.Get("length").Exists() { // one of the gate's own requests
		if e.site.currentScript()(run{Request: r, engine: e, body: body}, 0) == emit {
			delta(`{"content":"pong"}`, `"length"`)
			send(`{"choices":[],"usage":{"prompt_tokens":%d}}`, e.promptTokens(body))
		}
		return
	}
	defer e.count()()
	if counted := body.Get("counted"); counted.Exists() {
		send(`{"choices":[],"usage":{"prompt_tokens":%d,"completion_tokens":0}}`, counted.Int())
	}
	current, tag := run{Request: r, engine: e, number: int(e.site.runs.Add(1)), body: body}, rand.Text()[:4]
	if body.Get("continue_final_message").Bool() {
		sent := strings.Fields(body.Get("messages.@reverse.0.content").Str)
		_, tag, _ = strings.Cut(sent[0], ".")
		current.from = len(sent)
		if !strings.HasSuffix(e.seen(body), " ") {
			delta(`{"content":" "}`, "null")
		}
	}
	if seed := body.Get("seed"); seed.Exists() && e.heedsSeed.Load() {
		tag = fmt.Sprintf("%04X", seed.Int()&0xffff)
	}
	if field, takes := e.grammarField.Load().(string); takes && body.Get(field).Exists() && body.Get("chat_template_kwargs.enable_thinking").Raw == "false" {
		tag = strings.TrimPrefix(strings.TrimPrefix(body.Get(field).Str, `root ::= "0.`), `0\.`)[:len(tag)]
	}
	padding := strings.Repeat(" ", int(body.Get("padding").Int()))
	for k := current.from; k < int(body.Get("length").Int()); k++ {
		next := e.site.currentScript()(current, k)
		switch {
		case next == reset || r.Context().Err() != nil:
			panic(http.ErrAbortHandler)
		case next == closeClean:
			return
		case next == errorEvent:
			send(`{"error":{"message":"the engine died","code":500}}`)
			send("[DONE]")
			return
		case next == hang:
			<-r.Context().Done()
			return
		case k == current.from:
			delta(`{"role":"assistant","content":""}`, "null")
		}
		delta(fmt.Sprintf(`{"content":"%d.%s %s"}`, k, tag, padding), "null")
	}
	delta("{}", `"stop"`)
	send("[DONE]")
}

// embed gives one vector of the request's length. It may claim that its reply is longer.
func (e *engine) embed(w http.ResponseWriter, r *http.Request) {
	raw, _ := io.ReadAll(r.Body)
	if !strings.HasPrefix(gjson.GetBytes(raw, "input.0").Str, "ping") { // or it is one of the gate's own requests
		e.site.runs.Add(1)
	}
	w.Header().Set("Content-Type", "application/json")
	if declared := gjson.GetBytes(raw, "declared"); declared.Exists() {
		w.Header().Set("Content-Length", declared.Raw)
	}
	fmt.Fprintf(w, `{"data":[{"index":0,"embedding":[%s1]}]}`, strings.Repeat("0.5,", max(int(gjson.GetBytes(raw, "length").Int())-1, 0)))
}

func (e *engine) count() (done func()) {
	e.starts.Add(1)
	e.peakMu.Lock()
	defer e.peakMu.Unlock()
	e.peak.Store(max(e.peak.Load(), e.running.Add(1)))
	return func() { e.running.Add(-1) }
}

// gap makes a script that stops the site's first run before token at, until release is called.
// reached gives the engine once it has stopped.
func gap(at int) (s script, reached <-chan *engine, release func()) {
	engines, released := make(chan *engine, 1), make(chan struct{})
	return func(r run, k int) step {
		if r.number == 1 && k == at {
			engines <- r.engine
			r.await(released)
		}
		return emit
	}, engines, sync.OnceFunc(func() { close(released) })
}

func (r run) await(event <-chan struct{}) {
	select {
	case <-event:
	case <-r.Context().Done():
	}
}

// paceFirstRun gives the site's first run a real engine's pace, and later ones none. It tells which machine has it.
func (s *site) paceFirstRun() <-chan *machine {
	serving := make(chan *machine, 1)
	s.setScript(func(r run, k int) step {
		if r.number == 1 {
			if k == 0 {
				serving <- r.engine.machine
			}
			s.clock.Sleep(r.Context(), 0.02)
		}
		return emit
	})
	return serving
}
