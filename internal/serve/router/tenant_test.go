package router_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func asGateway(key *auth.Key) { key.Role = auth.Gateway }

// sendFor sends a request with the second key, which names a tenant.
func (s *site) sendFor(tenant string, a ask) *reply {
	a.tenant = 1
	request := s.request(a)
	request.Header.Set(chat.HeaderTenant, tenant)
	return (&reply{ids: map[string]bool{}}).open(s.client.Do(request))
}

func TestARequestWithAWrongTenantStartsNoWork(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		unread, _ := s.announce(0, 1000, "Ebbgate-Tenant: acme\r\n")
		unread.requireError(t, http.StatusForbidden, "wrong_role")
		s.send(ask{tenant: 1}).requireError(t, http.StatusBadRequest, "invalid_tenant")
		s.sendFor("acme; priority=top", ask{}).requireError(t, http.StatusBadRequest, "invalid_tenant")
		assert.Zero(t, s.runs.Load())
	})
}

func TestATenantsIdempotencyKeysAreItsOwn(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, adjust: asGateway})
		first := s.sendFor("acme", ask{key: "job"})
		first.requireWhole(t, answerTokens)
		assert.Equal(t, "tenant-1/acme", (<-s.routers[0].rows).KeyName)
		other := s.sendFor("zenith", ask{key: "job"})
		other.requireWhole(t, answerTokens)
		assert.NotEqual(t, first.text, other.text)
		assert.Equal(t, first.text, s.sendFor("acme; priority=low", ask{key: "job", router: 1}).readAll().text)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestAHandleGivesAnotherTenantNothing(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		call := ask{key: chat.PrivateKeyPrefix + "one"}
		first := s.sendFor("acme", call).readTo(4)
		call.after, call.withoutText = &reply{lastID: first.lastID}, true
		first.requireWhole(t, answerTokens)
		other := s.sendFor("zenith", call).readAll()
		assert.Empty(t, other.text)
		assert.NotNil(t, other.failure)
		assert.Equal(t, first.tokens()[4:], s.sendFor("acme", call).readAll().tokens())
	})
}

func TestATenantsCacheSaltsAreItsOwn(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		for _, field := range []string{"cache_salt", "extra_key"} {
			seen := make(chan string, 1)
			s.setScript(func(r run, k int) step {
				if k == 1 {
					seen <- r.body.Get(field).Str
				}
				return emit
			})
			atEngine := func(tenant string, salt any) string {
				s.sendFor(tenant, ask{extra: map[string]any{field: salt}}).requireWhole(t, answerTokens)
				return <-seen
			}
			first := atEngine("acme", "pepper")
			assert.Equal(t, first, atEngine("acme; priority=low", "pepper"))
			assert.NotEqual(t, first, atEngine("acme", "other"))
			assert.NotEqual(t, first, atEngine("zenith", "pepper"))
			assert.NotEqual(t, first, atEngine("zenith", first))
			assert.NotEqual(t, first, atEngine("acme", nil))
		}
	})
}

func TestATenantsLargestBodyCanHaveACacheSalt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		padded := func(bytes int) ask {
			return ask{extra: map[string]any{"cache_salt": "s", "pad": strings.Repeat("x", bytes)}}
		}
		padBytes := chat.MaxBodyBytes - int(s.request(padded(0)).ContentLength)
		s.sendFor("acme", padded(padBytes)).requireWhole(t, answerTokens)
	})
}

func TestOneTenantsBodiesAndCapLeaveRoomForAnother(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2, memoryBytes: 256 << 20, adjust: asGateway})
		status := func(tenant string, bytes int) int {
			r, _ := s.announce(1, bytes, "Ebbgate-Tenant: "+tenant+"\r\n")
			return r.StatusCode
		}
		require.Equal(t, http.StatusContinue, status("acme", chat.MaxBodyBytes))
		assert.Equal(t, http.StatusTooManyRequests, status("acme", chat.MaxBodyBytes))
		assert.Equal(t, http.StatusContinue, status("zenith", chat.MaxBodyBytes))

		defer s.holdAll()()
		require.Equal(t, http.StatusOK, s.sendFor("a; max_concurrent=1", ask{}).StatusCode)
		assert.Equal(t, http.StatusTooManyRequests, s.sendFor("a; max_concurrent=1", ask{router: 1}).StatusCode)
		assert.Equal(t, http.StatusOK, s.sendFor("b; max_concurrent=1", ask{router: 1}).StatusCode)
	})
}

