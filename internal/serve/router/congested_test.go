package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// streamEverywhere starts answers of 8 s on all of a site's machines. One more has no token for its first 2 s.
func streamEverywhere(t *testing.T, key func(int) string) (s *site, replies []*reply, tokens int) {
	const answers = 24
	s, tokens = newSite(t, layout{machines: 8, clockScale: 1}), 160
	s.setScript(func(r run, k int) step {
		if r.number > answers && k == 0 {
			s.clock.Sleep(r.Context(), 2)
		}
		s.clock.Sleep(r.Context(), 0.05)
		return emit
	})
	for i := range answers {
		replies = append(replies, s.send(ask{key: key(i), extra: map[string]any{"length": tokens}}).readTo(1))
	}
	return s, replies, tokens
}

// impair applies a rule both ways between the site's router and some of its machines.
func (s *site) impair(rule netfault.Rule, machines ...*machine) (heal func()) {
	out, back := rule, rule
	for _, m := range machines {
		out.To = append(out.To, m.name)
	}
	out.From = []string{s.routers[0].name}
	back.From, back.To = out.To, out.From
	return s.network.Apply(&out, &back)
}

// queueUnsteadily gives the router's path a round trip that moves between 0.12 and 0.2 s. It returns once the router has measured that.
func (s *site) queueUnsteadily() {
	s.impair(netfault.Rule{Delay: 60 * time.Millisecond}, s.machines...)
	go func() {
		for s.clock.Sleep(s.ctx, 0.7) {
			heal := s.impair(netfault.Rule{Delay: 40 * time.Millisecond}, s.machines...)
			s.clock.Sleep(s.ctx, 0.7)
			heal()
		}
	}()
	s.clock.Sleep(s.ctx, 3)
}

func TestARouterWhosePathSlowsKeepsItsLinksAndRunsNoAnswerTwice(t *testing.T) {
	for name, slow := range map[string]func(*site){
		"to 1.5 s, for half of the gates first": func(s *site) {
			s.impair(netfault.Rule{Delay: 750 * time.Millisecond}, s.machines[:4]...)
			s.clock.Sleep(s.ctx, 0.2)
			s.impair(netfault.Rule{Delay: 750 * time.Millisecond}, s.machines[4:]...)
		},
		"to 2.2 s": func(s *site) { s.impair(netfault.Rule{Delay: 1100 * time.Millisecond}, s.machines...) },
		"by an unsteady queue, with one link stalled after another": func(s *site) {
			s.queueUnsteadily()
			for at, forS := range []float64{0.4, 1.5, 2.5} {
				heal := s.impair(netfault.Rule{Block: true}, s.machines[at])
				s.clock.Sleep(s.ctx, forS)
				heal()
			}
		},
		"to 2 s, and then stalls for 2 s": func(s *site) {
			s.impair(netfault.Rule{Delay: time.Second}, s.machines...)
			s.clock.Sleep(s.ctx, 3)
			defer s.impair(netfault.Rule{Block: true}, s.machines...)()
			s.clock.Sleep(s.ctx, 1.8)
		},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s, replies, tokens := streamEverywhere(t, func(int) string { return "" })
			unheard := make(chan *reply)
			go func() { unheard <- s.send(ask{extra: map[string]any{"length": tokens}}) }()
			s.await("the last answer to start", func() bool { return int(s.runs.Load()) > len(replies) })
			slow(s)
			for _, r := range append(replies, <-unheard) {
				r.requireWhole(t, tokens)
			}
			assert.EqualValues(t, len(replies)+1, s.runs.Load())
			assert.Zero(t, total(s.routers[0].metrics, "ebbgate_router_links_given_up_total"))
		})
	}
}

func TestARouterThatIsCutOffHandsItsAnswersBackInTime(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s, replies, _ := streamEverywhere(t, func(i int) string { return fmt.Sprint("key-", i) })
		s.impair(netfault.Rule{Block: true}, s.machines...)
		cutS := s.clock.NowS()
		for _, r := range replies {
			assert.NotNil(t, r.readAll().failure)
		}
		assert.Less(t, s.clock.NowS()-cutS, 2.0, "a second is left to reach another router")
	})
}

func TestAGateKeepsACongestedRoutersRunUntilItsClientHasReachedAnother(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const tokens, key = 160, chat.PrivateKeyPrefix + "k"
		s := newSite(t, layout{machines: 4, routers: 2, clockScale: 1})
		s.setScript(func(r run, _ int) step {
			s.clock.Sleep(r.Context(), 0.1)
			return emit
		})
		ctx, leave := context.WithCancel(s.ctx)
		long := map[string]any{"length": tokens}
		first := s.send(ask{key: key, extra: long, ctx: ctx}).readTo(1)
		s.queueUnsteadily()
		s.impair(netfault.Rule{Block: true}, s.machines...)
		leave()
		s.clock.Sleep(s.ctx, 10)
		s.send(ask{router: 1, key: key, extra: long, after: first}).requireWhole(t, tokens)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}
