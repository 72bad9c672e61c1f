package virtual

import "github.com/ebbgate/ebbgate/internal/core/admit"

// A large drill mostly waits for memory. So it reuses what it can, and before it works on a batch it reads what it will
// need, in loops so short that the processor waits for many cache misses at once and not for each in turn.

func reuse[T any](spares *[]*T) *T {
	last := len(*spares) - 1
	if last < 0 {
		return new(T)
	}
	spare := (*spares)[last]
	*spares = (*spares)[:last]
	return spare
}

func (w *world) prefetchReports(machines []*machine) {
	sum := 0.0
	for _, m := range machines {
		for _, in := range m.instances {
			sum += in.engine.Prefetch() + in.sensor.W()
			if a, ok := in.account.(*admit.Account); ok {
				sum += float64(a.Len())
			}
			for i := 0; i < len(in.runs); i += 2 {
				sum += float64(in.runs[i].told)
			}
		}
	}
	for _, m := range machines {
		for _, in := range m.instances {
			if a, ok := in.account.(*admit.Account); ok {
				sum += a.Prefetch()
			}
		}
	}
	w.prefetched = sum
}

func (w *world) prefetchEngines() {
	sum := 0.0
	for _, engines := range w.engines {
		for _, e := range engines {
			sum += e.Prefetch()
		}
	}
	w.prefetched = sum
}

func (w *world) prefetchEnds(ends []lastToken) {
	sum := 0.0
	for _, end := range ends {
		h := end.hold
		sum += float64(h.relayed+h.work.CachedTokens+h.work.Tokens()+h.instance.position+len(h.instance.state.Runs())) + h.request.SentS +
			h.request.LastS + h.request.resumedS
	}
	for _, end := range ends {
		h := end.hold
		if c := h.request.call; c != nil {
			sum += float64(c.router.paused+c.PromptTokens+int(c.State)+int(c.Source.Run)) + h.instance.machine.awakeS
		}
		if a, ok := h.account.(*admit.Account); ok {
			sum += a.PrefetchEnd(h.state.Ticket)
		}
		sum += h.work.Prefetch()
	}
	w.prefetched = sum
}
