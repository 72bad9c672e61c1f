package virtual

import (
	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// describeText gives the router what it would read from the text that a load generator sends for the request.
func (c *call) describeText() {
	r, a := c.client, &c.client.arrival
	if a.Session != "" {
		// A session's text opens with a message of its own, and has an earlier answer.
		c.Conversation, c.Returning = xxhash.Sum64String(a.Session), true
	}
	if r.world.scenario.Engines.PrefixCache {
		c.Chain = r.chain()
	}
}

func (c *call) locate(a *action.Locate) {
	w := c.client.world
	var found prefix.Found
	query := new(a.Query)
	c.router.ask(a.Gate, a.Wait, func(m *machine) { found = m.contexts.Find(w.nowS, query) }, func(ok bool, _ reach.Symptom) {
		if !awaits[*action.Locate](c) {
			return
		}
		if !ok {
			found = prefix.Found{}
		}
		c.step(event.Located{Found: found})
	})
}

func (c *call) tellDirectory(a *action.TellDirectory) {
	w := c.client.world
	if m := w.byName[a.Gate.Name]; c.router.reaches(m) {
		m.contexts.Add(w.nowS, a.Entry)
	}
}

// tellCount gives the router the engine's count of the prompt, which comes with the first piece of an answer.
func (res *reservation) tellCount() {
	if c := res.request.call; c != nil && c.source == res && c.router.running() && !c.blocked {
		c.step(event.PromptRead{Tokens: res.request.PromptTokens})
	}
}
