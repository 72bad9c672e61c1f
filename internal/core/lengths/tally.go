package lengths

import "math"

// Tally is an engine's running count of the lengths of finished requests, as a Prometheus histogram has it.
type Tally struct {
	Count, Sum float64
	// Buckets rise, and leave out the last, which has no bound. An engine may give none.
	Buckets []Bucket
}

// Bucket counts the lengths up to Most, those of earlier buckets included.
type Bucket struct{ Most, Count float64 }

// Since returns lengths that would turn an earlier tally into this one, shortest first. Each lies equally far
// into its bucket, at the point that gives the true sum, so a single one is exact. A restarted engine gives none.
func (t Tally) Since(before Tally) (lengths []int) {
	const beyondReason = 1e6
	count, sum := t.Count-before.Count, t.Sum-before.Sum
	if !(count >= 1 && count < beyondReason && sum >= 0) {
		return nil
	}
	type span struct{ least, most float64 }
	var spans []span
	var leastSum, widthSum, least float64
	addUpTo := func(total, most float64) {
		for float64(len(spans)) < min(total, count) {
			spans = append(spans, span{least, most})
			leastSum += least
			widthSum = widthSum + most - least
		}
		least = most
	}
	if len(t.Buckets) == len(before.Buckets) {
		for i, bucket := range t.Buckets {
			addUpTo(bucket.Count-before.Buckets[i].Count, bucket.Most)
		}
	}
	addUpTo(count, max(sum, least))
	share := min(max((sum-leastSum)/max(widthSum, 1), 0), 1)
	for _, s := range spans {
		lengths = append(lengths, int(math.Round(s.least+share*(s.most-s.least))))
	}
	return lengths
}
