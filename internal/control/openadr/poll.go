package openadr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// poller keeps the ledger in line with the VTN, for one period of leadership.
type poller struct {
	*VEN
	listings []*listing
	programs map[string]program
	// behind is set if the last poll left changes unwritten.
	behind bool

	programLookups lookups[program]
	eventLookups   lookups[event]

	// unlisted is the event whose turn it is in addUnlisted. unreachable has those that the VTN would not give.
	unlisted        string
	turns           int
	unreachable     map[string]bool
	unlistedLookups lookups[event]
}

func newPoller(v *VEN) *poller {
	return &poller{
		VEN: v, listings: listingsOf(v.cfg.Grid.ProgramID, v.cfg.Grid.Targets),
		programLookups: lookups[program]{fetch: v.vtn.program}, eventLookups: lookups[event]{fetch: v.vtn.event},
		unlistedLookups: lookups[event]{fetch: v.vtn.event}, unreachable: map[string]bool{},
	}
}

// catchUp polls until the ledger has all that is asked, or a poll fails.
func (p *poller) catchUp(ctx context.Context) {
	for p.behind = true; p.behind && ctx.Err() == nil; {
		p.behind = false
		problems, err := p.poll(ctx)
		if ctx.Err() == nil {
			p.polled(err, problems)
		}
	}
}

// poll returns the problems with single events, by id, or why it could not finish.
func (p *poller) poll(ctx context.Context) (map[string]error, error) {
	noted, began, beganAt := p.memos(), time.Now(), p.cfg.Ledger.Now()
	events, err := p.gather(ctx, noted)
	if err != nil {
		return nil, err
	}
	now := p.cfg.Ledger.Now()
	// An event that was left out as long over would pass for deleted if the site's time has since been set back.
	if now.Sub(beganAt.Add(time.Since(began))).Abs() > command.SkewS*time.Second {
		p.listings, p.behind = listingsOf(p.cfg.Grid.ProgramID, p.cfg.Grid.Targets), true
		return nil, errors.New("the site's time was corrected during the poll")
	}
	p.setKnown(events)

	problems := map[string]error{}
	asked := demands{inDoubt: map[string]bool{}, noted: noted}
	recorded := p.history()
	for id, e := range events {
		intervals, err := p.read(e, now)
		asked.intervals = append(asked.intervals, intervals...)
		if err != nil {
			problems[id], asked.inDoubt[id] = err, true
			asked.masks = append(asked.masks, p.masksOf(e, err, recorded[id], now)...)
		}
	}
	asked.pieces = chop(resolve(slices.Concat(asked.intervals, asked.masks), now, now.Add(horizon)), now, p.cfg.Clock.Scale())
	recorded, err = p.recall(asked.pieces, now)
	if err != nil {
		return nil, err
	}
	asked.lost = p.cfg.Control.Lost()
	todo := reconcile(asked, recorded, p.cfg.Grid, now, p.cfg.Clock.Scale())
	asked.notePauses(recorded, todo.release, now)
	if err := p.save(ctx, noted); err != nil {
		return nil, err
	}
	return problems, p.apply(ctx, todo.inTurn(recorded, now), problems)
}

// gather returns the events for this site that are not long over.
func (p *poller) gather(ctx context.Context, noted memos) (map[string]event, error) {
	now := p.cfg.Ledger.Now()
	isLive := func(e event) bool {
		t, err := timetableOf(e, p.cfg.Grid.ClientName)
		return err != nil || now.Sub(t.end) < keepAfterEnd
	}
	// An event that is over but was just edited may be edited again.
	events, err := p.list(ctx, p.listings, func(e event) bool { return isLive(e) || now.Sub(e.changed()) < keepAfterEnd })
	if err != nil {
		return nil, err
	}
	if err := p.addAbsent(ctx, events); err != nil {
		return nil, err
	}
	p.addUnlisted(ctx, events, noted)
	p.addPrograms(ctx, events)
	recorded, polled := p.history(), p.events()
	for id, e := range events {
		e.early = e.wasRecordedEarly(recorded[id], p.cfg.Grid.ClientName)
		anew := e
		anew.called = time.Time{}
		e.called, e.unjudged = noted.calledAt(e, polled[id], recorded[id], p.cfg.Grid, now)
		events[id] = e
		if mayBeNewCall := e.unjudged != nil && isLive(anew); !isLive(e) && !mayBeNewCall {
			delete(events, id)
		}
	}
	return events, ctx.Err()
}

