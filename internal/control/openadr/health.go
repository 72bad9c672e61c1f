package openadr

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	pollAgeDesc = prometheus.NewDesc("ebbgate_grid_poll_age_seconds",
		"Time since the leader last read all of the grid's events, or began to lead.", nil, nil)
	unusableDesc = prometheus.NewDesc("ebbgate_grid_unusable_events",
		"Events that the leader cannot act on.", nil, nil)
	failuresDesc = prometheus.NewDesc("ebbgate_grid_failures_total",
		"Polls and reports that failed.", []string{"call"}, nil)
)

// health is how the link is doing, for status, logs and metrics.
type health struct {
	log *slog.Logger

	lock                         sync.Mutex
	leading                      bool
	polledAt                     time.Time
	pollErr, reportErr           error
	unusable                     map[string]error
	pollFailures, reportFailures int
}

func (h *health) begin() {
	h.lock.Lock()
	defer h.lock.Unlock()
	h.leading = true
	h.polledAt = time.Now()
	h.pollErr = nil
	h.reportErr = nil
	h.unusable = nil
}

func (h *health) end() {
	h.lock.Lock()
	defer h.lock.Unlock()
	h.leading = false
}

func (h *health) polled(err error, unusable map[string]error) {
	h.lock.Lock()
	defer h.lock.Unlock()
	h.note("grid poll", &h.pollErr, err)
	if err != nil {
		h.pollFailures++
		return
	}
	for id, problem := range unusable {
		if h.unusable[id] == nil {
			h.log.Error("cannot act on a grid event", "event", id, "error", problem)
		}
	}
	h.polledAt, h.unusable = time.Now(), unusable
}

func (h *health) reported(err error) {
	h.lock.Lock()
	defer h.lock.Unlock()
	h.note("grid report", &h.reportErr, err)
	if err != nil {
		h.reportFailures++
	}
}

// note logs only when something starts or stops failing.
func (h *health) note(what string, was *error, now error) {
	if now != nil && *was == nil {
		h.log.Error(what+" is failing", "error", now)
	} else if now == nil && *was != nil {
		h.log.Info(what + " works again")
	}
	*was = now
}

// Problem says what is wrong with the link, or returns nil.
func (h *health) Problem() error {
	h.lock.Lock()
	defer h.lock.Unlock()
	var problems []error
	if h.pollErr != nil {
		problems = append(problems, fmt.Errorf("the grid's events were last read %.0f s ago, and recorded commands stand: %w",
			time.Since(h.polledAt).Seconds(), h.pollErr))
	}
	if ids := slices.Sorted(maps.Keys(h.unusable)); len(ids) > 0 {
		problems = append(problems, fmt.Errorf("cannot act on %d of the grid's events; %s: %w", len(ids), ids[0], h.unusable[ids[0]]))
	}
	if h.reportErr != nil {
		problems = append(problems, fmt.Errorf("a report to the grid failed: %w", h.reportErr))
	}
	return errors.Join(problems...)
}

// Describe implements prometheus.Collector.
func (*health) Describe(to chan<- *prometheus.Desc) {
	to <- pollAgeDesc
	to <- unusableDesc
	to <- failuresDesc
}

// Collect implements prometheus.Collector. Only a leader has the gauges.
func (h *health) Collect(to chan<- prometheus.Metric) {
	h.lock.Lock()
	defer h.lock.Unlock()
	to <- prometheus.MustNewConstMetric(failuresDesc, prometheus.CounterValue, float64(h.pollFailures), "poll")
	to <- prometheus.MustNewConstMetric(failuresDesc, prometheus.CounterValue, float64(h.reportFailures), "report")
	if h.leading {
		to <- prometheus.MustNewConstMetric(pollAgeDesc, prometheus.GaugeValue, time.Since(h.polledAt).Seconds())
		to <- prometheus.MustNewConstMetric(unusableDesc, prometheus.GaugeValue, float64(len(h.unusable)))
	}
}
