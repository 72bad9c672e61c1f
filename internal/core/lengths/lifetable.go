package lengths

import (
	"math"
	"slices"
)

// LifeTable learns answer lengths from running answers as well as finished
// ones. A histogram of finished answers would miss the long ones for as long
// as they run, and those decide both the drain and KV memory.
//
// Each band of lengths forgets by its own count, so a rare tail is remembered
// for minutes and yet follows within seconds when many answers reach it.
type LifeTable struct {
	// A band is 1<<Shift bins.
	Shift uint8
	// Ended counts the answers that ended in each band, and Passed those that outgrew it.
	Ended, Passed []float32
}

// ageBin puts a length that is a round number, as caps are, at the top of its bin.
func ageBin(tokens uint32) int { return Bin(max(tokens, 1) - 1) }

// band returns the band of a length, and makes room for it.
func (t *LifeTable) band(bin int) int {
	band := bin >> t.Shift
	for len(t.Ended) <= band {
		t.Ended, t.Passed = append(t.Ended, 0), append(t.Passed, 0)
	}
	return band
}

// Grow records that an answer went from one length to another.
func (t *LifeTable) Grow(fromTokens, toTokens uint32) {
	for band, to := ageBin(fromTokens)>>t.Shift, t.band(ageBin(toTokens)); band < to; band++ {
		t.Passed[band]++
	}
}

// End records the final length of an answer that was last heard of at fromTokens.
func (t *LifeTable) End(fromTokens, tokens uint32) {
	t.Grow(fromTokens, tokens)
	t.Ended[t.band(ageBin(tokens))]++
}

// Census counts answers that are seen only as anonymous lengths, report after report.
type Census struct {
	ended, moved [BinCount]int32
}

// Was records an answer's length at the last report.
func (c *Census) Was(tokens uint32) { c.moved[ageBin(tokens)]-- }

// Is records an answer's length now.
func (c *Census) Is(tokens uint32) { c.moved[ageBin(tokens)]++ }

// End records an answer's final length.
func (c *Census) End(tokens uint32) {
	c.Is(tokens)
	c.ended[ageBin(tokens)]++
}

// Take moves a census into a table whose bands are single bins.
func (t *LifeTable) Take(c *Census) {
	passed := int32(0) // the net number of answers that came to lie beyond a bin
	for bin := BinCount - 1; bin >= 0; bin-- {
		if passed != 0 || c.ended[bin] != 0 {
			band := t.band(bin)
			t.Ended[band] += float32(c.ended[bin])
			t.Passed[band] = max(t.Passed[band]+float32(passed), 0)
		}
		passed += c.moved[bin]
	}
	*c = Census{}
}

// Fade keeps a share of what has been counted, and at most mostAnswers in a band.
func (t *LifeTable) Fade(keep, mostAnswers float64) {
	for band := range t.Ended {
		share := float32(keep)
		if count := t.Ended[band] + t.Passed[band]; count > float32(mostAnswers) {
			share = float32(mostAnswers) / count
		}
		t.Ended[band] *= share
		t.Passed[band] *= share
	}
}

// Add counts in another table with the same bands.
func (t *LifeTable) Add(other *LifeTable) {
	for band := range other.Ended {
		t.band(band << t.Shift)
		t.Ended[band] += other.Ended[band]
		t.Passed[band] += other.Passed[band]
	}
}

// ExpectedEnds returns how many of a recent table's answers ended, and how many would have if they were like this one's.
func (t *LifeTable) ExpectedEnds(recent *LifeTable) (ended, expected float64) {
	const ampleFactor, ampleAnswers = 10, 900
	for band := range min(len(recent.Ended), len(t.Ended)) {
		// A band that answers have only just reached has heard of their ends before their passing.
		count, known := recent.Ended[band]+recent.Passed[band], t.Ended[band]+t.Passed[band]
		if known > min(ampleFactor*count, ampleAnswers) {
			ended += float64(recent.Ended[band])
			expected += float64(count * t.Ended[band] / known)
		}
	}
	return ended, expected
}

// Answers is the weight of the evidence.
func (t *LifeTable) Answers() float64 {
	if len(t.Ended) == 0 {
		return 0
	}
	return float64(t.Ended[0] + t.Passed[0])
}

const (
	// Beyond any length seen, answers are taken to end as they did over the last octave, within bounds on the share
	// that outlasts each bin: a doubling leaves from a tenth to a half of them.
	leastKeep, mostKeep = 0.75, 0.917
	// unseenAnswers is the weight of the chance that an answer outlasts a band in which all so far have ended.
	unseenAnswers = 0.25
	// priorAnswers is the weight of a prior against real counts.
	priorAnswers = 2
	// A band with under leastSeen answers has been forgotten.
	leastSeen     = 0.2
	resolvedShare = 0.7
)

// seenBands is how many bands rest on evidence. An answer's end is known sooner than
// its passing, so the last say nothing until most of the answers that entered them have left.
func (t *LifeTable) seenBands() int {
	for band := len(t.Ended) - 1; band > 0; band-- {
		if left := t.Ended[band] + t.Passed[band]; left > leastSeen && left >= resolvedShare*t.Passed[band-1] {
			return band + 1
		}
	}
	return min(len(t.Ended), 1)
}

// Survival returns the distribution that the table has learned. prior, which may be nil, fills in where it has seen little.
func (t *LifeTable) Survival(prior *Survival) *Survival {
	ownBins, priorBins := t.seenBands()<<t.Shift, 0
	if prior != nil {
		priorBins = prior.seenBins
	}
	s := &Survival{seenBins: max(ownBins, priorBins)}
	s.beyond[0] = 1
	for bin := range s.seenBins {
		var ended, passed float64
		if bin < ownBins {
			ended, passed = float64(t.Ended[bin>>t.Shift]), float64(t.Passed[bin>>t.Shift])
		}
		keep := t.keepWithin(bin, (passed+unseenAnswers)/(ended+passed+unseenAnswers))
		if bin < priorBins {
			keep = (passed + priorAnswers*prior.beyond[bin+1]/prior.beyond[bin]) / (ended + passed + priorAnswers)
		}
		s.beyond[bin+1] = s.beyond[bin] * keep
	}
	keep := min(max(math.Pow(s.beyond[s.seenBins]/s.beyond[max(s.seenBins-perOctave, 0)], 1.0/perOctave), leastKeep), mostKeep)
	for bin := s.seenBins; bin < BinCount; bin++ {
		s.beyond[bin+1] = s.beyond[bin] * keep
	}
	s.integrate()
	return s
}

// keepWithin is the share of answers that outlast one bin of a band, if they end evenly over the band.
func (t *LifeTable) keepWithin(bin int, bandKeep float64) float64 {
	bins := 1 << t.Shift
	each, before := (1-bandKeep)/float64(bins), float64(bin%bins)
	return (1 - each*(before+1)) / (1 - each*before)
}

// Clone returns a copy that shares nothing with the table.
func (t *LifeTable) Clone() LifeTable {
	return LifeTable{Shift: t.Shift, Ended: slices.Clone(t.Ended), Passed: slices.Clone(t.Passed)}
}
