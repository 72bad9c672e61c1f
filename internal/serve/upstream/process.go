package upstream

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

// Process is what vLLM's metrics say of its whole life so far.
type Process struct {
	// StartedUnix is 0 if the engine does not say, as one with several API servers does not.
	StartedUnix int64
	// UnreadTokens counts those of prompts that it has begun to read or fetch, and that have had no first token.
	// So it rises with each that is aborted midway, and falls with each whose logprobs are asked for. It means nothing unless CountsUnread is set.
	UnreadTokens int64
	CountsUnread bool
	// TinyPrompts counts the finished requests whose prompts had at most 5 tokens, if CountsTiny is set. A chat template makes every prompt longer.
	TinyPrompts int64
	CountsTiny  bool
	// Counts is set if it has any count of its work. One that was started with --disable-log-stats has none.
	Counts bool
	// KVTokens is the size of its KV memory over all ranks, and BlockTokens the least that it caches. Either may be 0.
	KVTokens, BlockTokens int
	// CachesPrompts is set if it says that its prefix cache is on.
	CachesPrompts bool
}

// tinyBucket is the label of the bucket of prompts' lengths that TinyPrompts comes from.
const tinyBucket = 5

const startedName, queriesName, lengthsName = "process_start_time_seconds", "vllm:prefix_cache_queries_total", "vllm:request_prompt_tokens_bucket"

var processMetrics = newMetricSet(slices.Concat(spelled(queriesName, lengthsName), []string{startedName}, cacheNames, promptNames, generatedNames))

// Process scrapes the engine's metrics.
func (e *Engine) Process(ctx context.Context) (Process, error) {
	page, err := e.metrics(ctx, processMetrics)
	if err != nil {
		return Process{}, err
	}
	return readProcess(page, e.lists.model()), nil
}

// LastProcess is as of the last time that Gauges read a vLLM's metrics.
func (e *Engine) LastProcess() Process { return *cmp.Or(e.lastProcess.Load(), new(Process)) }

func readProcess(page []byte, model string) (process Process) {
	// vLLM counts a prompt's tokens as queries before it gives them memory, and as read with its first token.
	begun, begunErr := combine(page, spelled(queriesName), model, "")
	read, readErr := combine(page, slices.Concat(promptNames, generatedNames), model, "")
	process.UnreadTokens = int64(begun.sum - read.sum)
	process.CountsUnread = begunErr == nil && readErr == nil && read.found && (begun.sum > 0 || read.sum == 0) // with no prefix cache it counts no queries
	for _, bucket := range samplesOf(page, lengthsName) {
		if most, err := strconv.ParseFloat(bucket.Labels["le"], 64); err == nil && most == tinyBucket {
			process.TinyPrompts, process.CountsTiny = process.TinyPrompts+int64(bucket.Value), true
		}
	}
	process.Counts = read.found || process.CountsTiny
	for _, started := range samplesOf(page, startedName) {
		process.StartedUnix = cmp.Or(process.StartedUnix, int64(started.Value))
	}
	for _, cache := range samplesOf(page, "vllm:cache_config_info") {
		process.BlockTokens = number(cache.Labels["block_size"])
		process.KVTokens = number(cache.Labels["num_gpu_blocks"]) * process.BlockTokens
		process.CachesPrompts = cache.Labels["enable_prefix_caching"] == "True"
	}
	return process
}

// samplesOf reads a metric that an engine can do without, so it passes over one that is malformed.
func samplesOf(page []byte, metric string) (all []promtext.Sample) {
	for _, name := range slices.Compact(spelled(metric)) {
		samples, _ := promtext.Samples(page, name)
		all = append(all, samples...)
	}
	return all
}

// number is 0 for a label that is no count.
func number(label string) int {
	count, _ := strconv.ParseUint(label, 10, 31)
	return int(count)
}
