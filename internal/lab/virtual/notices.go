package virtual

import (
	"slices"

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

// giveNotices does at each tick what every gate does for each of its instances. Only the crowded ones have anything to say.
func (w *world) giveNotices() {
	w.crowded = slices.DeleteFunc(w.crowded, func(in *instance) bool {
		if in.machine.running() && in.account.OwesNotice(w.nowS) {
			in.giveNotice()
		}
		in.crowded = in.account.Crowded(w.nowS)
		return !in.crowded
	})
}

func (in *instance) giveNotice() {
	w, m := in.world, in.machine
	in.catchUp()
	tokens, gives := in.account.Notice(w.nowS)
	if !gives {
		return
	}
	if to, found := m.askers.Next(); found && to.killed == 0 && to.hears(m) {
		to.later(w.delayS(&m.node, &to.node), func() {
			to.placer.SetRoom(w.nowS, prefix.Place{Gate: m.name, Index: in.position}, tokens, true)
		})
	}
}
