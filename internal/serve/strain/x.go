package strain

import (
	"os"
	"slices"
	"strings"
)

var trials = strings.Split(os.Getenv("EBBGATE_X"), ",")

// X reports whether a trial's switch is on.
func X(name string) bool { return slices.Contains(trials, name) }
