package traffic

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// tenants gives generated arrivals what their traffic says of its keys: a name, a place and a wait.
type tenants struct {
	source
	traffic *scenario.Traffic
	// pinned has the keys that may not run anywhere. It is nil if the traffic leaves all at their site.
	pinned map[string]larkspur.Residency
}

func newTenants(s *scenario.Scenario) (*tenants, error) {
	generated, err := generate(s)
	if err != nil {
		return nil, err
	}
	t := &tenants{source: generated, traffic: s.Traffic}
	if s.Traffic.MayRunIn != nil {
		t.pinned, err = pinKeys(s)
	}
	return t, err
}

func generate(s *scenario.Scenario) (source, error) {
	switch clients := s.Traffic.Clients; {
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
	a.MayWaitS = t.traffic.MayWaitS
	if residency, pinned := t.pinned[a.Key]; pinned {
		a.MayRunIn = residency
	} else if t.pinned != nil {
		a.MayRunIn = larkspur.Anywhere
	}
	if name := t.traffic.Name; name != "" {
		a.Key = name + "-" + cmp.Or(a.Key, "key")
		if a.Session != "" {
			a.Session = name + "-" + a.Session
		}
	}
	return a, ok, err
}

// pinKeys picks whole keys for the site and for the area. It goes through them in the order of their hashes, and takes each
// that still fits the share, both in requests and in output tokens. The sample that it weighs them by has a fixed seed and
// rate, so that a key has the same setting on every seed, at every scale and at every site.
func pinKeys(s *scenario.Scenario) (map[string]larkspur.Residency, error) {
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
	for residency, share := range []float64{larkspur.InSite: s.Traffic.MayRunIn.Site, larkspur.InArea: s.Traffic.MayRunIn.Area} {
		left := demand{share * total.requests, share * total.tokens}
		for _, key := range keys {
			own := byKey[key]
			if _, taken := pinned[key]; !taken && own.requests <= left.requests && own.tokens <= left.tokens {
				pinned[key], left = larkspur.Residency(residency), demand{left.requests - own.requests, left.tokens - own.tokens}
			}
		}
	}
	return pinned, nil
}

// resell sends an arrival through a reseller, which has one key for each setting of place and wait, and marks no reasoning.
func resell(a *Arrival) {
	a.Key, a.Effort = "reseller-"+a.MayRunIn.String()+"-"+strconv.FormatFloat(a.MayWaitS, 'f', -1, 64), ""
}
