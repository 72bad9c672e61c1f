package virtual

import (
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// peerLink is one site's end of the links between its routers and another site's. They all take one path, so they are modelled as one.
// cutoff.go adds what happens when a single router is cut off.
// Only its own site's goroutine may touch it, but for the fields down to to, which never change.
type peerLink struct {
	site *member
	to   int

	// sent and got number the messages. A gap shows that a partition has outlasted the connections.
	sent, got uint64
	heardS    float64
	// lagS is the one-way time of the last ping to arrive.
	lagS float64
	// census goes with the next ping.
	census []wire.Census
	// By severedUntilS every stream that was severed has been given up.
	severedUntilS float64
	// away has the calls whose requests the other site has, and guests its own that are here, by the sender's number for the stream.
	away   map[uint64]*call
	guests map[uint64]*request
	// orphans has the runs that a Join may ask for.
	orphans map[wire.RunID]*reservation
	streams uint64
}

// locations gives a site's own, and its peers'. Every site of a fleet trusts all the others.
func locations(s *scenario.Scenario) (here fleet.Location, peers []fleet.Location) {
	for at, site := range s.Locations {
		if location := (fleet.Location{Site: site.Name, Area: site.Area}); at == s.Location {
			here = location
		} else {
			peers = append(peers, location)
		}
	}
	return here, peers
}

func (m *member) startPeering() {
	for to := range m.members {
		l := &peerLink{site: m, to: to, heardS: math.Inf(-1), away: map[uint64]*call{}, guests: map[uint64]*request{}}
		m.peerLinks = append(m.peerLinks, l)
		if to != m.index {
			m.every(0.03, wire.PeerPingS, l.tick)
			m.every(0.07, wire.CensusS, l.takeCensus)
			l.scheduleFlushes()
		}
	}
	m.every(0.11+lease.RenewS*float64(m.index)/float64(len(m.members)), lease.RenewS, m.renewLeases)
}

func (m *member) linkTo(site string) *peerLink {
	return m.peerLinks[slices.IndexFunc(m.plan.Sites, func(other scenario.Site) bool { return other.Name == site })]
}

func (l *peerLink) name() string { return l.site.plan.Sites[l.to].Name }

// send has deliver called with the other end of the link, and the time that the message took.
func (l *peerLink) send(deliver func(there *peerLink, lagS float64)) {
	m := l.site
	l.sent++
	if !slices.ContainsFunc(m.routers, (*router).reachesPeers) {
		return
	}
	number, sentS := l.sent, m.nowS
	m.port.Send(sentS, l.to, func() {
		there := m.members[l.to].peerLinks[m.index]
		if number != there.got+1 {
			there.dropGuests()
			there.failAway(func(*call) bool { return true }, fleet.CauseLinkBroken)
		}
		there.got, there.heardS = number, there.site.nowS
		deliver(there, there.heardS-sentS)
	})
}

// tick pings the other site, and acts on its silence.
func (l *peerLink) tick() {
	m := l.site
	silentS := m.nowS - l.heardS
	hears := silentS < wire.LeastPeerSilenceS
	if !hears {
		l.tellRouters(false, 0)
	}
	if silentS > wire.UrgentPeerSilenceS {
		l.failAway(func(c *call) bool { return c.outwaited(silentS) }, fleet.CauseLinkSilent)
	}
	if m.nowS < l.severedUntilS {
		l.failAway(func(c *call) bool { return c.away.severedS > 0 && c.outwaited(m.nowS-c.away.severedS) }, fleet.CauseLinkSilent)
	}
	if silentS > wire.MostPeerSilenceS {
		l.dropGuests()
	}
	if slices.ContainsFunc(m.siteLinkFaults, func(f scenario.LinkFault) bool { return f.InForce(m.nowS) && f.Joins(m.index, l.to) }) {
		l.flush()
	}
	backS, census := l.lagS, l.census
	l.census = nil
	l.send(func(there *peerLink, lagS float64) {
		there.lagS = lagS
		there.tellRouters(hears, backS+lagS, census...)
	})
}

// takeCensus is for the next ping, and of as many routers as a real one is linked to.
func (l *peerLink) takeCensus() {
	var told []wire.Census
	for _, r := range l.site.routers {
		if r.reachesPeers() && len(told) < wire.LinksPerPeer {
			told = append(told, r.core.Peers.Census(l.name()))
		}
	}
	l.census = told
}

// tellRouters gives them the outcome of a ping.
func (l *peerLink) tellRouters(answered bool, roundTripS float64, census ...wire.Census) {
	for _, r := range l.site.routers {
		if !answered || r.givenUp(l.site.nowS) {
			r.core.Peers.LinkDown(l.name())
		} else if !r.silent() {
			r.core.Peers.LinkUp(l.name(), roundTripS)
			for _, told := range census {
				r.core.Peers.HeardCensus(l.name(), told)
			}
		}
	}
}

// inOrder lists the streams that are open now, so that a run does not depend on the order of a map.
func inOrder[T any](streams map[uint64]T) []uint64 { return slices.Sorted(maps.Keys(streams)) }

// renewLeases carries asks and grants between the sites' controllers.
func (m *member) renewLeases() {
	here := m.plan.Sites[m.index].Name
	for _, asker := range m.control.members {
		if !asker.reachesPeers() {
			continue
		}
		process := asker.loop
		for _, ask := range process.Asks(m.nowS) {
			there := m.members[m.linkTo(ask.To).to]
			m.port.Send(m.nowS, there.index, func() {
				grant, answered := there.answer(here, &ask)
				if !answered {
					return
				}
				there.port.Send(there.nowS, m.index, func() {
					if asker.reachesPeers() && asker.loop == process {
						process.Granted(m.nowS, ask.To, &grant)
					}
				})
			})
		}
	}
}

func (m *member) answer(from string, ask *lease.Ask) (lease.Grant, bool) {
	if leader := m.control.leader; leader != nil && leader.reachesPeers() {
		return leader.loop.Asked(m.nowS, from, ask)
	}
	return lease.Grant{}, false
}

func recordedPeers(peers []planner.PeerStatus) (recorded []record.Peer) {
	for _, peer := range peers {
		granted := map[fleet.Pool]record.Grant{}
		for pool, grant := range peer.Granted {
			granted[pool] = record.Grant(grant)
		}
		recorded = append(recorded, record.Peer{Site: peer.Site, Granted: granted})
	}
	return recorded
}
