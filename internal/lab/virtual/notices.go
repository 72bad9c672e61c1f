package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/trial"
)

var (
	givesNotices = trial.On("NOTICES")
	// crowdedDeclines in about crowdedS make an instance crowded. Outside a cut it must also have a load of crowdedLoad.
	crowdedDeclines = trial.Number("CROWDED", 1)
	crowdedLoad     = plan.Load(trial.Number("CROWDEDLOAD", 0))
	// leastNoticeTokens is the least room that is worth a notice.
	leastNoticeTokens = int32(trial.Number("NOTICES_TOKENS", 1000))
)

// An instance is crowded for crowdedS after a decline.
const crowdedS = 3.0

// notices is a gate's record of one instance's notices of room.
type notices struct {
	crowdedUntilS, liveUntilS float64
	// declines is a fading count, as of declinedS.
	declines, declinedS float64
}

// noteAnswer follows a proposal. An admission uses up the last notice, and its reply carries the next if there is still room.
func (in *instance) noteAnswer(from *router, refusal fleet.Refusal) {
	w, m := in.world, in.machine
	m.askers[m.asked%len(m.askers)], m.asked = from, m.asked+1
	if refusal.Overload() {
		n := &in.notices
		if n.declines, n.declinedS = 1+n.declines*numeric.Fade(w.nowS-n.declinedS, crowdedS), w.nowS; n.declines >= crowdedDeclines {
			n.crowdedUntilS = w.nowS + crowdedS
		}
	} else if refusal == fleet.Admitted {
		in.notices.liveUntilS = 0
		in.giveNotice(from)
	}
}

func (in *instance) giveNotice(to *router) (given bool) {
	w := in.world
	if role := in.role(); w.nowS > in.notices.crowdedUntilS || role < plan.Open || role == plan.Keeper {
		return false
	}
	if account, has := in.account.(interface{ Load() plan.Load }); has && in.machine.held.CommandID(w.nowS) == "" && account.Load() < crowdedLoad {
		return false
	}
	tokens := in.roomTokens()
	if tokens < leastNoticeTokens {
		return false
	}
	in.notices.liveUntilS = w.nowS + place.NoticeS
	delayS := w.delayS(&in.machine.node, &to.node)
	to.later(delayS, func() {
		if placer, takes := to.placer.(interface {
			Noticed(nowS float64, slot plan.Slot, tokens int32)
		}); takes && delayS < place.NoticeS { // a real notice would carry its time
			placer.Noticed(w.nowS, in.slot(), tokens)
		}
	})
	return true
}

// startNotices has each gate, at each sweep, tell one of the routers that have lately asked it. So busy routers get most.
func (w *world) startNotices() {
	w.every(0.01, run.SweepS, func() {
		for _, in := range w.instances {
			m := in.machine
			if w.nowS < in.notices.crowdedUntilS && w.nowS >= in.notices.liveUntilS && m.running() {
				if in.mayCatchUp() {
					in.catchUp()
				}
				if in.giveNotice(m.askers[w.random.IntN(min(m.asked, len(m.askers)))]) {
					w.probe.messages++
				}
			}
		}
	})
}
