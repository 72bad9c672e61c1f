package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A balancer sends requests as soon as a router is ready, and a client may before its first survey.
func TestARouterServesEveryKindOfKeyAsSoonAsItIsReady(t *testing.T) {
	for name, waits := range map[string]bool{"then": true, "before": false} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 5})
			earlier := s.idsOf(0, numbered("earlier-", 5))
			s.addRouter("new", s.routers[0].feed.View().Roster)
			s.await("it to be ready", func() bool { return !waits || s.routers[1].Ready() == nil })
			keys := append(numbered("earlier-", 5), "", chat.PrivateKeyPrefix+"new", "new")
			ids := s.idsOf(1, keys)
			assert.NotContains(t, ids, "")
			assert.Equal(t, earlier, ids[:len(earlier)])
			assert.EqualValues(t, len(keys), s.runs.Load())
		})
	}
}
