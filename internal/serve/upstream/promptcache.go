package upstream

import (
	"context"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// llama.cpp ignores cache_salt, and matches a prompt against every slot and every prompt in its host's memory.
// So requests may use its cache only while all that it has ever had from clients have had one salt.

// promptCache says whose prompts a llama.cpp may hold. At first it may hold anybody's.
type promptCache struct {
	mu sync.Mutex
	// private is set while it holds none but salt's. salt is empty until the first.
	private bool
	salt    string
	// foundUsed is set once its slots have shown earlier work, and shared once this gate has sent it two salts.
	foundUsed, shared bool
	// turnedAway is set once a sender has been refused for another's sake.
	turnedAway bool
	// inherited is an earlier gate's word, until this one sends a client's call.
	inherited CacheOwner
}

// CacheOwner says that a llama.cpp held none but Salt's prompts when its slots had last run Tasks.
// Any later prompt, whoever sends it, gives a slot a higher task id, so a stale CacheOwner matches no more.
type CacheOwner struct {
	Salt  string `json:"salt"`
	Tasks string `json:"tasks"`
}

// claim reports whether the cache holds none but a sender's prompts, and if so makes it that sender's.
func (c *promptCache) claim(salt string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	owns := c.claimLocked(salt)
	c.turnedAway = c.turnedAway || !owns
	return owns
}

func (c *promptCache) claimLocked(salt string) bool {
	owns := c.private && salt != "" && (c.salt == "" || c.salt == salt)
	if owns {
		c.salt, c.inherited = salt, CacheOwner{}
	}
	return owns
}

// admit is claim for a call that is sent in any case. Its prompt then stays in the cache, so after a second sender's call nobody may use that.
func (c *promptCache) admit(salt string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claimLocked(salt) {
		return true
	}
	c.shared = c.shared || salt == "" || c.salt != "" && c.salt != salt
	c.private, c.salt, c.inherited = false, salt, CacheOwner{}
	return false
}

// slotTasks lists the task that each of llama.cpp's slots ran last, and reports whether any has run one. It is empty if the engine does not say.
func (e *Engine) slotTasks(ctx context.Context) (tasks string, used bool) {
	if !e.madeBy(llamaCpp) {
		return "", false
	}
	page, err := e.get(ctx, "/slots")
	slots := gjson.ParseBytes(page)
	if err != nil || !slots.Get("0.id").Exists() {
		return "", false
	}
	return slots.Get("#.[id,id_task]").Raw, slots.Get("#(id_task>=0)").Exists()
}

// CheckCache notes whether llama.cpp has yet to use any slot, or is as an earlier gate left it. No client's call may be under way.
func (e *Engine) CheckCache(ctx context.Context) {
	tasks, used := e.slotTasks(ctx)
	c := &e.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case tasks == "":
	case !used:
		c.private, c.shared, c.turnedAway, c.salt, c.inherited = true, false, false, "", CacheOwner{}
	case tasks == c.inherited.Tasks:
		c.private, c.salt = true, c.inherited.Salt
	default:
		c.foundUsed = true
	}
}

// CacheOwner returns what the next gate needs to go on using the cache, if it may.
func (e *Engine) CacheOwner(ctx context.Context) (owner CacheOwner, known bool) {
	tasks, _ := e.slotTasks(ctx) // first, so that a call which races with this shows in one or the other
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	return CacheOwner{Salt: e.cache.salt, Tasks: tasks}, tasks != "" && e.cache.private
}

// InheritCache takes an earlier gate's CacheOwner, for CheckCache to test.
func (e *Engine) InheritCache(owner CacheOwner) {
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	e.cache.inherited = owner
}

// CacheOwnerUnknown reports whether the cache is off only for what the engine was sent before this gate began.
func (e *Engine) CacheOwnerUnknown() bool {
	oneSender := e.needsOneSender(e.Proved().Isolations[chat.Chat])
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	return oneSender && e.cache.foundUsed && !e.cache.private && !e.cache.shared
}

// HasOneSender reports whether llama.cpp has had only one sender, whom it serves even on an API that is Closed.
func (e *Engine) HasOneSender() bool {
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	return e.cache.private && !e.cache.turnedAway
}

// CacheOff reports whether clients' requests are kept from the engine's cached prompts.
func (e *Engine) CacheOff() bool {
	if !e.madeBy(llamaCpp) {
		return false
	}
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	return !e.cache.private
}
