package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

func TestAGateThatRestartsBesideADeadEngineDeclaresItsLastWeightsUntilItAnswers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) { m.large.root.Store(new("/weights/first")) }})
		m := s.machines[0]
		revision := func() string { return m.gate.Declaration().Instances[0].Revision }
		first := revision()
		require.NotEmpty(t, first)
		s.send(ask{}).requireWhole(t, answerTokens)

		m.large.down.Store(true)
		m.drain()
		<-m.stopped
		m.start()
		assert.Equal(t, first, revision())

		m.large.root.Store(new("/weights/second"))
		m.large.down.Store(false)
		s.await("the new weights", func() bool { return revision() != first })
	})
}
