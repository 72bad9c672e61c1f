package upstream

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

// vLLM accepts requests that it cannot run, and leaves them waiting: all while it sleeps, and those for an adapter that has no place in its batch.

const sleepName, adaptersName = "vllm:engine_sleep_state", "vllm:lora_requests_info"

var errAsleep = errors.New("it is asleep")

// condition is what the engine has last said of those.
type condition struct {
	asleep   atomic.Bool
	adapters atomic.Pointer[AdapterPlaces]
	// neverSleeps is set once /is_sleeping has given no verdict. vLLM has that path wherever it has /sleep.
	neverSleeps atomic.Bool
}

// AdapterPlaces are the places for LoRA adapters in an engine's batch.
type AdapterPlaces struct {
	// Count is 0 if the engine gives no limit.
	Count int
	// Wanted has the adapters that were running or waiting at its last step.
	Wanted []string
}

// note reads a page of metrics.
func (c *condition) note(page []byte) {
	c.asleep.Store(slices.ContainsFunc(samplesOf(page, sleepName), func(s promtext.Sample) bool {
		return s.Labels["sleep_state"] == "awake" && s.Value == 0
	}))
	places := new(AdapterPlaces)
	// There is a series for each set of adapters that it has ever had, whose value is when it last had it.
	if sets := samplesOf(page, adaptersName); len(sets) > 0 {
		labels := slices.MaxFunc(sets, func(a, b promtext.Sample) int { return cmp.Compare(a.Value, b.Value) }).Labels
		places.Count = number(labels["max_lora"])
		places.Wanted = strings.FieldsFunc(labels["running_lora_adapters"]+","+labels["waiting_lora_adapters"], func(r rune) bool { return r == ',' })
	}
	c.adapters.Store(places)
}

// MayHaveRestarted has the engine asked again whether it sleeps.
func (e *Engine) MayHaveRestarted() { e.condition.neverSleeps.Store(false) }

// AdapterPlaces are as of the last success of Gauges.
func (e *Engine) AdapterPlaces() AdapterPlaces {
	return *cmp.Or(e.condition.adapters.Load(), new(AdapterPlaces))
}

// checkAwake asks the engine too, since vLLM 0.10 has no metric for its sleep.
func (e *Engine) checkAwake(ctx context.Context) error {
	asleep := e.condition.asleep.Load()
	if e.madeBy(vLLM) && !e.condition.neverSleeps.Load() {
		ctx, cancel := context.WithTimeout(ctx, setupPatience) // the question waits behind a busy engine's step
		defer cancel()
		page, err := e.get(ctx, "/is_sleeping")
		if verdict := gjson.GetBytes(page, "is_sleeping"); verdict.IsBool() {
			asleep = verdict.Bool()
		} else if err == nil || lacks(err) {
			e.condition.neverSleeps.Store(true)
		}
	}
	if asleep {
		return errAsleep
	}
	return nil
}
