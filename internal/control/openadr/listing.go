package openadr

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	maxPages = 4000
	// pagesAtOnce bounds the calls in flight.
	pagesAtOnce = 8
	// sweepPolls is how many polls it takes to read again every page of events that are over.
	sweepPolls = 30
	// shortPages is the longest list that every poll reads whole.
	shortPages = 20
)

// listing follows the answer to one query for events. A VTN may ignore
// "active" and list years of them, so of a long list a poll reads only the pages
// that hold a live event, those where a new one would be put, and a share of
// the rest. If any has shifted, the whole list is read.
type listing struct {
	query url.Values
	// pages is the list as last read. Its last page is empty.
	pages []page
	polls int
}

type page struct {
	skip int
	ids  []string
	// ranks are the events' priorities.
	ranks []int
	// live leaves out the events that are long over.
	live []event
}

// listingsOf makes two if the site has targets, as a query with targets leaves out the events that are for everyone.
func listingsOf(programID string, targets []string) []*listing {
	query := url.Values{"active": {"true"}}
	if programID != "" {
		query.Set("programID", programID)
	}
	if len(targets) == 0 {
		return []*listing{{query: query}}
	}
	targeted := maps.Clone(query)
	targeted["targets"] = targets
	return []*listing{{query: query}, {query: targeted}}
}

// read returns every live event, or an error: never part of them.
func (l *listing) read(ctx context.Context, v *vtn, isLive func(event) bool) (events []event, err error) {
	fetch := func(skips []int) ([]page, error) { return l.fetch(ctx, v, skips, isLive) }
	unmoved, err := l.refresh(fetch)
	if err == nil && !unmoved {
		l.pages, err = readWhole(fetch)
	}
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, p := range l.pages {
		events, ids = append(events, p.live...), append(ids, p.ids...)
	}
	if !unmoved && len(slices.Compact(slices.Sorted(slices.Values(ids)))) < len(ids) {
		l.pages = nil // A repeat means that an event was added to a page already read.
	}
	return events, nil
}

// refresh reports whether the pages that it read still hold the same events.
func (l *listing) refresh(fetch func(skips []int) ([]page, error)) (unmoved bool, err error) {
	l.polls++
	var chosen, skips []int
	edges := l.edges()
	for i, p := range l.pages {
		if len(l.pages) <= shortPages+1 || edges[i] || i == 0 || i >= len(l.pages)-2 || len(p.live) > 0 || (i+l.polls)%sweepPolls == 0 {
			chosen, skips = append(chosen, i), append(skips, p.skip)
		}
	}
	fresh, err := fetch(skips)
	if err != nil {
		return false, err
	}
	for n, i := range chosen {
		if !slices.Equal(l.pages[i].ids, fresh[n].ids) {
			return false, nil
		}
		l.pages[i] = fresh[n]
	}
	return len(chosen) > 0, nil
}

// edges finds the pages at which the priority changes. A VTN that sorts by priority and then by age puts a new
// event there, and if it purges another at once, neither end of the list shifts. With very many, it sorts otherwise.
func (l *listing) edges() map[int]bool {
	edges := map[int]bool{}
	lastPage, lastRank := -1, 0
	for i, p := range l.pages {
		for _, rank := range p.ranks {
			if lastPage >= 0 && rank != lastRank {
				edges[lastPage], edges[i] = true, true
			}
			lastPage, lastRank = i, rank
		}
	}
	if len(edges) > 2*shortPages {
		return nil
	}
	return edges
}

// readWhole goes on to an empty page, since a VTN may give short ones. It asks ahead, guessing that pages keep their length.
func readWhole(fetch func(skips []int) ([]page, error)) (pages []page, err error) {
	for skip, length := 0, 0; len(pages) < maxPages; {
		skips := []int{skip}
		for len(skips) < min(len(pages), pagesAtOnce) {
			skips = append(skips, skip+len(skips)*length)
		}
		batch, err := fetch(skips)
		if err != nil {
			return nil, err
		}
		for _, p := range batch {
			if p.skip != skip {
				break
			}
			if len(pages) >= 2 && slices.Equal(p.ids, pages[len(pages)-2].ids) {
				return nil, errors.New("GET /events: the VTN ignores skip")
			}
			pages = append(pages, p)
			if len(p.ids) == 0 {
				return pages, nil
			}
			skip, length = skip+len(p.ids), len(p.ids)
		}
	}
	return nil, fmt.Errorf("GET /events: the list goes on past %d pages", maxPages)
}

func (l *listing) fetch(ctx context.Context, v *vtn, skips []int, isLive func(event) bool) ([]page, error) {
	pages := make([]page, len(skips))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(pagesAtOnce)
	for i, skip := range skips {
		calls.Go(func() error {
			pages[i].skip = skip
			listed, err := pageAt[json.RawMessage](ctx, v, "/events", l.query, skip)
			for _, raw := range listed {
				e, err := readEvent(raw)
				if err != nil {
					// One bad event must not hide the others.
					sum := sha256.Sum256(raw)
					e = event{ID: fmt.Sprintf("unnamed-%x", sum[:5]), unreadable: err}
				}
				pages[i].ids = append(pages[i].ids, e.ID)
				pages[i].ranks = append(pages[i].ranks, e.rank())
				if isLive(e) {
					pages[i].live = append(pages[i].live, e)
				}
			}
			return err
		})
	}
	return pages, calls.Wait()
}
