package router_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAResidencyThatARequestBringsNarrowsItsKeys(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		for brought, want := range map[string][2]string{"any": {"any", "east"}, "area": {"area", ""}, "site": {}, "unheard-of": {}} {
			request := p.south.request(ask{})
			request.Header.Set(chat.HeaderMayRunIn, brought)
			r := (&reply{ids: map[string]bool{}}).open(p.south.client.Do(request))
			r.requireWhole(t, answerTokens)
			assert.Equal(t, want, [2]string{r.Header.Get(chat.HeaderMayRunIn), (<-p.south.routers[0].rows).RanAt}, brought)
		}
	})
}

func TestAFallbackRefusesWhatItsShorterContextCouldCutShort(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, prepare: withContexts(2000, 2000)})
		from := func(homeTokens string, extra map[string]any) *reply {
			request := p.south.request(ask{extra: extra})
			request.Header.Set(chat.HeaderContext, homeTokens)
			return (&reply{ids: map[string]bool{}}).open(p.south.client.Do(request))
		}
		from("large=4000", nil).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		from("large=4000", map[string]any{"max_tokens": 100}).requireWhole(t, answerTokens)
		alike := from("large=2000", nil)
		alike.requireWhole(t, answerTokens)
		assert.Equal(t, "large=2000", alike.Header.Get(chat.HeaderContext))
		assert.Equal(t, chat.CallerID(alike.Request.Header, ""), alike.Header.Get(chat.HeaderCaller))
	})
}

func TestAFallbackWithTheSameContextsTakesAnAnswerOfTheShorterPool(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, mayRunIn: fleet.Anywhere, prepare: withContexts(1000, 2000), adjust: func(key *auth.Key) { key.NeverDowngrade = true }})
		request := s.request(ask{class: "flex", tenant: 1})
		request.Header.Set(chat.HeaderContext, s.send(ask{class: "flex"}).readAll().Header.Get(chat.HeaderContext))
		assert.Equal(t, "large=1000&small=2000", request.Header.Get(chat.HeaderContext))
		(&reply{ids: map[string]bool{}}).open(s.client.Do(request)).requireWhole(t, answerTokens)
	})
}

func TestARouterGivesAPoolsContextAfterItsGatesHaveLeft(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, mayRunIn: fleet.Anywhere, prepare: withContexts(2000, 1000)})
		assert.Equal(t, "large=2000&small=1000", s.listedContexts(0))
		s.revise(func(roster plan.Roster) plan.Roster { return roster.Leave(s.machines[0].name) })
		assert.Equal(t, "large=2000", s.send(ask{}).readAll().Header.Get(chat.HeaderContext))
	})
}

func TestAFallbackWhoseSmallPoolIsShorterServesOnItsLarge(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, prepare: withContexts(2000, 1000)})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 1))
		for home, want := range map[string]string{"large=2000&small=1000": smallModel, "large=2000&small=2000": largeModel, "large=2000": largeModel} {
			request := s.request(ask{class: "flex"})
			request.Header.Set(chat.HeaderContext, home)
			assert.Equal(t, want, (&reply{ids: map[string]bool{}}).open(s.client.Do(request)).readAll().model, home)
		}
	})
}

func TestATenantIsOneCallerUnderEachKeyOfItsGateway(t *testing.T) {
	id := func(secret, tenant string) string { return chat.CallerID(http.Header{"X-Api-Key": {secret}}, tenant) }
	assert.Equal(t, id("old", "/acme"), id("new", "/acme"))
	assert.NotEqual(t, id("old", "/acme"), id("old", "/clinic"))
	assert.NotEqual(t, id("old", ""), id("new", ""))
}

// listedContexts are those that come with a router's list of models.
func (s *site) listedContexts(router int) string {
	request := s.request(ask{router: router})
	request.Method, request.URL.Path, request.Body, request.ContentLength = http.MethodGet, "/v1/models", nil, 0
	response, err := s.client.Do(request)
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	require.Equal(s.t, http.StatusOK, response.StatusCode)
	return response.Header.Get(chat.HeaderContext)
}

