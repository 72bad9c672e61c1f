package load

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Play sends this shard's part of a scenario's traffic.
func (g *Generator) Play(ctx context.Context, s *scenario.Scenario) error {
	arrivals, err := traffic.Open(s)
	if err != nil {
		return err
	}
	defer arrivals.Close()
	if g.FollowUps, err = traffic.ReadFollowUps(s); err != nil {
		return err
	}
	g.Sampled = true // a splice needs no listed fault
	return g.Run(ctx, arrivals)
}

// Play sends a scenario's commands at their times, and watches status until its end.
func (o *Operator) Play(ctx context.Context, s *scenario.Scenario) error {
	during, stop := context.WithTimeout(ctx, o.Clock.Real(s.DurationS-o.nowS()))
	var watching sync.WaitGroup
	watching.Go(func() { o.Watch(during) })
	watching.Go(func() { o.watchTimeline(during) })
	defer watching.Wait()
	defer stop()

	if err := o.give(during, s.Events); err != nil {
		return err
	}
	<-during.Done()
	o.Audit(ctx)
	return ctx.Err()
}

func (o *Operator) give(ctx context.Context, events []scenario.Event) error {
	for i := range events {
		event := &events[i]
		kind := event.Kind()
		if (kind != scenario.Curtail && kind != scenario.Release) || event.ForArea || !o.Clock.Sleep(ctx, event.AtS-o.nowS()) {
			continue
		}
		// A command that is never acknowledged is the scorer's business.
		if err := o.obey(ctx, i, event); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (o *Operator) commandID(area string, index int) string {
	return fmt.Sprintf("%s-%.0f-%d", cmp.Or(area, "drill"), o.OriginS, index)
}

func (o *Operator) obey(ctx context.Context, index int, event *scenario.Event) error {
	if command := event.Curtail; command != nil {
		offerKW := o.lastOfferKW()
		if o.area != "" && command.OfferShare > 0 {
			offerKW = o.areaOfferKW(ctx)
		}
		cutKW, err := command.AskedKW(offerKW)
		if err != nil {
			return err
		}
		call := record.Call{CommandID: o.commandID(o.area, index), CutKW: cutKW, LimitKW: command.LimitKW, ForS: command.ForS}
		call.Feed = event.FeedName()
		if command.StartInS > 0 {
			call.StartS = event.AtS + command.StartInS
		}
		return o.Curtail(ctx, call)
	}
	if id := o.lastOn(event.FeedName()); id != "" {
		return o.Release(ctx, id)
	}
	return nil
}
