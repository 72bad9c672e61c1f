package numeric

import (
	"os"
	"strconv"
)

func Knob(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return value
}

var Counts = map[string]float64{}
var countFrom = Knob("CFROM", 1e9)

func Count(nowS float64, name string, v float64) {
	if nowS > countFrom {
		Counts[name] += v
	}
}