// startRouterAfter has the ledger's rules apply a change to the site's gates, and then starts a second router.
func (s *site) startRouterAfter(change func(membership.Gate) *membership.Change) {
	s.revise(func(roster plan.Roster) plan.Roster {
		record := membership.Import(&roster)
		made := change(record.Gates[0])
		made.Contexts = []plan.PoolContext{{Pool: fleet.Large, Tokens: 2000}, {Pool: fleet.Small, Tokens: 1000}}
		return record.Apply(time.Time{}, made).Roster()
	})
	s.addRouter("newcomer", nil)
	s.revise(func(roster plan.Roster) plan.Roster { return roster })
}

func TestARouterThatStartsAfterAPoolsGatesHaveLeftGivesItsContext(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, mayRunIn: fleet.Anywhere, prepare: withContexts(2000, 1000)})
		s.startRouterAfter(func(gate membership.Gate) *membership.Change { return &membership.Change{Leave: []string{gate.Name}} })
		assert.Equal(t, "large=2000", s.send(ask{router: 1}).readAll().Header.Get(chat.HeaderContext))
		assert.Equal(t, "large=2000&small=1000", s.listedContexts(1))
	})
}

// siteThatLostItsLargePool has a second router, which has only ever seen the small pool.
func siteThatLostItsLargePool(t *testing.T) *site {
	s := newSite(t, layout{machines: 1, mayRunIn: fleet.Anywhere, prepare: withContexts(2000, 1000)})
	s.startRouterAfter(func(gate membership.Gate) *membership.Change {
		gate.Instances = slices.Clone(gate.Instances)
		for i := range gate.Instances {
			if gate.Instances[i].Pool == fleet.Large {
				gate.Instances[i].Pool = "other" // so that the small pool keeps its place in the gate
			}
		}
		return &membership.Change{Leave: []string{gate.Name}, Join: membership.Gates{gate}, Release: []string{gate.Name}}
	})
	return s
}

func TestAFallbackThatHasLostTheSamePoolRefusesNothing(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := siteThatLostItsLargePool(t)
		flex := ask{router: 1, class: "flex"}
		for _, told := range []string{s.send(flex).readAll().Header.Get(chat.HeaderContext), s.listedContexts(1)} {
			request := s.request(flex)
			request.Header.Set(chat.HeaderContext, told)
			(&reply{ids: map[string]bool{}}).open(s.client.Do(request)).requireWhole(t, answerTokens)
		}
	})
}

func TestAPoolThatWasGivenUpStaysUntoldWhenTheShorterOneLeavesToo(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := siteThatLostItsLargePool(t)
		require.Equal(t, "large=0&small=1000", s.send(ask{router: 1, class: "flex"}).readAll().Header.Get(chat.HeaderContext))
		s.revise(func(roster plan.Roster) plan.Roster {
			leave := &membership.Change{Leave: []string{s.machines[0].name}, Contexts: []plan.PoolContext{{Pool: fleet.Small, Tokens: 1000}}}
			return membership.Import(&roster).Apply(time.Time{}, leave).Roster()
		})
		assert.Equal(t, "large=0&small=1000", s.send(ask{router: 1, class: "flex"}).readAll().Header.Get(chat.HeaderContext))
	})
}

func TestANewRoutersListOfModelsGivesTheContextOfALongerPoolThatHasLeft(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := siteThatLostItsLargePool(t)
		require.Equal(t, "large=2000", s.send(ask{router: 1}).readAll().Header.Get(chat.HeaderContext))
		told := s.listedContexts(1)
		require.Contains(t, []string{"large=0&small=1000", "large=2000&small=1000"}, told)
		knownbug.Expect(t, "X9601", func(t knownbug.T) { assert.Equal(t, "large=2000&small=1000", told) })
	})
}
