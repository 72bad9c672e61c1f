package meter

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
)

// PoolW is the true power of a machine's accelerators, by pool.
type PoolW [larkspur.PoolCount]float64

// Hello introduces a machine.
type Hello struct {
	Name         string `json:"name"`
	Accelerators int    `json:"accelerators"`
	IdleW        PoolW  `json:"idle_w"`
}

// Push streams a machine's power to the meter at url, until ctx ends or the connection fails.
func Push(ctx context.Context, c clock.Clock, url string, hello Hello, read func() PoolW) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, lines := io.Pipe()
	defer body.Close()
	go func() {
		encoder := json.NewEncoder(lines)
		err := encoder.Encode(hello)
		for err == nil && c.Sleep(ctx, nextTick(c)*facility.SampleS-c.NowS()) {
			err = encoder.Encode(read())
		}
		lines.Close()
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, knobs.Join(url, "machines"), body)
	if err != nil {
		return err
	}
	request.ContentLength = -1
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	response.Body.Close()
	return fmt.Errorf("the meter ended the stream with %s", response.Status)
}

// Settle marks a drill's start: cooling follows IT power at once for facility.SettleS.
func Settle(ctx context.Context, url string) error {
	return knobs.Post(ctx, knobs.Join(url, "settle"), struct{}{})
}

// Inject makes the meter fail, or heals it.
func Inject(ctx context.Context, url string, disturbance facility.Disturbance) error {
	return knobs.Post(ctx, knobs.Join(url, "fault"), disturbance)
}

// PowerOff tells the meter of a machine that has lost power, and so could not close its stream.
func PowerOff(ctx context.Context, url, machine string) error {
	return knobs.Post(ctx, knobs.Join(url, "power-off"), powerOffCall{machine})
}
