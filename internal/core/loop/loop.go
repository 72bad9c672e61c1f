// Package loop is a controller's control loop, as a state machine with no I/O: whether it plans, from which
// commands, and under which version. The real controller and the virtual drill both drive it, the same way:
//
//	always                  Review, and pass on every report and meter reading
//	while following         Prepare, if there is time to spare
//	when Gathered says so   Begin
//	from NextS              Step, and Sent once its plan is out
package loop

import (
	"github.com/ebbgate/ebbgate/internal/core/commitment"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// State is what a controller is doing.
type State string

// The states. A controller goes from Following to Gathering and on to Leading or, while
// nobody leads, to Volunteering and on to StandingIn. From any of them it can start over.
const (
	Following    State = "following"    // passes reports and plans on
	Gathering    State = "gathering"    // leads, and waits to hear from the fleet
	Leading      State = "leading"      // plans
	Volunteering State = "volunteering" // waits to hear from most gates that they lack plans
	StandingIn   State = "standing in"  // plans the commands already recorded, and records nothing
)

// Planning reports whether the state makes plans.
func (s State) Planning() bool { return s == Leading || s == StandingIn }

// Leaderless reports whether the state is one of a controller that acts without a quorum.
func (s State) Leaderless() bool { return s == Volunteering || s == StandingIn }

const (
	// StalledS between plans means that the process was paused. Its picture is
	// then old, and a plan made from it would take the whole fleet for silent.
	StalledS = 3.5 * plan.PeriodS
	// electionS is how long a controller leaves the others to elect a leader before it volunteers.
	electionS = 1.0
)

// Planner is the part of planner.Planner that the loop uses. A drill may give a rival's.
type Planner interface {
	SetRoster(plan.Roster)
	SetCordoned(names []string)
	SetCommitment(kw float64)
	SetNotice(cutKW float64)
	SetFeedOrders([]plan.FeedOrder)
	SetRests(rest.Ledger)
	Readings(nowS float64, readings rest.Readings)
	FeedMeter(nowS float64, feed string, kw float64)
	Gate(nowS float64, gate report.Gate)
	Router(nowS float64, router report.Router)
	Meter(nowS, kw float64)
	MeterVerdict() metering.Verdict
	BaselineKW(nowS, windowS float64) (kw float64, measured bool)
	Makeup(nowS, windowS float64) plan.Makeup
	Step(nowS float64, order *plan.Order) planner.Decision
	Schedule(aims []plan.Aim) plan.Schedule
	Preview(cutKW float64) planner.Preview
	SlowMachines() []planner.SlowMachine
	FallS(share float64) *float64
	Asks(nowS float64) []lease.Ask
	Asked(nowS float64, from string, ask *lease.Ask) (lease.Grant, bool)
	Granted(nowS float64, from string, grant *lease.Grant)
	Memory() planner.Memory
	Restore(nowS float64, memory planner.Memory)
	RestoreOld(memory planner.Memory)
}

// Standing is a controller's place among the others, as its ledger knows it.
type Standing struct {
	// Lead is the epoch and term in which this controller leads, or zero.
	Lead plan.Version
	// Led is set while it knows of a leader, and Ready while it also has all that the leader has.
	Led, Ready bool
}

// Loop is one controller's loop, from the start of its process.
type Loop struct {
	// standsInFromS keeps a stand-in whose spell fails at once from spinning.
	standsInFromS float64

	newPlanner func() Planner
	week       *commitment.Week
	state      State
	lead       plan.Version
	caughtUp   bool
	ledAtS     float64
	reading    heard[float64]

	gathering gathering
	// ready is the next spell, as far as Prepare has made it.
	ready *spell
	// spell is nil unless the state plans.
	spell *spell
}

type heard[T any] struct {
	atS  float64
	news T
}

// New returns a loop that follows. Each spell of planning gets a planner of its own.
func New(newPlanner func() Planner) *Loop { return &Loop{newPlanner: newPlanner, state: Following} }

// State is what the controller is doing.
func (l *Loop) State() State { return l.state }

// CaughtUp reports whether the controller has been Ready since it started. Until then its record may be old, or empty.
func (l *Loop) CaughtUp() bool { return l.caughtUp }

// Review reports whether the loop has started over. A plan made before that must not be sent.
func (l *Loop) Review(nowS float64, s Standing) (restarted bool) {
	leads := s.Lead != plan.Version{}
	vacantS := 0.0
	if l.caughtUp {
		vacantS = min(nowS-l.ledAtS, gatherAllS-StalledS)
	}
	l.caughtUp = l.caughtUp || s.Ready || leads
	if s.Led || leads {
		l.ledAtS = nowS
	}
	next := Following
	if leads {
		next = Gathering
	} else if l.caughtUp && nowS-l.ledAtS > electionS {
		next = Volunteering
	}
	same := s.Lead == l.lead && next.Leaderless() == l.state.Leaderless()
	if same && (l.spell == nil || !l.spell.unfit && nowS-l.spell.sentAtS <= StalledS) {
		return false
	}
	l.state = next
	l.lead = s.Lead
	l.gathering = gathering{sinceS: nowS, vacantS: vacantS}
	l.spell = nil
	return true
}

// StartOver ends any spell at the next Review, so that a new planner takes over.
func (l *Loop) StartOver() {
	l.ready = nil
	if l.spell != nil {
		l.spell.unfit = true
	}
}

// Gate takes a gate's report.
func (l *Loop) Gate(atS float64, gate report.Gate) {
	if l.spell != nil {
		l.spell.gate(atS, gate)
	} else if l.state != Following {
		l.gathering.add(atS, gate)
	}
}

// Router takes a router's report.
func (l *Loop) Router(atS float64, router report.Router) {
	if l.spell != nil {
		l.spell.router(atS, router)
		return
	}
	l.gathering.addRouter(router)
}

// Meter takes a reading of the facility meter. Only a loop that plans has a verdict on it.
func (l *Loop) Meter(nowS, kw float64) metering.Verdict {
	l.reading = (heard[float64]{nowS, kw})
	if l.spell == nil {
		return metering.Verdict{}
	}
	l.spell.planner.Meter(nowS, kw)
	return l.spell.planner.MeterVerdict()
}

// Readings takes the power hook's answer to the record's orders.
func (l *Loop) Readings(nowS float64, readings rest.Readings) {
	if l.spell != nil {
		l.spell.planner.Readings(nowS, readings)
	}
}

// Planner is the planner of the present spell, to be asked questions, or nil.
func (l *Loop) Planner() Planner {
	if l.spell == nil {
		return nil
	}
	return l.spell.planner
}
