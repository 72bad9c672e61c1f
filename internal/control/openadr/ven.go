// Package openadr is an OpenADR 3.1 client, a VEN. On the leading controller it polls the utility's server (the VTN),
// keeps the ledger's commands in line with the events there, and sends the reports that they ask for. docs/grid.md has
// the rules.
//
// Each poll derives the wanted commands afresh and compares them with the ledger. Anything else that must be remembered
// is in the ledger's memos (memos.go), so a new leader just carries on. A poll (poll.go) has these steps:
//   - List the events (listing.go), and lay out their times (timing.go, startnow.go).
//   - Turn their payloads into directives, and resolve conflicts by priority (directive.go).
//   - Compare the result with the ledger (reconcile.go), and submit or release the difference (apply.go).
//
// Reports run beside the polls: report.go makes those that are due, and owed.go sends them.
package openadr

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

const (
	// horizon is how far ahead events become commands, and so how long a lost VTN can be done without.
	horizon = 7 * 24 * time.Hour
	// keepAfterEnd is how long an ended event is kept, for its last report.
	keepAfterEnd = 15 * time.Minute
	// callTimeout bounds one call to the VTN.
	callTimeout = 10 * time.Second
)

// Config is what a VEN is made of.
type Config struct {
	Grid    config.Grid
	Ledger  *ledger.Ledger
	Control *api.Server
	Clock   clock.Clock
	Log     *slog.Logger
	// Transport reaches the VTN. If nil, one is made that trusts Grid.CAFile.
	Transport http.RoundTripper
}

// VEN is the client. It is also a prometheus.Collector.
type VEN struct {
	cfg   Config
	vtn   *vtn
	meter *api.MeterLog
	health

	mu sync.Mutex
	// known is the events of the last whole poll. The map is replaced, never changed.
	known map[string]event
	// retired has the retired commands that the last poll needed, by id. It too is replaced, and only by the poller.
	retired map[string]command.Command
}

// New checks the files that the link needs.
func New(cfg Config) (*VEN, error) {
	cfg.Grid.ClientName = cmp.Or(cfg.Grid.ClientName, cfg.Grid.ClientID)
	cfg.Grid.ResourceName = cmp.Or(cfg.Grid.ResourceName, cfg.Grid.ClientID)
	if _, err := textfile.ReadSecret(cfg.Grid.SecretFile); err != nil {
		return nil, fmt.Errorf("grid.secret_file: %w", err)
	}
	if cfg.Transport == nil {
		transport, err := api.Trusting(cfg.Grid.CAFile)
		if err != nil {
			return nil, fmt.Errorf("grid.ca_file: %w", err)
		}
		transport.Proxy = http.ProxyFromEnvironment // the grid's server is outside the site
		cfg.Transport = transport
	}
	client := &http.Client{
		Transport: cfg.Transport, Timeout: callTimeout,
		// A redirect could carry the secret somewhere that the config does not name.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &VEN{
		cfg: cfg, vtn: &vtn{grid: cfg.Grid, http: client, renewing: make(chan struct{}, 1)},
		meter: api.NewMeterLog(cfg.Control), health: health{log: cfg.Log},
	}, nil
}

// Run polls and reports whenever this controller leads, until ctx ends.
func (v *VEN) Run(ctx context.Context) {
	const leadCheckS = 0.1
	wall := clock.New(1)
	var listening sync.WaitGroup
	defer listening.Wait()
	listening.Go(func() { v.meter.Run(ctx) })
	for wall.Sleep(ctx, leadCheckS) {
		lead, leading := v.cfg.Ledger.Leading()
		if !leading || !v.cfg.Control.Planning() { // Until its first plan, the site's time may be wrong.
			continue
		}
		term, end := context.WithCancel(ctx)
		v.setKnown(nil)
		v.begin()
		var running sync.WaitGroup
		events, reports := newPoller(v), newReporter(v)
		// Reports run apart, so that a slow one never delays an event.
		for _, step := range []func(context.Context){events.catchUp, reports.sendDue, reports.lookBack} {
			running.Go(func() {
				step(term)
				wall.Every(term, v.cfg.Grid.PollPeriodS(), func() { step(term) })
			})
		}
		for now := lead; now == lead && wall.Sleep(ctx, leadCheckS); {
			now, _ = v.cfg.Ledger.Leading()
		}
		end()
		running.Wait()
		v.end()
	}
}

func (v *VEN) setKnown(events map[string]event) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.known = events
}

func (v *VEN) events() map[string]event {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.known
}

func (v *VEN) commands() (commands []command.Command) {
	v.cfg.Ledger.View(func(s *command.State) { commands = slices.Clone(s.Commands) })
	return commands
}
