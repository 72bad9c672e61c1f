package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// An isolated router's clients may be cut off from it too, and their connections then stay open for minutes. So it runs an answer
// again only for a client that shows that it is still there: by repeating its key, or if it does not repeat, by acknowledging a packet.

// hailS outlasts TCP's shortest time between keep-alive probes, in real seconds.
const hailS = 1.2

// triedOthersS is long enough for a client to have tried several routers.
const triedOthersS = 5.0

// betterElsewhere reports whether a search should give way to the client's trying another router, while there is time for that.
func (r *Request) betterElsewhere() bool {
	if !r.router.isolated() {
		return false
	}
	tookLong := r.nowS-r.searchS > reach.PromptS && r.nowS-r.progressS > fleet.RecoveryGapS/2
	return r.leavesIsland() && r.Recoveries > 0 || (r.leavesIsland() || !r.Accepted()) && tookLong
}

// mayDoBetter reports whether the client would take its answer to another router, and may gain by that. When most machines fail
// together, every router is an island. That shows in the leader's plan or, with no leader, in a client that has tried others in vain.
func (r *Request) mayDoBetter() bool {
	rt := r.router
	led := rt.led(r.nowS)
	allAlike := rt.Reach.Position() == reach.Island && (led && rt.Reach.PlanAgrees() || !led && r.WaitedS > triedOthersS)
	return r.Keyed() && (r.retries && !allAlike || r.stuckHere())
}

func (rt *Router) led(nowS float64) bool {
	return !rt.held.Stale(nowS) && rt.held.Version().Interim == 0
}

// siteIsSilent reports whether no gate answers the router, nor the leader. A peer then does better than another router would.
func (r *Request) siteIsSilent() bool {
	rt := r.router
	return rt.Reach.Position() == reach.CutOff && rt.led(r.nowS) && rt.Reach.PlanAgrees()
}

// stuckHere reports whether the router reaches no gate, though others may: its plans have stopped too, or have the gates at work.
// It then sends on every keyed client that may resume by itself, though it has not shown that.
// The others wait for giveUpS, as they would with no key.
// If a gate was seen to end as the answer stalled, the network works, and only a plan from well after that counts.
// Nor do the first plans after a gap: a controller that has just started has not yet missed any gate.
func (r *Request) stuckHere() bool {
	rt := r.router
	if !rt.Reach.AllDown() || !rt.isolated() {
		return false
	}
	unreached := len(rt.Reach.Unreached()) > 0
	switch {
	case !unreached && !rt.held.Stale(r.nowS):
		return false
	case !slices.ContainsFunc(rt.Gates.all, func(gate reach.Gate) bool { return rt.Reach.DownS(gate) < giveUpS }):
		return true
	case r.NeverResumes && !r.retries:
		return false
	case rt.closedSince(r.progressS):
		return unreached && rt.held.MadeAtS > max(rt.closedS, rt.plansResumedS)+plan.StaleS
	}
	return true
}

// LinkClosed says that a gate's host has closed its link in order. A firewall only resets or drops.
func (rt *Router) LinkClosed(nowS float64) { rt.closedS = nowS }

// closedSince reports whether some gate has closed its link in order since about then.
func (rt *Router) closedSince(sinceS float64) bool {
	return rt.closedS > 0 && rt.closedS > sinceS-fleet.RecoveryGapS/2
}

func (r *Request) leavesIsland() bool { return r.router.isolated() && r.mayDoBetter() }

// handBack sends a client to another router in place of a wait, if it may do better there, and reports whether it has.
func (r *Request) handBack() bool { return r.mayDoBetter() && !r.answerIsLapsing() && r.interrupt() }

// interrupt ends a keyed request if another router may do what this one could not, and reports whether it has.
func (r *Request) interrupt() bool {
	switch {
	case !r.Keyed():
	case r.router.isolated():
		r.end(Interrupted, CutOffReason+": repeat the request at another")
	case !r.router.hadGates: // one whose gates have all left waits for them, as for a dead pool
		r.end(Interrupted, "this router knows no gate yet: repeat the request at another")
	}
	return r.State == Ended
}

// hail reports whether the search must wait for a sign of the client.
func (r *Request) hail() bool {
	if r.hailed || r.goal != recovering || r.leavesIsland() || r.guest != nil || !r.router.isolated() {
		return false
	}
	r.dropReservation() // a decoder's, if a worker was being sought
	r.State, r.Wait = Hailing, reach.Wait{MostS: hailS * max(r.router.ClockScale, 1)}
	return true
}

// Hailed says whether the client was heard. One that was not may be back when the network heals, so it is waited for as room is.
func (r *Request) Hailed(nowS float64, heard bool) {
	r.nowS, r.hailed, r.hopeS = nowS, heard, r.router.Senses.AwakeS()
	if heard {
		r.start(r.goal)
	} else {
		r.pause()
	}
}
