package openadr

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// history is the grid's commands by event, in the order in which they were recorded.
type history map[string][]record

func historyOf(commands []command.Command) history {
	h := history{}
	for _, c := range commands {
		if r, ok := recordOf(c); ok {
			h[r.interval.eventID] = append(h[r.interval.eventID], r)
		}
	}
	return h
}

// lastTries has the highest TRY of each interval.
func (h history) lastTries() map[identity]int {
	tries := map[identity]int{}
	for _, records := range h {
		for _, r := range records {
			tries[r.interval] = max(tries[r.interval], r.try)
		}
	}
	return tries
}

// recall returns the grid's commands in the ledger's state, and the retired ones of the intervals
// that still matter. An interval may outlast thousands of commands, and its ids and opt-outs with it.
func (p *poller) recall(pieces []directive, now time.Time) (history, error) {
	current := map[string]bool{}
	for _, c := range p.commands() {
		current[c.ID] = true
	}
	known := p.history()
	intervals := map[identity]bool{}
	for _, d := range pieces {
		intervals[d.identity()], intervals[d.formerIdentity()] = true, true
	}
	for eventID := range known {
		for _, r := range known.optOuts(eventID, now) {
			intervals[r.interval] = true
		}
	}
	retired, lastTries, finder := map[string]command.Command{}, known.lastTries(), p.cfg.Ledger.Finder()
	for interval := range intervals {
		for try := 1; ; try++ {
			id := interval.id(try)
			if current[id] {
				continue
			}
			c, err := p.retiredCommand(finder, id)
			if err == nil {
				// An open one was only recorded too late to be seen in the state.
				if !c.Open() {
					retired[id] = c
				}
				continue
			}
			if !errors.Is(err, command.ErrNotFound) {
				return nil, err
			}
			if try > lastTries[interval] {
				break
			}
		}
	}
	p.mu.Lock()
	p.retired = retired
	p.mu.Unlock()
	return p.history(), nil
}

// historyOver adds to a history the retired commands of a time. A report is of what ran, whatever its event says now.
func (v *VEN) historyOver(known history, over span) (history, error) {
	retired, err := v.cfg.Ledger.Finder().RetiredBetween(over.from, over.to)
	if err != nil || len(retired) == 0 {
		return known, err
	}
	byID := map[string]command.Command{}
	for _, c := range retired {
		byID[c.ID] = c
	}
	for _, records := range known {
		for _, r := range records {
			byID[r.ID] = r.Command
		}
	}
	return historyOf(slices.SortedFunc(maps.Values(byID), func(a, b command.Command) int {
		return cmp.Or(a.RecordedAt.Compare(b.RecordedAt), cmp.Compare(a.ID, b.ID))
	})), nil
}

// history has the commands in the ledger's state, and the retired ones last recalled.
func (v *VEN) history() history {
	commands := v.commands()
	v.mu.Lock()
	commands = append(slices.Collect(maps.Values(v.retired)), commands...)
	v.mu.Unlock()
	slices.SortStableFunc(commands, func(a, b command.Command) int { return a.RecordedAt.Compare(b.RecordedAt) })
	return historyOf(commands)
}

func (p *poller) retiredCommand(finder ledger.Finder, id string) (command.Command, error) {
	if c, cached := p.retired[id]; cached {
		return c, nil
	}
	return finder.Command(id)
}
