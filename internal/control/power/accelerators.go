package power

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// The exporter renamed its default fields in 4.9.0. Each list has the present name first.
var (
	powerMetrics = []string{"DCGM_FI_DEV_BOARD_POWER_WATTS", "DCGM_FI_DEV_POWER_USAGE"}
	// energyMetrics rise even when power is level, so they show each refresh.
	energyMetrics = []string{"DCGM_FI_DEV_GPU_ENERGY_JOULES_TOTAL", "DCGM_FI_DEV_TOTAL_ENERGY_CONSUMPTION"}
)

const (
	// failedPolls in a row are more than a restart of the exporter.
	failedPolls      = 5
	acceleratorPollS = 1.0
	// FreshS is how long after the exporter's last refresh its readings are used.
	FreshS = 2.5
	// tooSlowS without a refresh means that the exporter is set too slow, not merely late.
	tooSlowS = 2 * FreshS
	// forgiveS outlasts the exporter's default period, so that the warning does not come and go with it.
	forgiveS = 120.0
	// maxWatts rules out the huge values with which DCGM marks a missing reading.
	maxWatts = 100_000
)

// Accelerators polls one machine's DCGM exporter. It is safe for concurrent
// use, and a nil *Accelerators has no readings.
type Accelerators struct {
	// Identified, if set before Run, is called when the result of UUIDs may have changed.
	Identified func()
	// Pod, if set before the first poll, is NAMESPACE/NAME. Only that pod's accelerators are then read, numbered from 0 as its engines see them.
	Pod string

	url    string
	clock  clock.Clock
	log    *slog.Logger
	latest atomic.Pointer[readings]
}

type readings struct {
	wattsByGPU map[int]float64
	// uuidByGPU outlasts a page that lacks a GPU.
	uuidByGPU map[int]string
	// lines is the text that the readings came from.
	lines []byte
	// refreshedAtS is 0 until the text has been seen to change, since the first could be of any age.
	refreshedAtS float64
	// unchangedSinceS restarts after a failed poll, which is no evidence of a slow exporter.
	unchangedSinceS float64
	slowUntilS      float64
	// failure is why the last failures polls have failed.
	failure  error
	failures int
}

// NewAccelerators returns nil if url is empty.
func NewAccelerators(url string, c clock.Clock, log *slog.Logger) *Accelerators {
	if url == "" {
		return nil
	}
	a := &Accelerators{url: url, clock: c, log: log}
	a.latest.Store(&readings{})
	return a
}

// Identify asks the exporter once, so that UUIDs has an answer before Run begins. A failure is left for Run to report.
func (a *Accelerators) Identify(ctx context.Context) {
	if a != nil {
		client := pollingClient()
		defer client.CloseIdleConnections()
		_ = a.poll(ctx, client)
	}
}

// Run polls until ctx ends.
func (a *Accelerators) Run(ctx context.Context) {
	if a == nil {
		return
	}
	client := pollingClient()
	defer client.CloseIdleConnections()
	trouble := outage{log: a.log, source: "accelerator power"}
	a.clock.Every(ctx, acceleratorPollS, func() {
		before := a.latest.Load().uuidByGPU
		if err := a.poll(ctx, client); ctx.Err() == nil {
			trouble.note(err)
		}
		if a.Identified != nil && !maps.Equal(before, a.latest.Load().uuidByGPU) {
			a.Identified()
		}
	})
}

func pollingClient() *http.Client {
	transport := socket.PollingTransport()
	transport.DisableCompression = true
	return &http.Client{Timeout: readTimeout, Transport: transport}
}

func (a *Accelerators) poll(ctx context.Context, client *http.Client) error {
	page, err := get(ctx, client, a.url)
	if err == nil {
		err = a.observe(a.clock.NowS(), page)
	}
	if err != nil {
		failed := *a.latest.Load()
		failed.lines, failed.failure = nil, err
		failed.failures++
		a.latest.Store(&failed)
	}
	return err
}

