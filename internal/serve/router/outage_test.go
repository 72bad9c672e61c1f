package router_test

import "testing"

func TestAPlainKeyedAnswerOutlastsAShortOutageOfEveryGateWithNoController(t *testing.T) {
	s := newSite(t, layout{machines: 2, clockScale: 1})
	s.paceFirstRun()
	r := s.send(ask{key: "k", extra: map[string]any{"length": 500}})
	for _, m := range s.machines {
		m.kill()
	}
	s.clock.Sleep(t.Context(), 3)
	for _, m := range s.machines {
		m.start()
	}
	r.requireWhole(t, 500)
}
