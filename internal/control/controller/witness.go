package controller

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// witnesses has, for each node that has lacked plans, what the site's time was by its last one when this controller's
// clock read 0. Controllers whose hosts have all rebooted have nothing else but their wall clocks, which may have stepped.
type witnesses map[string]witness

type witness struct {
	plan   plan.Version
	origin time.Time
}

func (w witnesses) noteGate(c clock.Clock, atS float64, gate report.Gate) {
	w.note(c, atS, "gate "+gate.Name, gate.Unled)
}

func (w witnesses) noteRouter(c clock.Clock, atS float64, router report.Router) {
	w.note(c, atS, "router "+router.Name, router.Unled)
}

// note passes over a saved plan, which has no age. It keeps a node's first word on a plan, since the age stops once another comes.
func (w witnesses) note(c clock.Clock, atS float64, node string, unled *report.Unled) {
	if unled != nil && unled.MadeAtMS != 0 && unled.AgeS > 0 && w[node].plan != unled.Version {
		w[node] = witness{unled.Version, time.UnixMilli(unled.MadeAtMS).Add(c.Real(unled.AgeS - atS))}
	}
}

// now is their median. Under a guess, which may be nil, it leaves out those that only repeat it.
func (w witnesses) now(c clock.Clock, guess *command.Guess) (now time.Time, known bool) {
	var origins []time.Time
	for _, heard := range w {
		if guess == nil || guess.Precedes(heard.plan) {
			origins = append(origins, heard.origin)
		}
	}
	if len(origins) == 0 {
		return now, false
	}
	slices.SortFunc(origins, time.Time.Compare)
	return origins[(len(origins)-1)/2].Add(c.Real(c.NowS())).UTC(), true
}

// recallTime passes on what witnesses say of the time: before the first plan, and later for as long as the time is a guess.
func (s *site) recallTime(guess *command.Guess, first bool) {
	if !guess.Open(s.commands.Now()) {
		guess = nil
	}
	if first || guess != nil {
		if now, known := s.witnesses.now(s.clock, guess); known {
			s.commands.RecallTime(now)
		}
	}
	clear(s.witnesses)
}
