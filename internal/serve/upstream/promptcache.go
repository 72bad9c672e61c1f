package upstream

import (
	"context"
	"sync"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// llama.cpp ignores cache_salt, and matches a prompt against every slot and every prompt in its host's memory. Naming a slot does not
// prevent that in all builds. So requests may use its cache only while all that it has ever had from clients have had one salt.

// tokenizerPaths run no model, so they cache nothing.
var tokenizerPaths = []string{chat.TokenizePath, "/detokenize", "/apply-template"}

// promptCache says whose prompts a llama.cpp may hold. At first it may hold anybody's.
type promptCache struct {
	mu sync.Mutex
	// private is set while it holds none but salt's. salt is empty until the first.
	private bool
	salt    string
}

// admit is told of each client's call before it is sent, and reports whether that may use the cache.
func (c *promptCache) admit(salt string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.private = c.private && salt != "" && (c.salt == "" || c.salt == salt)
	c.salt = salt
	return c.private
}

// withOwnCache returns a client's request such that it can reach no other sender's cached prompt.
func (e *Engine) withOwnCache(body []byte) []byte {
	if !e.madeBy(llamaCpp) || e.cache.admit(gjson.GetBytes(body, "cache_salt").Str) {
		return body
	}
	body, _ = sjson.SetBytes(chat.WithoutField(body, "cache_prompt"), "cache_prompt", false) // the path is well formed
	return body
}

// CheckCacheEmpty notes whether llama.cpp has yet to use any slot. No client's call may be under way.
func (e *Engine) CheckCacheEmpty(ctx context.Context) {
	if !e.madeBy(llamaCpp) {
		return
	}
	page, err := e.get(ctx, "/slots")
	slots := gjson.ParseBytes(page)
	if err != nil || !slots.Get("0.id").Exists() || slots.Get("#(id_task>=0)").Exists() {
		return
	}
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	e.cache.private, e.cache.salt = true, ""
}

// CacheOff reports whether clients' requests are kept from the engine's cached prompts.
func (e *Engine) CacheOff() bool {
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	return e.madeBy(llamaCpp) && !e.cache.private
}
