package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// The leader fills gaps in the ledger's evidence from other controllers. Every controller reads the meter, and each
// leader or stand-in counts requests, so another may have the rows that this leader missed. The leader also fills in from
// its own older rows, once a baseline's window reaches back to them.

// samplesPath is served only to other controllers.
const samplesPath = "/samples"

const (
	// gapS is longer than the time between two samples of a meter that answers.
	gapS = 1.6
	// settleS is how long a gap is left to the leader's own next sample.
	settleS = 2.0
)

// borrower records the spans of time for which each controller has already given its rows. It is reset for each new lead.
type borrower struct {
	// turn is a lock that is taken by sending, so that a wait for it can be cancelled.
	turn  chan struct{}
	lead  ledger.Lead
	given map[string]command.Spans
	// since is when this lead began. Other controllers can have counted requests only before that.
	since time.Time
}

func (s *Server) getSamples(r *http.Request) (int, any, error) {
	fromMS, err := strconv.ParseInt(r.URL.Query().Get("from"), 10, 64)
	if err != nil {
		return 0, nil, err
	}
	toMS, err := strconv.ParseInt(r.URL.Query().Get("to"), 10, 64)
	own, witnessed := s.between(time.UnixMilli(fromMS), time.UnixMilli(toMS))
	switch {
	case r.URL.Query().Has("periods_only"):
		own.Samples = nil
	case !r.URL.Query().Has("first_hand"):
		own.Samples = s.withVerdicts(own.Samples, witnessed)
	}
	return http.StatusOK, own, err
}

// askSamples reports whether the other controller answered.
func (s *Server) askSamples(ctx context.Context, name, path string) (command.Record, bool) {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, path, nil)
	got, _ := s.ask(ctx, name, request, nil)
	var theirs command.Record
	answered := got != nil && json.Unmarshal(got.body.Bytes(), &theirs) == nil
	return theirs, answered
}

// fillGaps stores what commands' records lack: from this controller first, and then from each other, as soon as it answers.
func (s *Server) fillGaps(ctx context.Context) {
	b := &s.borrower
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return
	}
	lead, leading := s.cfg.Ledger.Leading()
	if !leading {
		return
	}
	now := s.now()
	if lead != b.lead {
		b.lead, b.given, b.since = lead, map[string]command.Spans{}, now
	}
	var wanted command.Spans
	s.cfg.Ledger.View(func(state *command.State) {
		wanted = state.ObservedWithin(now.Add(-s.cfg.Clock.Real(samplesKeptS)), now.Add(-s.cfg.Clock.Real(settleS)))
	})
	absent, _ := s.cfg.Ledger.Absent()
	for _, name := range append([]string{s.cfg.Ledger.Name()}, s.cfg.Ledger.Others()...) {
		failed := func(span command.Span) bool { return !s.fillFrom(ctx, name, span) }
		if !slices.Contains(absent, name) && !slices.ContainsFunc(wanted.Without(b.given[name]), failed) {
			b.given[name] = wanted
		}
	}
}

// fillFrom stores one controller's rows for a span, where the ledger lacks them. It reports whether that succeeded.
func (s *Server) fillFrom(ctx context.Context, name string, span command.Span) bool {
	from, to, gap := time.UnixMilli(span.FromMS), time.UnixMilli(span.ToMS), s.cfg.Clock.Real(gapS)
	stored, _, err := s.cfg.Ledger.Record(from.Add(-gap), to.Add(gap), maxPageRows)
	if err != nil {
		return false
	}
	var spare command.Record
	if name == s.cfg.Ledger.Name() {
		var witnessed []command.Sample
		spare, witnessed = s.between(from, to)
		spare.Samples = s.withVerdicts(spare.Samples, witnessed)
	} else if gapped := hasGap(stored.Samples, from.Add(-gap), to.Add(gap), gap); gapped || from.Before(s.borrower.since) {
		path := fmt.Sprintf("%s?from=%d&to=%d", samplesPath, span.FromMS, span.ToMS)
		if !gapped {
			path += "&periods_only"
		}
		var answered bool
		spare, answered = s.askSamples(ctx, name, path)
		if !answered {
			return false
		}
	}
	lacking := spare.Without(stored)
	lacking.Samples = inGaps(stored.Samples, spare.Samples)
	lacking.Periods = uncovered(lacking.Periods, stored.Periods)
	return s.store(ctx, lacking) == nil
}

// uncovered leaves out the periods whose middle is in a stored one, as when a stand-in planned beside a leader. No time counts twice.
func uncovered(spare, stored []command.Period) []command.Period {
	return slices.DeleteFunc(spare, func(p command.Period) bool {
		middleMS := (p.FromMS + p.ToMS) / 2
		next := sort.Search(len(stored), func(i int) bool { return stored[i].ToMS > middleMS })
		return next < len(stored) && stored[next].FromMS < middleMS
	})
}

func hasGap(samples []command.Sample, from, to time.Time, gap time.Duration) bool {
	for _, sample := range samples {
		at := time.UnixMilli(sample.AtMS)
		if at.Sub(from) > gap {
			return true
		}
		from = at
	}
	return to.Sub(from) > gap
}
