package router

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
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

// keepRecord renews the key's record until stop is called.
func (c *call) keepRecord() (stop func()) {
	rt := c.rt
	renewal, firstS, everyS := c.Renewal()
	if renewal.Place != "" { // Send would wait for a batch, and until the table has the place no repeat can join the run
		go rt.askTable(rt.life, renewal, everyS)
		firstS = everyS
	}
	return rt.Clock.Repeat(firstS, func() float64 {
		rt.Table.Send(renewal)
		return everyS
	})
}
