package upstream

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A client's call goes only on a connection on which the engine has listed the wanted model and weights. A connection ends with its
// engine's process, and a balancer of connections keeps it to one engine, so its list holds for its life.
// A proxy of requests can change engines behind a connection. The reply then names another model, and chat.Answer takes nothing from it.
// SGLang's reply only repeats the request's name, so on such an engine the list is read before each call.

var (
	// ErrUnconfirmed means that a call was not sent, since no connection could be shown to lead to the wanted model.
	ErrUnconfirmed = errors.New("the engine did not confirm its model")
	// ErrSlowListing is an ErrUnconfirmed for a list that outlasted Wanted.Patience.
	ErrSlowListing = errors.New("the engine is too slow to list its model")

	errNoKeepAlive = errors.New("it closes each connection after one request, so its list of models says nothing of its answers: " +
		"turn on HTTP keep-alive in the proxy before it")
)

// Model is a model that an engine serves.
type Model struct {
	Name string
	// Adapter is set for a LoRA adapter, which the engine lists with a parent.
	Adapter bool
	// ContextTokens is the longest context, or 0 if the engine does not say.
	ContextTokens int
	// Weights has short digests of what the engine says about its base model's weights and setup, or is empty if it says nothing.
	// Running answers and operators' canaries name them, so a release must not change what they are made of.
	Weights string
	// Path is where an adapter was loaded from, if the engine says.
	Path string
}

// listed is what an engine has said of itself on one connection. It is never changed.
type listed struct {
	// models has the base model first.
	models []Model
	maker  string
}

// namesItsModel reports whether the engine is known to put its own model's name in each reply.
func (l *listed) namesItsModel() bool { return l.maker == vLLM || l.maker == llamaCpp }

// Wanted is what must serve a call.
type Wanted struct {
	// Model and Weights are those of the base model. Adapter may be empty.
	Model, Weights, Adapter, AdapterPath string
	// Fingerprint is the one that the answer's revision was named for.
	Fingerprint fleet.Fingerprint
	// Patience is how long to wait for a list.
	Patience time.Duration
	// anew has the list and the weights read before each call, whatever the engine.
	anew bool
}

func (w *Wanted) check(l *listed) error {
	switch base := l.models[0]; {
	case base.Name != w.Model:
		return fmt.Errorf("it serves %.200q, not %q", base.Name, w.Model)
	case !fleet.Continues(base.Weights, w.Weights): // a list lacks the setup
		return fmt.Errorf("it serves other weights of %q", w.Model)
	case w.Adapter != "" && !slices.ContainsFunc(l.models, func(m Model) bool { return m.Name == w.Adapter && m.Path == w.AdapterPath }):
		return fmt.Errorf("it no longer lists that version of the adapter %q", w.Adapter)
	}
	return nil
}

// Serving returns a client of the same engine whose calls fail with ErrUnconfirmed, unsent, unless it serves what is wanted.
func (e *Engine) Serving(wanted Wanted) *Engine { return &Engine{server: e.server, wanted: &wanted} }

// Doubting returns a client that wants the same, and trusts nothing that a connection has said before. It is for an answer
// that has begun, since a proxy may have changed the weights behind a connection, and no reply would name those.
func (e *Engine) Doubting() *Engine {
	wanted := *e.wanted
	wanted.anew = true
	return e.Serving(wanted)
}

// Survey reads the list many times if replies do not name their model, so that Models knows of a proxy that balances requests over several.
// It misses one engine in eight about once in 5,000 surveys.
func (e *Engine) Survey(ctx context.Context) {
	const lists, patience = 64, 500 * time.Millisecond
	for read, begun := 0, time.Now(); read < lists && time.Since(begun) < patience; read++ {
		c, list, err := e.list(ctx, e.transport.takeIdle(), bits.OnesCount(uint(read))%2 == 0) // a periodic pace could keep in step with a rotation
		if c != nil {
			e.transport.putIdle(c)
		}
		if err != nil || list.namesItsModel() {
			return
		}
	}
}

// Models returns what the engine really serves, the base model first. It also
// learns which engine this is, so call it before the first Start and after a restart.
func (e *Engine) Models(ctx context.Context) ([]Model, error) {
	kept := e.transport.takeIdle()
	if kept != nil && e.lists.mixed() { // only a new connection can lead elsewhere
		kept.close()
		kept = nil
	}
	c, list, err := e.list(ctx, kept, true)
	mayHaveRestarted := c == nil || !c.probed
	if c != nil {
		c.probed = true
		e.transport.putIdle(c)
	}
	if err == nil && e.lists.mixed() {
		err = errMixed
	}
	if err != nil {
		e.setup.update(nil)
		return nil, fmt.Errorf("GET /v1/models: %w", err)
	}
	e.maker.Store(&list.maker)
	e.contextTokens.Store(int64(list.models[0].ContextTokens))
	models, paths := slices.Clone(list.models), map[string]string{}
	setup, err := e.readSetup(ctx, models[0].Name, mayHaveRestarted)
	if err != nil {
		return nil, err
	}
	models[0].Weights = fleet.Revision(models[0].Weights, setup)
	for _, model := range models[1:] {
		paths[model.Name] = model.Path
	}
	e.adapterPaths.Store(&paths)
	return models, nil
}

// AdapterPaths returns the Path of each adapter that Models last gave. The caller must not change it.
func (e *Engine) AdapterPaths() map[string]string {
	if paths := e.adapterPaths.Load(); paths != nil {
		return *paths
	}
	return nil
}

