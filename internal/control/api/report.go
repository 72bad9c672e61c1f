package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

const (
	// reportRows spares the leader's memory. It is about 55 hours of one site, at a sample a second.
	reportRows = 200_000
	// evidenceTimeout, in real time, is for one page from another site. It is well within a forwarded request's patience.
	evidenceTimeout = 2500 * time.Millisecond
)

// command also finds a command for an area that another site took, if this one has a part of it.
func (s *Server) command(id string) (command.Command, error) {
	found, err := s.cfg.Ledger.Command(command.OwnID(id, s.SiteName()))
	if errors.Is(err, command.ErrNotFound) {
		now := s.now()
		s.cfg.Ledger.View(func(state *command.State) {
			if call, known := state.OthersCall(id, now); known {
				found, err = call, nil
			}
		})
	}
	if found.Divided() && !found.Origin.RecordedAt.IsZero() { // A copy is recorded only as its call is released.
		found.RecordedAt = found.Origin.RecordedAt
	}
	return found, err
}

// PartEvidence reads a page of this site's record of its part of a call, if this controller leads.
func (s *Server) PartEvidence(ctx context.Context, ask area.EvidenceAsk) (reply Evidence, err error) {
	if s.confirm(ctx) != nil {
		return reply, ledger.ErrNotLeader
	}
	s.storeRecord(ctx)
	reply.At, reply.Unknown = s.now(), true
	id, finder := command.PartID(ask.Giver, ask.ID), s.cfg.Ledger.Finder()
	s.cfg.Ledger.View(func(state *command.State) {
		if held, found := state.HeldPart(ask.Giver, ask.ID); found {
			id = held.ID
		}
	})
	for part, err := finder.Command(id); err == nil && part.IsPart(); part, err = finder.Command(part.Replaces) {
		if reply.Unknown = !part.End.After(part.RecordedAt); part.Started() { // A withdrawal alone says nothing of the past.
			reply.Revisions = slices.Insert(reply.Revisions, 0, part)
		}
	}
	if len(reply.Revisions) == 0 {
		return reply, nil
	}
	from, _ := reply.Revisions[0].Observed()
	_, to := reply.Revisions[len(reply.Revisions)-1].Observed()
	if ask.FromUnixMS > from.UnixMilli() {
		from = time.UnixMilli(ask.FromUnixMS)
	}
	reply.Record, reply.Next, err = s.cfg.Ledger.Record(from, to, min(max(ask.Rows, 1), clientPageRows))
	return reply, err
}

// siteEvidence reads a page of one site's record of a command for an area. A site that gives none is no error: the reply says why.
func (s *Server) siteEvidence(ctx context.Context, id, site string, from time.Time, rows int) (reply Evidence, err error) {
	call, err := s.command(id)
	switch {
	case err != nil:
		return reply, err
	case !call.Divided() || s.cfg.Peers == nil:
		return reply, fmt.Errorf("%w: %s is not for an area, so leave out site", command.ErrInvalid, id)
	case !slices.Contains(call.Sites(), site):
		return reply, fmt.Errorf("%w: site must be one of %s", command.ErrInvalid, strings.Join(call.Sites(), ", "))
	}
	ask := area.EvidenceAsk{Giver: cmp.Or(call.Origin.Giver, s.SiteName()), ID: call.CallID(), FromUnixMS: from.UnixMilli(), Rows: rows}
	if site == s.SiteName() {
		if reply, err = s.PartEvidence(ctx, ask); err != nil {
			return reply, err
		}
	} else {
		ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
		defer cancel()
		if reply, err = s.cfg.Peers.Evidence(ctx, site, ask); err != nil {
			reply = Evidence{At: s.now(), Trouble: err.Error()}
		}
	}
	if reply.Command = call; reply.Unknown && reply.Revisions == nil && !call.NeverTakenBy(site) {
		reply.Trouble = "it has no record of its part, which it may have lost"
	}
	return reply, nil
}

// settle makes the report of in.Command. read gives a site's whole record or, for no site, that of a command which is not for an area.
func settle(in settlement.Input, read func(site string) (Evidence, error)) (settlement.Document, error) {
	if !in.Command.Divided() {
		evidence, err := read("")
		if err != nil {
			return nil, err
		}
		in.Command, in.Record, in.At = evidence.Command, evidence.Record, evidence.At
		return settlement.New(in)
	}
	names := in.Command.Sites()
	sites := make([]settlement.SiteEvidence, len(names))
	var reading errgroup.Group
	for i, name := range names {
		reading.Go(func() error {
			e, err := read(name)
			sites[i] = settlement.SiteEvidence{Site: name, Revisions: e.Revisions, Record: e.Record, At: e.At, Trouble: e.Trouble}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	in.At = slices.MinFunc(sites, func(a, b settlement.SiteEvidence) int { return a.At.Compare(b.At) }).At
	return settlement.NewArea(in, sites)
}

// Report settles a command here, on a confirmed leader.
func (s *Server) Report(ctx context.Context, id string) (settlement.Document, error) {
	c, err := s.command(id)
	if err != nil {
		return nil, err
	}
	return settle(settlement.Input{Command: c}, func(site string) (Evidence, error) {
		rowsLeft := reportRows / max(len(c.Parts), 1)
		return readPages(func(from time.Time) (Evidence, error) {
			if rowsLeft <= 0 {
				return Evidence{}, fmt.Errorf("%w: this record is too long to settle here; run: ebbgate report %s --out DIR", command.ErrInvalid, id)
			}
			rowsLeft -= clientPageRows
			if site == "" {
				return s.evidence(ctx, id, from, clientPageRows)
			}
			return s.siteEvidence(ctx, id, site, from, clientPageRows)
		})
	})
}

func (s *Server) getReport(r *http.Request) (int, any, error) {
	report, err := s.Report(r.Context(), r.PathValue("id"))
	return http.StatusOK, report, err
}

// Report reads a command's record, or each site's if it is for an area, and settles it as in asks.
func (c *Client) Report(ctx context.Context, id string, in settlement.Input) (_ settlement.Document, err error) {
	if in.Command, err = c.Command(ctx, id); err != nil {
		return nil, err
	}
	return settle(in, func(site string) (Evidence, error) { return c.evidence(ctx, id, site) })
}