// list returns the listed events that are wanted and are for this site.
func (v *VEN) list(ctx context.Context, listings []*listing, wanted func(event) bool) (map[string]event, error) {
	events := map[string]event{}
	for _, l := range listings {
		listed, err := l.read(ctx, v.vtn, wanted)
		if err != nil {
			return nil, err
		}
		for _, e := range listed {
			if len(v.cfg.Grid.Targets) == 0 || e.isFor(v.cfg.Grid.Targets) {
				events[e.ID] = e
			}
		}
	}
	return events, nil
}

func (v *VEN) read(e event, now time.Time) ([]directive, error) {
	if err := cmp.Or(e.unreadable, e.unjudged); err != nil {
		return nil, err
	}
	t, err := timetableOf(e, v.cfg.Grid.ClientName)
	if err != nil {
		return nil, err
	}
	return directivesOf(e, t, v.cfg.Grid, now, now.Add(horizon))
}

// addAbsent asks by id after the events that matter and were not listed. A
// deletion while pages are read shifts an event out of sight, so absence from
// a list proves nothing. Only the VTN's own "not found" is a cancellation.
func (p *poller) addAbsent(ctx context.Context, events map[string]event) error {
	now, known := p.cfg.Ledger.Now(), p.events()
	absent := map[string]bool{}
	for _, c := range p.commands() {
		r, fromGrid := recordOf(c)
		// A new leader may owe the last report of an event that has just ended, or have to keep its opt-out.
		inherited := known == nil && (now.Sub(c.End) < keepAfterEnd || r.isOptOut() && now.Before(r.until))
		if fromGrid && (c.Open() || inherited) {
			absent[r.interval.eventID] = true
		}
	}
	for id, e := range known {
		t, err := timetableOf(e, p.cfg.Grid.ClientName)
		if _, listed := events[id]; listed || err != nil || absent[id] {
			continue
		}
		if now.Before(t.end) {
			absent[id] = true
		} else if now.Sub(t.end) < keepAfterEnd {
			events[id] = e
		}
	}
	maps.DeleteFunc(absent, func(id string, _ bool) bool { return events[id].ID != "" })
	answers := p.eventLookups.ask(ctx, slices.Collect(maps.Keys(absent)))
	for id := range absent {
		got, answered := answers[id]
		switch e, err := got.value, got.err; {
		case !answered && known[id].ID != "":
			events[id] = known[id]
		case !answered:
			events[id] = event{ID: id, unreadable: errors.New("it is no longer listed, and the VTN has yet to say whether it is deleted")}
		case hasStatus(err, http.StatusNotFound):
		case err != nil:
			events[id] = event{ID: id, unreadable: fmt.Errorf("it is no longer listed, but is not known to be deleted: %w", err)}
		case e.unreadable != nil || p.addressed(e, known[id]):
			events[id] = e
		}
	}
	return ctx.Err()
}

// addressed reports whether an event is still for this site. With no targets set, the site has those that the VTN listed it under.
func (v *VEN) addressed(e, before event) bool {
	grid := v.cfg.Grid
	if len(grid.Targets) == 0 {
		grid.Targets = before.Targets
	}
	return e.isFor(grid.Targets) && (grid.ProgramID == "" || grid.ProgramID == e.ProgramID)
}

func (e event) isFor(targets []string) bool {
	return len(e.Targets) == 0 || slices.ContainsFunc(e.Targets, func(target string) bool { return slices.Contains(targets, target) })
}
