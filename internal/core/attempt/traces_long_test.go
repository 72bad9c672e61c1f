//go:build long

package attempt_test

import "testing"

func TestMoreChaosKeepsTheInvariantsAndItsRecordedTraces(t *testing.T) {
	pinWorlds(t, "more-chaos", 500, 4000, func(seed uint64) []byte { return playChaos(t, seed) })
}

func TestStormsKeepTheirRecordedTraces(t *testing.T) {
	pinWorlds(t, "storms", 0, 2000, func(seed uint64) []byte {
		w, trace := storm(seed), &tracer{}
		if seed%2 == 1 {
			w.withPeers()
		}
		w.tracer = trace
		for _, r := range w.routers {
			trace.watch(r.Router)
		}
		w.play(400)
		return trace.text
	})
}
