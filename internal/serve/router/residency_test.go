package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAResidencyThatARequestBringsNarrowsItsKeys(t *testing.T) {
	p := newPair(t, layout{machines: 1})
	for brought, want := range map[string][2]string{"any": {"any", "east"}, "area": {"area", ""}, "site": {}, "unheard-of": {}} {
		request := p.south.request(ask{})
		request.Header.Set(chat.HeaderMayRunIn, brought)
		r := (&reply{ids: map[string]bool{}}).open(http.DefaultClient.Do(request))
		r.requireWhole(t, answerTokens)
		assert.Equal(t, want, [2]string{r.Header.Get(chat.HeaderMayRunIn), (<-p.south.routers[0].rows).RanAt}, brought)
	}
}

func TestAFallbackRefusesWhatItsShorterContextCouldCutShort(t *testing.T) {
	p := newPair(t, layout{machines: 1, prepare: withContexts(2000, 2000)})
	from := func(homeTokens string, extra map[string]any) *reply {
		request := p.south.request(ask{extra: extra})
		request.Header.Set(chat.HeaderContext, homeTokens)
		return (&reply{ids: map[string]bool{}}).open(http.DefaultClient.Do(request))
	}
	from("large=4000", nil).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
	from("large=4000", map[string]any{"max_tokens": 100}).requireWhole(t, answerTokens)
	alike := from("large=2000", nil)
	alike.requireWhole(t, answerTokens)
	assert.Equal(t, "large=2000", alike.Header.Get(chat.HeaderContext))
	assert.Equal(t, chat.CallerID(alike.Request.Header, ""), alike.Header.Get(chat.HeaderCaller))
}

func TestAFallbackWithTheSameContextsTakesAnAnswerOfTheShorterPool(t *testing.T) {
	s := newSite(t, layout{machines: 1, mayRunIn: fleet.Anywhere, prepare: withContexts(1000, 2000), adjust: func(key *auth.Key) { key.NeverDowngrade = true }})
	request := s.request(ask{class: "flex", tenant: 1})
	request.Header.Set(chat.HeaderContext, s.send(ask{class: "flex"}).readAll().Header.Get(chat.HeaderContext))
	assert.Equal(t, "large=1000&small=2000", request.Header.Get(chat.HeaderContext))
	(&reply{ids: map[string]bool{}}).open(http.DefaultClient.Do(request)).requireWhole(t, answerTokens)
}
