package forecast

import (
	"os"
	"strconv"
	"strings"
)

var knobs = func() map[string]float64 {
	m := map[string]float64{}
	for _, e := range os.Environ() {
		k, v, _ := strings.Cut(e, "=")
		if f, err := strconv.ParseFloat(v, 64); err == nil {
			m[k] = f
		}
	}
	return m
}()

func knob(name string, usual float64) float64 {
	if v, ok := knobs[name]; ok {
		return v
	}
	return usual
}
