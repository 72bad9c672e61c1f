package router

import (
	"context"
	"errors"
	"syscall"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// ask sends a request to a gate, and reads its reply within the wait. On success the caller closes the stream.
func (rt *Router) ask(parent context.Context, gate reach.Gate, wait reach.Wait, request, reply gatelink.Message) (*gatelink.Stream, error) {
	hopeless := func() (is bool) {
		rt.decide(func(float64) { is = rt.core.Reach.Hopeless(gate) })
		return is
	}
	ctx, cancel := within(parent, rt.Options, wait, hopeless)
	defer cancel()
	return rt.links.Call(ctx, gate, request, reply)
}

// within returns a context that ends when a wait does, with context.DeadlineExceeded as its cause.
func within(parent context.Context, o Options, wait reach.Wait, hopeless func() bool) (context.Context, context.CancelFunc) {
	if wait.LeastS >= wait.MostS || hopeless() {
		return o.Strain.WithTimeout(parent, wait.LeastS)
	}
	hopeful, giveUp := context.WithCancelCause(parent)
	ctx, cancel := o.Strain.WithTimeout(hopeful, wait.MostS)
	stop := o.Clock.Repeat(max(wait.LeastS, reach.TickS), func() float64 {
		if hopeless() {
			giveUp(context.DeadlineExceeded)
		}
		return reach.TickS
	})
	return ctx, func() {
		stop()
		cancel()
		giveUp(nil)
	}
}

func symptomOf(err error) reach.Symptom {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return reach.DialRefused
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ENETUNREACH):
		return reach.NoReply
	}
	return reach.LinkBroken
}

func (c *call) attach(a *action.Attach) event.Event {
	var attached wire.Attached
	var err error
	a.Attach.Mark, a.Attach.WantsUsage = string(c.mark), true
	c.attached, err = c.rt.ask(c.ctx, a.Gate, a.Wait, &a.Attach, &attached)
	if err != nil {
		return event.Unanswered{Symptom: symptomOf(err)}
	}
	return event.Attached{Reply: attached}
}

// tell sends a message that needs no reply, and does not wait for it to leave.
func (rt *Router) tell(gate reach.Gate, message gatelink.Message) {
	go func() {
		ctx, cancel := rt.Strain.WithTimeout(rt.life, reach.LongestWaitS)
		defer cancel()
		stream, err := rt.links.Open(ctx, gate)
		if err == nil {
			_ = stream.Send(message) // its loss costs only time
			stream.Close()
		}
	}()
}

func (rt *Router) watchReach(ctx context.Context) {
	// A fast clock does not make the network faster.
	rt.Clock.Every(ctx, max(reach.TickS, reach.TickS*rt.Clock.Scale()/2), func() {
		trips := rt.heartbeats.trips()
		rt.decide(func(nowS float64) {
			for _, gate := range rt.core.Pings(rt.Clock.NowS()) {
				go rt.ping(ctx, gate, rt.core.PingWait(gate))
			}
			rt.watchPath(nowS, trips)
		})
	})
}

func (rt *Router) ping(ctx context.Context, gate reach.Gate, wait reach.Wait) {
	ctx, cancel := rt.Strain.WithTimeout(ctx, wait.MostS)
	defer cancel()
	due, stop := rt.Strain.WithTimeout(ctx, wait.LeastS)
	defer stop()
	avoid := func(found reach.Symptom) { rt.decide(func(nowS float64) { rt.core.Avoid(nowS, gate, found) }) }
	stopLate := context.AfterFunc(due, func() { avoid(reach.NoReply) })
	sentS := rt.Clock.NowS()
	stream, err := rt.links.Call(ctx, gate, &gatelink.Ping{}, &gatelink.Ping{})
	prompt := stopLate()
	switch {
	case err == nil:
		stream.Close()
		rt.decide(func(nowS float64) { rt.core.Ponged(nowS, gate, nowS-sentS) })
	case prompt && symptomOf(err) == reach.DialRefused:
		avoid(reach.DialRefused)
	case prompt:
		avoid(reach.NoReply)
	}
}
