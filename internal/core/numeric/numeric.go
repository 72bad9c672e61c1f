// Package numeric has the few lines of arithmetic that the planner's parts share.
package numeric

import (
	"math"
	"sort"
)

// Fade is the share of an exponential average that is left after elapsedS. With no memory, none is.
func Fade(elapsedS, memoryS float64) float64 {
	if memoryS <= 0 {
		return 0
	}
	return math.Exp(-elapsedS / memoryS)
}

// Approach moves an exponential average toward a sample.
func Approach(average *float64, sample, elapsedS, memoryS float64) {
	*average = sample + (*average-sample)*Fade(elapsedS, memoryS)
}

// Clamp keeps a value within bounds. One that is not a number becomes the lower, so that it cannot get into a loop's state and stay there.
func Clamp(value, low, high float64) float64 {
	if value > low {
		return min(value, high)
	}
	return low
}

// Between is the value that lies a share of the way from one to another.
func Between(from, to, share float64) float64 { return from + share*(to-from) }

// Ratio is part over whole, or 0 if there is no whole.
func Ratio(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return part / whole
}

// Most is the largest n from low to high for which within holds, or low if there is none. It must hold up to some n, and not beyond.
func Most(low, high int, within func(n int) bool) int {
	return low + sort.Search(high-low, func(above int) bool { return !within(low + above + 1) })
}

// MostShare is Most for a share from 0 to 1, in so many steps.
func MostShare(steps int, within func(share float64) bool) float64 {
	return float64(Most(0, steps, func(step int) bool { return within(float64(step) / float64(steps)) })) / float64(steps)
}
