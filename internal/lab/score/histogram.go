package score

import (
	"math"
)

// A histogram's bucket is a float's exponent and the top 10 bits of its
// fraction, so no logarithm is taken. It spans about 15 µs to an hour.
const (
	bucketShift = 52 - 10
	leastS      = 0x1p-16
	bucketCount = 28 << 10
)

type histogram struct {
	count   int
	buckets [bucketCount]int32
}

func (h *histogram) add(valueS float64) {
	bucket := (math.Float64bits(max(valueS, leastS)) - math.Float64bits(leastS)) >> bucketShift
	h.buckets[min(bucket, bucketCount-1)]++
	h.count++
}

func (h *histogram) quantiles() Quantiles {
	if h.count == 0 {
		return Quantiles{}
	}
	return Quantiles{P50: h.quantile(0.5), P99: h.quantile(0.99), P999: h.quantile(0.999)}
}

func (h *histogram) quantile(q float64) float64 {
	var bucket uint64
	for left := int32(math.Ceil(q*float64(h.count))) - h.buckets[0]; left > 0; left -= h.buckets[bucket] {
		bucket++
	}
	return math.Float64frombits(math.Float64bits(leastS) + bucket<<bucketShift + 1<<(bucketShift-1))
}
