package attempt_test

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// client sends a world's key, and goes to another router with its text if its own fails.
type client struct {
	*world
	name string
	// try stays zero if the client does not name its tries.
	try    wire.Try
	digest uint64
	text   []wire.RunID
	handle wire.Handle
	// readEveryS sets how far it is behind the run.
	readEveryS float64
	// hidesWait is set if it does not say how long it has had no token.
	hidesWait bool
	inDoubt   bool
	refusals  int
	current   *call
	// end came at endS. firstS is when it got its first token, and gapS the longest that it then waited for another.
	end                       *wire.End
	endS, firstS, lastS, gapS float64
}

// addClient sends the key after a wait.
func (w *world) addClient(afterS float64, namesTries bool) *client {
	c := &client{world: w, name: string(rune('A' + len(w.clients))), readEveryS: 0.02 + 0.2*w.random.Float64()}
	if namesTries {
		c.try.Call = uint64(len(w.clients) + 1)
	}
	w.clients = append(w.clients, c)
	w.after(afterS, c.send)
	return c
}

// call is a client's request at one router. It goes on until that router sees that the client has left.
type call struct {
	request
	*client
	router *router
	life   int
	text   []wire.RunID
	// sent is the last proposal that it has sent, and waits counts its waits for replies.
	sent  action.ProposalID
	waits int
	// held has its reservations. worked is set once it has committed or joined a run.
	held   []reservation
	worked bool
	// source is the run that it reads at sourceAt, and rest what it has had of that, and holds back until the table has decided.
	source   *run
	sourceAt reach.Gate
	rest     []wire.RunID
	// closed is set once the gate has closed that stream.
	closed bool
}

type reservation struct {
	*proposal
	*run
}

func (c *client) send() {
	r := c.routers[c.random.IntN(len(c.routers))]
	if r.dead || r.wakeS > c.nowS {
		c.after(0.01, c.send)
		return
	}
	next := &call{client: c, router: r, life: r.life, text: slices.Clone(c.text)}
	if c.try.Call != 0 {
		c.try.Number++
	}
	next.Spec = attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: c.key, Digest: c.digest, Try: c.try, Repeated: c.inDoubt, MayRunIn: fleet.Anywhere}
	if len(c.text) > 0 && !c.hidesWait {
		next.WaitedS = c.nowS - c.lastS
	}
	c.current = next
	c.log("%s asks router %d with %d tokens", c.name, slices.Index(c.routers, r), len(c.text))
	next.Begin(c.nowS, r.Router, next.progress())
	next.act()
	next.watch(0)
}

// watch is the client's look at its router, which has been silent for silentS.
func (c *call) watch(silentS float64) {
	switch {
	case c.current != c:
	case c.router.life != c.life || silentS > 1.2:
		c.current, c.inDoubt = nil, true
		c.send()
	case c.router.wakeS > c.nowS:
		c.after(0.1, func() { c.watch(silentS + 0.1) })
	default:
		c.after(0.1, func() { c.watch(0) })
	}
}

func (c *call) progress() event.Progress {
	if len(c.text) == 0 {
		return event.Progress{}
	}
	return event.Progress{Model: &big, Tokens: len(c.text), Handle: c.handle}
}

