package upstream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/ebbgate/ebbgate/internal/chat"
)

// ErrNoGauges reports an engine whose metrics do not say how busy it is.
var ErrNoGauges = errors.New("the engine exports no request gauges (start llama.cpp with --metrics)")

// Gauges is an engine's own count of its work, whoever sent it.
type Gauges struct {
	Running, Waiting int
	// KVShare is the share of KV memory in use, from 0 to 1. llama.cpp has no such gauge, and gives 0.
	KVShare float64
}

var (
	runningNames = []string{"vllm:num_requests_running", "llamacpp:requests_processing", "sglang:num_running_reqs"}
	waitingNames = []string{"vllm:num_requests_waiting", "llamacpp:requests_deferred", "sglang:num_queue_reqs"}
	kvNames      = []string{"vllm:kv_cache_usage_perc", "vllm:gpu_cache_usage_perc", "sglang:token_usage"}
)

// Gauges scrapes the engine's metrics.
func (e *Engine) Gauges(ctx context.Context) (Gauges, error) {
	page, err := e.get(ctx, "/metrics")
	if reply, ok := errors.AsType[*chat.Error](err); ok && (reply.Status == http.StatusNotFound || reply.Status == http.StatusNotImplemented) {
		return Gauges{}, ErrNoGauges
	}
	if err != nil {
		return Gauges{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(gaugeLines(page)))
	if err != nil {
		return Gauges{}, fmt.Errorf("read the engine's metrics: %w", err)
	}
	running, _, found := total(families, runningNames)
	if !found {
		return Gauges{}, ErrNoGauges
	}
	waiting, _, _ := total(families, waitingNames)
	_, fullest, _ := total(families, kvNames)
	return Gauges{Running: int(running), Waiting: int(waiting), KVShare: min(1, fullest)}, nil
}

// gaugeLines keeps the few wanted samples, so that vLLM's histograms are not parsed at every scrape.
func gaugeLines(page []byte) []byte {
	var kept []byte
	for line := range bytes.Lines(page) {
		for _, names := range [][]string{runningNames, waitingNames, kvNames} {
			for _, name := range names {
				if bytes.HasPrefix(line, []byte(name)) {
					kept = append(append(kept, bytes.TrimSpace(line)...), '\n')
				}
			}
		}
	}
	return kept
}

// total combines the series, one for each model and engine index, of the first name that is present.
func total(families map[string]*dto.MetricFamily, names []string) (sum, most float64, found bool) {
	for _, name := range names {
		for _, series := range families[name].GetMetric() {
			if value := series.GetUntyped().GetValue(); value >= 0 && value <= math.MaxInt32 {
				sum, most, found = sum+value, max(most, value), true
			}
		}
		if found {
			break
		}
	}
	return sum, most, found
}
