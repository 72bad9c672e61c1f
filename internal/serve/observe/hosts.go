package observe

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

const lookupS = 5.0

// Hosts observes the engines of like machines over the network. It only reads their metrics.
type Hosts struct {
	// Lookup gives the machines' present addresses, each of which replaces the host in the URLs of Engines.
	Lookup    func(context.Context) ([]string, error)
	Engines   []config.Engine
	EngineKey string
	Site      *config.Config
	Observed  func(requestlog.Row)
	Clock     clock.Clock
	Log       *slog.Logger
}

// Run follows the machines as they come and go, until ctx ends.
func (h *Hosts) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[string]context.CancelFunc{}
	h.Clock.Every(ctx, lookupS, func() {
		addresses, err := h.Lookup(ctx)
		if err != nil {
			h.Log.Warn("cannot find the machines", "error", err)
			if failure, is := errors.AsType[*net.DNSError](err); !is || !failure.IsNotFound {
				return // they may well be there still
			}
		}
		maps.DeleteFunc(stops, func(address string, stop context.CancelFunc) bool {
			gone := !slices.Contains(addresses, address)
			if gone {
				stop()
			}
			return gone
		})
		for _, address := range addresses {
			if stops[address] == nil {
				listed, stop := context.WithCancel(ctx)
				stops[address] = stop
				for _, engine := range h.Engines {
					running.Go(func() { h.observe(listed, address, &engine) })
				}
			}
		}
	})
}

func (h *Hosts) observe(ctx context.Context, address string, settings *config.Engine) {
	target, _ := url.Parse(settings.URL) // the config has been checked
	target.Host = strings.TrimSuffix(net.JoinHostPort(address, target.Port()), ":")
	log := h.Log.With("engine", target.Redacted())
	engine, err := upstream.New(target.String(), h.EngineKey)
	if err != nil {
		log.Error("cannot observe", "error", err)
		return
	}
	defer engine.Close()
	classes := h.Site.ClassTable()
	row := requestlog.Row{Class: classes[classes.DefaultFor(settings.Pool)].Name, Model: h.Site.Models[settings.Pool][0]}
	var counters Counters
	tried, failed := false, false
	h.Clock.Every(ctx, PeriodS, func() {
		scraping, cancel := context.WithTimeout(ctx, h.Clock.Real(health.CheckTimeoutS))
		defer cancel()
		prompts, answers, err := engine.Finished(scraping)
		switch {
		case err != nil && !failed && ctx.Err() == nil:
			log.Warn("cannot read its counters", "error", err)
		case err == nil && (failed || !tried):
			log.Info("observing")
		}
		if tried, failed = true, err != nil; !failed {
			counters.Read(h.Clock, prompts, answers, row, h.Observed)
		}
	})
}