func (c *call) act() {
	r, w := c.router, c.world
	if c.current != c && w.random.IntN(5) == 0 { // its router has seen that the client has left
		c.Cancel()
	}
	c.held = slices.DeleteFunc(c.held, func(held reservation) bool {
		if held.closed {
			r.ask(held.Gate, 0, func(*gate) { held.revoke() }, func(bool, reach.Symptom) {})
		}
		return held.closed
	})
	if c.State != streaming && !c.Finishing() {
		c.rest = nil
		c.closeSource()
	}
	switch c.State {
	case proposing:
		c.awaitReplies()
	case consulting:
		r.askTable(c.Op, c.Wait.MostS, func(result keytable.Result) {
			c.Consulted(w.nowS, result)
			c.act()
		})
	case attaching:
		var fate wire.Fate
		var extent wire.Extent
		asked, text := c.Attach, c.text
		c.ask(func(g *gate) {
			fate, extent = w.attach(g, asked, text), w.extent(g, asked.Run)
		}, func() {
			w.log("%s finds run %d to have fate %d", c.name, asked.Run, fate)
			w.seen["fate "+string(rune('0'+fate))]++
			c.Attached(w.nowS, wire.Attached{Fate: fate, Model: big, Extent: extent})
		})
	case forwarding:
		c.forward()
	case copying:
		c.copyHome()
	case streaming:
		c.relay()
	case checkingClient:
		c.ClientChecked(w.nowS, c.current == c)
		c.act()
	case pausing:
		w.on(&r.process, c.Wait.LeastS, func() {
			c.Woke(w.nowS)
			c.act()
		})
	default:
		c.finish()
	}
}

// awaitReplies sends the proposals that are new.
func (c *call) awaitReplies() {
	for _, p := range c.open {
		if p.ID > c.sent {
			c.sent = p.ID
			c.propose(p)
		}
	}
	c.waits++
	wait := c.waits
	c.on(&c.router.process, c.Wait.LeastS, func() {
		if c.waits == wait && c.State == proposing {
			c.Woke(c.nowS)
			c.act()
		}
	})
}

func (c *call) propose(p *proposal) {
	w, reply := c.world, &wire.Reply{Refusal: fleet.RefusedDown, Draining: true}
	var held *run
	c.router.ask(p.Gate, 2*reach.SlowWaitS, func(g *gate) {
		if !g.stopping && w.nowS < w.noRoomUntilS {
			reply = &wire.Reply{Refusal: w.refusal}
		} else if !g.stopping {
			held = w.reserve(g, 0)
			reply = &wire.Reply{Run: held.id, Model: big}
		}
	}, func(ok bool, found reach.Symptom) {
		if p.closed {
			return
		}
		if c.turnTo(p); !ok {
			c.log("%s has no reply from %s to a proposal", c.name, p.Gate.Name)
			c.Unanswered(w.nowS, found)
		} else if c.Replied(w.nowS, reply); held != nil {
			c.held = append(c.held, reservation{p, held})
		}
		c.act()
	})
}

func (c *call) ask(serve func(*gate), replied func()) {
	c.router.ask(c.Gate, max(c.Wait.LeastS, c.Wait.MostS), serve, func(ok bool, found reach.Symptom) {
		if ok {
			replied()
		} else {
			c.log("%s has no reply from %s while %s", c.name, c.Gate.Name, c.State)
			c.Unanswered(c.nowS, found)
		}
		c.act()
	})
}

func (c *call) relay() {
	if c.rest != nil {
		c.deliver(c.rest)
		return
	}
	source, text := c.run(c.Source.Run), c.text
	if c.Reserved() {
		c.router.ask(c.Gate, 0, func(g *gate) { c.commit(g, source, text) }, func(bool, reach.Symptom) {})
	}
	if renewal := c.Relay.Renewal; renewal != nil && renewal.FirstS == 0 { // no answer here lasts until a later first one
		c.renew(renewal.Op, renewal.EveryS)
	}
	c.closeSource()
	c.held, c.source, c.worked, source.readers = nil, source, true, append(source.readers, c)
	c.sourceAt, c.closed = c.Source.Gate, false
	if c.Source.Site != "" { // its one gate has its name
		c.sourceAt = reach.Gate{Name: c.Source.Site}
	}
	c.follow(0.6+0.5*c.random.Float64(), 0)
}

func (c *call) renew(renewal keytable.Op, everyS float64) {
	c.router.tellTable(renewal)
	c.on(&c.router.process, everyS, func() {
		if c.source != nil && c.source.id == renewal.Run {
			c.renew(renewal, everyS)
		}
	})
}

