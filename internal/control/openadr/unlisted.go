package openadr

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"
)

// A VTN that honours "active" does not list an event whose run is over, nor a cancellation that is then written to it.
// That cancellation is what makes the next "now" a new call. So each poll also asks for one such event by its id.

// unlistedFor is how long after its end an event is asked for.
const unlistedFor = 25 * time.Hour

// nextUnlisted takes turns among the events that said "now", have run, and are in no list. It is empty if there is none.
func (p *poller) nextUnlisted(noted memos, now time.Time) string {
	unlisted := map[string]bool{}
	for key := range noted.stored {
		if id, isVersion := strings.CutPrefix(key, versionKey); isVersion {
			v, _ := noted.version(id)
			if !v.Idle && now.After(v.End) && now.Sub(v.End) < unlistedFor {
				unlisted[id] = true
			}
		}
	}
	maps.DeleteFunc(p.unreachable, func(id string, _ bool) bool { return !unlisted[id] })
	for _, l := range p.listings {
		for _, page := range l.pages {
			for _, id := range page.ids {
				delete(unlisted, id)
				delete(p.unreachable, id)
			}
		}
	}
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(unlisted)), func(id string) bool { return p.unreachable[id] })
	if len(ids) == 0 {
		return ""
	}
	p.turns++
	return ids[p.turns%len(ids)]
}

// addUnlisted adds one of those events, if it has been rewritten to ask nothing. Only a list can make a call.
func (p *poller) addUnlisted(ctx context.Context, events map[string]event, noted memos) {
	now := p.cfg.Ledger.Now()
	if len(p.unlistedLookups.inFlight) == 0 {
		p.unlisted = p.nextUnlisted(noted, now)
	}
	id := p.unlisted
	if id == "" {
		return
	}
	got, answered := p.unlistedLookups.ask(ctx, []string{id})[id]
	if !answered || got.err != nil {
		p.unreachable[id] = isRefusal(got.err)
		return
	}
	e := got.value
	was, _ := noted.version(id)
	if e.unreadable != nil || !e.changed().After(was.Edited) {
		return
	}
	if r, err := runOf(e, was.Called, p.cfg.Grid, now); err == nil && r.Idle {
		events[id] = e
	}
}
