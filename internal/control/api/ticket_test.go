package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// slowLink keeps a copy of each change, to deliver whenever the test likes.
type slowLink struct {
	site
	mu     sync.Mutex
	copies []func()
	// holds, if set, keeps back the change itself too.
	holds bool
}

func (l *slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		return l.HTTP.Transport.RoundTrip(r)
	}
	body, _ := io.ReadAll(r.Body)
	send := func() (*http.Response, error) {
		clone := r.Clone(l.t.Context())
		clone.Body = io.NopCloser(bytes.NewReader(body))
		return l.HTTP.Transport.RoundTrip(clone)
	}
	l.mu.Lock()
	l.copies = append(l.copies, func() {
		response, err := send()
		require.NoError(l.t, err)
		require.NoError(l.t, response.Body.Close())
	})
	l.mu.Unlock()
	if l.holds {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return send()
}

func (l *slowLink) deliver() {
	for _, send := range l.copies {
		send()
	}
}

func (s site) clientBy(link http.RoundTripper, names ...string) *api.Client {
	var urls []string
	for _, name := range names {
		urls = append(urls, apitest.URL(name))
	}
	return api.NewClient(urls, s.Tokens[auth.Command], &http.Client{Transport: link})
}

// taken is all that operators have changed.
func (s site) taken() (facts []string) {
	client := s.Client(s.Names...)
	commands, err := client.Commands(s.t.Context())
	require.NoError(s.t, err)
	for _, c := range commands {
		facts = append(facts, fmt.Sprint(c.ID, " ", c.Outcome))
	}
	cordons, err := client.Cordons(s.t.Context())
	require.NoError(s.t, err)
	for _, c := range cordons.Cordons {
		facts = append(facts, string(c.Selector))
	}
	machines, err := client.Machines(s.t.Context())
	require.NoError(s.t, err)
	return append(facts, machines.Retired...)
}

func TestNoCopyOfAnAnsweredCallChangesAnything(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		dice, link := rand.New(rand.NewPCG(1, 0)), &slowLink{site: s}
		client, refused := s.clientBy(link, s.Names...), 0
		for step := range 150 {
			machine, id := fmt.Sprint("m", 1+dice.IntN(2)), fmt.Sprint("c", step/10+dice.IntN(3))
			var err error
			switch dice.IntN(6) {
			case 0:
				_, err = client.Cordon(t.Context(), command.Cordon{Selector: command.Selector(machine)}, false)
			case 1:
				_, err = client.Uncordon(t.Context(), command.Selector(machine))
			case 2:
				_, err = client.Retire(t.Context(), machine)
			case 3:
				_, err = client.Release(t.Context(), id)
			default:
				_, err = client.Curtail(t.Context(), cut(id, float64(1+dice.IntN(1000)), 7200))
			}
			if err != nil {
				require.Equal(t, api.Refused, outcomeOf(t, err))
				refused++
			}
			if step%50 == 25 {
				leader, _ := s.Leader()
				s.Stop(leader)
				s.Start(leader)
			}
			before := s.taken()
			for range 3 {
				link.copies[dice.IntN(len(link.copies))]()
			}
			require.Equal(t, before, s.taken(), "at step %d", step)
		}
		assert.Greater(t, refused, 20)
	})
}

func TestACallThatWasGivenUpOnUndoesNoLaterAnswer(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		ctx, link := t.Context(), &slowLink{site: s, holds: true}
		slow, direct := s.clientBy(link, s.followers[0]), s.Client(s.leader)
		_, err := direct.Cordon(ctx, command.Cordon{Selector: "m1"}, false)
		require.NoError(t, err)
		_, err = direct.Curtail(ctx, cut("deep", 1000, 7200))
		require.NoError(t, err)

		_, err = slow.Uncordon(ctx, "m1")
		require.Error(t, err)
		_, err = slow.Curtail(ctx, cut("weak", 1, 7200))
		require.Error(t, err)
		_, err = direct.Cordon(ctx, command.Cordon{Selector: "m1"}, false)
		require.NoError(t, err)
		_, err = direct.Curtail(ctx, cut("weak", 1, 7200))
		require.Equal(t, api.Refused, outcomeOf(t, err))
		_, err = direct.Release(ctx, "deep")
		require.NoError(t, err)

		link.deliver()
		assert.Equal(t, []string{"deep released", "m1"}, s.taken())
	})
}

func TestACallerWhoIsOvertakenTakesANewTicket(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.OnChange.Store(new(func() {
			s.OnChange.Store(nil)
			_, err := s.Client(s.leader).Cordon(t.Context(), command.Cordon{Selector: "m1"}, false)
			assert.NoError(t, err)
		}))
		_, err := s.Client(s.followers[0]).Uncordon(t.Context(), "m1")
		require.NoError(t, err)
		assert.Empty(t, s.taken())
	})
}

func TestAForwardedCopyGetsTheFirstOutcome(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.call(s.leader, "POST /v1/cordons", `{"selector": "m1"}`)
		s.WriteTimes.Store(s.followers[0], 100*time.Millisecond)
		s.WriteTimes.Store(s.followers[1], 100*time.Millisecond)
		time.AfterFunc(50*time.Millisecond, func() {
			s.Cut(s.leader, s.followers...)
			s.WriteTimes.Clear()
		})
		code, reply := s.call(s.followers[0], "DELETE /v1/cordons/m1", "")
		assert.Equal(t, http.StatusOK, code, "its own first try had removed it: %v", reply)
	})
}

func TestARefusedKeyDoesNotSettleAnUnknownOutcome(t *testing.T) {
	for _, status := range []int{http.StatusUnauthorized, http.StatusNotFound} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			withSite(t, func(t *testing.T, s site) {
				s.OnChange.Store(new(func() { s.CutOneWay(s.leader+".api", "operator") }))
				link := roundTripper(func(r *http.Request) (*http.Response, error) {
					if r.URL.Host == s.leader+".api" {
						return s.HTTP.Transport.RoundTrip(r)
					}
					refusing := httptest.NewRecorder()
					refusing.WriteHeader(status)
					return refusing.Result(), nil
				})
				_, err := s.clientBy(link, s.leader, s.followers[0]).Curtail(t.Context(), cut("a", 100, 100))
				assert.Equal(t, api.Unknown, outcomeOf(t, err))
				assert.NotNil(t, s.Node(s.leader).Ledger.Order())
			})
		})
	}
}

func TestATicketThatNoLeaderGaveRecordsNothing(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		given, err := s.Node(s.leader).Ledger.NewTicket(t.Context())
		require.NoError(t, err)
		given.Term++
		for ticket, code := range map[string]string{given.String(): "stale_ticket", "1.2": "invalid_request", "0.0.0": "invalid_request"} {
			link := roundTripper(func(r *http.Request) (*http.Response, error) {
				r.Header.Set(api.TicketHeader, ticket)
				return s.HTTP.Transport.RoundTrip(r)
			})
			_, err := s.clientBy(link, s.leader).Curtail(t.Context(), cut("a", 100, 100))
			problem, _ := errors.AsType[*api.Error](err)
			require.NotNil(t, problem)
			assert.Equal(t, code, problem.Detail.Code)
		}
		assert.False(t, slices.Contains(s.taken(), "a active"))
	})
}
