// Package peers is what one router knows of other sites: whether its links to them are sound, how much of each lease it has
// used, and whose answers each had when it was lost. All of the router's requests share it.
package peers

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// shunS is how long a router passes over a peer that has given no verdict, or has declined for a reason that holds for other requests too.
const shunS = 1.0

// Set has a router's peers. It is empty at a site alone.
type Set struct {
	site *local.Site
	here fleet.Location
	all  []*Peer
	// arrivals and unserved are for the next report.
	arrivals, unserved []report.Arrivals
	// resumable counts the answers that their clients could take to another site.
	resumable map[censusKey]int
	// allSilentS is AllSilentS's.
	allSilentS float64
}

// Peer is a router's view of one other site. It stays the same value for as long as the site is trusted.
type Peer struct {
	fleet.Location
	set  *Set
	hash uint64
	// link has the verdicts since the last report. It is of use only while the link is sound.
	link          report.Link
	shunnedUntilS float64
	leases        []*Lease
	// soundAtS is when a report last had the link, on the awake clock.
	soundAtS float64
	pings
	censuses
}

// New returns a set with no peers.
func New(site *local.Site) *Set {
	return &Set{site: site, resumable: map[censusKey]int{}, allSilentS: math.Inf(1)}
}

// Trust gives the router's own site, and the others that it trusts. A link is down until one of its pings is answered.
func (s *Set) Trust(here fleet.Location, others []fleet.Location) {
	all := make([]*Peer, len(others))
	for at, other := range others {
		if all[at] = s.Find(other.Site); all[at] == nil {
			all[at] = &Peer{set: s, hash: wire.Hash([]byte(other.Site)), link: report.Link{Site: other.Site}}
			all[at].believed = map[string]int{}
		}
		all[at].Location = other
	}
	s.here, s.all = here, all
}

// Here is the router's own site.
func (s *Set) Here() fleet.Location { return s.here }

// All is in the order of the config. The caller must not change it.
func (s *Set) All() []*Peer { return s.all }

// Find returns nil for a site that is not trusted.
func (s *Set) Find(site string) *Peer {
	for _, p := range s.all {
		if p.Site == site {
			return p
		}
	}
	return nil
}

// MayRun reports whether a request's prompt may be sent to the peer now. The peer may be nil.
func (p *Peer) MayRun(j *job.Job) bool {
	residency := j.Residency()
	return p != nil && residency.Permits(p.set.here, p.Location)
}

// Usable reports whether the peer may be asked for a new run. An accepted request, which has no room elsewhere, may use a link that is on trial.
func (p *Peer) Usable(nowS float64, accepted bool) bool {
	return p.sound(accepted) && !p.missesPings() && nowS >= p.shunnedUntilS
}

// Hash stands for the peer's name in rendezvous hashing.
func (p *Peer) Hash() uint64 { return p.hash }

// RoundTripS is the least of the last few.
func (p *Peer) RoundTripS() float64 { return float64(p.link.RoundTripS) }

// Took counts a forward that the peer has admitted.
func (p *Peer) Took() { p.link.Taken++ }

// Declined counts one that it has refused, or not answered.
func (p *Peer) Declined() { p.link.Declined++ }

// Shun keeps all requests from the peer for a moment.
func (p *Peer) Shun(nowS float64) { p.shunnedUntilS = nowS + shunS }
