package feed

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// hearsay is what nodes have told a leader of the rosters that they know. It implements attempt.Hearsay.
type hearsay struct {
	*names
	roster          *plan.Roster
	nowS, ledSinceS float64
}

// fence brings a roster's routers up to date, and fences what it can of its changes.
func (l *Lead) fence(roster plan.Roster) plan.Roster {
	h := hearsay{names: l.names, roster: &roster, nowS: l.hub.Clock.NowS(), ledSinceS: l.sinceS}
	if byGates, byRouter := h.ahead(h.nowS, &roster); byGates != nil || byRouter { // more revisions would hide that it has lost some
		return roster
	}
	next := l.unsealed.apply(h, roster.WithRouters(h.liveRouters(), h.longSilent).WithOutlived(h.outlivedMS))
	return attempt.Fence(l.forgetting.Apply(h.nowS, next, h.hearsTwin()), h)
}

// outlivedMS is the time at which a router's name was retired, if it has been heard since, or 0.
func (h hearsay) outlivedMS(router plan.Router) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	p, heardAtS := h.processOf(router)
	if order := h.retirements[router.Name]; p != nil && heardAtS >= order.knownS {
		return order.atMS
	}
	return 0
}

// hearsTwin reports whether a live router shares the name of another, which it does not know to have ended.
func (h hearsay) hearsTwin() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, p := range h.rivals {
		holder := h.holders[name]
		if name.router && h.nowS-p.heardAtS < stoppedS && (holder == nil || !slices.Contains(p.about.Ended, holder.boot)) {
			return true
		}
	}
	return false
}

// revisionAt is 0 for a roster that the leader's own does not follow.
func (h hearsay) revisionAt(p *process) uint64 {
	if known := p.about.Roster; known.Lineage == h.roster.Lineage() && !h.roster.Misses(known) {
		return known.Revision
	}
	return 0
}

func (h hearsay) GateHas(name, address string) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range [...]*process{h.holders[nodeName{name: name}], h.rivals[nodeName{name: name}]} {
		switch {
		case p == nil || p.address != address:
		case p.leaving() && p.resigned():
			return attempt.Stopped
		default:
			return h.revisionAt(p)
		}
	}
	return 0
}

// GateWill is its successor's word, for a gate whose diary that one has.
func (h hearsay) GateWill(name, address string) *plan.Will {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch p := h.holders[nodeName{name: name}]; {
	case p == nil || p.address == address:
	case p.about.Vacated == address:
		return &plan.Will{Began: p.about.Began}
	case p.follows != nil && p.follows.address == address:
		return &p.follows.will
	}
	return nil
}

func (h hearsay) GateMemory(name, address string) (memory plan.Memory, whole bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch p := h.holders[nodeName{name: name}]; {
	case p == nil || p.address != address:
		return "", false
	case p.about.Whole != "":
		return p.about.Whole, true
	default:
		return p.about.Began, false
	}
}

// RouterHas takes a later run's word that one has ended, and an operator's for one that has been silent since it was retired.
func (h hearsay) RouterHas(router plan.Router) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	p, _ := h.processOf(router)
	successor := h.holders[nodeName{name: router.Name, router: true}]
	switch {
	case successor != nil && slices.Contains(successor.about.Ended, router.Boot),
		router.Dismissed != 0 && h.retirements[router.Name].atMS > router.OutlivedMS:
		return attempt.Stopped
	case p == nil:
		return 0
	}
	return h.revisionAt(p)
}

func (h hearsay) RouterReminded(router plan.Router) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p, _ := h.processOf(router); p != nil {
		return min(p.about.Reminded, h.revisionAt(p))
	}
	return 0
}

func (h hearsay) RouterHeir(router plan.Router) (heir plan.Router, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.holders[nodeName{name: router.Name, router: true}]; p != nil && slices.Contains(p.about.Inherited, router.Boot) {
		return plan.Router{Name: router.Name, Boot: p.boot}, true
	}
	return heir, false
}

// processOf returns nil and the start of the lead for a router that has not been heard. The caller holds mu.
func (h hearsay) processOf(router plan.Router) (p *process, heardAtS float64) {
	name := nodeName{name: router.Name, router: true}
	for _, p := range [...]*process{h.holders[name], h.rivals[name]} {
		if p != nil && p.boot == router.Boot {
			return p, p.heardAtS
		}
	}
	return nil, h.ledSinceS
}

// longSilent also holds for a router whose name another has taken.
func (h hearsay) longSilent(router plan.Router) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, heardAtS := h.processOf(router)
	return h.nowS-heardAtS > plan.TrustS
}

// liveRouters leaves out twins, which would take turns.
func (h hearsay) liveRouters() (live []plan.Router) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, p := range h.holders {
		if name.router && p.about.Roster.Lineage != 0 && h.nowS-p.heardAtS < stoppedS {
			live = append(live, plan.Router{Name: name.name, Boot: p.boot})
		}
	}
	slices.SortFunc(live, func(a, b plan.Router) int { return cmp.Compare(a.Name, b.Name) })
	return live
}

// GateAt implements plan.Heard.
func (n *names) GateAt(name string) (address string, heard bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.holders[nodeName{name: name}]; p != nil {
		return p.address, true
	}
	return "", false
}

// HeardRouter implements plan.Heard.
func (n *names) HeardRouter(router plan.Router) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	p, _ := hearsay{names: n}.processOf(router)
	return p != nil
}

// ahead returns the latest roster of which a gate knows, if that is later than the leader's, and whether a live router knows of one.
func (n *names) ahead(nowS float64, roster *plan.Roster) (byGates *plan.Lost, byRouter bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, p := range n.holders {
		known := p.about.Roster
		if lost := p.about.Lost; lost != nil {
			known = lost.Edition()
		}
		switch {
		case !roster.Misses(known):
		case name.router:
			byRouter = byRouter || nowS-p.heardAtS < stoppedS
		case byGates == nil || known.Revision > byGates.Revision:
			byGates = &plan.Lost{Lineage: known.Lineage, Revision: known.Revision, Author: known.Author, Gates: known.Gates}
		}
	}
	if byGates != nil { // only gates of the lost roster can fence it
		byGates.Gone = slices.DeleteFunc(roster.JoinedApartFrom(byGates.Edition()), func(name string) bool {
			p := n.holders[nodeName{name: name}]
			return p == nil || roster.Misses(p.about.Roster)
		})
	}
	return byGates, byRouter
}
