package upstream

import (
	"context"
	"slices"
	"sync"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Unless it has --cache-ram 0, llama.cpp keeps prompts in its host's memory too. It copies the one that best matches a request into
// that request's slot even if cache_prompt is false, and the copy takes time. Naming the slot prevents that in some builds.
// With a unified KV memory it also copies each idle slot out to the host, unless the host already has that prompt, and nothing prevents that.

// startUncached starts a call on llama.cpp such that neither its answer nor its time depends on any cached prompt.
func (e *Engine) startUncached(ctx context.Context, call Call, namesSlot bool) (*Stream, error) {
	call.Body, _ = sjson.SetBytes(chat.WithoutField(call.Body, "cache_prompt"), "cache_prompt", false) // the paths are well formed
	if !namesSlot {
		return e.start(ctx, call)
	}
	page, err := e.get(ctx, "/slots")
	if err != nil {
		return nil, err
	}
	slot, release := e.busySlots.take(gjson.ParseBytes(page).Array())
	call.Body, _ = sjson.SetBytes(call.Body, "id_slot", slot)
	stream, err := e.start(ctx, call)
	if err != nil {
		release()
		return nil, err
	}
	stream.closed = release
	return stream, nil
}

// busySlots counts the open calls that have named each of llama.cpp's slots. The engine's own list does not show those that have yet to start.
type busySlots struct {
	mu    sync.Mutex
	calls map[int64]int
}

// take picks the slot that will be free soonest. release may be called more than once.
func (b *busySlots) take(listed []gjson.Result) (slot int64, release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	load := func(s gjson.Result) int { return max(b.calls[s.Get("id").Int()], int(s.Get("is_processing").Int())) }
	if len(listed) > 0 {
		slot = slices.MinFunc(listed, func(x, y gjson.Result) int { return load(x) - load(y) }).Get("id").Int()
	}
	if b.calls == nil {
		b.calls = map[int64]int{}
	}
	b.calls[slot]++
	return slot, sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.calls[slot]--
	})
}

// anySlot leaves the choice to llama.cpp.
const anySlot = -1

// llamaIsolations tries how llama.cpp uses its host's memory.
func (e *Engine) llamaIsolations(ctx context.Context) (Isolations, error) {
	trial := hostCacheTrial{engine: e}
	matches, avoidable := trial.run(ctx)
	if !matches || avoidable {
		generating := Isolation{Method: OneSender, namesSlot: matches}
		return Isolations{chat.Chat: generating, chat.Completions: generating, chat.Embeddings: {Method: OneSender}}, trial.err
	}
	return Isolations{chat.Chat: {Method: ByMark}, chat.Completions: {Method: Closed}, chat.Embeddings: {Method: Closed}}, trial.err
}

// slotCount is 1 for a llama.cpp that does not say.
func (e *Engine) slotCount(ctx context.Context) (int, error) {
	props, err := e.get(ctx, "/props")
	return max(int(gjson.GetBytes(props, "total_slots").Int()), 1), unlessRejected(err)
}

// hostTrialWords are enough, since llama.cpp matches prompts token by token and counts what it has read.
const hostTrialWords = 24

// hostCacheTrial keeps the first error of its requests, and sends none after it.
type hostCacheTrial struct {
	engine *Engine
	err    error
}

// run reports whether llama.cpp matches prompts against its host's memory, and whether naming a slot avoids that.
func (t *hostCacheTrial) run(ctx context.Context) (matches, avoidable bool) {
	slots, err := t.engine.slotCount(ctx)
	t.err = err
	opening := trialText(hostTrialWords/4, nil)
	prompt := opening + trialText(hostTrialWords, nil)
	if _, slot := t.read(ctx, prompt, 0); slot == anySlot { // It only embeds, and such requests take nothing from the host.
		return false, false
	}
	if !t.hits(ctx, prompt, 0) { // A model with a recurrent state reuses nothing of so short a prompt, so the trial can tell nothing.
		return true, false
	}
	if slots > 1 {
		t.read(ctx, trialText(hostTrialWords, nil), 1)
		if !t.hits(ctx, prompt, 0) { // the idle slot has gone to the host
			return true, false
		}
	}
	if t.displace(ctx, opening, slots); t.hits(ctx, prompt, 0) {
		return true, false
	}
	t.displace(ctx, opening, slots)
	_, err = t.engine.get(ctx, "/slots")
	return t.hits(ctx, prompt, anySlot), err == nil
}

// displace has the engine choose the first slot for another prompt, upon which it saves the slot's to the host.
// It does so at once for a prompt with the same opening, unless that rule is off.
func (t *hostCacheTrial) displace(ctx context.Context, opening string, slots int) {
	for range slots {
		if _, slot := t.read(ctx, opening+trialText(hostTrialWords, nil), anySlot); slot <= 0 {
			return
		}
	}
}

func (t *hostCacheTrial) hits(ctx context.Context, prompt string, slot int) bool {
	hit, _ := t.read(ctx, prompt, slot)
	return hit
}

// read reports whether most of a prompt came from the cache, and in which slot it ran. That is anySlot if it did not run.
func (t *hostCacheTrial) read(ctx context.Context, prompt string, slot int) (hit bool, ranIn int) {
	if t.err != nil {
		return false, anySlot
	}
	var reply gjson.Result
	reply, t.err = t.engine.post(ctx, "/completion", fields{"prompt": prompt, "n_predict": 1, "cache_prompt": true, "id_slot": slot})
	if !reply.Get("id_slot").Exists() {
		return false, anySlot
	}
	return 2*reply.Get("timings.prompt_n").Int() < reply.Get("tokens_evaluated").Int(), int(reply.Get("id_slot").Int())
}
