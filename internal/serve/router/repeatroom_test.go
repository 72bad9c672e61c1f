package router_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestARepeatIsChargedForOneCopyOfItsBody(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const bodyBytes = 4 << 20
		s := newSite(t, layout{machines: 1})
		release := s.holdAll()
		r := s.send(ask{extra: map[string]any{"image": strings.Repeat("x", bodyBytes), chat.ReceivedField: ""}})
		assert.InEpsilon(t, bodyBytes, s.budgetUsed(), 0.5)
		release()
		r.requireWhole(t, answerTokens)
	})
}

func TestARepeatedJobWaitsThoughItsKeysBacklogIsFull(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const requests = 60
		s := newSite(t, layout{machines: 1, memoryBytes: 32 << 20, adjust: mayWait(600)})
		s.routers[0].holdBack()
		s.routers[0].feed.change(func(view *feed.View) { view.Held.MadeAtS += 600 })
		replies := s.sendAll(requests, func(int) ask { return ask{tenant: 1} })
		waiting := func() int { return int(total(s.routers[0].metrics, "ebbgate_router_waiting_requests")) }
		s.await("each to wait or be refused", func() bool { return len(replies)+waiting() == requests })
		assert.NotEmpty(t, replies)
		backlog := waiting()
		repeat := s.sendAll(1, func(int) ask { return ask{tenant: 1, key: "ebbgate-private-job", repeat: true} })
		s.awaitBacklog(0, backlog+1)
		s.routers[0].drain()
		<-repeat
		s.await("all to leave", func() bool { return len(replies) == requests && s.budgetUsed() == 0 })
	})
}
