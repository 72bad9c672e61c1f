package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
)

// ErrNoTallies reports an engine that does not count the requests that it has finished.
var ErrNoTallies = errors.New("the engine does not count finished requests: vLLM does, and SGLang with --enable-metrics")

// tallyNames are the metrics of one tally.
type tallyNames struct{ count, sum, buckets string }

func histogram(name string) tallyNames {
	return tallyNames{name + "_count", name + "_sum", name + "_bucket"}
}

// SGLang's histograms need --collect-tokens-histogram. Without them, requests that end together get their mean length.
var finishedNames = [...]struct{ prompts, answers tallyNames }{
	{histogram("vllm:request_prompt_tokens"), histogram("vllm:request_generation_tokens")},
	{histogram("sglang:prompt_tokens_histogram"), histogram("sglang:generation_tokens_histogram")},
	{
		tallyNames{count: "sglang:num_requests_total", sum: "sglang:prompt_tokens_total"},
		tallyNames{count: "sglang:num_requests_total", sum: "sglang:generation_tokens_total"},
	},
}

var finishedMetrics = sync.OnceValue(func() metricSet {
	var names []string
	for _, engine := range finishedNames {
		for _, tally := range []tallyNames{engine.prompts, engine.answers} {
			names = append(names, tally.count, tally.sum, tally.buckets)
		}
	}
	return newMetricSet(slices.DeleteFunc(names, func(name string) bool { return name == "" }))
})

// Finished scrapes the lengths of all the requests that the engine has finished, whoever sent them.
func (e *Engine) Finished(ctx context.Context) (prompts, answers lengths.Tally, err error) {
	page, err := e.metrics(ctx, finishedMetrics())
	if lacks(err) {
		err = ErrNoTallies
	}
	if err != nil {
		return prompts, answers, err
	}
	for _, names := range finishedNames {
		if promtext.Lines(page, names.answers.count) == nil {
			continue
		}
		prompts, promptsErr := readTally(page, names.prompts)
		answers, answersErr := readTally(page, names.answers)
		if err := errors.Join(promptsErr, answersErr); err != nil {
			return prompts, answers, fmt.Errorf("read the engine's metrics: %w", err)
		}
		return prompts, answers, nil
	}
	return prompts, answers, ErrNoTallies
}

// readTally sums over the series, of which there is one for each model and engine index.
func readTally(page []byte, names tallyNames) (tally lengths.Tally, err error) {
	each := func(name string, add func(promtext.Sample)) {
		if name == "" {
			return
		}
		samples, readErr := promtext.Samples(page, name)
		err = errors.Join(err, readErr)
		for _, sample := range samples {
			add(sample)
		}
	}
	counts := map[float64]float64{}
	each(names.count, func(s promtext.Sample) { tally.Count += s.Value })
	each(names.sum, func(s promtext.Sample) { tally.Sum += s.Value })
	each(names.buckets, func(s promtext.Sample) {
		if most, err := strconv.ParseFloat(s.Labels["le"], 64); err == nil && most > 0 && !math.IsInf(most, 1) {
			counts[most] += s.Value
		}
	})
	for _, most := range slices.Sorted(maps.Keys(counts)) {
		tally.Buckets = append(tally.Buckets, lengths.Bucket{Most: most, Count: counts[most]})
	}
	return tally, err
}
