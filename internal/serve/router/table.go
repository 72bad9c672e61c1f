package router

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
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

func (c *call) consult() func(nowS float64) {
	if gate, due := c.Keeper(c.rt.Clock.NowS()); due {
		c.rt.tell(gate, &gatelink.Watch{Run: c.Source.Run, Key: c.Key, Prolongs: true})
	}
	result := c.rt.askTable(c.ctx, c.Op, c.Wait.MostS)
	return func(nowS float64) { c.Consulted(nowS, result) }
}

// finish reports whether the client may be sent the rest of the run. If not, the request has gone on to something else.
func (c *call) finish() bool {
	progress := c.progress()
	c.rt.decide(func(nowS float64) { c.Finish(nowS, progress) })
	for c.Finishing() {
		report := c.act()
		if c.ctx.Err() != nil {
			report = func(float64) { c.Cancel() }
		}
		c.rt.decide(report)
	}
	return c.State == attempt.Streaming
}

// keepRecord renews the record of a caller's key, and its text, until the request leaves the run or its client has the end.
func (c *call) keepRecord() {
	if !c.Key.Shared() {
		return
	}
	rt := c.rt
	ctx, cancel := context.WithCancel(rt.life)
	renewal, firstS, everyS := c.Renewal()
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

func (c *call) leaveRecord() {
	if c.stopRenewals != nil {
		c.stopRenewals()
		c.stopRenewals = nil
	}
}

// prolong sends an Op that may start a finished record's time again, and has the text kept for as long.
func (rt *Router) prolong(ctx context.Context, op keytable.Op) {
	result := rt.askTable(ctx, op, keytable.RenewS)
	if run := wire.RunOf(&result.Record); result.Outcome == keytable.Done && run.Site == "" {
		rt.tell(run.Gate, &gatelink.Watch{Run: run.Run, Key: wire.Key(op.Key), Prolongs: true})
	}
}

// closeRecord tells the table how the request has ended. Its client has been sent all that it will get.
func (c *call) closeRecord() {
	rt := c.rt
	c.leaveRecord()
	farewell, due := c.Farewell()
	sendFarewell := func() {
		if due {
			rt.Table.Send(farewell)
		}
	}
	finish, late := c.LateFinish(rt.Clock.NowS())
	if !late {
		sendFarewell()
		return
	}
	rt.runErrand(func() {
		rt.prolong(rt.life, finish)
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
