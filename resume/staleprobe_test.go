package resume_test

import (
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// killable is a network in fake time, whose routers answer with their own names. The host "east" is a fallback, and "busy" turns work away.
type killable struct {
	*resume.Transport
	// dead has the hosts that refuse connections as keys.
	dead sync.Map
	// answerTime is how long an answer takes.
	answerTime time.Duration
}

func newKillable(t *testing.T, mayRunIn string, routers ...string) *killable {
	return newKillableBeside(t, [][]string{{"http://east"}}, mayRunIn, routers...)
}

// newKillableBeside takes the fallbacks. Those whose names begin with "silent" never answer.
func newKillableBeside(t *testing.T, fallbacks [][]string, mayRunIn string, routers ...string) *killable {
	k := new(killable)
	config := resume.Config{Fallbacks: fallbacks, Base: scripted(func(request *http.Request) (*http.Response, error) {
		if strings.HasPrefix(request.URL.Host, "silent") {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
		if _, dead := k.dead.Load(request.URL.Host); dead {
			return nil, syscall.ECONNREFUSED
		}
		response := reply(http.StatusOK, "{}")
		if arrive(request) {
			if request.URL.Host == "busy" {
				response = reply(http.StatusTooManyRequests, "{}")
				response.Header.Set(chat.HeaderBusy, "1")
			}
			time.Sleep(k.answerTime)
		}
		response.Header.Set("Server", request.URL.Host)
		response.Header.Set(chat.HeaderMayRunIn, "any")
		if request.URL.Host != "east" {
			response.Header.Set(chat.HeaderMayRunIn, mayRunIn)
		}
		return response, nil
	})}
	for _, name := range routers {
		config.Routers = append(config.Routers, "http://"+name)
	}
	var err error
	k.Transport, err = resume.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for probes to end
	return k
}

// ask returns the router whose response the caller gets, or "" for an error.
func (k *killable) ask(t *testing.T, idempotencyKey string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://one/v1/chat/completions", strings.NewReader(`{"model":"large"}`))
	require.NoError(t, err)
	request.Header.Set(chat.HeaderIdempotencyKey, idempotencyKey)
	response, err := k.RoundTrip(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	return response.Header.Get("Server")
}

// The wait for an answer has its router probed, so in some phases that has only just passed a probe when it dies.
func TestANewRequestLeavesAHomeSiteThatDiedJustAfterAProbe(t *testing.T) {
	for name, test := range map[string]struct {
		routers                        []string
		mayRunIn, idempotencyKey, want string
	}{
		"its only router":      {routers: []string{"one"}, mayRunIn: "any", want: "east"},
		"both of its routers":  {routers: []string{"one", "two"}, mayRunIn: "any", want: "east"},
		"another is only busy": {routers: []string{"one", "busy"}, mayRunIn: "any", want: "busy"},
		"the key is pinned":    {routers: []string{"one"}, mayRunIn: "site"},
		"a caller's own key":   {routers: []string{"one"}, mayRunIn: "any", idempotencyKey: "order-1"},
	} {
		eachPhase(func(answerTime time.Duration) {
			synctest.Test(t, func(t *testing.T) {
				k := newKillable(t, test.mayRunIn, test.routers...)
				k.answerTime = answerTime
				require.Equal(t, "one", k.ask(t, ""))
				k.dead.Store("one", nil)
				k.dead.Store("two", nil)
				assert.Equal(t, test.want, k.ask(t, test.idempotencyKey), "%s, after %v", name, answerTime)
			})
		})
	}
}

func TestANewRequestFindsAFallbackThatCameBackInAQuietSpell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKillable(t, "any", "one")
		require.Equal(t, "one", k.ask(t, ""))
		k.dead.Store("one", nil)
		k.dead.Store("east", nil)
		require.Empty(t, k.ask(t, ""))
		time.Sleep(time.Minute)
		k.dead.Clear()
		require.Equal(t, "one", k.ask(t, ""))
		time.Sleep(time.Minute)
		k.dead.Store("one", nil)
		assert.Equal(t, "east", k.ask(t, ""))
	})
}

func TestSilentFallbacksCostNoTimeToARequestThatHasNoUseForThem(t *testing.T) {
	for mayRunIn, want := range map[string]string{"any": "east", "site": ""} {
		synctest.Test(t, func(t *testing.T) {
			k := newKillableBeside(t, [][]string{{"http://silent-1"}, {"http://silent-2"}, {"http://east"}}, mayRunIn, "one")
			require.Equal(t, "one", k.ask(t, ""))
			k.dead.Store("one", nil)
			require.Equal(t, want, k.ask(t, ""))
			time.Sleep(time.Minute)
			began := time.Now()
			assert.Equal(t, want, k.ask(t, ""))
			assert.Less(t, time.Since(began), 100*time.Millisecond, mayRunIn)
		})
	}
}
