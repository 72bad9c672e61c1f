package router

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Table is the router's way to the site's table of callers' idempotency keys.
type Table interface {
	// Do returns the Outcome Unknown if ctx ends before the table has answered.
	Do(ctx context.Context, op keytable.Op) keytable.Result
	// Send does not wait, and may lose the Op.
	Send(op keytable.Op)
}

func (rt *Router) askTable(ctx context.Context, op keytable.Op, waitS float64) keytable.Result {
	ctx, cancel := rt.Strain.WithTimeout(ctx, waitS)
	defer cancel()
	return rt.Table.Do(ctx, op)
}

// keepRecord starts the renewals of a caller's key's record, and of its text.
func (c *call) keepRecord(asked *action.Renewal) {
	if asked == nil {
		return
	}
	rt := c.rt
	ctx, cancel := context.WithCancel(rt.life)
	renewal, firstS, everyS := asked.Op, asked.FirstS, asked.EveryS
	stop := rt.Clock.Repeat(firstS, func() float64 {
		sentS := rt.Clock.NowS()
		if result := rt.askTable(ctx, renewal, everyS); result.Outcome == keytable.Done && result.Record.Finished && firstS > 0 {
			rt.prolong(ctx, keytable.Op{Verb: keytable.Keep, Key: renewal.Key, Run: renewal.Run})
		}
		firstS = everyS // one that is sent at once shows no slow reader
		return max(sentS+everyS-rt.Clock.NowS(), housekeepingS)
	})
	c.stopRenewals = func() {
		stop()
		cancel()
	}
}

// prolong sends an Op that may start a finished record's time again, and has the text kept for as long.
func (rt *Router) prolong(ctx context.Context, op keytable.Op) {
	result := rt.askTable(ctx, op, keytable.RenewS)
	if run := wire.RunOf(&result.Record); result.Outcome == keytable.Done && run.Site == "" {
		rt.tell(run.Gate, &gatelink.Watch{Run: run.Run, Key: wire.Key(op.Key), Prolongs: true})
	}
}

// closeRecord tells the table how a request has ended, and does not wait.
func (rt *Router) closeRecord(last action.CloseRecord) {
	sendFarewell := func() {
		if last.Farewell != nil {
			rt.Table.Send(*last.Farewell)
		}
	}
	if last.LateFinish == nil {
		sendFarewell()
		return
	}
	rt.runErrand(func() {
		rt.prolong(rt.life, *last.LateFinish)
		sendFarewell()
	})
}

// runErrand does not wait for do, but a stopping router does.
func (rt *Router) runErrand(do func()) {
	rt.errands.Add(1)
	go func() {
		defer rt.errands.Add(-1)
		do()
	}()
}
