package router_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func asGateway(key *auth.Key) { key.Role = auth.Gateway }

// sendFor sends a request with the second key, which names a tenant.
func (s *site) sendFor(tenant string, a ask) *reply {
	a.tenant = 1
	request := s.request(a)
	request.Header.Set(chat.HeaderTenant, tenant)
	return (&reply{ids: map[string]bool{}}).open(http.DefaultClient.Do(request))
}

func TestARequestWithAWrongTenantStartsNoWork(t *testing.T) {
	s := newSite(t, layout{machines: 1, adjust: asGateway})
	unread, _ := s.announce(0, 1000, "Ebbgate-Tenant: acme\r\n")
	unread.requireError(t, http.StatusForbidden, "wrong_role")
	s.send(ask{tenant: 1}).requireError(t, http.StatusBadRequest, "invalid_tenant")
	s.sendFor("acme; priority=top", ask{}).requireError(t, http.StatusBadRequest, "invalid_tenant")
	assert.Zero(t, s.runs.Load())
}

func TestATenantsIdempotencyKeysAreItsOwn(t *testing.T) {
	s := newSite(t, layout{machines: 1, routers: 2, adjust: asGateway})
	first := s.sendFor("acme", ask{key: "job"})
	first.requireWhole(t, answerTokens)
	assert.Equal(t, "tenant-1/acme", (<-s.routers[0].rows).KeyName)
	other := s.sendFor("zenith", ask{key: "job"})
	other.requireWhole(t, answerTokens)
	assert.NotEqual(t, first.text, other.text)
	assert.Equal(t, first.text, s.sendFor("acme; priority=low", ask{key: "job", router: 1}).readAll().text)
	assert.EqualValues(t, 2, s.runs.Load())
}

func TestAHandleGivesAnotherTenantNothing(t *testing.T) {
	s := newSite(t, layout{machines: 1, adjust: asGateway})
	call := ask{key: chat.PrivateKeyPrefix + "one"}
	first := s.sendFor("acme", call).readTo(4)
	call.after, call.withoutText = &reply{lastID: first.lastID}, true
	first.requireWhole(t, answerTokens)
	other := s.sendFor("zenith", call).readAll()
	assert.Empty(t, other.text)
	assert.NotNil(t, other.failure)
	assert.Equal(t, first.tokens()[4:], s.sendFor("acme", call).readAll().tokens())
}

func TestATenantsCacheSaltsAreItsOwn(t *testing.T) {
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
}

func TestOneTenantsBodiesAndCapLeaveRoomForAnother(t *testing.T) {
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
}

func TestOnlyATenantThatMayWaitIsHeldBack(t *testing.T) {
	s := newSite(t, layout{machines: 1, adjust: asGateway})
	release := s.routers[0].holdBack()
	job := make(chan *reply, 1)
	go func() { job <- s.sendFor("evals; may_wait_s=600", ask{}) }()
	s.awaitBacklog(0, 1)
	s.sendFor("acme", ask{}).requireWhole(t, answerTokens)
	assert.Empty(t, job)
	release()
	(<-job).requireWhole(t, answerTokens)
}

func TestOnlyATenantThatMayLeaveRunsAtThePeer(t *testing.T) {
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
}

func TestManyTenantsAddNoMetricsAndKeepNoMemory(t *testing.T) {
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
}

func TestTheLargestCapAdmitsAKeyedRequest(t *testing.T) {
	s := newSite(t, layout{machines: 1, adjust: asGateway})
	s.sendFor("acme; max_concurrent=9223372036854775807", ask{key: "job"}).requireWhole(t, answerTokens)
}
