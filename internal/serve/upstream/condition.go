package upstream

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

// Engines accept requests that they cannot run, and leave them waiting: all while vLLM sleeps, and those for an adapter that has no place in the batch.

const (
	sleepName, adaptersName             = "vllm:engine_sleep_state", "vllm:lora_requests_info"
	adapterPlacesName, adaptersUsedName = "sglang:lora_pool_slots_total", "sglang:lora_pool_slots_used"
)

var errAsleep = errors.New("it is asleep")

// condition is what the engine has last said of those.
type condition struct {
	asleep   atomic.Bool
	adapters atomic.Pointer[AdapterPlaces]
	// neverSleeps is set once /is_sleeping has given no verdict. vLLM has that path wherever it has /sleep.
	neverSleeps atomic.Bool
	// longPage is set if its whole page of metrics was last over longPageBytes, and writesWholePage if it gives nothing when asked for less.
	longPage, writesWholePage atomic.Bool
}

// AdapterPlaces are the places for LoRA adapters in an engine's batch.
type AdapterPlaces struct {
	// Count is 0 if the engine gives no limit.
	Count int
	// Wanted has the adapters that were running or waiting at its last step.
	Wanted []string
	// Used counts those that were running, on an engine that does not name them.
	Used int
	// BaseTakesOne is set if requests with no adapter need a place too.
	BaseTakesOne bool
}

// note reads a page of metrics.
func (c *condition) note(page []byte) {
	c.asleep.Store(slices.ContainsFunc(samplesOf(page, sleepName), func(s promtext.Sample) bool {
		return s.Labels["sleep_state"] == "awake" && s.Value == 0
	}))
	places := new(AdapterPlaces)
	if last := c.adapters.Load(); last != nil && c.longPage.Load() { // the page may leave out the sets of adapters
		places.Count = last.Count
	}
	for _, set := range samplesOf(page, adaptersName) {
		places.Count = number(set.Labels["max_lora"])
		places.Wanted = strings.FieldsFunc(set.Labels["running_lora_adapters"]+","+set.Labels["waiting_lora_adapters"], func(r rune) bool { return r == ',' })
	}
	for _, total := range samplesOf(page, adapterPlacesName) {
		places.Count = max(places.Count, int(min(total.Value, math.MaxInt32)))
	}
	for _, used := range samplesOf(page, adaptersUsedName) {
		places.Used = max(places.Used, int(min(used.Value, math.MaxInt32)))
	}
	c.adapters.Store(places)
}

// MayHaveRestarted has the engine asked again whether it sleeps, and for all of its metrics.
func (e *Engine) MayHaveRestarted() {
	e.condition.neverSleeps.Store(false)
	e.condition.longPage.Store(false)
	e.condition.writesWholePage.Store(false)
}

// AdapterPlaces are as of the last success of Gauges.
func (e *Engine) AdapterPlaces() AdapterPlaces {
	places := *cmp.Or(e.condition.adapters.Load(), new(AdapterPlaces))
	if e.madeBy(sgLang) { // its gauge is missing in older releases, and 0 until it has worked
		places.Count, places.BaseTakesOne = cmp.Or(places.Count, e.sgLangSettings().adapterPlaces), true
	}
	return places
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
