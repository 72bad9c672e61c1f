package attempt

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// A client that resumes at another site has only its word that its answer was accepted. So sites tell each other beforehand whose
// answers they have. When one falls silent, each API key may bring about as many as it had there, and those go before new requests.

const (
	// keptCensuses are those of the last few seconds, from all of a peer's links.
	keptCensuses = 16
	// maxCensusKeys are the busiest. The resumed answers of any others are placed as new work.
	maxCensusKeys = 256
	// A router believes censusFactor times what one of the peer's had, since that site may have had more routers than this one.
	censusFactor = 2
)

// censuses is what a peer's routers have told, and how many answers of each key have been believed on that since.
type censuses struct {
	told     []Census
	believed map[string]int
}

// Census is what to tell a peer. It names only keys that may run there.
func (rt *Router) Census(site string) Census {
	census, p := Census{}, rt.peer(site)
	for key, count := range rt.resumable {
		if p != nil && key.mayRunIn.Permits(rt.here, p.Location) {
			census[key.alias] += count
		}
	}
	if len(census) > maxCensusKeys {
		busiest := slices.SortedFunc(maps.Keys(census), func(a, b string) int { return cmp.Or(census[b]-census[a], cmp.Compare(a, b)) })
		for _, alias := range busiest[maxCensusKeys:] {
			delete(census, alias)
		}
	}
	return census
}

// HeardCensus takes that of one of a peer's routers.
func (rt *Router) HeardCensus(site string, census Census) {
	if p := rt.peer(site); p != nil && len(census) <= maxCensusKeys {
		p.told = append(slices.Delete(p.told, 0, max(len(p.told)+1-keptCensuses, 0)), census)
		clear(p.believed)
	}
}

type resumableKey struct {
	alias    string
	mayRunIn fleet.Residency
}

// countResumable enters an accepted request in its router's Census, or takes it out.
func (r *Request) countResumable(in bool) {
	if in == r.resumable || !r.Key.Private() || !r.movable() && r.MayRunIn != fleet.InArea {
		return
	}
	r.resumable = in
	counts, key := r.router.resumable, resumableKey{r.KeyAlias, r.MayRunIn}
	if in {
		counts[key]++
	} else if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// claimsLostAnswer reports whether a peer that has just been lost had another answer of the request's key, and counts it as taken.
func (r *Request) claimsLostAnswer() bool {
	for _, p := range r.router.peers {
		had := func(census Census) bool { return p.believed[r.KeyAlias]/censusFactor < census[r.KeyAlias] }
		if r.router.justLost(p) && slices.ContainsFunc(p.told, had) {
			p.believed[r.KeyAlias]++
			return true
		}
	}
	return false
}
