package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

const (
	ticketPath = "/v1/ticket"
	// TicketHeader carries a change's ticket. The leader sends it back with an answer that holds for every copy of the change.
	TicketHeader  = "Ebbgate-Ticket"
	codeOvertaken = "overtaken"
)

// ticketReply is the body of GET /v1/ticket.
type ticketReply struct {
	Ticket command.Ticket `json:"ticket"`
}

func (s *Server) getTicket(r *http.Request) (int, any, error) {
	ticket, err := s.cfg.Ledger.NewTicket(r.Context())
	return http.StatusOK, ticketReply{ticket}, err
}

// changeEndpoint is an Endpoint that completes an entry and records it.
type changeEndpoint func(r *http.Request, entry command.Entry) (status int, reply any, err error)

// routeChange adds an endpoint that changes the ledger. If the endpoint refuses a change for the site's state, it must
// record that refusal in the entry. A later copy of the same change could otherwise be accepted.
func (s *Server) routeChange(pattern string, change changeEndpoint) {
	s.patterns = append(s.patterns, pattern)
	s.public.Handle(pattern, s.Require(auth.Command, http.HandlerFunc(s.forwardChange)))
	s.onLeader.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		ticket := r.Header.Get(TicketHeader)
		w.Header().Set(TicketHeader, ticket)
		Endpoint(func(r *http.Request) (int, any, error) {
			entry := command.Entry{By: r.Header.Get(byHeader), TriedAt: s.now().Add(-waited(r))}
			if err := entry.Ticket.UnmarshalText([]byte(ticket)); err != nil && ticket != "" {
				return 0, nil, err
			}
			return change(r, entry)
		}).ServeHTTP(w, r)
	})
}

// forwardChange takes a ticket for a caller that has none, since the copies that forwarding makes can come late too.
func (s *Server) forwardChange(w http.ResponseWriter, r *http.Request) {
	r = r.WithContext(withFirstTry(r.Context(), time.Now().Add(-waited(r))))
	if r.Header.Get(TicketHeader) != "" {
		s.forward(w, r)
		return
	}
	s.relay(w, r, func(ctx context.Context, body []byte) *reply {
		for {
			ask, _ := http.NewRequestWithContext(ctx, http.MethodGet, ticketPath, nil) // The method and the path are sound.
			got := s.askLeader(ctx, ask, nil)
			var taken ticketReply
			if got.status != http.StatusOK || json.Unmarshal(got.body.Bytes(), &taken) != nil {
				return got
			}
			ticketed := r.Clone(ctx)
			ticketed.Header.Set(TicketHeader, taken.Ticket.String())
			if got = s.askLeader(ctx, ticketed, body); got.problem().Detail.Code != codeOvertaken {
				return got
			}
		}
	})
}

// change sends a change with a ticket, so that copies which arrive late do nothing.
func (c *Client) change(ctx context.Context, method, path string, request, reply any) (int, error) {
	ctx = withFirstTry(ctx, time.Now())
	asking, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	for {
		var taken ticketReply
		if _, err := c.do(asking, message{method: http.MethodGet, path: ticketPath}, &taken); err != nil {
			return 0, notSent(err)
		}
		status, err := c.do(ctx, message{method, path, taken.Ticket.String(), request}, reply)
		if problem, failed := errors.AsType[*Error](err); !failed || problem.Detail.Code != codeOvertaken {
			return status, err
		}
	}
}

// notSent describes the failure to get a ticket.
func notSent(err error) *Error {
	problem := problemOf(err)
	if problem.Status == http.StatusNotFound {
		problem.Detail.Message += "; if the controllers are older than this program, use theirs until they are upgraded"
	}
	problem.Outcome = Refused
	return problem
}

func change[Reply any](ctx context.Context, c *Client, method, path string, request any) (reply Reply, err error) {
	_, err = c.change(ctx, method, path, request, &reply)
	return reply, err
}
