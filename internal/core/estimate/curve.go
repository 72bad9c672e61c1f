package estimate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/lengths"
)

// Curve is a distribution of answer lengths, small enough to go with every proposal.
// The zero value is that of a stranger.
type Curve struct {
	_ struct{} `cbor:",toarray"`
	// Seen is how many of Drops rest on evidence.
	Seen uint8
	// Drops has, for each quarter octave from 32 tokens, how far the share of answers that reach it has fallen: 8 is a half.
	Drops [curvePoints]uint8
}

const (
	curvePoints = 48
	// firstBin is that of 32 tokens, and a point covers binsPerPoint.
	firstBin, binsPerPoint = 24, 2
	pointsPerOctave        = 4
	dropsPerHalving        = 8
	// A distribution is settled once at most settledShare of its answers outlast the evidence.
	settledShare = 0.125
	// StrangerTokens is how long an answer of no known kind is sure to be taken for.
	StrangerTokens = 1024
)

// Point is a length's place on a Curve.
type Point int

// PointOf returns the last point that an answer of that length has reached.
func PointOf(tokens int) Point {
	return Point((lengths.Bin(uint32(max(tokens, 1)-1)) - firstBin) >> 1)
}

// Drop is how far the share of answers has fallen by a point. Beyond the evidence they are taken to fall to a quarter with
// each doubling, after half of one if none has ended yet. If capped, they are taken to run to their max_tokens.
func (c *Curve) Drop(point Point, capped bool) int {
	last, drop := PointOf(StrangerTokens)-1, 0
	if c.Seen > 0 && point >= 0 {
		last = Point(c.Seen - 1)
		drop = int(c.Drops[min(point, last)])
	}
	if capped || point < 0 {
		return drop
	}
	left := Share(drop)
	return drop + max(int(point-last)-int(0.5+pointsPerOctave/2*left*left), 0)*2*dropsPerHalving/pointsPerOctave
}

// Outlasts is the chance that an answer which has made so many tokens will make so many more. maxTokens is 0 if it has no cap.
func (c *Curve) Outlasts(tokens, more, maxTokens int) float32 {
	if 0 < maxTokens && maxTokens < tokens+more {
		return 0
	}
	return Share(c.Drop(PointOf(tokens+more), maxTokens > 0) - c.Drop(PointOf(tokens), maxTokens > 0))
}

// Settled reports whether most answers are seen to end within the evidence.
func (c *Curve) Settled() bool { return c.Seen > 0 && Share(int(c.Drops[c.Seen-1])) <= settledShare }

// Share is the share of answers that is left after a drop.
func Share(drop int) float32 { return shares[min(drop, len(shares)-1)] }

var shares = func() (shares [20 * dropsPerHalving]float32) {
	for drop := range len(shares) - 1 {
		shares[drop] = float32(math.Exp2(-float64(drop) / dropsPerHalving))
	}
	return shares
}()
