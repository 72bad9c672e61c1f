package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

const unknownCache = "engine large reads every prompt whole"

func (s *site) usesCache(tenant string) bool {
	return s.bodyAtEngine(tenant, nil).Get("cache_prompt").Raw != "false"
}

// restartLlamaGate has a llama.cpp cache a tenant's prompt, and gives it a new gate once stop has ended the first. Acme is the first to use that.
func restartLlamaGate(t *testing.T, tenant string, stop func(*machine)) *site {
	s := newSite(t, layout{machines: 1, adjust: asGateway, prepare: func(m *machine) { m.large.maker.Store("llamacpp") }})
	require.True(t, s.usesCache(tenant))
	m := s.machines[0]
	stop(m)
	<-m.stopped
	m.start()
	before := m.large.starts.Load()
	s.await("the new gate to serve", func() bool {
		return m.gate.Ready() == nil && s.sendFor("acme", ask{}).readAll().failure == nil && m.large.starts.Load() > before
	})
	return s
}

func TestALoneSenderKeepsLlamaCppsCacheThroughItsGatesRestart(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := restartLlamaGate(t, "acme", func(m *machine) { m.drain() })
		assert.True(t, s.usesCache("acme"))
		assert.False(t, s.machines[0].hasProblem(unknownCache))
		assert.False(t, s.usesCache("zenith"))
	})
}

func TestAGatesRestartOpensNobodysCachedPromptsOnLlamaCpp(t *testing.T) {
	for name, stop := range map[string]func(*machine){
		"a second sender": func(m *machine) {
			m.site.usesCache("zenith")
			m.drain()
		},
		"work since the record": func(m *machine) {
			m.drain()
			<-m.stopped
			m.large.starts.Add(1)
		},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) { assert.False(t, restartLlamaGate(t, "acme", stop).usesCache("acme")) })
	}
	sockettest.RunOnFakeTime(t, "another's record", func(t *testing.T) {
		assert.False(t, restartLlamaGate(t, "zenith", func(m *machine) { m.drain() }).usesCache("acme"))
	})
}

func TestALoneSenderKeepsLlamaCppsCacheThoughItsGateLeftNoRecord(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		empty := t.TempDir()
		s := restartLlamaGate(t, "acme", func(m *machine) {
			m.drain()
			m.dataDir = empty
		})
		cached := s.usesCache("acme")
		knownbug.Expect(t, "X7412", func(t knownbug.T) { assert.True(t, cached) })
		assert.Equal(t, !cached, s.machines[0].hasProblem(unknownCache))
	})
}
