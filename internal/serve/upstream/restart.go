package upstream

import "sync"

// processWatch notices a restart that no probe has failed for, as when a proxy switches to a new process. That may have other weights and caches.
type processWatch struct {
	mu sync.Mutex
	// counts has the last reading of each number that never falls in one process.
	counts    map[string]float64
	restarted bool
}

// note takes a reading, and reports whether it is the first to show a restart.
func (w *processWatch) note(name string, count float64) (news bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.counts == nil {
		w.counts = map[string]float64{}
	}
	last, known := w.counts[name]
	news = known && count < last && !w.restarted
	w.counts[name], w.restarted = count, w.restarted || news
	return news
}

func (w *processWatch) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.counts, w.restarted = nil, false
}

// watchCount makes clients' calls wait for a new proof if a count has fallen.
func (e *Engine) watchCount(name string, count float64) {
	if e.process.note(name, count) {
		e.isolations.reset(nil)
	}
}

// Restarted reports whether Gauges has shown a restart since the last IsolationProof began.
func (e *Engine) Restarted() bool {
	e.process.mu.Lock()
	defer e.process.mu.Unlock()
	return e.process.restarted
}
