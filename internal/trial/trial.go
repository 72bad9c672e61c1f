// Package trial has the switches of the trial in journal/finding-room.md. They come from the environment, so that one binary plays every design.
package trial

import (
	"os"
	"strconv"
)

// Number is the value of the variable TRY_name, or the fallback.
func Number(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("TRY_"+name), 64); err == nil {
		return value
	}
	return fallback
}

// On reports whether the variable TRY_name is set to anything but 0.
func On(name string) bool { return Number(name, 0) != 0 }
