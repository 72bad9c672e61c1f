// Package upstream is a gate's client for one engine. It speaks only what vLLM,
// SGLang and llama.cpp speak.
package upstream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const maxReplyBytes = 8 << 20

// The makers whose engines need special handling.
const (
	llamaCpp = "llamacpp"
	sgLang   = "sglang"
	vLLM     = "vllm"
)

// Engine is one model server. It is safe for concurrent use. Calls have no
// timeouts of their own: they end with their context.
type Engine struct {
	// base may hold a password, so no message quotes it.
	base   string
	apiKey string
	client *http.Client
	// maker is the owned_by of its models, once Models has succeeded.
	maker atomic.Pointer[string]
	runs  atomic.Uint64
	lists listTimes
}

// New returns a client for the engine at baseURL, with or without its /v1. apiKey may be empty.
func New(baseURL, apiKey string) (*Engine, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, errors.New("write an engine's URL like http://127.0.0.1:8000")
	}
	return &Engine{
		base:   strings.TrimSuffix(strings.TrimRight(baseURL, "/"), "/v1"),
		apiKey: apiKey,
		client: &http.Client{
			Transport:     newTransport(parsed),
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}, nil
}

// Close drops the idle connections.
func (e *Engine) Close() { e.client.CloseIdleConnections() }

func (e *Engine) madeBy(maker string) bool {
	known := e.maker.Load()
	return known != nil && *known == maker
}

// GrammarField is the path at which a request gives this engine a grammar in GBNF. It is empty for an engine that is not known.
func (e *Engine) GrammarField() string {
	switch {
	case e.madeBy(vLLM):
		return "structured_outputs.grammar"
	case e.madeBy(sgLang):
		return "ebnf"
	case e.madeBy(llamaCpp):
		return "grammar"
	}
	return ""
}

// GivesUsage reports whether the engine is one that is known to end each stream with its counts.
func (e *Engine) GivesUsage() bool { return e.madeBy(vLLM) || e.madeBy(sgLang) || e.madeBy(llamaCpp) }

// NamesNoStop reports whether the engine is known not to say that it has met a stop string.
func (e *Engine) NamesNoStop() bool { return e.madeBy(llamaCpp) }

// Health returns nil if the engine says that it can serve. A hung engine may still say so. Call Models first.
func (e *Engine) Health(ctx context.Context) error {
	if !e.madeBy(sgLang) {
		_, err := e.get(ctx, "/health")
		return err
	}
	// SGLang's /health generates a token, which would keep an emptied instance at work.
	_, err := e.get(ctx, "/ready")
	if lacks(err) { // an older build, whose 404 at least shows that it answers
		return nil
	}
	return err
}

// lacks reports whether the engine said that it has no such endpoint.
func lacks(err error) bool {
	reply, answered := errors.AsType[*chat.Error](err)
	return answered && (reply.Status == http.StatusNotFound || reply.Status == http.StatusNotImplemented)
}

// Model is a model that an engine serves.
type Model struct {
	Name string
	// Adapter is set for a LoRA adapter, which the engine lists with a parent.
	Adapter bool
	// ContextTokens is the longest context, or 0 if the engine does not say.
	ContextTokens int
}

// Models returns what the engine really serves, the base model first. It also
// learns which engine this is, so call it before the first Start and after a restart.
func (e *Engine) Models(ctx context.Context) ([]Model, error) {
	ended := e.lists.begin()
	body, err := e.get(ctx, "/v1/models")
	ended(err == nil, ctx.Err() != nil)
	if err != nil {
		return nil, err
	}
	var models []Model
	for _, entry := range gjson.GetBytes(body, "data").Array() {
		if name := entry.Get("id").Str; name != "" {
			models = append(models, Model{
				Name: name, Adapter: entry.Get("parent").Str != "",
				ContextTokens: int(max(entry.Get("max_model_len").Int(), entry.Get("meta.n_ctx").Int())),
			})
		}
	}
	if len(models) == 0 {
		return nil, errors.New("GET /v1/models: it lists no model")
	}
	e.maker.Store(new(gjson.GetBytes(body, "data.0.owned_by").Str))
	return models, nil
}

// ErrUnconfirmed is the failure of Confirm.
var ErrUnconfirmed = errors.New("the engine did not confirm its model")

// Confirm returns nil if the engine serves a model now, and its adapter if one is named. An answer's own
// name for its model proves nothing, since SGLang repeats the request's.
func (e *Engine) Confirm(ctx context.Context, model, adapter string) error {
	models, err := retryBroken(ctx, func() ([]Model, error) { return e.Models(ctx) })
	told, answered := errors.AsType[*chat.Error](err)
	switch {
	case answered && !told.Refusal(): // it must not pass for a verdict on the client's request
		return fmt.Errorf("%w: status %d", ErrUnconfirmed, told.Status)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	case models[0].Name != model:
		return fmt.Errorf("%w: it serves %.200q, not %q", ErrUnconfirmed, models[0].Name, model)
	case adapter != "" && !slices.ContainsFunc(models, func(m Model) bool { return m.Name == adapter }):
		return fmt.Errorf("%w: it no longer lists the adapter %q", ErrUnconfirmed, adapter)
	}
	return nil
}

func (e *Engine) get(ctx context.Context, path string) ([]byte, error) {
	return e.call(ctx, http.MethodGet, path, nil, nil)
}

func (e *Engine) call(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, error) {
	response, err := e.send(ctx, method, path, header, body)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, path, err)
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
}

// send returns a 200 response, or an error: a *chat.Error if the engine answered.
func (e *Engine) send(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	request.Close = request.Header.Get("Connection") == "close"
	if e.apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+e.apiKey)
	}
	response, err := e.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes)) // the status is enough
	return nil, fmt.Errorf("status %d: %w", response.StatusCode, chat.ParseError(response.StatusCode, reply))
}
