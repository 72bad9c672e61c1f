package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestARepeatFindsItsAnswerAfterEveryOtherGateRestarts(t *testing.T) {
	const keys = 12 // some have all three homes among the others
	s := newSite(t, layout{machines: 8, routers: 2})
	s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
	var firsts []*reply
	for key := range keys {
		firsts = append(firsts, s.send(ask{key: fmt.Sprint(key)}).readAll())
	}
	for _, home := range s.machines[1:] {
		home.kill()
		<-home.stopped
		home.start()
	}
	for key, first := range firsts {
		assert.Equal(t, first.ids, s.send(ask{router: 1, key: fmt.Sprint(key)}).readAll().ids)
	}
	assert.EqualValues(t, keys, s.runs.Load())
}

func TestARepeatWaitsForAGateThatIsSilentForLongerThanItsLinkLasts(t *testing.T) {
	s := newSite(t, layout{machines: 4, clockScale: 1})
	first, serving, release := s.midAnswer(ask{key: "k"})
	release()
	first.readAll()
	heal := serving.isolate()
	repeats := s.sendAll(1, func(int) ask { return ask{key: "k"} })
	s.clock.Sleep(t.Context(), 2)
	heal()
	assert.Equal(t, first.ids, (<-repeats).readAll().ids)
	assert.EqualValues(t, 1, s.runs.Load())
}