// confirm returns a connection that leads to what is wanted: the kept one, if that is not nil and will do.
// It returns none, and no error, for an engine that keeps no connection open and names its model in replies.
func (e *Engine) confirm(ctx context.Context, kept *conn) (*conn, error) {
	if !e.wanted.anew && kept != nil && kept.listed != nil && kept.listed.namesItsModel() && e.wanted.check(kept.listed) == nil {
		return kept, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, e.wanted.Patience, ErrSlowListing)
	defer cancel()
	c, list, err := e.list(ctx, kept, e.wanted.anew)
	if err == nil {
		err = e.wanted.check(list)
	}
	if err == nil {
		return c, nil
	}
	if c != nil {
		c.close()
	}
	if told, answered := errors.AsType[*chat.Error](err); answered && !told.Refusal() { // it must not pass for a verdict on the client's request
		return nil, fmt.Errorf("%w: status %d", ErrUnconfirmed, told.Status)
	}
	return nil, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
}

// list reads the list on the kept connection, or else on a new one, and returns that connection if it is still open.
// Unless anew is set, a connection's earlier word on SGLang's weights stands, which saves a request.
func (e *Engine) list(ctx context.Context, kept *conn, anew bool) (open *conn, list *listed, err error) {
	begun := time.Now()
	defer func() {
		if err != nil && ctx.Err() != nil { // The end of ctx closes the connection, so whatever then failed is no fault of the engine's.
			err = context.Cause(ctx)
		}
		e.lists.note(begun, list, err)
	}()
	for c, tries := kept, 1; ; c, tries = nil, tries+1 {
		if c == nil {
			if c, err = e.transport.dial(ctx); err != nil {
				return nil, nil, err
			}
		}
		fresh := !c.used
		list, err = e.listOn(ctx, c, anew)
		_, answered := errors.AsType[*chat.Error](err)
		switch {
		case err == nil && !c.closed.Load():
			c.listed = list
			return c, list, nil
		case err == nil && fresh && list.namesItsModel():
			return nil, list, nil
		case err == nil && fresh:
			return nil, nil, errNoKeepAlive
		case err != nil && (answered || !c.closed.Load() || ctx.Err() != nil || tries >= mostSends):
			c.close()
			return nil, nil, err
		}
	}
}

func (e *Engine) listOn(ctx context.Context, c *conn, anew bool) (*listed, error) {
	page, err := e.getOn(ctx, c, "/v1/models")
	if err != nil {
		return nil, err
	}
	list := &listed{maker: makerOf(page.Get("data.0.owned_by").Str)}
	for _, entry := range page.Get("data").Array() {
		if name := entry.Get("id").Str; name != "" {
			list.models = append(list.models, Model{
				Name: name, Adapter: entry.Get("parent").Str != "", Path: entry.Get("root").Str,
				ContextTokens: int(max(entry.Get("max_model_len").Int(), entry.Get("meta.n_ctx").Int())),
			})
		}
	}
	if len(list.models) == 0 {
		return nil, errors.New("it lists no model")
	}
	base := &list.models[0]
	// vLLM gives the path or repository that it loaded, and llama.cpp the size of its file.
	base.Weights = digest(page.Get("data.0.[root,meta.n_params,meta.size]"))
	switch {
	case list.maker == llamaCpp:
		var file string
		file, err = e.llamaFile(ctx, c)
		base.Weights = fleet.Revision(base.Weights, file)
	case list.maker != sgLang:
	case c.listed != nil && !anew:
		base.Weights = c.listed.models[0].Weights
	case !c.closed.Load():
		base.Weights, err = e.sgLangWeights(ctx, c)
	}
	return list, err
}

// llamaFile returns a digest of llama.cpp's file name and chat template. The size is the same for all fine-tunes of one model.
func (e *Engine) llamaFile(ctx context.Context, c *conn) (_ string, err error) {
	if c.closed.Load() {
		if c, err = e.transport.dial(ctx); err != nil {
			return "", err
		}
		defer c.close()
	}
	props, err := e.getOn(ctx, c, "/props")
	return digest(props.Get("[model_path,chat_template,chat_template_tool_use]")), unlessRejected(err)
}

func (e *Engine) sgLangWeights(ctx context.Context, c *conn) (string, error) {
	info, err := e.getOn(ctx, c, "/model_info")
	if lacks(err) && !c.closed.Load() { // its name in older releases
		info, err = e.getOn(ctx, c, "/get_model_info")
	}
	if err != nil && !lacks(err) {
		return "", err
	}
	return digest(info.Get("[model_path,weight_version]")), nil
}

// digest is short, since it travels in each event's id. An empty list of facts has none.
func digest(facts gjson.Result) string {
	if len(facts.Array()) == 0 {
		return ""
	}
	sum := sha256.Sum256([]byte(facts.Raw))
	return fmt.Sprintf("%x", sum[:4])
}

// getOn fetches a page of JSON on one connection, which stays the caller's unless it has had to be closed.
func (e *Engine) getOn(ctx context.Context, c *conn, path string) (gjson.Result, error) {
	request, err := e.newRequest(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return gjson.Result{}, err
	}
	response, _, err := e.transport.exchange(c, request) //nolint:bodyclose // keep does
	if err != nil {
		return gjson.Result{}, err
	}
	page, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	response.Body.(*body).keep()
	if response.StatusCode != http.StatusOK {
		return gjson.Result{}, statusError(response.StatusCode, page)
	}
	return gjson.ParseBytes(page), err
}
