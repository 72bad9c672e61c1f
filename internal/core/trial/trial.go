// Package trial switches between the designs of journal/one-price-for-a-context.md. It exists only in that entry's commits.
package trial

import (
	"os"
	"strconv"
)

// Knob is a setting from the environment, or the usual value if none is given.
func Knob(name string, usual float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return value
	}
	return usual
}

// On is Knob for a switch.
func On(name string, usual bool) bool {
	if value, err := strconv.ParseBool(os.Getenv(name)); err == nil {
		return value
	}
	return usual
}

// Traced prints the parts of the forecast every few seconds.
var Traced = On("TRACE", false)
