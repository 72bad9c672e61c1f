package calibrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/control/power"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// Options say which live engine to measure. The settings' Name and ContextTokens are the engine's own if left out.
type Options struct {
	Settings
	Engine *upstream.Engine
	// Worker, if set, is a prefill worker from which the engine is to fetch contexts.
	Worker *upstream.Engine
	// Without a PowerURL, power is Stated.
	PowerURL string
	GPUs     []int
	Stated   StatedPower
	Clock    clock.Clock
	Log      *slog.Logger
}

// Run sweeps a live engine, which nothing else may be using, and fits its profile.
func Run(ctx context.Context, options Options) (*Result, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	models, err := options.Engine.Models(asking)
	if err != nil {
		return nil, fmt.Errorf("the engine: %w", err)
	}
	settings := options.Settings
	settings.Name = cmp.Or(settings.Name, models[0].Name)
	settings.Accelerators = max(len(options.GPUs), 1)
	if options.PowerURL == "" {
		settings.StatedPower = &options.Stated
	}
	settings.ContextTokens = cmp.Or(settings.ContextTokens, models[0].ContextTokens)
	settings.Embeds = options.Engine.OnlyEmbeds(asking, models[0].Name)
	leastTokens := leastContextTokens
	if settings.Embeds {
		leastTokens = leastEmbeddingContextTokens
	}
	if settings.ContextTokens < leastTokens {
		return nil, fmt.Errorf("the engine's context is unknown or under %d tokens: pass --context-tokens", leastTokens)
	}

	const backlog = 1 << 16 // so that a slow scrape does not hold up the timing of tokens
	b := &liveBench{
		Options: options, calls: make(chan func() error, backlog),
		client: client{engine: options.Engine, model: models[0].Name, embeds: settings.Embeds},
		power:  power.NewAccelerators(options.PowerURL, options.Clock, cmp.Or(options.Log, slog.New(slog.DiscardHandler))),
	}
	defer b.workers.Wait()
	b.ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	if options.PowerURL != "" {
		b.workers.Go(func() { b.power.Run(b.ctx) })
	}
	return b.measure(ctx, settings)
}

// measure adds to the sweep what only a live engine can show. The handover comes first, since that is quick to fail.
func (b *liveBench) measure(ctx context.Context, settings Settings) (result *Result, err error) {
	var perHandedTokenMs float64
	if b.Worker != nil {
		if perHandedTokenMs, err = b.measureHandover(ctx, settings.ContextTokens); err != nil {
			return nil, fmt.Errorf("--prefill-url: %w", err)
		}
	}
	if result, err = Sweep(ctx, b, settings); err != nil {
		return nil, err
	}
	profile := &result.Profile
	profile.PerHandedTokenMs = perHandedTokenMs
	if profile.Ranks > 1 {
		asking, cancel := context.WithTimeout(ctx, replyTimeout)
		defer cancel()
		named, _ := b.Engine.NamesRanks(asking, b.client.model, profile.Ranks) // with no answer, the safe case is recorded
		profile.EnginePicksRank = !named
		profile.ContextTokens = min(profile.ContextTokens, profile.KVTokens/profile.Ranks)
	}
	if len(b.GPUs) == 0 {
		profile.Accelerators = profile.RankCount()
	}
	return result, nil
}

func (o *Options) validate() error {
	stated := o.Stated != StatedPower{}
	listed := slices.Compact(slices.Sorted(slices.Values(o.GPUs)))
	switch {
	case o.PowerURL == "" && len(o.GPUs) > 0 && !stated:
		return errors.New("--power-url: give the URL of the machine's DCGM exporter, such as http://127.0.0.1:9400/metrics")
	case o.PowerURL != "" && stated:
		return errors.New("--idle-w and --busy-w are for an engine with no --power-url")
	case stated && !(o.Stated.IdleW > 0 && o.Stated.BusyW > o.Stated.IdleW && o.Stated.BusyW < mostW):
		return fmt.Errorf("--idle-w and --busy-w: give both, with idle above 0, and busy above idle and under %d", mostW)
	case o.PowerURL != "" && len(o.GPUs) == 0, len(listed) != len(o.GPUs), len(listed) > 0 && listed[0] < 0:
		return errors.New("--gpus: list the index of each of the engine's accelerators once, such as 0,1,2,3")
	case o.MaxRunning < 2 || o.MaxRunning > mostRunning:
		return fmt.Errorf("--max-running: must be from 2 to %d", mostRunning)
	case o.ContextTokens < 0 || o.KVTokens < 0:
		return errors.New("--context-tokens and --kv-tokens must not be negative")
	}
	return nil
}

// liveBench is an engine over HTTP, and its machine's DCGM exporter.
type liveBench struct {
	Options
	ctx     context.Context
	client  client
	power   *power.Accelerators
	workers sync.WaitGroup
	// calls carries requests' callbacks and failures to Wait.
	calls    chan func() error
	lastBody []byte
}

func (b *liveBench) NowS() float64 { return b.Clock.NowS() }

func (b *liveBench) Send(r Request) (cancel func()) {
	ctx, cancel := context.WithCancel(b.ctx)
	post := func(call func(atS float64), err error) {
		atS := b.NowS()
		select {
		case <-ctx.Done():
		case b.calls <- func() error {
			select {
			case <-ctx.Done(): // cancelled while it waited
				return nil
			default:
			}
			if err == nil {
				call(atS)
			}
			return err
		}:
		}
	}
	var err error
	if !r.Again {
		b.lastBody, err = b.client.body(ctx, r)
	}
	body := b.lastBody
	b.workers.Go(func() {
		var counted int
		if err == nil {
			counted, err = b.client.send(ctx, body, func(tokens int) { post(func(atS float64) { r.Got(atS, tokens) }, nil) })
		}
		post(func(atS float64) {
			cancel()
			r.Done(atS, counted)
		}, err)
	})
	return cancel
}

func (b *liveBench) Wait(ctx context.Context, forS float64) error {
	timer := time.NewTimer(b.Clock.Real(forS))
	defer timer.Stop()
	for {
		select {
		case call := <-b.calls:
			if err := call(); err != nil {
				return err
			}
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (b *liveBench) Watts() (float64, error) {
	if b.PowerURL == "" {
		return 0, nil
	}
	if w := b.power.Watts(b.NowS(), b.GPUs); w > 0 && !b.power.TooSlow(b.NowS()) {
		return float64(w), nil
	}
	cause := cmp.Or(b.power.Unreadable(b.NowS(), b.GPUs), errors.New("check both, and run dcgm-exporter with -c 1000"))
	return 0, fmt.Errorf("no fresh power reading for GPUs %v at %s: %w", b.GPUs, b.PowerURL, cause)
}

func (b *liveBench) Gauges(ctx context.Context) (health.Gauges, bool) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	gauges, err := b.Engine.Gauges(ctx)
	return gauges, err == nil
}
