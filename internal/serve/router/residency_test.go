package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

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
