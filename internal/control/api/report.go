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
	if errors.Is(err, command.ErrNotFound) && s.cfg.Peers != nil { // The part may have been retired.
		_, peers := s.cfg.Peers.Locations()
		for _, peer := range peers {
			if callID := command.OwnID(id, peer.Site); len(callID) <= command.MaxAreaIDBytes {
				if part, err := s.cfg.Ledger.Finder().Part(peer.Site, callID); err == nil {
					return part.Whole(s.now()), nil
				} else if !errors.Is(err, command.ErrNotFound) {
					return found, err
				}
			}
		}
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
	if reply, err = s.revisions(ask.Giver, ask.ID); err != nil || len(reply.Revisions) == 0 {
		return reply, err
	}
	from, _ := reply.Revisions[0].Observed()
	_, to := reply.Revisions[len(reply.Revisions)-1].Observed()
	if ask.FromUnixMS > from.UnixMilli() {
		from = time.UnixMilli(ask.FromUnixMS)
	}
	reply.Record, reply.Next, err = s.cfg.Ledger.Record(from, to, min(max(ask.Rows, 1), clientPageRows))
	return reply, err
}

// revisions is PartEvidence without the rows.
func (s *Server) revisions(giver, id string) (Evidence, error) {
	reply, finder := Evidence{At: s.now()}, s.cfg.Ledger.Finder()
	part, err := finder.Part(giver, id)
	reply.CallEnd = part.Ending()
	var epoch uint64
	s.cfg.Ledger.View(func(state *command.State) { reply.Recoveries, epoch = state.Recoveries, state.Epoch })
	if call, _ := finder.Command(id); giver == s.SiteName() && call.Divided() && call.Origin.Giver == "" {
		reply.CallEnd = call.Ended(reply.CallEnd).CallEnd
	}
	reply.CallEnd.ReleasedBy = "" // Keys' names do not leave a site.
	if errors.Is(err, command.ErrNotFound) {
		return reply, nil
	}
	// A withdrawal alone says nothing of the past. A part that was due and never started may have run after the backup from
	// which the site was recovered.
	reply.NeverInForce = !part.Started() && !part.End.After(part.Start) && part.End.After(part.RecordedAt)
	for ; err == nil; part, err = finder.Command(part.Replaces) {
		if part.Started() {
			reply.Revisions = slices.Insert(reply.Revisions, 0, part)
		}
		if part.Replaces == "" {
			break
		}
	}
	// An epoch is the Unix time at which its ledger began. One that was started empty may have had the part before.
	if began := int64(epoch); reply.Revisions != nil && reply.Revisions[0].RecordedAt.Unix() >= began {
		reply.Recoveries = append(slices.Clip(reply.Recoveries), command.Span{ToMS: began*1000 - 1})
	}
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
	case !slices.Contains(call.Sites(), site) && site != call.Origin.Giver:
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
	reply.Command, reply.CallEnd = call, reply.CallEnd.HeardFrom(site, reply.At, s.now())
	if !reply.NeverInForce && reply.Revisions == nil && !call.NeverTakenBy(site) {
		reply.Trouble = cmp.Or(reply.Trouble, "it has no record of its part, which it may have lost")
	}
	return reply, nil
}

// trouble says why a site's evidence of a call is not shown to be whole, or is empty.
func (e Evidence) trouble(call command.Command) string {
	held := command.Span{FromMS: call.Start.UnixMilli(), ToMS: call.End.UnixMilli()}
	if e.Revisions != nil && slices.ContainsFunc(e.Recoveries, held.Overlaps) {
		return "it was restored from a copy, or started empty, and so may lack some of its record"
	}
	return e.Trouble
}

// asSitesKnow gives a call the earliest end that any site knows of, so that its report is the same at each.
func asSitesKnow(call command.Command, told []Evidence) command.Command {
	for _, e := range told {
		if last := len(e.Revisions) - 1; call.Yielded() && last >= 0 { // This site may have given way to a call that was cancelled.
			if part := e.Revisions[last]; part.EndedBy == "" && part.End.After(call.End) {
				call.Outcome, call.End, call.EndedBy = part.Outcome, part.End, ""
			}
		}
		call = call.Ended(e.CallEnd)
	}
	return call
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
	told := make([]Evidence, len(names)+1)
	var reading errgroup.Group
	if giver := in.Command.Origin.Giver; giver != "" && !slices.Contains(names, giver) {
		reading.Go(func() error {
			told[len(names)], _ = read(giver) // It has no part, so the report is whole without it.
			return nil
		})
	}
	for i, name := range names {
		reading.Go(func() (err error) {
			told[i], err = read(name)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	in.Command = asSitesKnow(in.Command, told)
	sites := make([]settlement.SiteEvidence, len(names))
	for i, e := range told[:len(names)] {
		sites[i] = settlement.SiteEvidence{Site: names[i], Revisions: e.Revisions, Record: e.Record, At: e.At, Trouble: e.trouble(in.Command)}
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
