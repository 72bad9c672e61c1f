package place

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/trial"
)

// A round is as wide as it needs to be. The first adds candidates until, by this router's recent replies, all are unlikely to decline.
// So it asks one gate while there is room to spare. Each later round is wider than the last.

var (
	firstMiss   = trial.Number("MISS", 0.25)
	firstWidth  = int(trial.Number("FIRSTWIDTH", 3))
	secondWidth = int(trial.Number("SECONDWIDTH", 3))
	mostWidth   = int(trial.Number("MOSTWIDTH", 12))
)

// declineMemory is how many replies a share of declines is averaged over.
const declineMemory = 32

// round is the proposals that a search has open together.
type round struct {
	number, width, lastWidth int
	// miss is the chance that all of them are declined.
	miss float64
	// alone is set if it takes no more.
	alone bool
}

// declines has the share of first-round proposals that each role has lately declined. Those that ask to be alone count as Solo's.
type declines [noticedRole + 1]float64

// noticedRole is where proposals that follow a notice are counted.
const noticedRole = plan.Batch + 1

func (r *round) begin() { *r = round{number: r.number + 1, lastWidth: r.width, miss: 1} }

func (r *round) full() bool {
	if r.number == 1 {
		return r.alone || r.miss <= firstMiss || r.width >= firstWidth
	}
	return r.alone || r.width >= min(max(2*r.lastWidth, secondWidth), mostWidth)
}

// join counts a candidate into the round.
func (s *Search) join(nowS float64, chosen *instance, candidate *Candidate) {
	role := s.placer.role(nowS, chosen)
	if candidate.Solo {
		role = plan.Solo
	} else if role == plan.Solo {
		role = plan.Quick
	}
	if chosen == s.lastNoticed {
		role = noticedRole
	}
	s.round.width++
	s.round.miss *= s.pool.declines[role]
	s.round.alone = candidate.Home || candidate.Avoided
	if s.round.number == 1 && !candidate.Home {
		candidate.declines = &s.pool.declines[role]
	}
}

func (c *Candidate) noteReply(refusal fleet.Refusal) {
	if c.declines == nil {
		return
	}
	declined := 1.0
	if refusal == fleet.Admitted {
		declined = 0
	}
	*c.declines += (declined - *c.declines) / declineMemory
}

// Also returns another instance to ask together with the last that Next gave. It never begins the last resorts, or another pool:
// those change what gates and this router believe, so they wait until all before them have declined.
func (s *Search) Also(nowS float64) (Candidate, bool) {
	if s.round.full() || s.flexible() && s.overflowed.cost >= busy {
		return Candidate{}, false
	}
	for s.next < len(sources) {
		from := sources[s.next]
		if from == fromAvoided || from == fromLastResort && s.last.proposals == 0 {
			break
		}
		chosen := s.draw(nowS, from)
		if chosen == nil || from < fromOverflow {
			s.next++
		}
		if chosen != nil {
			return s.offer(nowS, chosen, from), true
		}
	}
	return Candidate{}, false
}

var bearsSlowHomes = trial.On("HOME")

// bearsSlow reports whether a long turn asks its home though that has just been slow. One that the plan has lost costs too much in any case.
func (s *Search) bearsSlow(home *instance) bool {
	return bearsSlowHomes && s.context.keep && s.request.WaitsForHome && len(s.tried) == 0 && s.serves(home)
}
