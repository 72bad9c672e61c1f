package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/bench/internal/proxied"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/drill"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// The routers.
const ebbgate, spread, haproxy = "ebbgate", "spread", "haproxy"

// player runs a scenario through one of the routers.
type player func(ctx context.Context, router string, s *scenario.Scenario, dir string) (*score.Report, error)

func newPlayer(ctx context.Context) (player, error) {
	for _, router := range *routers {
		if !slices.Contains([]string{ebbgate, spread, haproxy}, router) {
			return nil, fmt.Errorf("--run has %q: use %s, %s or %s", router, ebbgate, spread, haproxy)
		}
	}
	switch {
	case *inVirtual:
		return playVirtual, nil
	case *out == "":
		return nil, errors.New("--out is required on real processes")
	case *binary == "":
		var err error
		if *binary, err = local.Build(ctx, *out); err != nil {
			return nil, err
		}
	}
	if len(*cores) > 0 && *only == "" {
		return onCores(*cores)
	}
	return playReal, nil
}

func playVirtual(ctx context.Context, router string, s *scenario.Scenario, _ string) (*score.Report, error) {
	policy, err := rival.Named(map[string]string{spread: rival.Spread, haproxy: rival.Hashed}[router])
	if err != nil {
		return nil, err
	}
	if router == spread { // only its planner, as on real processes
		policy.NewPlacer = nil
	}
	return virtual.Run(ctx, s, virtual.Options{Policy: policy})
}

func playReal(ctx context.Context, router string, s *scenario.Scenario, dir string) (*score.Report, error) {
	fmt.Fprintln(os.Stderr, "running", filepath.Base(dir))
	if router == haproxy {
		// One replica has exact counts of the engines' loads, which is HAProxy's best case.
		trial := proxied.Trial{Scenario: s, Dir: dir, Config: hashConfig, Operate: killEngine}
		return trial.Run(ctx)
	}
	options := drill.Options{Scenario: s, OutDir: dir, Binary: *binary, StreamIntervalMs: drill.DefaultStreamIntervalMs}
	if router == spread {
		options.Placement = config.Spread
	}
	return drill.Run(ctx, options)
}

// killEngine records the fault too, so that the scorer gives HAProxy's requests on that engine the time that it gives Ebbgate's.
func killEngine(ctx context.Context, t *proxied.Trial, sink record.Sink) error {
	for _, event := range t.Scenario.Events {
		if event.Kind() == scenario.Kill {
			t.SleepUntil(ctx, event.AtS)
			sink.Fault(record.Fault{AtS: t.NowS(), Kind: string(scenario.Kill), Target: killedEngine, Instances: []record.Instance{{Pool: larkspur.Large}}})
			return t.Break(ctx, larkspur.Large, 0, machine.Kill)
		}
	}
	return nil
}

// hashConfig also sends a request on to another engine if its own is dead, so that HAProxy loses only the answers that had begun.
func hashConfig(engines [larkspur.PoolCount][]string) string {
	text := &strings.Builder{}
	fmt.Fprintf(text, `global
  maxconn 8000
  tune.bufsize 131072

defaults
  mode http
  timeout connect 5s
  timeout check 5s
  timeout client 5m
  timeout server 5m
  option http-no-delay
  option http-buffer-request
  retries 3
  retry-on conn-failure empty-response 503
  option redispatch 1

listen chat
  bind fd@3
  balance hdr(%s)
  hash-type consistent
  hash-balance-factor 125
  option httpchk GET /health
  default-server check inter 500ms fall 1 weight 256 # the most points on the ring
`, load.SessionHeader)
	for index, address := range engines[larkspur.Large] {
		fmt.Fprintf(text, "  server e%d %s\n", index, address)
	}
	return text.String()
}
