package numeric

import (
	"os"
	"strconv"
)

func knob(n string, d float64) float64 {
	if v, e := strconv.ParseFloat(os.Getenv(n), 64); e == nil {
		return v
	}
	return d
}

var BD, IK = knob("BD", 2), knob("IK", 0)
var SW = knob("SW", 0)
var HV = knob("HV", 0)
var LIFE = knob("LIFE", 0)
