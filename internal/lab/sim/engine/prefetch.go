package engine

// These read memory that is about to be needed, so that a caller's short loop waits for many cache misses at once.
// Their results have no meaning.

// Prefetch reads what PowerW and Stats are about to.
func (e *Engine) Prefetch() float64 {
	if e.run.steps == 0 {
		return e.changeS
	}
	return e.changeS + float64(e.waiting.length+e.kvOffset+e.evictions)
}

// Prefetch reads what Bursts is about to, for a request that has ended.
func (r *Request) Prefetch() (sum float64) {
	for _, s := range r.stints {
		for i := range s.runs {
			sum += s.runs[i].stepS
		}
	}
	return sum
}
