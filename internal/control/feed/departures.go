package feed

import (
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// stoppedS of silence frees a name for enrolment, and lets a retired gate go without its word that it has drained.
	stoppedS = 3.0
	// claimS is how long a name is kept for a gate that has just enrolled.
	claimS = 5.0
	// barredS is how long a retirement takes to reach a gate.
	barredS = 1.0
	// supplantedS of silence lets newcomers take the place of most gates.
	supplantedS = 10.0
	// cutPatience multiplies ForgetS, and the unused slots that are borne, during a cut. A silent gate may
	// still be drawing power, and a node that is cut off cannot read a renumbered plan; but a cut can last a year.
	cutPatience = 16
)

type claim struct {
	key string
	atS float64
}

// retirement has the ledger's time of one, and when the leader learned of it.
type retirement struct {
	atMS   int64
	knownS float64
}

// Retire names the gates that must leave the roster once they have no work, and stay out.
func (l *Lead) Retire(gates []plan.Retirement) {
	n, nowS := l.names, l.hub.Clock.NowS()
	if slices.Equal(gates, l.retired) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.retirements
	l.retired, n.retirements = gates, make(map[string]retirement, len(gates))
	for _, gate := range gates {
		order, known := before[gate.Name]
		if !known || order.atMS != gate.AtMS {
			order = retirement{gate.AtMS, nowS}
		}
		n.retirements[gate.Name] = order
	}
}

// departed reports whether a gate is retired or stopping for good, and has no work left.
func (n *names) departed(nowS, ledSinceS float64, gate string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	holder := n.holders[nodeName{name: gate}]
	order, retired := n.retirements[gate]
	switch {
	case holder == nil:
		return retired && nowS-ledSinceS > stoppedS
	case !retired && !holder.leaving():
		return false
	}
	return nowS-holder.heardAtS > stoppedS || holder.about.Answers == 0 && (holder.leaving() || holder.aboutAtS > order.knownS+barredS)
}

