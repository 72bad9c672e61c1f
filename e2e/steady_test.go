//go:build long

package e2e_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/resume"
)

// steadyLoad streams answers at a fixed rate through clients that resume, and samples the site's true power.
type steadyLoad struct {
	t       *testing.T
	cluster *local.Cluster
	clock   clock.Clock
	// stop returns once the last answer has ended.
	stop func()

	mu       sync.Mutex
	outcomes []steadyOutcome
	powerKW  []timedKW
}

type steadyOutcome struct {
	at        time.Time
	callerKey bool
	// failure is empty for a whole answer.
	failure string
}

type timedKW struct{ atS, kw float64 }

// startSteadyLoad gives every other request a key of the caller's own, and the rest a private one.
func startSteadyLoad(t *testing.T, cluster *local.Cluster, scale, perS float64) *steadyLoad {
	transport, err := resume.New(resume.Config{Routers: local.URLs(cluster.Routers), ClockScale: scale})
	require.NoError(t, err)
	l := &steadyLoad{t: t, cluster: cluster, clock: clock.New(scale)}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	l.stop = func() { cancel(); running.Wait() }
	t.Cleanup(l.stop)
	sent := 0
	running.Go(func() {
		l.clock.Every(ctx, 1/perS, func() {
			number := sent
			sent++
			running.Go(func() {
				outcome := steadyOutcome{at: time.Now(), callerKey: number%2 == 0}
				outcome.failure = l.ask(&http.Client{Transport: transport}, number, outcome.callerKey)
				l.mu.Lock()
				defer l.mu.Unlock()
				l.outcomes = append(l.outcomes, outcome)
			})
		})
	})
	running.Go(func() {
		l.clock.Every(ctx, 0.5, func() {
			if reading, err := cluster.Meter.Get(ctx, "/truth"); err == nil {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.powerKW = append(l.powerKW, timedKW{l.clock.NowS(), gjson.Get(reading, "kw").Float()})
			}
		})
	})
	return l
}

func (l *steadyLoad) ask(client *http.Client, number int, callerKey bool) (failure string) {
	const tokens = 150
	body := fmt.Sprintf(`{"model":"large","stream":true,"stream_options":{"include_usage":true},"sim_output_tokens":%d,`+
		`"messages":[{"role":"user","content":"Request %d."}]}`, tokens, number)
	request, err := http.NewRequestWithContext(l.t.Context(), http.MethodPost, l.cluster.Routers[0].URL+"/v1/chat/completions", strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	request.Header = http.Header{"Authorization": {"Bearer " + l.cluster.APIKey}, "Content-Type": {"application/json"}}
	if callerKey {
		request.Header.Set("Idempotency-Key", fmt.Sprint("order-", number))
	}
	response, err := client.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || !strings.Contains(string(text), fmt.Sprintf(`"completion_tokens":%d`, tokens)) || !strings.Contains(string(text), "[DONE]") {
		return fmt.Sprintf("%s, %v: %s", response.Status, err, text[max(len(text)-300, 0):])
	}
	return ""
}

func (l *steadyLoad) wait(siteS float64) { l.clock.Sleep(l.t.Context(), siteS) }

// meanKW is the mean true power between two times on the load's clock.
func (l *steadyLoad) meanKW(fromS, toS float64) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	sum, count := 0.0, 0.0
	for _, sample := range l.powerKW {
		if sample.atS >= fromS && sample.atS <= toS {
			sum, count = sum+sample.kw, count+1
		}
	}
	require.Positive(l.t, sum)
	return sum / count
}

// failures leaves out refusals by nodes that were short of CPU, if that shortage was measured. Call it after stop.
func (l *steadyLoad) failures() (failed []steadyOutcome) {
	for _, outcome := range l.outcomes {
		shortOfCPU := strings.HasPrefix(outcome.failure, "429") && mayBeStrained(l.t, outcome.at)
		if outcome.failure != "" && !shortOfCPU {
			failed = append(failed, outcome)
		}
	}
	return failed
}
