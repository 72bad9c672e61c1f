package traffic

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// tenants gives generated arrivals what their traffic says of its keys: a name, a place and a wait.
type tenants struct {
	source
	traffic *scenario.Traffic
	// widest is the most freedom that the traffic gives any key, and pinned has the keys with less.
	widest larkspur.Residency
	pinned map[string]larkspur.Residency
}

func newTenants(s *scenario.Scenario) (*tenants, error) {
	generated, err := generate(s)
	if err != nil {
		return nil, err
	}
	t := &tenants{source: generated, traffic: s.Traffic}
	switch r := s.Traffic.MayRunIn; {
	case r == nil:
	case r.Any > 0:
		t.widest = larkspur.Anywhere
		t.pinned, err = pinKeys(s, r.Site, r.Area)
	case r.Area > 0:
		t.widest = larkspur.InArea
		t.pinned, err = pinKeys(s, r.Site)
	}
	return t, err
}

func generate(s *scenario.Scenario) (source, error) {
	switch clients := s.Traffic.Clients; {
	case s.Traffic.Agents != nil:
		return newAgents(s), nil
	case clients == nil:
		return newGenerator(s)
	case clients.Hour == nil:
		return newClientMix(s)
	default:
		return newDay(s)
	}
}

func (t *tenants) next() (Arrival, bool, error) {
	a, ok, err := t.source.next()
	a.MayRunIn, a.MayWaitS = t.widest, t.traffic.MayWaitS
	if residency, pinned := t.pinned[a.Key]; pinned {
		a.MayRunIn = residency
	}
	if name := t.traffic.Name; name != "" {
		a.Key = name + "-" + cmp.Or(a.Key, "key")
		if a.Session != "" {
			a.Session = name + "-" + a.Session
		}
	}
	return a, ok, err
}

// pinKeys picks whole keys for each residency's share. It goes through them in the order of their hashes, and takes each
// that fits the share in requests and in output tokens, and fills the two about evenly. It weighs them by a sample of a fixed
// seed and rate, so that a key has the same setting on every seed, at every scale and at every site.
func pinKeys(s *scenario.Scenario, shares ...float64) (map[string]larkspur.Residency, error) {
	const sampleRate, sampleS = 200, 250
	sample := s.Clone()
	sample.Seed, sample.Events, sample.Traffic.Rate, sample.DurationS = 1, nil, sampleRate, sampleS
	sample.Traffic.Sessions = nil // a conversation keeps its key, so its turns change no key's share
	arrivals, err := generate(sample)
	if err != nil {
		return nil, err
	}
	type demand struct{ requests, tokens float64 }
	var total demand
	byKey := map[string]demand{}
	for a, ok, _ := arrivals.next(); ok && a.AtS < sampleS; a, ok, _ = arrivals.next() { // only opening a generator can fail
		tokens := float64(a.AnswerTokens())
		byKey[a.Key] = demand{byKey[a.Key].requests + 1, byKey[a.Key].tokens + tokens}
		total = demand{total.requests + 1, total.tokens + tokens}
	}

	pinned := map[string]larkspur.Residency{}
	keys := slices.SortedFunc(maps.Keys(byKey), func(a, b string) int { return cmp.Compare(hashDraw(a), hashDraw(b)) })
	for residency, share := range shares {
		left := demand{share, share}
		for _, key := range keys {
			after := demand{left.requests - byKey[key].requests/total.requests, left.tokens - byKey[key].tokens/total.tokens}
			even := math.Abs(after.requests-after.tokens) < share/3
			fits := even && min(after.requests, after.tokens) >= 0
			if _, taken := pinned[key]; fits && !taken {
				pinned[key], left = larkspur.Residency(residency), after
			}
		}
	}
	return pinned, nil
}

// resell sends an arrival through a reseller, which has one key for each setting of place and wait, and marks no reasoning.
func resell(a *Arrival) {
	a.Key, a.Effort = "reseller-"+a.MayRunIn.String()+"-"+strconv.FormatFloat(a.MayWaitS, 'f', -1, 64), ""
}
