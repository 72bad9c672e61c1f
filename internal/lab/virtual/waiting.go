package virtual

import (
	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

const (
	// waitingBytes is what a router of 32 GiB has for requests that wait. Each takes requestBytes beside its text, as in package router.
	waitingBytes, requestBytes = 32 << 30 / 8, 64 << 10
	// waitingKeys is how many API keys a router is taken to share that among.
	waitingKeys = 100
	// stillWaitingS is how often a router looks at a request that waits with its caller's key.
	stillWaitingS = 5
)

// tickQueues moves the requests that wait. Routers take turns, since real ones are not in step.
func (w *world) tickQueues() {
	w.waitingMemory = map[*attempt.Router]*budget.Budget{}
	for _, r := range w.routers {
		w.every(queue.TickS*float64(r.index)/float64(len(w.routers)), queue.TickS, func() {
			if r.running() {
				r.core.Leaving = r.stopped > 0
				r.core.Queues.Tick(w.nowS)
			}
		})
	}
}

// describeWait fills in the part of the request's Spec that concerns waiting.
func (c *call) describeWait() {
	r := c.client
	if c.MayWaitS = r.arrival.MayWaitS; c.MayWaitS == 0 {
		return
	}
	c.AgeS = r.world.nowS - r.SentS
	c.OnTurn = func() {
		c.router.later(0, func() {
			if awaits[action.AwaitTurn](c) {
				c.step(event.Called{Class: c.Class, Adapter: c.Adapter})
			}
		})
	}
}

// keepWaiting finds space for a queued request.
func (c *call) keepWaiting() {
	w := c.client.world
	if turnS := c.Status().QueuedS; c.Key.Shared() {
		c.router.later(stillWaitingS, func() {
			if awaits[action.AwaitTurn](c) && c.Status().QueuedS == turnS { // a later wait has a timer of its own
				c.step(event.StillWaiting{})
			}
		})
	}
	if c.space.Bytes() > 0 {
		return
	}
	if w.waitingMemory[c.Router] == nil {
		w.waitingMemory[c.Router] = budget.New(waitingBytes, func() int { return waitingKeys })
	}
	c.space = w.waitingMemory[c.Router].Share(c.Traits.Key)
	if !c.space.Try(requestBytes + 4*c.PromptTokens) {
		c.step(event.NoSpace{})
	}
}

// endWait gives that space back.
func (c *call) endWait() {
	if c.space.Bytes() > 0 {
		c.space.Set(0)
	}
}

// noteWait tells the client's search if its try has waited, as package resume finds out from the router.
func (r *request) noteWait(c *call) {
	if status := c.Status(); status.Waited && r.world.nowS-status.ArrivedS > r.search.NoticeS {
		r.search.Waited()
	}
}

// jobClients keeps Options.OpenJobs. unsent is empty unless that many are open.
type jobClients struct {
	open   int
	unsent []traffic.Arrival
}

// defersJob reports whether an arrival's client has too many requests open to send it now.
func (w *world) defersJob(a traffic.Arrival) bool {
	if w.options.OpenJobs == 0 || a.MayWaitS == 0 {
		return false
	}
	if w.jobs.open < w.options.OpenJobs {
		w.jobs.open++
		return false
	}
	w.jobs.unsent = append(w.jobs.unsent, a)
	return true
}

func (w *world) sendNextJob(ended *request) {
	if w.options.OpenJobs == 0 || ended.MayWaitS == 0 || ended.guest != nil {
		return
	}
	if len(w.jobs.unsent) == 0 || w.nowS >= w.run.DurationS {
		w.jobs.open--
		return
	}
	next := w.jobs.unsent[0]
	next.AtS, w.jobs.unsent = w.nowS, w.jobs.unsent[1:]
	w.after(0, func() { w.newRequest(next).connect() })
}
