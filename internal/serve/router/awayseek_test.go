package router_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func TestAPrivateKeyFindsItsRunAtAPeerAfterItsRouterDies(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 2, routers: 2, clockScale: 0.25, adjust: func(key *auth.Key) { key.MayRunIn = fleet.Anywhere }})
		own := ask{key: chat.PrivateKeyPrefix + "one"}
		first, _, release := p.interrupted(t, own)
		p.south.routers[0].kill()
		own.router, own.after, own.withoutText = 1, first.readAll(), true
		rest := p.south.send(own)
		release()
		rest.requireWhole(t, answerTokens)

		otherTenant, otherKey, otherBody := own, own, own
		otherTenant.tenant, otherKey.key, otherBody.extra = 1, chat.PrivateKeyPrefix+"two", map[string]any{"user": "other"}
		for _, stranger := range []ask{otherTenant, otherKey, otherBody} {
			got := p.south.send(stranger).readAll()
			assert.NotNil(t, got.failure)
			assert.Equal(t, first.text, got.text)
		}
		assert.Equal(t, []int64{0, 1}, p.runs())
	})
}

func TestAnAnswerThatCannotMoveOutlivesItsLinkToAPeer(t *testing.T) {
	for _, key := range []string{"k", chat.PrivateKeyPrefix + "one"} {
		sockettest.RunOnFakeTime(t, key, func(t *testing.T) {
			p := newPair(t, layout{machines: 1, routers: 2, clockScale: 0.25, adjust: func(key *auth.Key) { key.MayRunIn, key.StreamUnsafe = fleet.Anywhere, true }})
			r, _, release := p.interrupted(t, ask{key: key, tenant: 1, extra: map[string]any{"response_format": map[string]any{"type": "json_object"}}})
			for at, f := range p.east.routers {
				if total(f.metrics, "ebbgate_router_guests_total") > 0 {
					f.kill()
					p.east.guests[at].closeAll()
				}
			}
			release()
			r.requireWhole(t, answerTokens)
			assert.Equal(t, []int64{0, 1}, p.runs())
		})
	}
}

func TestAnAnswerThatIsTooLargeToCopyOutlivesItsGateAtThePeer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 2})
		length := p.embedLarge(t)
		for _, m := range p.east.machines {
			if m.large.starts.Load() > 0 {
				m.drain()
				<-m.stopped
			}
		}
		assert.Equal(t, length, p.embedLarge(t))
		assert.Equal(t, []int64{0, 1}, p.runs())
	})
}

// embedLarge asks for more than can be copied home, with a caller's key, and returns the length of the reply.
func (p *pair) embedLarge(t *testing.T) int64 {
	body := fmt.Sprintf(`{"model":"large","input":"a","length":%d}`, gatelink.MaxCopyBytes)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, p.south.routers[0].url+"/v1/embeddings", strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + p.south.secrets[0]}, chat.HeaderIdempotencyKey: {"k"}}
	response, err := p.south.client.Do(request)
	require.NoError(t, err)
	length, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	return length
}
