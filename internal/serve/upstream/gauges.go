package upstream

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/core/health"
)

// ErrNoGauges reports an engine that does not say how busy it is.
var ErrNoGauges = errors.New("the engine exports no request gauges (start llama.cpp with --metrics, or SGLang with --enable-metrics)")

var (
	runningNames = []string{"vllm:num_requests_running", "llamacpp:requests_processing", "sglang:num_running_reqs"}
	waitingNames = []string{"vllm:num_requests_waiting", "llamacpp:requests_deferred", "sglang:num_queue_reqs"}
	kvNames      = []string{"vllm:kv_cache_usage_perc", "vllm:gpu_cache_usage_perc", "sglang:token_usage"}
	// Only vLLM counts tokens as it makes them. The others add an answer's when it ends, so their steps or their pace must serve.
	generatedNames = []string{"vllm:generation_tokens_total"}
	progressNames  = []string{"llamacpp:n_decode_total", "sglang:realtime_tokens_total", "sglang:gen_throughput"}
	// While an engine works through a batch of embeddings, nothing else moves.
	promptNames = []string{"vllm:prompt_tokens_total", "llamacpp:prompt_tokens_total", "sglang:prompt_tokens_total"}
	allNames    = slices.Concat(runningNames, waitingNames, kvNames, generatedNames, progressNames, promptNames)
)

// Gauges scrapes the engine's metrics.
func (e *Engine) Gauges(ctx context.Context) (health.Gauges, error) {
	if e.madeBy(llamaCpp) {
		return e.llamaGauges(ctx)
	}
	return e.scrape(ctx)
}

// llamaGauges adds what the slots say. llama.cpp has them without --metrics, and prints its counters to only six digits.
func (e *Engine) llamaGauges(ctx context.Context) (health.Gauges, error) {
	gauges, err := e.scrape(ctx)
	slots, slotsErr := e.get(ctx, "/slots")
	if slotsErr != nil {
		const mostExact = 999_999
		gauges.Lagging = gauges.Progress > mostExact
		return gauges, err
	}
	gauges.Running = 0
	for _, slot := range gjson.GetBytes(slots, "#(is_processing==true)#").Array() {
		gauges.Running++
		gauges.Progress += slot.Get("[next_token].@flatten.0.n_decoded").Num // older builds have no list there
	}
	return gauges, nil
}

func (e *Engine) scrape(ctx context.Context) (health.Gauges, error) {
	page, err := e.get(ctx, "/metrics")
	if lacks(err) {
		return health.Gauges{}, ErrNoGauges
	}
	if err != nil {
		return health.Gauges{}, err
	}
	page = promtext.Lines(page, allNames...)
	read := func(names []string) combined {
		gauge, readErr := combine(page, names)
		err = errors.Join(err, readErr)
		return gauge
	}
	running := read(runningNames)
	generated := read(generatedNames)
	kv := read(kvNames)
	gauges := health.Gauges{
		Running: int(min(running.sum, math.MaxInt32)), Waiting: int(min(read(waitingNames).sum, math.MaxInt32)),
		KVShare: min(1, kv.most), HasKV: kv.found, Progress: read(progressNames).sum + read(promptNames).sum,
		Generated: int(generated.sum), Counted: generated.found, Lagging: e.madeBy(sgLang),
	}
	switch {
	case err != nil:
		return health.Gauges{}, fmt.Errorf("read the engine's metrics: %w", err)
	case !running.found:
		return health.Gauges{}, ErrNoGauges
	}
	return gauges, nil
}

// combined is a gauge over all its series, of which there is one for each model and engine index.
type combined struct {
	sum, most float64
	found     bool
}

// combine reads the first of the names that the page has.
func combine(page []byte, names []string) (gauge combined, err error) {
	const mostExact = 1 << 53
	for _, name := range names {
		samples, err := promtext.Samples(page, name)
		for _, s := range samples {
			// SGLang gives each priority's part beside the total.
			if s.Value >= 0 && s.Value <= mostExact && s.Labels["priority"] == "" {
				gauge = combined{sum: gauge.sum + s.Value, most: max(gauge.most, s.Value), found: true}
			}
		}
		if gauge.found || err != nil {
			return gauge, err
		}
	}
	return gauge, nil
}
