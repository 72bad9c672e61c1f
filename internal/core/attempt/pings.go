package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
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
	quietS = 2.5 * PeerPingS
)

// pings is what a router's pings have shown of its link to a peer. Its times are on the awake clock.
type pings struct {
	up bool
	// tripsS has the last round trips, of which the latest ended at heardS.
	tripsS []float64
	heardS float64
	// stalls is a fading count, as of the latest at stalledS.
	stalls, stalledS float64
	// The last suspension was for suspensionS.
	suspensionS, suspendedUntilS float64
	trialUntilS                  float64
}

// LinkUp takes each ping that a peer answers, with good credentials and a version that this router speaks.
func (rt *Router) LinkUp(site string, roundTripS float64) {
	p := rt.peer(site)
	if p == nil {
		return
	}
	if !p.up && len(p.tripsS) > 0 {
		p.trialUntilS = rt.Senses.AwakeS() + trialS
	}
	p.tripsS = append(slices.Delete(p.tripsS, 0, max(len(p.tripsS)+1-roundTripPings, 0)), roundTripS)
	leastS := slices.Min(p.tripsS)
	p.up, p.heardS, p.link.RoundTripS = true, rt.Senses.AwakeS(), float32(leastS)
	// Pings that were under way together have met the same stall. A router that is short of CPU may have caused it.
	if roundTripS > leastS+stallS*max(rt.ClockScale, 1) && p.heardS-roundTripS >= p.stalledS && !p.steady() && !rt.Senses.Strained() {
		p.stall(p.heardS - roundTripS)
	}
}

// steady reports whether the last three round trips were alike. They then show a longer path, since pings behind a lost packet each wait a different time.
func (p *pings) steady() bool {
	const pings, alikeS = 3, 0.01
	last := p.tripsS[max(len(p.tripsS)-pings, 0):]
	return slices.Max(last)-slices.Min(last) < alikeS
}

// stall takes a ping that was sent at sentS. One from before a trial shows only the outage itself.
func (p *pings) stall(sentS float64) {
	nowS, soundS := p.heardS, p.heardS-p.stalledS
	p.stalls, p.stalledS = p.stalls*numeric.Fade(soundS, stallMemoryS)+1, nowS
	switch {
	case nowS < p.suspendedUntilS: // the suspension starts again
		p.suspensionS = numeric.Clamp(suspensionGrowth*soundS, p.suspensionS, longestSuspensionS)
	case p.stalls < mostStalls && !(p.trialUntilS-trialS < sentS && sentS < p.trialUntilS):
		return
	case p.suspensionS > 0 && nowS < p.suspendedUntilS+longestSuspensionS:
		p.suspensionS = min(suspensionGrowth*p.suspensionS, longestSuspensionS)
	default:
		p.suspensionS = firstSuspensionS
	}
	p.suspendedUntilS = nowS + p.suspensionS
}

// LinkDown says that the link to a peer has broken, or has been silent for LeastPeerSilenceS. No request is forwarded on it until LinkUp.
func (rt *Router) LinkDown(site string) {
	if p := rt.peer(site); p != nil {
		p.up = false
	}
}

// sound reports whether a link may be used. An accepted request, which has no room elsewhere, may use one that is on trial.
func (rt *Router) sound(p *peer, accepted bool) bool {
	nowS := rt.Senses.AwakeS()
	return p.up && nowS >= p.suspendedUntilS && (accepted || nowS >= p.trialUntilS)
}

// missesPings reports whether a link has just fallen silent. Links fail together, and an answer that leaves
// the first to be given up has no time to try another that is as dead.
func (rt *Router) missesPings(p *peer) bool {
	return rt.Senses.AwakeS()-p.heardS > float64(p.link.RoundTripS)+quietS*max(rt.ClockScale, 1)
}

// justLost reports whether a peer has failed so lately that its clients may still be arriving.
func (rt *Router) justLost(p *peer) bool {
	return len(p.tripsS) > 0 && (!p.up || rt.missesPings(p)) && rt.Senses.AwakeS()-p.heardS < fleet.RecoveryGapS
}

// justLostNeighbour is the same for any peer of this area. Clients go to the nearest site, so all of its answers are about to come here.
func (rt *Router) justLostNeighbour() bool {
	return slices.ContainsFunc(rt.peers, func(p *peer) bool { return fleet.InArea.Permits(rt.here, p.Location) && rt.justLost(p) })
}
