package fleet

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// Fingerprint sums up what a set of weights computes: the next token's probabilities after some fixed prompts. It is empty if that is unknown.
//
// Accelerators round differently, so equal weights give close probabilities, and no hash of them would agree.
// A fingerprint is therefore a short random projection of them, and two are compared by their distance.
// journal/fingerprinting-weights.md has the other designs, and what the tolerance separates.
type Fingerprint string

const (
	fingerprintDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	// A fingerprint has one digit for each of its dimensions. The digits go round once in a distance of 1.
	fingerprintLength, digitsPerUnit = 24, len(fingerprintDigits)
	// fingerprintTolerance is the distance that an error of about 0.25 in each logit gives.
	fingerprintTolerance = 0.085
	// fingerprintSign opens the part of a revision that is a Fingerprint.
	fingerprintSign = "@~"
)

// TokenLogprob is one of the likeliest next tokens.
type TokenLogprob struct {
	Token   string
	Logprob float64
}

// FingerprintTokens is how many of the likeliest tokens count. vLLM gives no more by default.
const FingerprintTokens = 20

// NewFingerprint takes the likeliest tokens after each prompt, in any order.
func NewFingerprint(prompts [][]TokenLogprob) Fingerprint {
	var projection [fingerprintLength]float64
	for prompt, tokens := range prompts {
		tokens = slices.SortedFunc(slices.Values(tokens), func(a, b TokenLogprob) int { return cmp.Compare(b.Logprob, a.Logprob) })
		// The roots of probabilities move in step with logits. Each counts by its lead over the last, so rounding may swap which token is last.
		root := func(token TokenLogprob) float64 { return math.Exp(min(token.Logprob, 0) / 2) }
		floor := 0.0
		if len(tokens) >= FingerprintTokens {
			tokens, floor = tokens[:FingerprintTokens], root(tokens[FingerprintTokens-1])
		}
		for _, token := range tokens {
			name := fnv.New64a()
			_, _ = name.Write([]byte(token.Token)) // it never fails
			signs := rand.NewPCG(name.Sum64(), uint64(prompt)).Uint64()
			for dimension := range projection {
				projection[dimension] += (root(token) - floor) * float64(int(signs>>dimension&2)-1)
			}
		}
	}
	digits := make([]byte, fingerprintLength)
	for dimension, sum := range projection {
		step := int(math.Round(sum / math.Sqrt(float64(max(len(prompts), 1))) * float64(digitsPerUnit)))
		digits[dimension] = fingerprintDigits[(step%digitsPerUnit+digitsPerUnit)%digitsPerUnit]
	}
	return Fingerprint(digits)
}

// Matches reports whether two fingerprints differ by no more than rounding could explain. An empty one matches only another.
func (f Fingerprint) Matches(other Fingerprint) bool {
	if f == other || len(f) != fingerprintLength || len(other) != fingerprintLength {
		return f == other
	}
	squares := 0
	for at := range fingerprintLength {
		apart := strings.IndexByte(fingerprintDigits, f[at]) - strings.IndexByte(fingerprintDigits, other[at])
		apart = min((apart+digitsPerUnit)%digitsPerUnit, (digitsPerUnit-apart)%digitsPerUnit)
		squares += apart * apart
	}
	return math.Sqrt(float64(squares)/fingerprintLength) <= fingerprintTolerance*float64(digitsPerUnit)
}

// In returns a revision with the fingerprint as its last part.
func (f Fingerprint) In(revision string) string {
	if f == "" {
		return revision
	}
	return revision + fingerprintSign + string(f)
}

// cutFingerprint returns a revision without its Fingerprint, which an adapter's version may follow.
func cutFingerprint(revision string) (name string, fingerprint Fingerprint) {
	before, after, found := strings.Cut(revision, fingerprintSign)
	if !found || len(after) < fingerprintLength {
		return revision, ""
	}
	return before + after[fingerprintLength:], Fingerprint(after[:fingerprintLength])
}
