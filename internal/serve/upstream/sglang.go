package upstream

import (
	"cmp"
	"context"

	"github.com/tidwall/gjson"
)

// sgLangSettings are those of SGLang's flags that a gate must allow for. The zero value stands for an engine that does not say.
type sgLangSettings struct {
	// mixesSteps is set if answers get a token in each step of a prompt. By default they get none until no prompt waits.
	mixesSteps bool
	// adapterPlaces is how many adapters a batch may have, or 0.
	adapterPlaces int
	// hidesTier is set if it has a store that no trial on an idle engine would reach: one that gets a prompt only when
	// the prompt is evicted, or that is read only while a request waits in the queue.
	hidesTier bool
}

func (e *Engine) readSGLangSettings(ctx context.Context) error {
	page, err := retryBroken(ctx, func() ([]byte, error) { return e.get(ctx, "/server_info") })
	if lacks(err) { // its name in older releases
		page, err = e.get(ctx, "/get_server_info")
	}
	if unlessRejected(err) != nil {
		return err
	}
	info := gjson.ParseBytes(page)
	deferred := info.Get("hicache_write_policy").Str == "write_back" || info.Get("hicache_storage_prefetch_policy").Str == "best_effort"
	e.sgLang.Store(&sgLangSettings{
		mixesSteps:    info.Get("enable_mixed_chunk").Bool() && info.Get("chunked_prefill_size").Int() >= 0,
		adapterPlaces: int(info.Get("max_loras_per_batch").Int()),
		hidesTier:     info.Get("hicache_storage_backend").Str != "" && deferred,
	})
	return nil
}

// sgLangSettings are the zero value for any other engine.
func (e *Engine) sgLangSettings() sgLangSettings {
	if !e.madeBy(sgLang) {
		return sgLangSettings{}
	}
	return *cmp.Or(e.sgLang.Load(), new(sgLangSettings))
}

// ReadsPromptsFirst reports whether the engine's answers get no token for as long as it has any prompt to read.
func (e *Engine) ReadsPromptsFirst() bool { return e.madeBy(sgLang) && !e.sgLangSettings().mixesSteps }
