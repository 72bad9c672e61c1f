package virtual

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// tellRoom adds the instance's room to its reply to a router.
func (in *instance) tellRoom(to *router, reply *wire.Reply) {
	w := in.world
	in.machine.askers.Add(to)
	reply.RoomTokens, reply.Notice = in.account.RoomForReply(w.nowS, reply.Refusal)
	if in.account.Crowded(w.nowS) && !in.crowded {
		in.crowded, w.crowded = true, append(w.crowded, in)
	}
}

// notice is an instance's word of its room, if it gives any.
type notice struct {
	tokens plan.Rough
	given  bool
}

func (w *world) newNotices() sideBySide[*instance, notice] {
	return sideBySide[*instance, notice]{prefetch: prefetchInstances, tangled: (*instance).overdue, prepare: w.draftNotice, take: w.sendNotice}
}

// giveNotices does at each tick what every gate does for each of its instances. Only the crowded ones have anything to say.
func (w *world) giveNotices() {
	w.notices.do(w.crowded, w.sharesCores())
	w.crowded = slices.DeleteFunc(w.crowded, func(in *instance) bool { return !in.crowded })
}

func (w *world) draftNotice(in *instance, n *notice, later *errands) {
	if *n = (notice{}); in.machine.running() && in.account.OwesNotice(w.nowS) {
		in.errands = later
		in.catchUp()
		in.errands = nil
		n.tokens, n.given = in.account.Notice(w.nowS)
	}
	in.crowded = in.account.Crowded(w.nowS)
}

func (w *world) sendNotice(in *instance, n *notice) {
	if !n.given {
		return
	}
	m, tokens := in.machine, n.tokens
	if to, found := m.askers.Next(); found && to.killed == 0 && to.hears(m) {
		to.later(w.delayS(&m.node, &to.node), func() {
			to.placer.SetRoom(w.nowS, prefix.Place{Gate: m.name, Index: in.position}, tokens, true)
		})
	}
}