func TestOnlyATenantThatMayWaitIsHeldBack(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		release := s.routers[0].holdBack()
		job := make(chan *reply, 1)
		go func() { job <- s.sendFor("evals; may_wait_s=600", ask{}) }()
		s.awaitBacklog(0, 1)
		s.sendFor("acme", ask{}).requireWhole(t, answerTokens)
		assert.Empty(t, job)
		release()
		(<-job).requireWhole(t, answerTokens)
	})
}

func TestOnlyATenantThatMayLeaveRunsAtThePeer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, adjust: asGateway})
		answer := func(tenant, ranAt string) string {
			r := p.south.sendFor(tenant, ask{key: "job"})
			r.requireWhole(t, answerTokens)
			assert.Equal(t, ranAt, (<-p.south.routers[0].rows).RanAt)
			return r.text
		}
		answer("local", "")
		first := answer("acme; may_run_in=any", "east")
		assert.NotEqual(t, first, answer("zenith; may_run_in=any", "east"))
		assert.Equal(t, first, p.south.sendFor("acme; may_run_in=any", ask{key: "job"}).readAll().text)
		assert.EqualValues(t, 2, p.east.runs.Load())
	})
}

func TestManyTenantsAddNoMetricsAndKeepNoMemory(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		seriesAfter := func(tenants int) (series int) {
			for i := range tenants {
				s.sendFor(fmt.Sprint(i, "; max_concurrent=5"), ask{}).requireWhole(t, answerTokens)
			}
			ofRouter, _ := s.routers[0].metrics.Gather()
			ofGate, _ := s.machines[0].metrics.Gather()
			for _, family := range append(ofRouter, ofGate...) {
				series += len(family.GetMetric())
			}
			return series
		}
		assert.Equal(t, seriesAfter(1), seriesAfter(300))
		s.await("the budget to empty", func() bool { return s.budgetUsed() == 0 })
	})
}

func TestTheLargestCapAdmitsAKeyedRequest(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		s.sendFor("acme; max_concurrent=9223372036854775807", ask{key: "job"}).requireWhole(t, answerTokens)
	})
}

func TestAGatewaysTenantsLeaveItsHigherOnesAPlaceToWait(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, memoryBytes: 32 << 20, adjust: func(key *auth.Key) { key.Role, key.MayWaitS = auth.Gateway, 600 }})
		s.routers[0].holdBack()
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		waiting, replies := 0, make(chan *reply, 1000)
		waits := func(priority string) bool {
			go func(tenant string) { replies <- s.sendFor(tenant, ask{ctx: ctx}) }(fmt.Sprintf("tenant-%d; priority=%s", waiting, priority))
			s.await("it to wait or be refused", func() bool {
				return len(replies) > 0 || int(total(s.routers[0].metrics, "ebbgate_router_waiting_requests")) > waiting &&
					int(total(s.routers[0].metrics, "ebbgate_router_budget_used_bytes", "requests")) == 0 && len(replies) == 0
			})
			if len(replies) > 0 {
				(<-replies).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
				return false
			}
			waiting++
			return true
		}
		for _, priority := range []string{"low", "normal", "high"} {
			require.True(t, waits(priority), priority)
			for waits(priority) {
			}
		}
	})
}

// A gate keeps one account for all of a gateway's tenants, and has only this to know them by.
func TestProposalsOfAGatewaysTenantsNameOneGateway(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		m := s.machines[0]
		m.kill()
		<-m.stopped
		var named sync.Map
		server := &gatelink.Server{
			Identity: s.pki.Identity(pki.Gate, m.name), Clock: s.clock, Strain: m.lag.Monitor, Log: slog.New(slog.DiscardHandler),
			Handle: func(stream *gatelink.Stream) {
				switch message, _ := stream.Receive(); message := message.(type) {
				case *wire.Proposal:
					named.Store(message.Key.Tenant(), message.Gateway)
					_ = stream.Send(&wire.Reply{Refusal: fleet.RefusedBusy})
				case *gatelink.Ping:
					_ = stream.Send(message)
				}
			},
		}
		go server.Serve(t.Context(), s.listen(m.listen))
		gatewayOf := func(tenant string) (gateway any) {
			named.Clear()
			s.await("a proposal", func() bool {
				s.sendFor(tenant, ask{key: chat.PrivateKeyPrefix + "k"}).readAll()
				for _, value := range named.Range {
					gateway = value
				}
				return gateway != nil
			})
			return gateway
		}
		first := gatewayOf("acme")
		assert.NotZero(t, first)
		assert.Equal(t, first, gatewayOf("zenith"))
	})
}
