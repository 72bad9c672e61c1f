package controller

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// witnesses recovers the site's time from nodes that have gone without plans, by node name. A node knows when its last
// plan was made, and how long ago that was. Controllers whose hosts have all rebooted have only their wall clocks
// otherwise, which may have stepped.
type witnesses map[string]witness

type witness struct {
	plan plan.Version
	// origin is the site's time, by this node's count, when this controller's NowS was 0.
	origin time.Time
}

func (w witnesses) noteGate(c clock.Clock, atS float64, gate report.Gate) {
	w.note(c, atS, "gate "+gate.Name, gate.Unled)
}

func (w witnesses) noteRouter(c clock.Clock, atS float64, router report.Router) {
	w.note(c, atS, "router "+router.Name, router.Unled)
}

// note records a node's count of the time. A plan from disk has no age, and is ignored. Only the first report about a
// plan counts, since the reported age stops growing once a new plan arrives.
func (w witnesses) note(c clock.Clock, atS float64, node string, unled *report.Unled) {
	if unled != nil && unled.MadeAtMS != 0 && unled.AgeS > 0 && w[node].plan != unled.Version {
		w[node] = witness{unled.Version, time.UnixMilli(unled.MadeAtMS).Add(c.Real(unled.AgeS - atS))}
	}
}

// now is the median of the nodes' times. If the site's time is a guess, it leaves out nodes whose plans were made under
// that guess.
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

// recallTime gives the ledger the nodes' time: before the first plan, and afterwards for as long as the site's time is a
// guess.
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