func (a *Accelerators) observe(nowS float64, page []byte) error {
	next := *a.latest.Load()
	lines := promtext.Lines(page, slices.Concat(powerMetrics, energyMetrics)...)
	if next.lines != nil && bytes.Equal(lines, next.lines) {
		if nowS-next.unchangedSinceS <= tooSlowS {
			return nil
		}
		if nowS > next.slowUntilS {
			a.log.Warn("accelerator power refreshes too slowly to follow a cut, so old readings are left out: "+
				"run dcgm-exporter with -c 1000 (its default is 30000 ms)", "unchanged_s", int(nowS-next.unchangedSinceS))
		}
		next.slowUntilS = nowS + forgiveS
		a.latest.Store(&next)
		return nil
	}
	all, err := samplesOf(lines, powerMetrics...)
	if err != nil {
		return err
	}
	if a.Pod != "" {
		if all = ofPod(all, a.Pod); len(all) == 0 {
			return fmt.Errorf("the exporter labels no accelerator as pod %s's: it must be that of the pod's node, and run with --kubernetes", a.Pod)
		}
	}
	next.refreshedAtS = 0
	if next.lines != nil {
		next.refreshedAtS = nowS
	}
	next.lines, next.failure, next.failures = lines, nil, 0
	next.unchangedSinceS = nowS
	next.wattsByGPU = make(map[int]float64, len(all))
	uuids := make(map[int]string, len(all))
	maps.Copy(uuids, next.uuidByGPU)
	for _, s := range all {
		gpu, err := strconv.Atoi(s.Labels["gpu"])
		if err != nil {
			continue
		}
		if uuid := s.Labels["UUID"]; uuid != "" {
			uuids[gpu] = uuid
		}
		// A partitioned GPU repeats its whole power for each partition, so readings are not summed.
		if s.Value > 0 && s.Value < maxWatts {
			next.wattsByGPU[gpu] = s.Value
		}
	}
	next.uuidByGPU = uuids
	a.latest.Store(&next)
	return nil
}

// ofPod keeps a pod's samples, and renumbers their accelerators from 0.
func ofPod(samples []promtext.Sample, pod string) (own []promtext.Sample) {
	var gpus []int
	for _, s := range samples {
		if gpu, err := strconv.Atoi(s.Labels["gpu"]); err == nil && s.Labels["namespace"]+"/"+s.Labels["pod"] == pod {
			own, gpus = append(own, s), append(gpus, gpu)
		}
	}
	order := slices.Compact(slices.Sorted(slices.Values(gpus)))
	for i, s := range own {
		s.Labels["gpu"] = strconv.Itoa(slices.Index(order, gpus[i]))
	}
	return own
}

// Watts is the power of the given accelerators together, or 0 unless each has a fresh reading.
func (a *Accelerators) Watts(nowS float64, gpus []int) float32 {
	if a == nil {
		return 0
	}
	latest, sum := a.latest.Load(), 0.0
	if latest.refreshedAtS == 0 || nowS-latest.refreshedAtS > FreshS {
		return 0
	}
	for _, gpu := range gpus {
		watts, known := latest.wattsByGPU[gpu]
		if !known {
			return 0
		}
		sum += watts
	}
	return float32(sum)
}

// UUIDs has one for each of the given accelerators, or is empty unless the exporter has named them all.
func (a *Accelerators) UUIDs(gpus []int) (uuids []string) {
	if a == nil {
		return nil
	}
	latest := a.latest.Load()
	for _, gpu := range gpus {
		if latest.uuidByGPU[gpu] == "" {
			return nil
		}
		uuids = append(uuids, latest.uuidByGPU[gpu])
	}
	return uuids
}

// TooSlow reports whether the exporter has lately gone too long between refreshes.
func (a *Accelerators) TooSlow(nowS float64) bool {
	return a != nil && nowS < a.latest.Load().slowUntilS
}

// Unreadable says why some of the given accelerators have had no usable reading for a while. It is nil for an exporter
// that works, that has only just been asked, or that is not configured.
func (a *Accelerators) Unreadable(nowS float64, gpus []int) error {
	if a == nil {
		return nil
	}
	switch latest := a.latest.Load(); {
	case latest.failures >= failedPolls || latest.failure != nil && latest.wattsByGPU == nil:
		return latest.failure
	case a.TooSlow(nowS):
		return errors.New("the exporter refreshes too slowly: run dcgm-exporter with -c 1000")
	case latest.wattsByGPU == nil:
		return nil
	default:
		missing := slices.DeleteFunc(slices.Clone(gpus), func(gpu int) bool { return latest.wattsByGPU[gpu] > 0 })
		if len(missing) > 0 {
			return fmt.Errorf("the exporter has no reading for GPUs %v", missing)
		}
		return nil
	}
}
