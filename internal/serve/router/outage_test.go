package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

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
	r.readAll()
	knownbug.Sometimes(t, "X7611", func(t knownbug.T) { assert.Nil(t, r.failure) })
}
