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

func prefetchMachines(machines []*machine) (sum float64) {
	for _, m := range machines {
		for _, in := range m.instances {
			sum += in.prefetch()
		}
	}
	for _, m := range machines {
		for _, in := range m.instances {
			sum += in.prefetchTickets()
		}
	}
	return sum
}

func prefetchInstances(instances []*instance) (sum float64) {
	for _, in := range instances {
		sum += in.prefetch()
	}
	for _, in := range instances {
		sum += in.prefetchTickets()
	}
	return sum
}

func (in *instance) prefetch() float64 {
	sum := in.engine.Prefetch() + in.sensor.W()
	if a, ok := in.account.(*admit.Account); ok {
		sum += float64(a.Len())
	}
	for i := 0; i < len(in.runs); i += 2 {
		sum += float64(in.runs[i].told)
	}
	return sum
}

func (in *instance) prefetchTickets() float64 {
	if a, ok := in.account.(*admit.Account); ok {
		return a.Prefetch()
	}
	return 0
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

func (w *world) prefetchEnds(ends []*reservation) {
	sum := 0.0
	for _, res := range ends {
		sum += float64(res.relayed+res.work.CachedTokens+res.work.Tokens()+res.instance.position+len(res.instance.state.Runs())) +
			res.request.SentS +
			res.request.LastS + res.request.resumedS
	}
	for _, res := range ends {
		if c := res.request.call; c != nil {
			sum += float64(c.router.paused+c.PromptTokens+int(c.relay.Source.Run)) + res.instance.machine.awakeS
		}
		if a, ok := res.account.(*admit.Account); ok {
			sum += a.PrefetchEnd(res.state.Ticket)
		}
		sum += res.work.Prefetch()
	}
	w.prefetched = sum
}