// closeSource tells the source's gate, if that can be reached.
func (c *call) closeSource() {
	if source := c.source; source != nil {
		c.source = nil
		c.router.ask(c.sourceAt, 0, func(*gate) {
			if at := slices.Index(source.readers, c); at >= 0 {
				source.readers = slices.Delete(source.readers, at, at+1)
			}
		}, func(bool, reach.Symptom) {})
	}
}

// follow reads the source, whose gate has been silent for silentS of the limitS that it is allowed.
func (c *call) follow(limitS, silentS float64) {
	c.on(&c.router.process, c.readEveryS, func() {
		g, source := c.gate(c.sourceAt), c.source
		var cause fleet.Cause
		switch {
		case c.current != c && c.random.IntN(5) == 0:
			c.Cancel()
		case g.cutOff[c.router] > 0 || g.wakeS > c.nowS:
			if silentS += c.readEveryS; silentS > limitS {
				cause = fleet.CauseLinkSilent
			}
		case c.closed && g.atPeer:
			c.PeerEnded(c.nowS, wire.End{Outcome: wire.Interrupted, Superseded: true}, c.progress())
		case g.rejects[c.router] > 0 || g.kept[source.id] == nil || c.closed:
			cause = fleet.CauseLinkBroken
		case !source.continues(c.text):
			cause = fleet.CauseAbandoned
		case c.whole(source) && c.Relay.Hold.Holds(true):
			source.readS, c.rest = c.nowS-g.asleepS, source.text
			c.closeSource()
			c.Finish(c.nowS, c.progress())
		case c.whole(source):
			c.deliver(source.text)
			return
		default:
			silentS, cause, source.readS = 0, source.cause, c.nowS-g.asleepS
			c.take(source.text)
		}
		if cause != "" {
			c.log("%s loses run %d at %d tokens: %s", c.name, source.id, len(c.text), cause)
			c.Failed(c.nowS, event.Failure{Cause: cause, Unstarted: c.unstarted}, c.progress())
		} else if c.State == streaming {
			c.follow(limitS, silentS)
			return
		}
		c.act()
	})
}

func (c *call) deliver(whole []wire.RunID) {
	c.take(whole)
	c.Finished()
	c.act()
}

func (c *call) take(text []wire.RunID) {
	if len(text) <= len(c.text) {
		return
	}
	c.check(slices.Equal(c.text, text[:len(c.text)]), "a client's text only grows")
	c.text = slices.Clone(text)
	c.Advanced(c.nowS)
	if c.current != c {
		return
	}
	if len(c.client.text) == 0 {
		c.firstS, c.lastS = c.nowS, c.nowS
	}
	c.client.text, c.handle = c.text, wire.NewHandle(c.Source.Gate.Name, c.Source.Run)
	c.gapS, c.lastS = max(c.gapS, c.nowS-c.lastS), c.nowS
}

func (c *call) finish() {
	c.check(!c.worked || !c.End.Refused(), "a request is never refused after work")
	if farewell, due := c.Farewell(); due {
		c.router.tellTable(farewell)
	}
	if c.current != c {
		return
	}
	c.log("%s ends: %+v", c.name, c.End)
	switch c.current = nil; c.End.Outcome {
	case wire.Completed, wire.Failed, wire.KeyReused:
		c.end, c.endS = &c.End, c.nowS
		c.checkOneAnswer()
	default:
		c.inDoubt = c.inDoubt || c.End.Outcome == wire.Interrupted
		c.refusals++
		c.after(0.2, c.send)
	}
}

func (c *client) completed() bool { return c.end != nil && c.end.Outcome == wire.Completed }

// checkOneAnswer allows for a pause of a router between a Finish and the end's reaching its client.
func (c *client) checkOneAnswer() {
	for _, other := range c.clients {
		if c.completed() && other.completed() && c.endS < other.endS+keytable.KeepS-longestFaultS {
			c.check(slices.Equal(c.text, other.text), "a key has one answer")
		}
	}
}
