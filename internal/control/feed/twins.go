package feed

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// vacantS is how long the process that holds a name must be silent before another takes it, as after a restart.
	vacantS = 0.6
	// twinS is how long two processes must both report before they are called twins, and how long that is remembered.
	twinS = 2.0
)

// process is one run of a gate or router. A router has no address.
type process struct {
	boot             uint64
	address          string
	sinceS, heardAtS float64
	about            report.About
	aboutAtS         float64
	// heldS is how long it has reported while it held its name. A pause, which may be the leader's own, counts as one period.
	heldS float64
	// follows is the last holder of its name, if that one had resigned.
	follows *testator
	// succeeded is set if another process was heard at its address after it had resigned. That one may have voted since.
	succeeded bool
}

func (p *process) hear(nowS float64, cover *envelope) {
	p.heardAtS = nowS
	if cover.About != nil {
		p.about, p.aboutAtS = *cover.About, nowS
	}
}

func (p *process) leaving() bool { return p.about.Enrolled && p.about.Stopping }

// testator is a gate that has stopped.
type testator struct {
	address string
	will    plan.Will
}

func (p *process) will() plan.Will {
	return plan.Will{Unpassed: p.about.Unpassed, Heirs: p.about.Heirs, Began: p.about.Began}
}

// resigned reports whether a gate has said that it is stopping, and votes no more.
func (p *process) resigned() bool {
	return p.about.Stopping && p.about.Unpassed != plan.AnyUnpassed && !p.succeeded
}

// outranks reports whether a process takes a name from its live holder. A certificate file goes before a token, which
// may have taken the name before that gate first started. Then the one at the roster's address has first claim,
// so that an election does not change which it is.
func (p *process) outranks(holder *process, listed string) bool {
	if p.about.Config != "" && holder.about.Config != "" && p.about.Enrolled != holder.about.Enrolled {
		return holder.about.Enrolled
	}
	return p.address == listed && holder.address != listed
}

type nodeName struct {
	name        string
	router, hub bool
}

func (n nodeName) gate() bool { return !n.router && !n.hub }

// names decides which process speaks for each name. Two with one certificate would otherwise take turns in the roster.
type names struct {
	mu          sync.Mutex
	holders     map[nodeName]*process
	rivals      map[nodeName]*process
	claims      map[string]claim
	retirements map[string]retirement
}

func newNames() *names {
	return &names{holders: map[nodeName]*process{}, rivals: map[nodeName]*process{}, claims: map[string]claim{}}
}

// hear reports whether a report comes from the process that holds its name.
func (n *names) hear(nowS float64, cover *envelope, roster *packedRoster) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	name := nodeName{cover.Name, cover.Router, cover.Hub}
	holder := n.holders[name]
	if holder != nil && holder.boot == cover.Boot {
		holder.heldS += min(nowS-holder.heardAtS, plan.PeriodS)
		holder.hear(nowS, cover)
		return true
	}
	heard := n.rivals[name]
	if heard == nil || heard.boot != cover.Boot || nowS-heard.heardAtS > twinS {
		heard = &process{boot: cover.Boot, address: cover.Address, sinceS: nowS}
	}
	heard.hear(nowS, cover)
	if holder != nil && nowS-holder.heardAtS <= vacantS && !heard.outranks(holder, roster.address(cover.Name)) {
		n.rivals[name] = heard
		holder.succeeded = holder.succeeded || holder.resigned() && heard.address == holder.address
		return false
	}
	if holder != nil && holder.resigned() {
		heard.follows = &testator{holder.address, holder.will()}
	}
	n.holders[name] = heard
	delete(n.rivals, name)
	return true
}

// holds reports whether a process may declare a gate. To move the gate from its listed address, it must have held the name
// for a while: a leader that is new, or has stalled, may just not have heard the one at that address yet.
func (n *names) holds(gate *declared, listed string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	holder := n.holders[nodeName{name: gate.Name}]
	_, retired := n.retirements[gate.Name]
	if holder == nil || holder.boot != gate.Boot || holder.leaving() || retired {
		return false
	}
	return listed == "" || listed == gate.Address || holder.heldS >= vacantS
}

func (n *names) forget(beforeS float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, processes := range [...]map[nodeName]*process{n.holders, n.rivals} {
		maps.DeleteFunc(processes, func(_ nodeName, p *process) bool { return p.heardAtS < beforeS })
	}
	maps.DeleteFunc(n.claims, func(_ string, c claim) bool { return c.atS < beforeS })
}

// heardSince counts the gates that have reported since a time.
func (n *names) heardSince(sinceS float64) (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, holder := range n.holders {
		if name.gate() && holder.heardAtS >= sinceS {
			count++
		}
	}
	return count
}

// hearsSite reports whether most of a roster's gates, or else enough routers, have reported since a time.
func (n *names) hearsSite(sinceS float64, roster *packedRoster) bool {
	gatesHeard := n.heardSince(sinceS)
	if roster != nil && 2*gatesHeard > len(roster.Members) {
		return true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	heard, silent := 0, 0
	for name, holder := range n.holders {
		switch {
		case !name.router:
		case holder.heardAtS >= sinceS:
			heard++
		default:
			silent++
		}
	}
	if roster == nil || 2*gatesHeard == len(roster.Members) {
		return heard > silent
	}
	// Routers beyond a split that reach most gates go on sealing keys. A leader knows of them if it has led the whole site, or from the roster.
	if n.hearsRouters(sinceS, roster.Roster) {
		return true
	}
	known := 0
	for name := range n.holders {
		if name.gate() {
			known++
		}
	}
	return heard > 0 && silent == 0 && 2*known > len(roster.Members)
}

// hearsRouters reports whether a roster lists some routers, and all have reported since a time. The caller holds mu.
func (n *names) hearsRouters(sinceS float64, roster *plan.Roster) bool {
	return len(roster.Routers) > 0 && !slices.ContainsFunc(roster.Routers, func(router plan.Router) bool {
		p, heardAtS := hearsay{names: n}.processOf(router)
		return p == nil || heardAtS < sinceS
	})
}

func (n *names) known(gate string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.holders[nodeName{name: gate}] != nil
}

// Twins describes each name that two live processes are using.
func (l *Lead) Twins() (found []string) {
	n, nowS := l.names, l.hub.Clock.NowS()
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, rival := range n.rivals {
		holder := n.holders[name]
		switch {
		case holder == nil || name.hub || nowS-rival.heardAtS > twinS || min(holder.heardAtS, rival.heardAtS)-rival.sinceS < twinS:
		case name.router:
			found = append(found, fmt.Sprintf("two live routers have the name %s", name.name))
		default:
			found = append(found, fmt.Sprintf("two live gates have the name %s: the one at %s is used, and the one at %s gets no work",
				name.name, holder.address, rival.address))
		}
	}
	slices.Sort(found)
	return found
}
