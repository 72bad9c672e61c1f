package score

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// offerFromS is when a site has watched its traffic for long enough to be held to its offer.
const offerFromS = 180

// Offer sums up available_kw from 180 s on.
type Offer struct {
	LeastKW  float64 `json:"least_kw"`
	LeastAtS float64 `json:"least_at_s"`
	MedianKW float64 `json:"median_kw"`
}

func (s *Scorer) offer() *Offer {
	said := s.statusesIn(offerFromS, s.run.DurationS)
	if len(said) == 0 {
		return nil
	}
	slices.SortStableFunc(said, func(a, b record.Status) int { return cmp.Compare(a.AvailableKW, b.AvailableKW) })
	return &Offer{LeastKW: said[0].AvailableKW, LeastAtS: said[0].AtS, MedianKW: said[len(said)/2].AvailableKW}
}
