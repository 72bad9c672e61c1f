package lengths

import "math"

// Survival is a distribution of answer lengths. Its means count only half an octave of the guessed
// tail beyond the oldest answer seen, so they describe the work that is being done or soon will be.
type Survival struct {
	// MeanTokens is an answer's mean length.
	MeanTokens float64
	// MeanAgeTokens is the mean length so far of the answers running at any moment.
	MeanAgeTokens float64

	seenBins int
	// beyond is the share of answers that reach each bin, and lived the tokens that an answer makes before it, on average.
	beyond, lived [BinCount + 1]float64
}

func (s *Survival) integrate() {
	agesLived, counted := 0.0, min(s.seenBins+perOctave/2, BinCount)
	for bin := range BinCount {
		tokens := (s.beyond[bin] + s.beyond[bin+1]) / 2 * (Edge(bin+1) - Edge(bin))
		s.lived[bin+1] = s.lived[bin] + tokens
		if bin < counted {
			agesLived += tokens * Within(bin, 0.5)
		}
	}
	s.MeanTokens = max(s.lived[counted], 1)
	s.MeanAgeTokens = agesLived / s.MeanTokens
}

// SeenTokens is the length up to which the distribution rests on evidence.
func (s *Survival) SeenTokens() float64 { return Edge(s.seenBins) }

func locate(tokens float64) (bin int, share float64) {
	bits := math.Float64bits(tokens)
	switch {
	case tokens >= mostTokens:
		return BinCount - 1, 1
	case tokens >= perOctave:
		return int(bits>>shareBits) - firstBits, float64(int64(bits&(1<<shareBits-1))) / (1 << shareBits)
	case tokens > 0:
		return int(tokens), tokens - float64(int(tokens))
	}
	return 0, 0
}

// Beyond is the share of answers longer than tokens.
func (s *Survival) Beyond(tokens float64) float64 {
	bin, share := locate(tokens)
	return s.beyond[bin] + share*(s.beyond[bin+1]-s.beyond[bin])
}

// Lived is the mean length of answers that are cut off at tokens.
func (s *Survival) Lived(tokens float64) float64 {
	bin, share := locate(tokens)
	return s.lived[bin] + share*(s.lived[bin+1]-s.lived[bin])
}

// plausibleTokens bounds the guessed tail, whose mean would be infinite.
const plausibleTokens = 32768

// Past is the mean number of tokens that an answer makes after its first so many.
func (s *Survival) Past(tokens float64) float64 {
	return max(s.Lived(max(plausibleTokens, s.SeenTokens()))-s.Lived(tokens), 0)
}

// Quantile is the length that a share of answers do not exceed.
func (s *Survival) Quantile(share float64) float64 {
	for bin := range BinCount {
		below, above := 1-s.beyond[bin], 1-s.beyond[bin+1]
		if above >= share && above > below {
			return Within(bin, (share-below)/(above-below))
		}
	}
	return Edge(BinCount)
}

// Mixture sums distributions. The zero value holds none.
type Mixture struct {
	Weight float64
	sum    Survival
}

// Add counts a distribution in, by its share of answers.
func (m *Mixture) Add(s *Survival, weight float64) {
	m.Weight, m.sum.seenBins = m.Weight+weight, max(m.sum.seenBins, s.seenBins)
	m.sum.MeanTokens += weight * s.MeanTokens
	m.sum.MeanAgeTokens += weight * s.MeanTokens * s.MeanAgeTokens
	for bin := range s.beyond {
		m.sum.beyond[bin] += weight * s.beyond[bin]
		m.sum.lived[bin] += weight * s.lived[bin]
	}
}

// Survival returns the distribution of the whole, or nil if there is none.
func (m *Mixture) Survival() *Survival {
	if m.Weight <= 0 {
		return nil
	}
	s := m.sum
	s.MeanTokens, s.MeanAgeTokens = s.MeanTokens/m.Weight, s.MeanAgeTokens/s.MeanTokens
	for bin := range s.beyond {
		s.beyond[bin] /= m.Weight
		s.lived[bin] /= m.Weight
	}
	return &s
}
