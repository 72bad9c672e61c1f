package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

func TestARepeatFindsItsAnswerAfterEveryOtherGateRestarts(t *testing.T) {
	const keys = 12 // some have all three registrars among the others
	s := newSite(t, layout{machines: 8, routers: 2})
	s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
	var firsts []*reply
	for key := range keys {
		firsts = append(firsts, s.send(ask{key: fmt.Sprint(key)}).readAll())
	}
	for _, registrar := range s.machines[1:] {
		registrar.kill()
		<-registrar.stopped
		registrar.start()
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

func TestARepeatFindsAnAnswerThatBeganWhileItsRegistrarsWereSilent(t *testing.T) {
	const keys = 40 // some have all three registrars among the silent
	s := newSite(t, layout{machines: 8, routers: 2, clockScale: 1})
	for at, f := range s.routers {
		f.feed.hold(s.onlyLargeOn(at, 0))
		s.send(ask{router: at, key: f.name}).readAll() // so that it has taken its census
	}
	var heals []func()
	for _, registrar := range s.machines[4:] {
		heals = append(heals, registrar.isolate())
	}
	s.clock.Sleep(t.Context(), 2.5)
	everyKey := func(router int) (ids []string) {
		replies := s.sendAll(keys, func(key int) ask { return ask{router: router, key: fmt.Sprint(key)} })
		for range keys {
			ids = append(ids, fmt.Sprint((<-replies).readAll().ids))
		}
		return ids
	}
	firsts := everyKey(0)
	for _, heal := range heals {
		heal()
	}
	s.clock.Sleep(t.Context(), 1.5)
	assert.ElementsMatch(t, firsts, everyKey(1))
	assert.EqualValues(t, keys+len(s.routers), s.runs.Load())
}

func TestATwinThatComesWhileAnAnswerIsBeingMovedSharesIt(t *testing.T) {
	s := newSite(t, layout{machines: 6, routers: 2})
	first, serving, _ := s.midAnswer(ask{key: "k"})
	var gates []string
	for _, m := range s.machines {
		if m != serving {
			gates = append(gates, m.name)
		}
	}
	s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: gates, Delay: s.clock.Real(0.03)})
	serving.kill()
	twin := s.send(ask{key: "k", router: 1})
	first.requireWhole(t, answerTokens)
	twin.requireWhole(t, answerTokens)
	assert.Equal(t, first.ids, twin.ids)
	assert.EqualValues(t, 2, s.runs.Load())
}
