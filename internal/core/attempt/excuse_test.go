package attempt_test

import (
	"slices"
	"strings"
)

// The documents allow a client an error in place of its key's answer in three cases. The world judges them from what really happened.

// silentReaderS is the documented time after which a reader is not waited for.
const silentReaderS = 1.7

// noteOvertaken is called as a call starts a run. It notes if most of the registrars have missed another client.
func (c *call) noteOvertaken() {
	voters := c.router.Registrars.Voters(c.key)
	for _, other := range c.clients {
		gates, deaf, deafArbiters := 0, 0, 0
		for _, name := range voters {
			heard := !c.gate(name).missed(other, c.Source.Turn == 1)
			switch {
			case !name.Arbiter && heard:
				gates++
			case !name.Arbiter:
				gates, deaf = gates+1, deaf+1
			case !heard:
				deafArbiters++
			}
		}
		if 2*deafArbiters > len(voters)-gates {
			deaf++
		}
		if other != c.client && other.end == nil && len(other.calls) > 0 && 2*deaf > gates {
			c.forked = true
		}
	}
}

// missed reports whether a registrar has had no word from a client for silentReaderS, or none since the client last joined a run.
// One that has only just begun to listen must wait, unless nothing shows that the key has had a run.
func (g *gate) missed(c *client, seemsNew bool) bool {
	lastS, joinedS := 0.0, 0.0
	for _, try := range c.calls {
		lastS, joinedS = max(lastS, g.heardS[try]), max(joinedS, try.joinedS)
	}
	if lastS == 0 {
		return seemsNew || len(g.heardS) > 0 && (c.nowS > g.listensS+1 || joinedS > g.listensS && c.nowS > joinedS+longestHopS)
	}
	return c.nowS >= lastS+silentReaderS || lastS < joinedS-longestHopS && c.nowS > joinedS+longestHopS
}

// noteFailure looks for the exception that allows a call's error.
func (c *call) noteFailure() {
	whole := slices.DeleteFunc(slices.Clone(c.runs), func(r *run) bool { return len(r.text) < c.length })
	kept := func(r *run) bool {
		g := r.gate
		return r.known() && g.cutOff[c.router]+g.rejects[c.router] == 0 && g.wakeS <= c.nowS && c.router.Reach.Lists(g.name)
	}
	switch {
	case strings.Contains(c.End.Reason, "has lost it"):
		if slices.ContainsFunc(whole, func(r *run) bool { return !kept(r) && c.closed[r.Run] }) {
			c.excuse = "the text went with its gate"
		}
	case c.forked:
		c.excuse = "a reader was silent when the answer moved"
	case c.forgotMove && slices.ContainsFunc(c.runs, c.vanished):
		c.excuse = "registrars lost their record of a move"
	}
}

// vanished reports whether a run wrote some of the call's text after a move, and has gone with its gate.
func (c *call) vanished(r *run) bool {
	return r.Turn > 1 && !r.known() && slices.Contains(c.text, r.Run)
}
