package prefix

import "github.com/ebbgate/ebbgate/internal/core/model"

const (
	// longS is the prefill from which a context is long: an answer that has just begun cannot wait for much more.
	longS = 0.5
	// waitWorth is what a prefill costs, with its client's wait, as a multiple of its engine's time alone.
	waitWorth = 5.5
)

// Long reports whether a context is long enough to be worth keeping apart from other traffic.
func Long(profile *model.Profile, tokens int) bool {
	return !profile.NoPrefixCache && profile.PrefillS(float64(tokens)) >= longS
}

// KeepS is how long an unused context is worth keeping. By then an instance that is
// set aside for a memory full of them has cost as much as reading them all again.
func KeepS(profile *model.Profile) float64 {
	return waitWorth * profile.PrefillS(float64(profile.KVTokens))
}
