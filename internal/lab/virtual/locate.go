package virtual

import (
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// questionTokens end each turn of a session, and are never sent again.
const questionTokens = 4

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

// chain stands for the hashes of the request's text. Each is that of the piece of text in which its block ends.
func (r *request) chain() prefix.Chain {
	a := &r.arrival
	estimated := a.EstimatedTokens()
	chain := make(prefix.Chain, prefix.Blocks(estimated))
	session := xxhash.Sum64String(a.Session)
	for at := range chain {
		end, piece := prefix.Tokens(at+1), ^r.ID
		own := (end*a.PromptTokens/estimated - 1) / max(r.ownBlockTokens, 1)
		switch {
		case r.ownBlockTokens > 0 && own < len(r.ownBlocks):
			piece = r.ownBlocks[own]
		case r.ownBlockTokens == 0 && a.Session != "" && end*traffic.BytesPerToken <= a.PromptBytes-questionTokens*traffic.BytesPerToken:
			piece = session
		}
		chain[at] = rand.NewPCG(piece, uint64(at)).Uint64()
	}
	return chain
}

func (c *call) locate() {
	w := c.client.world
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
