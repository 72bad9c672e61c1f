package peers

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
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
	told     []wire.Census
	believed map[string]int
}

// Census is what to tell a peer. It names only keys that may run there.
func (s *Set) Census(site string) wire.Census {
	census, p := wire.Census{}, s.Find(site)
	for key, count := range s.resumable {
		if p != nil && key.mayRunIn.Permits(s.here, p.Location) {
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
func (s *Set) HeardCensus(site string, census wire.Census) {
	if p := s.Find(site); p != nil && len(census) <= maxCensusKeys {
		p.told = append(slices.Delete(p.told, 0, max(len(p.told)+1-keptCensuses, 0)), census)
		clear(p.believed)
	}
}

type censusKey struct {
	alias    string
	mayRunIn fleet.Residency
}

// Enrol keeps a request's entry in the census up to date. It is counted while it is open, committed, and could be resumed at another site.
func (s *Set) Enrol(j *job.Job, entry *Entry, open bool) {
	var key censusKey
	if open && j.Standing() >= job.Committed && j.Key.Private() && j.MayRunIn.Leaves() {
		key = censusKey{j.KeyAlias, j.MayRunIn}
	}
	if key == entry.inCensus {
		return
	}
	if old := entry.inCensus; old != (censusKey{}) {
		if s.resumable[old]--; s.resumable[old] == 0 {
			delete(s.resumable, old)
		}
	}
	if entry.inCensus = key; key != (censusKey{}) {
		s.resumable[key]++
	}
}

// ClaimLostAnswer reports whether a peer that has just been lost had another answer of an API key, and counts that answer as taken.
func (s *Set) ClaimLostAnswer(alias string) bool {
	for _, p := range s.all {
		had := func(census wire.Census) bool { return p.believed[alias]/censusFactor < census[alias] }
		if p.justLost() && slices.ContainsFunc(p.told, had) {
			p.believed[alias]++
			return true
		}
	}
	return false
}
