package router_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

// reloadKeys gives some routers the site's API keys as they now are.
func (s *site) reloadKeys(routers ...*front) {
	for _, f := range routers {
		require.NoError(s.t, auth.WriteFile(f.keysPath, s.keys...))
		_, err := f.Keys.Reload()
		require.NoError(s.t, err)
	}
}

// answerOf returns the text of a whole answer.
func (s *site) answerOf(a ask) string {
	s.t.Helper()
	r := s.send(a)
	r.requireWhole(s.t, answerTokens)
	return r.text
}

func TestACallersKeyKeepsItsAnswerWhenItsAPIKeyIsRenamed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 3})
		before := s.answerOf(ask{key: "before"})
		s.keys[0].Name = "renamed"
		s.reloadKeys(s.routers[:2]...)
		during := s.answerOf(ask{key: "during", router: 1})
		for router := range s.routers {
			assert.Equal(t, before, s.answerOf(ask{key: "before", router: router}))
			assert.Equal(t, during, s.answerOf(ask{key: "during", router: router}))
		}
	})
}

func TestAPrivateKeyFindsItsRunWhenItsAPIKeyIsRenamed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		private := ask{key: chat.PrivateKeyPrefix + "k"}
		first, _, release := s.midAnswer(private)
		s.keys[0].Name = "renamed"
		s.reloadKeys(s.routers...)
		private.after = first
		rest := s.send(private)
		release()
		rest.requireWhole(t, answerTokens)
		knownbug.Expect(t, "X10604", func(t knownbug.T) { assert.EqualValues(t, 1, s.runs.Load()) })
	})
}

func TestACallersKeyKeepsItsAnswerWhenItsAPIKeyGetsANewSecret(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		before := s.answerOf(ask{key: "k"})
		s.keys[0], s.secrets[0] = auth.NewKey(s.keys[0].Name, auth.Chat)
		s.reloadKeys(s.routers...)
		assert.Equal(t, before, s.answerOf(ask{key: "k"}))
	})
}

func TestAnAPIKeyThatIsGivenAnothersNameGetsNoneOfItsAnswers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2})
		first := s.answerOf(ask{key: "k"})
		s.keys[0].Name, s.keys[1].Name = s.keys[1].Name, s.keys[0].Name
		s.reloadKeys(s.routers...)
		second := s.answerOf(ask{key: "k", tenant: 1})
		assert.NotEqual(t, first, second)
		assert.Equal(t, second, s.answerOf(ask{key: "k", tenant: 1, router: 1}))
		assert.Equal(t, first, s.answerOf(ask{key: "k", router: 1}))
	})
}

func TestANewSecretInheritsAScopeThatIsNotItsName(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2})
		name := s.keys[0].Name
		s.answerOf(ask{key: "k"})
		s.keys[0].Name, s.keys[1].Name = "retiring", name
		s.reloadKeys(s.routers...)
		before := s.answerOf(ask{key: "k", tenant: 1})
		s.keys[1], s.secrets[1] = auth.NewKey(name, auth.Chat)
		s.reloadKeys(s.routers...)
		assert.Equal(t, before, s.answerOf(ask{key: "k", tenant: 1, router: 1}))
	})
}

func TestACallersKeyKeepsItsAnswerThroughARenameAndThenANewSecret(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		before := s.answerOf(ask{key: "k"})
		records := func() (count int) {
			s.table.with(func(state *keytable.Table) { count = state.Len() })
			return count
		}
		had := records()
		s.keys[0].Name = "renamed"
		s.reloadKeys(s.routers...)
		s.await("the table to have the new name", func() bool { return records() > had })
		s.keys[0], s.secrets[0] = auth.NewKey("renamed", auth.Chat)
		s.reloadKeys(s.routers...)
		assert.Equal(t, before, s.answerOf(ask{key: "k"}))
	})
}

// replaceSecret returns the answer that key "k" had under the old secret, once the new one has used their scope.
func (s *site) replaceSecret() (before string) {
	before = s.answerOf(ask{key: "k"})
	s.keys[0], s.secrets[0] = auth.NewKey(s.keys[0].Name, auth.Chat)
	s.reloadKeys(s.routers...)
	s.answerOf(ask{key: "new"})
	return before
}

func TestACallersKeyKeepsItsAnswerWhenItsSecretIsPutBack(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2})
		key, secret := s.keys[0], s.secrets[0]
		before := s.replaceSecret()
		s.routers[0].RenewScopes()
		s.keys[0], s.secrets[0] = key, secret
		s.reloadKeys(s.routers...)
		for router := range s.routers {
			assert.Equal(t, before, s.answerOf(ask{key: "k", router: router}))
		}
	})
}

func TestASecretThatIsPutBackBesideItsSuccessorGetsNoSecondAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2})
		key, secret := s.keys[0], s.secrets[0]
		s.replaceSecret()
		key.Name = "old"
		s.keys[1], s.secrets[1] = key, secret
		s.reloadKeys(s.routers...)
		s.send(ask{key: "k", tenant: 1, router: 1}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		s.table.pass(keytable.LeaseS + 1)
		assert.NotEqual(t, s.answerOf(ask{key: "later"}), s.answerOf(ask{key: "later", tenant: 1, router: 1}))
	})
}

func TestALongAnswerOfASecretThatIsPutBackGetsNoSecondAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2})
		var released atomic.Bool
		s.setScript(func(r run, _ int) step {
			if r.number == 1 && !released.Load() {
				s.clock.Sleep(r.Context(), 0.02)
			}
			return emit
		})
		key, secret := s.keys[0], s.secrets[0]
		long := ask{key: "long", extra: map[string]any{"length": 5000}}
		first := s.send(long)
		s.replaceSecret()
		key.Name = "old"
		s.keys[1], s.secrets[1] = key, secret
		s.reloadKeys(s.routers...)
		s.routers[0].RenewScopes() // waits for any renewal that the reload began
		s.table.pass(100)
		s.routers[0].RenewScopes()
		released.Store(true)
		first.requireWhole(t, 5000)
		s.awaitIdle()
		s.routers[0].RenewScopes()
		s.table.pass(90)
		long.tenant, long.router = 1, 1
		repeat := s.send(long)
		refused := repeat.StatusCode == http.StatusServiceUnavailable
		if !refused {
			repeat.requireWhole(t, 5000)
		}
		assert.True(t, refused || repeat.text == first.text, "the repeat got another answer")

		s.routers[0].DistrustScopes()
		s.send(ask{key: "early", tenant: 1}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		s.awaitIdle()
		s.routers[0].RenewScopes()
		s.table.pass(keytable.LeaseS - 80)
		s.answerOf(ask{key: "later", tenant: 1, router: 1}) // the refused requests have prolonged nothing
	})
}

func TestARouterRenewsTheScopeOfAnOpenRequestByItself(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 3})
		s.paceFirstRun()
		open := s.send(ask{key: "long", extra: map[string]any{"length": 5000}})
		defer open.Body.Close()
		s.table.pass(100)
		lookup := keytable.Op{Verb: keytable.Lookup, Key: router.ScopeOf(s.keys[0].Alias())}
		ageS := func() uint32 {
			found := s.routers[0].table.Do(t.Context(), lookup)
			require.Equal(t, keytable.Done, found.Outcome, "the record has lapsed")
			return found.Record.AgeS
		}
		for ageS() >= 100 {
			s.clock.Sleep(t.Context(), 0.5)
		}
	})
}
