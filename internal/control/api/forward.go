package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
)

// MaxBodyBytes bounds a request's body.
const MaxBodyBytes = 64 << 10

// byHeader names the key of the operator, between controllers.
const byHeader = "Ebbgate-By"

// forward gets the leader's reply.
func (s *Server) forward(w http.ResponseWriter, r *http.Request) {
	s.relay(w, r, func(ctx context.Context, body []byte) *reply { return s.askLeader(ctx, r, body) })
}

// relay reads a request's body, and writes the reply that get finds for it.
func (s *Server) relay(w http.ResponseWriter, r *http.Request, get func(ctx context.Context, body []byte) *reply) {
	const patience = 5 * time.Second
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxBodyBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		refusal(http.StatusRequestEntityTooLarge, "too_large", fmt.Sprintf("the body is larger than %d bytes", MaxBodyBytes)).write(w)
		return
	} else if err != nil {
		refusal(http.StatusBadRequest, "invalid_request", "cannot read the body: "+err.Error()).write(w)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	got := get(ctx, body)
	maps.Copy(w.Header(), got.header)
	w.WriteHeader(got.status)
	_, _ = got.body.WriteTo(w)
}

// askLeader repeats a request through an election, so that the operator need not. Every request is safe to repeat.
func (s *Server) askLeader(ctx context.Context, r *http.Request, body []byte) *reply {
	const electionS, leastWait = 2.0, time.Second
	giveUp := time.Now().Add(max(s.cfg.Clock.Real(electionS), leastWait))
	unknown := false
	for ; ctx.Err() == nil && time.Now().Before(giveUp); time.Sleep(s.cfg.Ledger.RetryPause()) {
		reply, outcome := s.tryLeader(ctx, r, body)
		if reply != nil {
			return reply
		}
		unknown = unknown || outcome == Unknown
	}
	cause := "the leader does not answer"
	if err := s.cfg.Ledger.Ready(); err != nil {
		cause = err.Error()
	}
	cause = fmt.Sprintf("%s has no leader (%s)", s.cfg.Ledger.Name(), cause)
	problem := refusal(http.StatusServiceUnavailable, codeNoLeader, cause)
	if unknown && r.Method != http.MethodGet {
		problem = unknownOutcome(cause)
	}
	failed := &reply{header: http.Header{}}
	problem.write(failed)
	return failed
}

// tryLeader returns the leader's final reply. With none, the outcome says whether the request may have been recorded.
func (s *Server) tryLeader(ctx context.Context, r *http.Request, body []byte) (*reply, Outcome) {
	leader := s.cfg.Ledger.Leader()
	if leader == "" {
		return s.askStandIns(ctx, r), Refused
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // A leader that is paused, or whose disk hangs, never answers.
		for ctx.Err() == nil && s.cfg.Ledger.Leader() == leader {
			time.Sleep(s.cfg.Ledger.RetryPause())
		}
		cancel()
	}()
	return s.ask(ctx, leader, r, body)
}

// ask passes a request to a controller, which may be this one.
func (s *Server) ask(ctx context.Context, name string, r *http.Request, body []byte) (*reply, Outcome) {
	ctx, connected := watchConnection(context.WithValue(ctx, peerKey{}, name))
	// Each controller gets a host of its own, and so its own connections.
	url := fmt.Sprintf("http://%x%s", name, r.URL.RequestURI())
	request, err := http.NewRequestWithContext(ctx, r.Method, url, bytes.NewReader(body))
	if err != nil {
		return nil, Refused
	}
	if key := auth.From(r.Context()); key != nil {
		request.Header.Set(byHeader, key.Name)
	}
	request.Header.Set(TicketHeader, r.Header.Get(TicketHeader))
	tellWait(request)
	got := &reply{header: http.Header{}, status: http.StatusOK}
	if name == s.cfg.Ledger.Name() {
		s.onLeader.ServeHTTP(got, request)
		return got.final()
	}
	switch err := got.fetch(s.peers, request); {
	case err == nil:
		return got.final()
	case connected.Load():
		return nil, Unknown
	default:
		return nil, Refused
	}
}

type peerKey struct{}

func peerTransport(l *ledger.Ledger) *http.Transport {
	return &http.Transport{
		IdleConnTimeout: 30 * time.Second, MaxIdleConnsPerHost: 8,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			name, _ := ctx.Value(peerKey{}).(string)
			return l.Call(ctx, name)
		},
	}
}

// reply is a buffered response.
type reply struct {
	status int
	header http.Header
	body   bytes.Buffer
}

func (r *reply) Header() http.Header         { return r.header }
func (r *reply) WriteHeader(status int)      { r.status = status }
func (r *reply) Write(p []byte) (int, error) { return r.body.Write(p) }

func (r *reply) fetch(transport http.RoundTripper, request *http.Request) error {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	r.status, r.header = response.StatusCode, response.Header
	_, err = r.body.ReadFrom(response.Body)
	return err
}

func (r *reply) final() (*reply, Outcome) {
	if r.status != http.StatusServiceUnavailable {
		return r, ""
	}
	return nil, r.problem().Outcome
}

// problem has no code if the reply is not an Error.
func (r *reply) problem() Error {
	problem := Error{Outcome: Unknown}
	_ = json.Unmarshal(r.body.Bytes(), &problem)
	return problem
}
