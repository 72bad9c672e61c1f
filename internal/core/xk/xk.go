// Package xk has the knobs of a trial.
package xk

import (
	"os"
	"strconv"
)

// F is the number in an environment variable, or a default.
func F(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

// Counts are a trial's.
var Counts = map[[3]int]int{}
var Last string
var More string
