package admit

// A simulator with thousands of accounts calls these on a batch before it works on it, so that
// the processor waits for many cache misses at once. Their results have no meaning.

// Prefetch reads what Report is about to.
func (a *Account) Prefetch() (sum float64) {
	for _, t := range a.tickets {
		sum += t.prefetch()
	}
	if len(a.tickets) > 0 {
		sum += a.tickets[0].outset.atS
	}
	return sum + a.observer.atS + a.observer.sample + a.profile.LingerS + a.prefetch()
}

// PrefetchEnd reads what Finish is about to.
func (a *Account) PrefetchEnd(t *Ticket) float64 {
	return t.prefetch() + float64(t.kind.tickets) + float64(t.promptTokens) + t.proposedS + a.prefetch()
}

func (t *Ticket) prefetch() float64 { return float64(t.stage) + t.firstS + float64(t.overS) }

func (a *Account) prefetch() float64 {
	o := &a.observer
	return float64(len(a.tickets)+len(a.finished)) + o.slowdown + o.w + o.joules + a.foreign.kvTokens + a.presumedAtS +
		a.profile.StepMs + a.profile.IdleW
}
