package estimate

import "github.com/ebbgate/ebbgate/internal/core/lengths"

// Means are what placement needs to know of a kind's answers.
type Means struct {
	_ struct{} `cbor:",toarray"`
	// Tokens is an answer's mean length, and AgeTokens the mean length so far of those that are running.
	Tokens, AgeTokens float32
	// PastShare of them outlast a cut's deadline. PastTokens is how many an answer makes after it, on average over all.
	PastShare, PastTokens float32
}

// strangerMeans take an answer of no known kind for a long one.
var strangerMeans = Means{Tokens: StrangerTokens, AgeTokens: StrangerTokens / 2, PastShare: 1, PastTokens: 1 << StrangerTier}

// MeansOf sums up a distribution, of which quickTokens end by the deadline.
func MeansOf(answers *lengths.Survival, quickTokens float64) Means {
	return Means{
		Tokens: float32(answers.MeanTokens), AgeTokens: float32(answers.MeanAgeTokens),
		PastShare: float32(answers.Beyond(quickTokens)), PastTokens: float32(answers.Past(quickTokens)),
	}
}

// capped are the means of answers that stop at maxTokens.
func (m Means) capped(maxTokens, quickTokens float32) Means {
	m.Tokens = min(m.Tokens, maxTokens)
	m.AgeTokens = min(m.AgeTokens, maxTokens/2)
	m.PastTokens = min(m.PastTokens, m.PastShare*max(maxTokens-quickTokens, 0))
	if m.PastTokens == 0 {
		m.PastShare = 0
	}
	return m
}
