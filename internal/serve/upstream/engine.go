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
	"strings"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const (
	maxReplyBytes = 8 << 20
	// mostSends bounds the tries of a request whose connections break before the engine has read it.
	mostSends = 5
	// mostCollisions bounds those of one that finds the tokenizer busy. In a flood of requests that truncate, one try in three does.
	mostCollisions = 32
)

// The makers whose engines need special handling.
const (
	llamaCpp = "llamacpp"
	sgLang   = "sglang"
	vLLM     = "vllm"
)

// makerOf takes the owned_by of an engine's models. vLLM's Rust frontend has a name of its own there.
func makerOf(owner string) string {
	if strings.HasPrefix(owner, vLLM+"-") {
		return vLLM
	}
	return owner
}

// Engine is one model server. It is safe for concurrent use. Calls have no
// timeouts of their own: they end with their context.
type Engine struct {
	*server
	// wanted is set in one that Serving has returned.
	wanted *Wanted
}

// server is what all clients of one engine share.
type server struct {
	// base may hold a password, so no message quotes it.
	base      string
	apiKey    string
	transport *transport
	// maker is the owned_by of its models, once Models has succeeded.
	maker      atomic.Pointer[string]
	runs       atomic.Uint64
	lists      lists
	setup      setup
	cache      promptCache
	isolations isolations
	busySlots  busySlots
	process    processWatch
	condition  condition
	slots      slotLengths
	// adapterPaths are by name, as of the last success of Models.
	adapterPaths atomic.Pointer[map[string]string]
	// contextTokens is the base model's ContextTokens, as of the last success of Models.
	contextTokens atomic.Int64
	lastProcess   atomic.Pointer[Process]
	sgLang        atomic.Pointer[sgLangSettings]
	// tookChat is set once it has accepted a chat request of the gate's own.
	tookChat atomic.Bool
}

// New returns a client for the engine at baseURL, with or without its /v1. apiKey may be empty.
func New(baseURL, apiKey string) (*Engine, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, errors.New("write an engine's URL like http://127.0.0.1:8000")
	}
	base := strings.TrimSuffix(strings.TrimRight(baseURL, "/"), "/v1")
	return &Engine{server: &server{base: base, apiKey: apiKey, transport: newTransport(parsed)}}, nil
}

// Close drops the idle connections.
func (e *Engine) Close() { e.transport.closeIdle() }

func (e *Engine) madeBy(maker string) bool {
	known := e.maker.Load()
	return known != nil && *known == maker
}

// GrammarField is the path at which a request gives this engine a grammar. It is empty for an engine that is not known.
func (e *Engine) GrammarField() string {
	switch {
	case e.madeBy(vLLM):
		return chat.VLLMRegexField
	case e.madeBy(sgLang):
		return "ebnf"
	case e.madeBy(llamaCpp):
		return "grammar"
	}
	return ""
}

// GivesUsage reports whether the engine is one that is known to end each stream with its counts.
func (e *Engine) GivesUsage() bool { return e.madeBy(vLLM) || e.madeBy(sgLang) || e.madeBy(llamaCpp) }

// HandsOver reports whether the engine speaks vLLM's protocol for separate prefill.
func (e *Engine) HandsOver() bool { return e.madeBy(vLLM) }

// NamesNoStop reports whether the engine is known not to say that it has met a stop string.
func (e *Engine) NamesNoStop() bool { return e.madeBy(llamaCpp) }

// PenalizesPrompt reports whether the engine's penalties are known to count the end of its prompt as they count its output.
func (e *Engine) PenalizesPrompt() bool { return e.madeBy(llamaCpp) }

// Health returns nil if the engine says that it can serve. A hung engine may still say so. Call Models first.
func (e *Engine) Health(ctx context.Context) error {
	if !e.madeBy(sgLang) {
		if _, err := e.get(ctx, "/health"); err != nil {
			return err
		}
		return e.checkAwake(ctx)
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

func (e *Engine) get(ctx context.Context, path string) ([]byte, error) {
	return e.call(ctx, http.MethodGet, path, nil, nil)
}

func (e *Engine) call(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, error) {
	response, err := e.send(ctx, method, path, header, body)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, path, err)
	}
	defer response.Body.Close()
	reply := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxReplyBytes)+bytes.MinRead))
	_, err = reply.ReadFrom(io.LimitReader(response.Body, maxReplyBytes+1))
	if reply.Len() > maxReplyBytes {
		return nil, fmt.Errorf("%s %s: the reply is over %d MiB", method, path, maxReplyBytes>>20)
	}
	return reply.Bytes(), err
}

// send returns a 200 response, or an error: a *chat.Error if the engine answered. It follows no redirect.
// If a connection that had been used was closed with the request unread, it sends that again on a new one. So it does if the tokenizer was busy.
func (e *Engine) send(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Response, error) {
	collisions := 0
	for kept, sends := e.transport.takeIdle(), 1; ; kept, sends = nil, sends+1 {
		request, err := e.newRequest(ctx, method, path, header, body)
		if err != nil {
			return nil, err
		}
		c, err := e.connect(ctx, kept)
		if err != nil {
			return nil, err
		}
		used := c.used
		response, unread, err := e.transport.exchange(c, request)
		if unread && used && sends < mostSends {
			continue
		}
		if err != nil || response.StatusCode == http.StatusOK {
			return response, err
		}
		reply, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes)) // the status is enough
		response.Body.Close()
		if collisions++; tokenizerWasBusy(response.StatusCode, reply) && collisions < mostCollisions {
			continue
		}
		return nil, statusError(response.StatusCode, reply)
	}
}

// tokenizerWasBusy reports whether vLLM turned a request away, before any work, for another's sake.
// Truncation is a setting of its one tokenizer, which cannot be changed while another request uses that.
func tokenizerWasBusy(status int, reply []byte) bool {
	return strings.TrimSuffix(chat.ParseError(status, reply).Message, " None") == "Already borrowed"
}

// connect returns the connection for a call. kept may be nil.
func (e *Engine) connect(ctx context.Context, kept *conn) (c *conn, err error) {
	if c = kept; e.wanted != nil {
		c, err = e.confirm(ctx, kept)
	}
	if c != nil || err != nil {
		return c, err
	}
	return e.transport.dial(ctx)
}

func (e *Engine) newRequest(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	if user := request.URL.User; e.apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+e.apiKey)
	} else if user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	return request, nil
}

func statusError(status int, reply []byte) error {
	return fmt.Errorf("status %d: %w", status, chat.ParseError(status, reply))
}
