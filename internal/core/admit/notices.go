package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Room on a crowded instance comes and goes within a plan's period, and all routers see the same plan. So such an instance tells one
// router at a time that it has room. No other has been told, and room only grows until it is taken, so a proposal that follows
// a notice is seldom declined. A notice reserves nothing, and one that is lost or late costs only a decline.

const (
	// NoticeS is how long a router believes a notice, and so how long its gate waits before it gives another.
	NoticeS = 0.2
	// An instance is crowded for crowdedS once its count of declines, which fades over that time, reaches crowdedDeclines.
	crowdedS, crowdedDeclines = 3.0, 2.5
	// leastNoticeTokens is the least room that is worth a notice.
	leastNoticeTokens = 1000
)

// notices is an instance's record of its declines and of its last notice.
type notices struct {
	// declines is a fading count, as of declinedS.
	declines, declinedS float64
	// The last notice is believed until liveUntilS.
	crowdedUntilS, liveUntilS float64
}

// declined counts a proposal that did not fit. An instance that is in no lane gives no notice.
func (n *notices) declined(nowS float64, role plan.Role) {
	n.declines, n.declinedS = 1+n.declines*numeric.Fade(nowS-n.declinedS, crowdedS), nowS
	if n.declines >= crowdedDeclines && (role >= plan.Open && role <= plan.Heavy || role == plan.Batch) {
		n.crowdedUntilS = nowS + crowdedS
	}
}

// admitted uses up the last notice, whoever had it.
func (n *notices) admitted() { n.liveUntilS = 0 }

// Crowded reports whether the instance may have a notice to give, now or shortly.
func (a *Account) Crowded(nowS float64) bool { return nowS < a.notices.crowdedUntilS }

// OwesNotice reports whether the instance is crowded, and no router has a notice of it.
func (a *Account) OwesNotice(nowS float64) bool {
	return a.Crowded(nowS) && nowS >= a.notices.liveUntilS && a.up
}

// RoomForReply is the room to give in the reply to a proposal. The reply to an admission is also the next notice, if one is due.
func (a *Account) RoomForReply(nowS float64, outcome fleet.Refusal) (room plan.Rough, notice bool) {
	room = a.RoomTokens(nowS)
	return room, outcome == fleet.Admitted && a.OwesNotice(nowS) && a.notices.give(nowS, room)
}

// Notice is due at each tick of the gate. If one is given, the gate must tell one of its Askers.
func (a *Account) Notice(nowS float64) (room plan.Rough, given bool) {
	if !a.OwesNotice(nowS) {
		return 0, false
	}
	room = a.RoomTokens(nowS)
	return room, a.notices.give(nowS, room)
}

func (n *notices) give(nowS float64, room plan.Rough) (given bool) {
	if given = room.Count() >= leastNoticeTokens; given {
		n.liveUntilS = nowS + NoticeS
	}
	return given
}

// Askers has the routers of a gate's latest proposals. Notices that no reply carries go to each in turn, so busy routers get most.
type Askers[Router any] struct {
	latest      [16]Router
	asked, told int
}

// Add takes the router of a proposal.
func (a *Askers[Router]) Add(from Router) {
	a.latest[a.asked%len(a.latest)] = from
	a.asked++
}

// Next returns the router to tell, or false if none has asked.
func (a *Askers[Router]) Next() (to Router, found bool) {
	if a.asked == 0 {
		return to, false
	}
	a.told++
	return a.latest[a.told%min(a.asked, len(a.latest))], true
}
