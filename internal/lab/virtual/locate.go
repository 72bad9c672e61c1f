package virtual

import (
	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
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

func (c *call) locate() {
	w := c.client.world
	w.probe.locates++
	var found prefix.Found
	query := &prefix.Query{Conversation: c.Conversation, Chain: c.Chain}
	c.router.ask(c.Gate, c.Wait, func(m *machine) { found = m.contexts.Find(w.nowS, query) }, func(ok bool, _ reach.Symptom) {
		if c.State != attempt.Locating {
			return
		}
		if !ok {
			found = prefix.Found{}
		}
		c.Located(w.nowS, found)
		c.act()
	})
}

func (c *call) sendEntry() {
	w := c.client.world
	gate, entry := c.TakeEntry()
	if entry != nil && c.router.reaches(w.byName[gate.Name]) {
		w.byName[gate.Name].contexts.Add(w.nowS, entry)
	}
}
