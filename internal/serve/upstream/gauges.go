package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/core/health"
)

// ErrNoGauges reports an engine that does not say how busy it is.
var ErrNoGauges = errors.New("the engine exports no request gauges (start llama.cpp with --metrics, or SGLang with --enable-metrics)")

// Some releases of SGLang, and proxies that escape names, write an underscore for the colon.
func spelled(names ...string) []string {
	for _, name := range slices.Clone(names) {
		names = append(names, strings.Replace(name, ":", "_", 1))
	}
	return names
}

var (
	runningNames = spelled("vllm:num_requests_running", "llamacpp:requests_processing", "sglang:num_running_reqs")
	waitingNames = spelled("vllm:num_requests_waiting", "llamacpp:requests_deferred", "sglang:num_queue_reqs")
	kvNames      = spelled("vllm:kv_cache_usage_perc", "vllm:gpu_cache_usage_perc", "sglang:token_usage")
	// Only vLLM counts every token as it is made. The others add an answer's when it ends, so their steps or their pace must serve.
	generatedNames = spelled("vllm:generation_tokens_total")
	realtimeNames  = spelled("sglang:realtime_tokens_total")
	progressNames  = spelled("llamacpp:n_decode_total", "sglang:realtime_tokens_total", "sglang:gen_throughput")
	// While an engine works through a batch of embeddings, nothing else moves.
	promptNames  = spelled("vllm:prompt_tokens_total", "llamacpp:prompt_tokens_total", "sglang:prompt_tokens_total")
	cacheNames   = spelled("vllm:cache_config_info")
	gaugeMetrics = newMetricSet(slices.Concat(
		spelled(sleepName, adaptersName, adapterPlacesName, adaptersUsedName, queriesName, lengthsName), []string{startedName},
		cacheNames, runningNames, waitingNames, kvNames, generatedNames, progressNames, promptNames,
	))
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
		e.slots.advance(nil)
		gauges.Lagging = gauges.Progress > mostExact
		return gauges, err
	}
	gauges.Running = 0
	lengths := map[int64]int{}
	for _, slot := range gjson.GetBytes(slots, "#(is_processing==true)#").Array() {
		gauges.Running++
		length := slot.Get("[next_token].@flatten.0.n_decoded") // older builds have no list there
		gauges.Progress += length.Num
		if task := slot.Get("id_task"); task.Exists() {
			lengths[task.Int()] = int(length.Int())
		}
	}
	lastTask := -1.0
	for _, task := range gjson.GetBytes(slots, "#.id_task").Array() {
		lastTask = max(lastTask, task.Num)
	}
	if errors.Is(err, ErrNoGauges) {
		e.watchCount("task", lastTask)
	}
	gauges.Advance = e.slots.advance(lengths)
	return gauges, nil
}

func (e *Engine) scrape(ctx context.Context) (health.Gauges, error) {
	page, err := e.gaugePage(ctx)
	if lacks(err) {
		return health.Gauges{}, ErrNoGauges
	}
	if err != nil {
		return health.Gauges{}, err
	}
	e.condition.note(page)
	if e.madeBy(vLLM) {
		e.lastProcess.Store(new(readProcess(page, e.lists.model())))
	}
	readMode := func(names []string, mode string) combined {
		gauge, readErr := combine(page, names, e.lists.model(), mode)
		err = errors.Join(err, readErr)
		return gauge
	}
	read := func(names []string) combined { return readMode(names, "") }
	running := read(runningNames)
	generated := read(generatedNames)
	kv, prompts := read(kvNames), read(promptNames)
	if prompts.found {
		e.watchCount("prompt tokens", prompts.sum)
	}
	gauges := health.Gauges{
		Running: int(min(running.sum, math.MaxInt32)), Waiting: int(min(read(waitingNames).sum, math.MaxInt32)),
		KVShare: min(1, kv.most), HasKV: kv.found, Progress: read(progressNames).sum + prompts.sum,
		Generated: int(generated.sum), Counted: generated.found, Decoded: int(readMode(realtimeNames, "decode").sum), Lagging: e.madeBy(sgLang),
		MemoryShare: memoryShare(page),
	}
	if len(running.ranks) > 0 {
		gauges.FirstRank = slices.Min(running.ranks)
	}
	if ranks := len(running.ranks); ranks > 1 {
		gauges.Ranks, gauges.MeanKVShare = ranks, min(1, kv.sum/float64(ranks))
	}
	switch {
	case err != nil:
		return health.Gauges{}, fmt.Errorf("read the engine's metrics: %w", err)
	case !running.found:
		return health.Gauges{}, ErrNoGauges
	}
	return gauges, nil
}

// memoryShare reads vLLM's --gpu-memory-utilization, which it ignores if it is given the size of its cache.
func memoryShare(page []byte) float64 {
	for _, name := range cacheNames {
		if samples, _ := promtext.Samples(page, name); len(samples) > 0 { // a bad line only leaves the share unknown
			setting := func(label string) float64 { return gjson.Parse(samples[0].Labels[label]).Num }
			share := setting("gpu_memory_utilization")
			if sized := setting("kv_cache_memory_bytes") > 0 || setting("num_gpu_blocks_override") > 0; !sized && share > 0 && share <= 1 {
				return share
			}
		}
	}
	return 0
}

// combined is a gauge over all the parts of an engine that run requests of their own: vLLM's engines and SGLang's data-parallel ranks.
type combined struct {
	sum, most float64
	found     bool
	// ranks has the number of each data-parallel rank once.
	ranks []int
}

// combine reads the first of the names that the page has. A mode, if given, picks the series with that label.
func combine(page []byte, names []string, model, mode string) (gauge combined, err error) {
	const mostExact = 1 << 53
	for _, name := range names {
		samples, err := promtext.Samples(page, name)
		samples = slices.DeleteFunc(samples, func(s promtext.Sample) bool { return mode != "" && s.Labels["mode"] != mode })
		shared := slices.ContainsFunc(samples, func(s promtext.Sample) bool { return s.Labels["model_name"] == model })
		parts, ranks := map[string]float64{}, map[int]bool{}
		for _, s := range samples {
			// SGLang gives each priority's part beside the total. A page that names this model may have other engines' series too.
			if s.Value >= 0 && s.Value <= mostExact && s.Labels["priority"] == "" && (!shared || s.Labels["model_name"] == model) {
				if rank, err := strconv.Atoi(cmp.Or(s.Labels["dp_rank"], s.Labels["engine"])); err == nil {
					ranks[rank] = true
				}
				part := partOf(s.Labels)
				parts[part] = max(parts[part], s.Value)
			}
		}
		// A sum in the map's order could differ in its last digit between scrapes, and so pass for progress.
		for _, value := range slices.Sorted(maps.Values(parts)) {
			gauge = combined{sum: gauge.sum + value, most: value, found: true}
		}
		if gauge.found || err != nil {
			gauge.ranks = slices.Collect(maps.Keys(ranks))
			return gauge, err
		}
	}
	return gauge, nil
}

// partOf is the same for series that count the same requests, as those of tensor, pipeline, context and expert ranks do.
func partOf(labels map[string]string) string {
	maps.DeleteFunc(labels, func(name, _ string) bool { return strings.HasSuffix(name, "_rank") && name != "dp_rank" })
	return fmt.Sprint(labels) // in the order of their names
}
