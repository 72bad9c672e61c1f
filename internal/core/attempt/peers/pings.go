package peers

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// A link's round trip is the least of its last roundTripPings. A ping that takes stallS longer has waited for a lost packet.
	roundTripPings, stallS = 10, 0.12
	// Stalls fade over stallMemoryS. Past mostStalls the link is suspended: it gets no requests, since their tokens would be late.
	stallMemoryS, mostStalls = 10.0, 1.5
	// An idle link loses few packets, and soon looks sound. So a suspension that comes within longestSuspensionS of the last
	// is suspensionGrowth times as long. It also lasts that many times the longest for which the link has looked sound during it.
	firstSuspensionS, suspensionGrowth, longestSuspensionS = 8.0, 4, 64.0
	// A link that comes back may be losing packets. It takes no new request for trialS, and one stall in that time suspends it.
	trialS = 3.0
	// A link that has answered no ping for quietS beyond its round trip has fallen silent.
	quietS = 2.5 * wire.PeerPingS
)

// pings is what a router's pings have shown of its links to a peer's routers. Its times are on the awake clock.
//
// Invariant: stalls on one link alone suspend only that link. The path, which all of them share, counts a stall only if
// the one before it was on another link.
type pings struct {
	up bool
	// tripsS has the last round trips, of which the latest ended at heardS.
	tripsS []float64
	heardS float64
	links  []*routerLink
	path   stalls
	// lastStalled had the latest stall, or is nil.
	lastStalled *routerLink
	trialUntilS float64
}

// routerLink is the link to one router of a peer, which last answered at heardS.
type routerLink struct {
	address string
	heardS  float64
	stalls
}

// stalls suspends a link or a path whose pings are held up.
type stalls struct {
	// count fades. It is as of the latest stall, which ended at stalledS.
	count, stalledS float64
	// The last suspension was for suspensionS.
	suspensionS, suspendedUntilS float64
}

// LinkUp is PingAnswered for a shell that has only one link to a peer.
func (s *Set) LinkUp(site string, roundTripS float64) { s.PingAnswered(site, "", roundTripS) }

// PingAnswered takes each ping that a peer's router answers, with good credentials and a version that this router speaks.
func (s *Set) PingAnswered(site, address string, roundTripS float64) {
	p := s.Find(site)
	if p == nil {
		return
	}
	if !p.up && len(p.tripsS) > 0 {
		p.trialUntilS = s.site.Senses.AwakeS() + trialS
	}
	p.tripsS = append(slices.Delete(p.tripsS, 0, max(len(p.tripsS)+1-roundTripPings, 0)), roundTripS)
	leastS := slices.Min(p.tripsS)
	p.up, p.heardS, p.link.RoundTripS = true, s.site.Senses.AwakeS(), float32(leastS)
	s.allSilentS = math.Inf(1)
	if slices.ContainsFunc(s.all, func(other *Peer) bool { return other != p && other.up }) {
		s.allSilentS = p.heardS + s.site.SiteS(quietS)
	}
	link := p.hear(address)
	// A router that is short of CPU may have caused the stall itself.
	if roundTripS > leastS+s.site.SiteS(stallS) && !p.steady() && !s.site.Senses.Strained() {
		p.stall(link, p.heardS-roundTripS)
	}
}

// AllSilentS is the time, on the awake clock, after which two or more peers have fallen silent together, and no other is left.
// Each ping that is answered puts it off. It is infinite while only one peer is linked.
func (s *Set) AllSilentS() float64 { return s.allSilentS }

// hear returns the link that has just answered, and forgets those to routers that have long been gone.
func (p *pings) hear(address string) *routerLink {
	p.links = slices.DeleteFunc(p.links, func(l *routerLink) bool { return l.heardS < p.heardS-2*longestSuspensionS })
	at := slices.IndexFunc(p.links, func(l *routerLink) bool { return l.address == address })
	if at < 0 {
		at, p.links = len(p.links), append(p.links, &routerLink{address: address})
	}
	p.links[at].heardS = p.heardS
	return p.links[at]
}

// steady reports whether the last three round trips were alike. They then show a longer path, since pings behind a lost packet each wait a different time.
func (p *pings) steady() bool {
	const pings, alikeS = 3, 0.01
	last := p.tripsS[max(len(p.tripsS)-pings, 0):]
	return slices.Max(last)-slices.Min(last) < alikeS
}

