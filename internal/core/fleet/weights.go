package fleet

import (
	"maps"
	"slices"
	"strings"
)

// Weight is the share of a pool's requests that one revision should get.
type Weight struct {
	_ struct{} `cbor:",toarray"`
	// Name is a whole Revision, or either of its parts.
	Name  string
	Share float64
}

// Weights divide a pool's requests among its revisions. Their shares sum to 1.
// The last has no name, and stands for all revisions that no other names.
type Weights []Weight

// NewWeights takes the shares of some revisions, which sum to 1 at most. It returns nil if there are none.
func NewWeights(shares map[string]float64) (weights Weights) {
	if len(shares) == 0 {
		return nil
	}
	rest := 1.0
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		weights, rest = append(weights, Weight{Name: name, Share: shares[name]}), rest-shares[name]
	}
	return append(weights, Weight{Share: max(rest, 0)})
}

// Of returns the place of a revision's weight. Its whole name comes before that of the running weights, and that before its label.
// A name with a Fingerprint comes first of all, and stands for each revision whose own matches that.
func (w Weights) Of(revision string) int {
	byFingerprint := func(weight Weight) bool {
		return strings.Contains(weight.Name, fingerprintSign) && Continues(weight.Name, revision)
	}
	if at := slices.IndexFunc(w, byFingerprint); at >= 0 {
		return at
	}
	revision, _ = cutFingerprint(revision)
	label, running, _ := strings.Cut(revision, "@")
	weights, _, _ := strings.Cut(running, "@") // without the engine's setup, as release 0.6.0 named them
	for _, name := range [...]string{revision, running, Revision(label, weights), weights, label} {
		if at := slices.IndexFunc(w[:len(w)-1], func(weight Weight) bool { return weight.Name == name }); at >= 0 {
			return at
		}
	}
	return len(w) - 1
}

// Draw returns the place of the weight that a number from 0 to 1 falls to.
func (w Weights) Draw(number float64) int {
	for at, weight := range w {
		if number -= weight.Share; number < 0 {
			return at
		}
	}
	return len(w) - 1
}
