package job

import (
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// An isolated router's clients may be cut off from it too, and their connections then stay open for minutes. So it runs an answer
// again only for a client that shows that it is still there: by repeating its key, or if it does not repeat, by acknowledging a packet.

const (
	// GiveUpS is how long an accepted request looks for an instance when none can be reached.
	GiveUpS = 20.0
	// HandBackS replaces long waits for a client that can try another router.
	HandBackS = 1.0
	// RefusedS is how long a gate that refuses connections is waited for, if nothing else can serve the client.
	// Refused connections alone do not show that it has ended, since a firewall refuses too.
	RefusedS = 10.0
	// OnlyRunWaitS is the least wait for a gate or a peer, if only its run could serve the client.
	OnlyRunWaitS = 2.0
	// AskAgainS is the pause before such a gate or peer is asked again.
	AskAgainS = 0.1
	// triedOthersS is long enough for a client to have tried several routers.
	triedOthersS = 5.0
)

// LeavesIsland reports whether the router is isolated, and the client had better take its answer to another.
func (j *Job) LeavesIsland() bool { return j.Site.Isolated() && j.mayDoBetter() }

// mayDoBetter reports whether the client would take its answer to another router, and may gain by that. When most machines fail
// together, every router is an island. That shows in the leader's plan or, with no leader, in a client that has tried others in vain.
func (j *Job) mayDoBetter() bool {
	led := j.Site.Led(j.NowS)
	allAlike := j.Site.Reach.Position() == reach.Island && (led && j.Site.Reach.PlanAgrees() || !led && j.WaitedS > triedOthersS)
	return j.Keyed() && (j.ClientRetries && !allAlike || j.stuckHere())
}

// stuckHere reports whether the router reaches no gate, though others may: its plans have stopped too, or have the gates at work.
// The router then sends on every keyed client that may resume by itself, though it has not shown that.
// The other clients wait for GiveUpS, as they would with no key.
func (j *Job) stuckHere() bool {
	site := j.Site
	if !site.Reach.AllDown() || !site.Isolated() {
		return false
	}
	unreached := len(site.Reach.Unreached()) > 0
	switch {
	case !unreached && !site.Plan().Stale(j.NowS):
		return false
	case site.AllDownFor(GiveUpS):
		return true
	case j.NeverResumes && !j.ClientRetries:
		return false
	case site.ClosedSince(j.ProgressS): // a gate was seen to end as the answer stalled, so the network works
		return unreached && site.PlanKnowsOfClose()
	}
	return true
}

// HandBack returns an End that sends the client to another router in place of a wait, if it may do better there.
func (j *Job) HandBack() (end wire.End, due bool) {
	if !j.mayDoBetter() {
		return end, false
	}
	return j.Interruption()
}

// Interruption returns the End for a keyed request, if another router may do what this one could not.
func (j *Job) Interruption() (end wire.End, due bool) {
	switch {
	case !j.Keyed():
	case j.Site.Isolated():
		return wire.Interruption(wire.RouterCutOff, wire.CutOffMessage+": repeat the request at another"), true
	case !j.Site.HadGates(): // a router whose gates have all left waits for them, as for a dead pool
		return wire.Interruption(wire.RouterHasNoGates, "this router knows no gate yet: repeat the request at another"), true
	}
	return end, false
}