// stall takes a ping that was sent at sentS. One from before a trial shows only the outage itself.
// A stall that several links meet together fails the trial of only the first.
func (p *pings) stall(link *routerLink, sentS float64) {
	first := p.lastStalled == nil || sentS >= p.lastStalled.stalledS
	link.add(sentS, p.heardS, first && p.trialUntilS-trialS < sentS && sentS < p.trialUntilS)
	if link != p.lastStalled {
		p.path.add(sentS, p.heardS, false)
	}
	p.lastStalled = link
}

// add takes a ping that was held up until nowS. Pings that were under way together have met the same stall.
func (s *stalls) add(sentS, nowS float64, failsTrial bool) {
	if sentS < s.stalledS {
		return
	}
	soundS := nowS - s.stalledS
	s.count, s.stalledS = s.count*numeric.Fade(soundS, stallMemoryS)+1, nowS
	switch {
	case nowS < s.suspendedUntilS: // the suspension starts again
		s.suspensionS = numeric.Clamp(suspensionGrowth*soundS, s.suspensionS, longestSuspensionS)
	case s.count < mostStalls && !failsTrial:
		return
	case s.suspensionS > 0 && nowS < s.suspendedUntilS+longestSuspensionS:
		s.suspensionS = min(suspensionGrowth*s.suspensionS, longestSuspensionS)
	default:
		s.suspensionS = firstSuspensionS
	}
	s.suspendedUntilS = nowS + s.suspensionS
}

// LinkDown says that the link to a peer has broken, or has been silent for wire.LeastPeerSilenceS. No request is forwarded on it until LinkUp.
func (s *Set) LinkDown(site string) {
	if p := s.Find(site); p != nil {
		p.up = false
	}
}

// Suspended reports whether the link to one router of a peer should get no new requests.
func (s *Set) Suspended(site, address string) bool {
	p, nowS := s.Find(site), s.site.Senses.AwakeS()
	return p != nil && slices.ContainsFunc(p.links, func(l *routerLink) bool { return l.address == address && nowS < l.suspendedUntilS })
}

// Up reports whether a ping has been answered since the link last broke or fell silent.
func (p *Peer) Up() bool { return p.up }

// sound reports whether any link to the peer may be used. One that is on trial may be used only by an accepted request.
func (p *Peer) sound(accepted bool) bool {
	site := p.set.site
	nowS, sinceS := site.Senses.AwakeS(), p.heardS-site.SiteS(wire.LeastPeerSilenceS)
	return p.up && nowS >= p.path.suspendedUntilS && (accepted || nowS >= p.trialUntilS) &&
		slices.ContainsFunc(p.links, func(l *routerLink) bool { return l.heardS > sinceS && nowS >= l.suspendedUntilS })
}

// missesPings reports whether a link has just fallen silent. Links fail together, and an answer that leaves
// the first to be given up has no time to try another that is as dead.
func (p *Peer) missesPings() bool {
	site := p.set.site
	return site.Senses.AwakeS()-p.heardS > p.RoundTripS()+site.SiteS(quietS)
}

// justLost reports whether the peer has failed so lately that its clients may still be arriving.
func (p *Peer) justLost() bool {
	return len(p.tripsS) > 0 && (!p.up || p.missesPings()) && p.set.site.Senses.AwakeS()-p.heardS < fleet.RecoveryGapS
}

// JustLostAny reports whether that holds for any peer.
func (s *Set) JustLostAny() bool { return slices.ContainsFunc(s.all, (*Peer).justLost) }

// JustLostAll reports whether that holds for a peer, and no site of another area is left to take its answers.
func (s *Set) JustLostAll(nowS float64) bool {
	return s.JustLostAny() && !slices.ContainsFunc(s.all, func(p *Peer) bool { return !fleet.InArea.Permits(s.here, p.Location) && p.Usable(nowS, true) })
}

// JustLostNeighbour is the same for the peers of this area. Clients go to the nearest site, so all of that peer's answers are about to come here.
func (s *Set) JustLostNeighbour() bool {
	return slices.ContainsFunc(s.all, func(p *Peer) bool { return fleet.InArea.Permits(s.here, p.Location) && p.justLost() })
}
