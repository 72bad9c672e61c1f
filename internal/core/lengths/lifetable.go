package lengths

// LifeTable learns answer lengths from running answers as well as finished
// ones. A histogram of finished answers would miss the long ones for as long
// as they run, and those decide both the drain and KV memory.
type LifeTable struct {
	// Ended counts answers by the bin in which they ended.
	Ended [BinCount]float64
	// Moved counts answers seen in a bin less those seen there earlier, so its
	// sum from a bin upwards is how many answers entered that bin.
	Moved [BinCount]float64
}

// Advance records the token counts of an instance's running answers at two reports in a row.
func (t *LifeTable) Advance(before, after []uint32) {
	for _, tokens := range before {
		t.Moved[ageBin(tokens)]--
	}
	for _, tokens := range after {
		t.Moved[ageBin(tokens)]++
	}
}

// End records an answer's final length.
func (t *LifeTable) End(tokens uint32) {
	t.Ended[ageBin(tokens)]++
	t.Moved[ageBin(tokens)]++
}

// ageBin puts a length that is a round number, as caps are, at the top of its bin.
func ageBin(tokens uint32) int { return Bin(max(tokens, 1) - 1) }

// Fade keeps a share of what has been counted.
func (t *LifeTable) Fade(keep float64) {
	decay(&t.Ended, keep)
	decay(&t.Moved, keep)
}

// unseenHazard is the share of answers taken to end in each bin beyond any
// seen so far: over half of them are gone with each doubling.
const unseenHazard = 0.1

// priorAnswers is the weight of that guess against real counts.
const priorAnswers = 0.02

// A distribution counts as learned once it rests on leastAnswers, and under
// mostGuessed of answers are longer than any seen.
const leastAnswers, mostGuessed = 30, 0.15

// Survival returns the distribution that the table has learned.
func (t *LifeTable) Survival() *Survival {
	var hazard [BinCount]float64
	passed, oldest := 0.0, 0
	for bin := BinCount - 1; bin >= 0; bin-- {
		hazard[bin] = (t.Ended[bin] + priorAnswers*unseenHazard) / (t.Ended[bin] + max(passed, 0) + priorAnswers)
		passed += t.Moved[bin]
		if oldest == 0 && passed > priorAnswers {
			oldest = bin
		}
	}
	s := &Survival{}
	s.beyond[0] = 1
	meanSquare := 0.0
	for bin, ends := range hazard {
		share, middle := s.beyond[bin]*ends, Within(bin, 0.5)
		s.beyond[bin+1] = s.beyond[bin] - share
		s.MeanTokens += share * middle
		// The guessed tail would dominate the square, so only plausible lengths count.
		if s.beyond[bin] > 1e-3 {
			meanSquare += share * middle * middle
		}
	}
	s.RunningMeanTokens = meanSquare / s.MeanTokens
	s.HeldTokens = s.heldTokens(oldest)
	ended := 0.0
	for _, count := range t.Ended {
		ended += count
	}
	s.Learned = ended >= leastAnswers && s.beyond[oldest+1] < mostGuessed
	return s
}

// Survival is a distribution of answer lengths.
type Survival struct {
	// Learned is false while much of the distribution is still a guess.
	Learned    bool
	MeanTokens float64
	// RunningMeanTokens is the mean final length of the answers running at any
	// moment, among which long ones are over-represented.
	RunningMeanTokens float64
	// HeldTokens is the KV memory that a batch of answers holds for each one admitted, prompts
	// aside: in steady traffic, or at their peak if they all start together, whichever is more.
	HeldTokens float64

	beyond [BinCount + 1]float64
}

// heldTokens takes answers that outlast the oldest seen to end a little after
// it. The guessed tail is too heavy for this: it would refuse work that fits.
func (s *Survival) heldTokens(oldestBin int) float64 {
	var peak, lived, agesLived float64
	for bin := range min(oldestBin+2, BinCount) {
		span := (s.beyond[bin] + s.beyond[bin+1]) / 2 * (Edge(bin+1) - Edge(bin))
		lived += span
		agesLived += span * Within(bin, 0.5)
		peak = max(peak, s.beyond[bin]*Within(bin, 0.5))
	}
	return max(peak, agesLived/lived)
}

// Beyond is the share of answers longer than tokens.
func (s *Survival) Beyond(tokens float64) float64 {
	bin := Bin(uint32(min(tokens, 1<<30)))
	low, high := Edge(bin), Edge(bin+1)
	return s.beyond[bin] + min((tokens-low)/(high-low), 1)*(s.beyond[bin+1]-s.beyond[bin])
}

// Ends is the chance that an answer which has reached tokens ends within more.
func (s *Survival) Ends(tokens, more float64) float64 {
	reached := s.Beyond(tokens)
	if reached <= 0 {
		return 1
	}
	return 1 - s.Beyond(tokens+more)/reached
}

// RunsOn is the share of the answers running at any moment that have over more tokens to go.
func (s *Survival) RunsOn(more float64) float64 {
	tokens := 0.0
	for bin := range BinCount {
		if from, to := max(Edge(bin), more), Edge(bin+1); to > from {
			tokens += (to - from) * (s.Beyond(from) + s.beyond[bin+1]) / 2
		}
	}
	return min(tokens/s.MeanTokens, 1)
}

// Quantile is the length that a share of answers do not exceed.
func (s *Survival) Quantile(share float64) float64 {
	for bin := range BinCount {
		if below, above := 1-s.beyond[bin], 1-s.beyond[bin+1]; above >= share && above > below {
			return Within(bin, (share-below)/(above-below))
		}
	}
	return Edge(BinCount)
}
