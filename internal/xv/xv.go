package xv

import (
	"os"
	"strconv"
	"strings"
)

var m = func() map[string]float64 {
	m := map[string]float64{}
	for _, kv := range strings.Split(os.Getenv("V"), ",") {
		k, v, ok := strings.Cut(kv, "=")
		m[k] = 1
		if ok {
			m[k], _ = strconv.ParseFloat(v, 64)
		}
	}
	return m
}()

func On(k string) bool { return m[k] != 0 }
func F(k string, d float64) float64 {
	if v, ok := m[k]; ok {
		return v
	}
	return d
}
