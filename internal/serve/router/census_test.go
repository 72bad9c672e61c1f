package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAPeerLearnsWhoseAnswersCouldBeResumedThere(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		believed := func(tenant int) bool { return p.east.routers[0].WouldBelieve("south", p.south.keys[tenant].Alias()) }
		assert.False(t, believed(0))
		p.interrupted(t, ask{key: chat.PrivateKeyPrefix + "one"})
		p.east.await("the census of south", func() bool { return believed(0) })
		assert.False(t, believed(1))
	})
}
