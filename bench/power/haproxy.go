package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/ebbgate/ebbgate/bench/internal/proxied"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// runHAProxy plays the scenario through one replica for each router.
func runHAProxy(ctx context.Context, s *scenario.Scenario, how setup, dir string) (*score.Report, error) {
	l, err := newLayout(s, how)
	if err != nil {
		return nil, err
	}
	trial := proxied.Trial{Scenario: s, Dir: dir, Replicas: s.Fleet.Routers, Config: l.config, Operate: curtail}
	return trial.Run(ctx)
}

// curtail gives the scenario's one command.
func curtail(ctx context.Context, t *proxied.Trial, sink record.Sink) error {
	event := t.Scenario.Events[0]
	t.SleepUntil(ctx, event.AtS)
	call := record.Call{
		Op: record.Curtail, CommandID: "cut", CutKW: event.Curtail.CutKW, LimitKW: event.Curtail.LimitKW, ForS: event.Curtail.ForS,
		SentS: t.NowS(), Code: http.StatusCreated,
	}
	if err := setCutting(t, 1); err != nil {
		return err
	}
	call.DoneS = t.NowS()
	sink.Call(call)
	t.SleepUntil(ctx, min(call.DoneS+call.ForS, t.Scenario.DurationS))
	return setCutting(t, 0)
}

func setCutting(t *proxied.Trial, value int) error {
	return t.Command(fmt.Sprintf("experimental-mode on; set var proc.cutting int(%d)", value))
}