// supplanted returns the silent enrolled gates of a site that has been deployed anew, and so must not wait ForgetS for them:
// they were half of its gates or more, half as many have joined since, and no router can be going on with them.
func (n *names) supplanted(nowS, ledSinceS float64, roster *plan.Roster) map[string]bool {
	joined := map[string]uint64{}
	for _, change := range roster.Changes {
		if change.Joined {
			joined[change.Name] = change.Revision
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(joined) == 0 || nowS < ledSinceS+supplantedS || !n.hearsRouters(nowS-stoppedS, roster) {
		return nil
	}
	silent, lastHeardS, lastJoined := map[string]bool{}, math.Inf(-1), uint64(0)
	for i := range roster.Members {
		name := roster.Members[i].Name
		if p := n.holders[nodeName{name: name}]; roster.Members[i].EnrolledBy != "" && (p == nil || nowS > p.heardAtS+supplantedS) {
			if silent[name], lastJoined = true, max(lastJoined, joined[name]); p != nil {
				lastHeardS = max(lastHeardS, p.heardAtS)
			}
		}
	}
	newcomers := 0
	for name, revision := range joined {
		if p := n.holders[nodeName{name: name}]; p != nil && nowS < p.heardAtS+stoppedS && p.sinceS > lastHeardS && revision > lastJoined {
			newcomers++
		}
	}
	// While routers may have forgotten seals, a drop refuses more keys than a silent half does.
	if others := len(roster.Members) - newcomers - len(silent); 2*newcomers < len(silent) || len(silent) < others || len(silent) == others && roster.Forgot != 0 {
		return nil
	}
	return silent
}

// retired reports whether an operator has retired a name.
func (n *names) retired(gate string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, retired := n.retirements[gate]
	return retired
}

// filed reports whether a member is known to have a certificate file. One of 0.4.0 says that only in its reports.
// If no leader has had one, its name is free: a site that was stopped for the upgrade must be able to enrol again.
func (n *names) filed(gate *plan.Gate, roster *plan.Roster) bool {
	if gate.DeclaresEnrolment() {
		return gate.EnrolledBy == ""
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if holder := n.holders[nodeName{name: gate.Name}]; holder != nil && holder.about.Config != "" {
		return !holder.about.Enrolled
	}
	return slices.Contains(roster.Filed, gate.Name)
}

// lost returns the latest of the rosters that routers have had and that the leader's does not follow, or nil.
func (n *names) lost(roster *plan.Roster) (latest *plan.Lost) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, holder := range n.holders {
		if lost := holder.about.Lost; name.router && lost != nil && roster.Misses(lost.Edition()) && (latest == nil || lost.Revision > latest.Revision) {
			latest = lost
		}
	}
	return latest
}

// will is the last word of a gate that is stopping for good.
func (n *names) will(gate string) (will plan.Will, given bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, retired := n.retirements[gate]
	if holder := n.holders[nodeName{name: gate}]; holder != nil && (holder.leaving() || retired && holder.resigned()) {
		return holder.will(), true
	}
	return will, false
}

// Claim keeps a name for a gate that enrols, or says why another node may have it.
func (l *Lead) Claim(gate pki.Application) error {
	name, key := gate.Name, gate.Key
	n, nowS := l.names, l.hub.Clock.NowS()
	roster := l.members.next.Load()
	kept := roster != nil && slices.Contains(roster.Absent, name)
	if member := roster.member(name); member != nil {
		kept = n.filed(&member.Gate, roster.Roster) || member.EnrolledBy != "" && member.EnrolledBy != gate.Token
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if nowS-l.sinceS < stoppedS {
		return fmt.Errorf("the leader is new, and cannot tell yet whether the name %s is in use", name)
	}
	for _, router := range [...]bool{false, true} {
		holder := n.holders[nodeName{name: name, router: router}]
		if holder != nil && nowS-holder.heardAtS < stoppedS {
			return fmt.Errorf("a live node has the name %s", name)
		}
	}
	if kept {
		return fmt.Errorf("the name %s belongs to a silent gate that did not enrol with this token; "+
			"to free it, run `ebbgate retire %[1]s` and then `ebbgate uncordon %[1]s`", name)
	}
	if earlier, claimed := n.claims[name]; claimed && earlier.key != string(key) && nowS-earlier.atS < claimS {
		return fmt.Errorf("another gate has just enrolled as %s", name)
	}
	n.claims[name] = claim{string(key), nowS}
	return nil
}

// Keepers returns those of some gates that may have the only copy of a finished answer.
// A new leader counts one that has lately left the roster, until it has had time to hear it.
func (l *Lead) Keepers(gates []string) (keepers []string) {
	n, nowS := l.names, l.hub.Clock.NowS()
	left := map[string]bool{}
	if roster := l.members.next.Load(); roster != nil && nowS-l.sinceS <= stoppedS {
		for _, change := range roster.Changes {
			left[change.Name] = !change.Joined
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, gate := range gates {
		keeps := left[gate]
		if holder := n.holders[nodeName{name: gate}]; holder != nil && holder.about.Config != "" {
			keeps = holder.about.Keeps && nowS-holder.heardAtS <= stoppedS
		}
		if keeps {
			keepers = append(keepers, gate)
		}
	}
	return keepers
}

// Nodes lists the processes that have said what they are, but for gates that the roster lacks.
func (l *Lead) Nodes() (nodes []report.Node) {
	n := l.names
	nowS := l.hub.Clock.NowS()
	roster := l.hub.View().roster
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, holder := range n.holders {
		if holder.about.Config != "" && (!name.gate() || roster.address(name.name) != "") {
			nodes = append(nodes, report.Node{
				About: holder.about, Name: name.name, Gate: name.gate(), Router: name.router, SilentS: nowS - holder.heardAtS,
			})
		}
	}
	return nodes
}

// SilentRelays returns those of some relays that have not been heard lately. A new leader gives them time.
func (l *Lead) SilentRelays(relays []string) (silent []string) {
	n, nowS := l.names, l.hub.Clock.NowS()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, relay := range relays {
		heardAtS := l.sinceS
		if holder := n.holders[nodeName{name: relay, hub: true}]; holder != nil {
			heardAtS = holder.heardAtS
		}
		if nowS-heardAtS > stoppedS {
			silent = append(silent, relay)
		}
	}
	return silent
}
