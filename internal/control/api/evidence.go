package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

const (
	// maxPageRows bounds each list in one reply: about 280 hours, at a sample a second.
	maxPageRows = 1_000_000
	// clientPageRows keeps each reply quick, and the leader's memory small.
	clientPageRows = 10_000
)

// Evidence is the body of GET /v1/curtailments/{id}/record: all that a settlement report is made from.
type Evidence struct {
	Command command.Command `json:"command"`
	// Revisions lists the revisions of one site's part, in order, if Command is for an area. The record is then that site's.
	Revisions []command.Command `json:"revisions,omitempty"`
	// At is the site's time.
	At time.Time `json:"at"`
	command.Record
	// Trouble says why that site gave no record, or is empty.
	Trouble string `json:"trouble,omitempty"`
	// NeverInForce is set if that site's ledger shows that its part ended before it was due.
	NeverInForce bool `json:"never_in_force,omitempty"`
	// Recoveries has the times of which that site may have lost its record.
	Recoveries []command.Span `json:"recoveries,omitempty"`
	// CallEnd is what that site knows of the call's early end.
	CallEnd command.Ending `json:"call_end,omitzero"`
	// Next is set if there are more rows. Ask again with it as from.
	Next time.Time `json:"next,omitzero"`
}

func (s *Server) getRecord(r *http.Request) (int, any, error) {
	pageFrom, limit, err := readPage(r.URL.Query())
	if err != nil {
		return 0, nil, err
	}
	if site := r.URL.Query().Get("site"); site != "" {
		reply, err := s.siteEvidence(r.Context(), r.PathValue("id"), site, pageFrom, limit)
		return http.StatusOK, reply, err
	}
	reply, err := s.evidence(r.Context(), r.PathValue("id"), pageFrom, limit)
	return http.StatusOK, reply, err
}

// evidence reads one page of a command's record, on a confirmed leader.
func (s *Server) evidence(ctx context.Context, id string, pageFrom time.Time, limit int) (reply Evidence, err error) {
	s.storeRecord(ctx)
	reply.At = s.cfg.Ledger.Now()
	reply.Command, err = s.command(id)
	if feed := reply.Command.Feed; feed != "" {
		return reply, fmt.Errorf("%w: %s is a ceiling on the feed %s, and only the site's power is recorded for settlement", command.ErrInvalid, id, feed)
	}
	if reply.Command.Divided() {
		return reply, fmt.Errorf("%w: %s is for the area %s, so add ?site= and one of %s",
			command.ErrInvalid, id, reply.Command.Area, strings.Join(reply.Command.Sites(), ", "))
	}
	if reply.Command.Started() {
		from, to := reply.Command.Observed()
		if pageFrom.After(from) {
			from = pageFrom
		}
		reply.Record, reply.Next, err = s.cfg.Ledger.Record(from, to, limit)
	}
	return reply, err
}

func readPage(query url.Values) (from time.Time, limit int, err error) {
	if query.Has("from") {
		from, err = time.Parse(time.RFC3339, query.Get("from"))
		if err != nil {
			return from, 0, fmt.Errorf("%w: from must be a time with its zone, as in 2027-01-05T17:00:00Z", command.ErrInvalid)
		}
	}
	if !query.Has("limit") {
		return from, maxPageRows, nil
	}
	limit, err = strconv.Atoi(query.Get("limit"))
	if err != nil || limit < 1 || limit > maxPageRows {
		return from, 0, fmt.Errorf("%w: limit must be a whole number from 1 to %d", command.ErrInvalid, maxPageRows)
	}
	return from, limit, nil
}

// Evidence reads a command's whole record.
func (c *Client) Evidence(ctx context.Context, id string) (Evidence, error) {
	return c.evidence(ctx, id, "")
}

func (c *Client) evidence(ctx context.Context, id, site string) (Evidence, error) {
	return readPages(func(from time.Time) (Evidence, error) {
		query := url.Values{"limit": {strconv.Itoa(clientPageRows)}}
		if site != "" {
			query.Set("site", site)
		}
		if !from.IsZero() {
			query.Set("from", from.Format(time.RFC3339Nano))
		}
		return call[Evidence](ctx, c, http.MethodGet, "/v1/curtailments/"+url.PathEscape(id)+"/record?"+query.Encode(), nil)
	})
}

// readPages joins the pages of a record.
func readPages(read func(from time.Time) (Evidence, error)) (Evidence, error) {
	var record command.Record
	for from := (time.Time{}); ; {
		page, err := read(from)
		if err != nil {
			return Evidence{}, err
		}
		record.Add(page.Record)
		if !page.Next.After(from) {
			page.Record = record
			return page, nil
		}
		from = page.Next
	}
}
