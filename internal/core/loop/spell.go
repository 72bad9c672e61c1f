package loop

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/commitment"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const (
	// refreshS is how often the schedule and the handover are made anew. For the
	// first sheddingS of a cut they are with every plan, since the steering then changes as fast.
	refreshS, sheddingS = 1.0, 15.0
	// laterRefreshS is the same for the commands in the schedule's tail, which may be hundreds.
	laterRefreshS = 5.0
	// A router is dead after deadS of silence, and forgotten after forgetS.
	deadS, forgetS = 0.9, 15 * 60.0
)

// spell is one unbroken stretch of planning.
type spell struct {
	planner  Planner
	standsIn bool
	// gates is how many a stand-in began with. It is unfit once it has lost half, or a better plan is about.
	gates int
	unfit bool

	version        plan.Version
	nextS, sentAtS float64
	// withheldUntilS is how long its plans wait for gates that have yet to report.
	withheldUntilS float64
	// outOfDate is set once its record is known to be an old copy.
	outOfDate bool
	// unseenFromS and unseenToS are the end of the memory that it began with, and its own start. Others may have planned in between.
	unseenFromS, unseenToS float64
	// toldMadeAtMS has the site's time of the latest plan from which each of told is.
	toldMadeAtMS map[string]int64
	// heard is set once any node has reported. foundDigest is that of the plan which nodes had before, if it is known.
	heard       bool
	foundDigest uint64
	ahead       ahead
	roster      *plan.Roster
	// routers has when each was last heard.
	routers map[string]float64
	// queuesS has the routers whose networks are congested.
	queuesS map[string]float64
	// gateAtS is when any gate was last heard.
	gateAtS  float64
	normalKW float64
	// status is that of the last plan, which was made at steppedAtS.
	status     planner.Status
	steppedAtS float64
	// heldFromS and heldToS bound the last time for which commands held the site back.
	heldFromS, heldToS float64
	readiness          command.ReadinessLog
	underShare         float64
	offerLows          OfferLows

	// told are the starts that gates made by their schedule, and started all that the record lacks.
	told    []plan.Start
	started []command.Start
	lost    LostBaselines
	// toldBeforeMS has, for the starts told from a plan of an earlier epoch, when that plan was made.
	toldBeforeMS map[string]int64

	schedule     *plan.Schedule
	refreshedAtS float64
	refreshedFor basis
	later        foreseen
}

// foreseen is what the commands in the schedule's tail were found to ask, at a time.
type foreseen struct {
	basis  basis
	atS    float64
	aims   []plan.Aim
	starts []plan.Start
}

// basis is what makes a schedule wrong as soon as it changes.
type basis struct {
	digest    uint64
	roster    *plan.Roster
	commandID string
}

// Decision is the result of one Step.
type Decision struct {
	Plan    *plan.Plan
	Loads   plan.Loads
	Kinds   *estimate.Table
	Account Account
	// Withheld is set if only the Account may be used. The plan would close gates that may yet report, or undo what the record has lost.
	Withheld bool
	// Handover is set when the other controllers should get a new one.
	Handover *Handover
}

// Account is what a planning controller can tell operators, and its ledger. It is never modified.
type Account struct {
	planner.Status
	DeadGates, DeadRouters []string
	// Roster has the slots of Activity.
	Roster      *plan.Roster
	LiveRouters int
	// QueuesS has the wait in the own network of each router that is congested.
	QueuesS map[string]float64
	// ReportAgeS is the time since any gate reported.
	ReportAgeS float64
	// UnderCommitmentShare is how much of the last half minute or so the offer was under the commitment, with nothing held back.
	UnderCommitmentShare float64
	LeastOffer           LeastOffer
	// Week is nil unless the commitment differs by the hour.
	Week *commitment.Week
	// Started are the starts that the record lacks. A leader puts them in its next entry.
	Started []command.Start
	Lost    LostBaselines
	// Rests, unless nil, is for a leader to record as an entry of its own.
	Rests *rest.Change
	// Restored names a node that has shown the record to be an old copy. A leader puts that in its next entry too.
	Restored string
	// Leaderless is set on a stand-in, which last knew of a leader RecordAgeS ago.
	Leaderless bool
	RecordAgeS float64
}

func (s *spell) gate(atS float64, gate report.Gate) {
	s.planner.Gate(atS, gate)
	s.gateAtS, s.heard = max(s.gateAtS, atS), true
	s.hearOfStarts(gate.Unled)
	s.compare(gate.Name, gate.PlanVersion, gate.Unled)
	s.unfit = s.unfit || s.standsIn && gate.PlanVersion.Compare(s.version) > 0
}

func (s *spell) router(atS float64, router report.Router) {
	s.planner.Router(atS, router)
	s.routers[router.Name], s.heard = atS, true
	if router.Left {
		delete(s.routers, router.Name)
	}
	s.hearOfStarts(startsOf(router))
	s.compare(router.Name, router.PlanVersion, router.Unled)
	delete(s.queuesS, router.Name)
	if router.QueueS > 0 {
		s.queuesS[router.Name] = float64(router.QueueS)
	}
	s.unfit = s.unfit || s.standsIn && router.PlanVersion.Compare(s.version) > 0
}

func (s *spell) setRoster(roster *plan.Roster) {
	if roster != s.roster {
		s.roster = roster
		s.planner.SetRoster(*roster)
	}
}

// SetRoster gives a planning loop the roster for its next plan. It comes before the reports of gates that it adds.
func (l *Loop) SetRoster(roster *plan.Roster) { l.spell.setRoster(roster) }

// NextS is when a planning loop's next plan is due. A new entry in the record calls for one at once.
func (l *Loop) NextS() float64 { return l.spell.nextS }

// Sent says that the last Step's plan is out.
func (l *Loop) Sent(atS float64) { l.spell.sentAtS = atS }

// Step makes a plan. now is the site's time, and agenda a fresh copy from this controller's record.
func (l *Loop) Step(nowS float64, now time.Time, agenda command.Agenda) Decision {
	s := l.spell
	s.planner.SetCordoned(command.Selected(s.roster.Members, agenda.Cordons...))
	s.advance(nowS, now, &agenda)
	order := agenda.OrderAt(now, nowS, s.baseline(nowS, plan.DefaultBaselineS))
	s.planner.SetFeedOrders(agenda.FeedOrders(now, nowS))
	s.planner.SetNotice(noticeKW(now, &agenda))
	s.planner.SetRests(rest.Ledger{
		Record: agenda.Rests, Now: now, Records: !s.standsIn && !s.outOfDate, HeldUntil: s.heldUntil(now, &agenda), Ceilings: s.ceilingsAhead(now, &agenda),
	})
	made := s.step(nowS, now, order, l.week)
	s.noteHeldBack(nowS, made.Status.HeldBackS)
	s.readiness.Add(nowS, made.Status.ReadinessKW, made.Status.CommitmentKW)
	decision := Decision{Plan: made.Plan, Loads: made.Loads, Kinds: made.Kinds, Account: s.account(nowS, made.Status)}
	decision.Account.Week, decision.Account.Rests = l.week, made.Rests
	if !s.heard && order != nil && agenda.Digest == s.foundDigest {
		s.withheldUntilS = nowS + gatherAllS // Nodes hold the cut by their schedule, and a plan with every instance out would undo it.
	}
	decision.Withheld = nowS < s.withheldUntilS && len(decision.Account.DeadGates) > 0
	node := s.restored(&agenda)
	if s.outOfDate = node != ""; s.outOfDate {
		decision.Account.Restored, decision.Withheld = node, true
		decision.Account.Started = nil // With no plan sent, it starts nothing.
	}
	if s.standsIn {
		s.version.Interim++
		s.unfit = s.unfit || 2*(len(s.roster.Members)-len(decision.Account.DeadGates)-decision.Account.RestingGates) <= s.gates
		decision.Account.Leaderless, decision.Account.RecordAgeS = true, nowS-l.ledAtS
	} else {
		s.version.Seq++
	}
	s.offerLows = s.offerLows.with(nowS, made.Status.AvailableKW, decision.Account.callable())
	decision.Account.LeastOffer = s.offerLows.least(nowS)
	made.Plan.Version, made.Plan.Digest, made.Plan.Marks = s.version, agenda.Digest, agenda.Marks.Latest()

	current := basis{digest: agenda.Digest, roster: s.roster}
	if order != nil {
		current.commandID = order.CommandID
	}
	if current != s.refreshedFor || nowS-s.refreshedAtS > refreshS-plan.PeriodS/2 || order != nil && nowS-order.StartS < sheddingS {
		s.refreshedFor, s.refreshedAtS = current, nowS
		s.refreshSchedule(nowS, now, &agenda, order)
		decision.Handover = s.handover(nowS)
		decision.Handover.Digest = agenda.Digest
	}
	if s.schedule != nil {
		made.Plan.Schedule = new(*s.schedule)
		made.Plan.Schedule.NowS = nowS
	}

	// Nodes time their reports by the last plan, so each restarts the period.
	s.nextS = nowS + plan.PeriodS
	if next, found := agenda.Next(); found && next.Start.After(now) {
		s.nextS = min(s.nextS, nowS-next.SinceStartS(now))
	}
	return decision
}

// Baseline is a planning loop's for a command that starts now, and was asked for at askedS.
func (l *Loop) Baseline(askedS, windowS float64) command.Baseline {
	return l.spell.baseline(askedS, windowS)
}

func (s *spell) baseline(nowS, windowS float64) command.Baseline {
	kw, measured := s.planner.BaselineKW(nowS, windowS)
	baseline := command.Baseline{KW: kw, Measured: measured, Readiness: s.readiness.Over(nowS, windowS), PowerKW: s.status.PowerKW}
	baseline.Makeup, baseline.RampUpKWPerS = s.planner.Makeup(nowS, windowS), s.rampUpKWPerS()
	if s.status.State != "" {
		baseline.HeldBackS, baseline.UncutKW = new(s.status.HeldBackS), s.status.UncutKW
		baseline.CeilingLacksKW, baseline.UncountedKW = s.status.CeilingBaselineLacksKW, s.status.UncountedKW
	}
	if s.status.HeldBackS == 0 && s.heldFromS < nowS && nowS < s.heldToS { // The window is of the held power, though the hold is over.
		baseline.HeldBackS = new(s.steppedAtS - s.heldFromS)
	}
	return baseline
}

func (s *spell) rampUpKWPerS() float64 {
	if s.status.Ramp == nil {
		return 0
	}
	return s.status.Ramp.UpKWPerS
}

// noteHeldBack takes a hold to have lasted until the plan that finds it over, since nobody may have planned in between.
func (s *spell) noteHeldBack(nowS, forS float64) {
	if forS > 0 {
		s.heldFromS, s.heldToS = nowS-forS, math.Inf(1)
	} else {
		s.heldToS = min(s.heldToS, nowS)
	}
}

func (s *spell) refreshSchedule(nowS float64, now time.Time, agenda *command.Agenda, order *plan.Order) {
	cutting := order != nil && order.CutKW > 0 && !s.status.Slack
	if !cutting {
		s.normalKW, _ = s.planner.BaselineKW(nowS, plan.DefaultBaselineS)
	}
	present := command.Baseline{HeldBackS: new(s.status.HeldBackS), UncutKW: s.status.UncutKW, RampUpKWPerS: s.rampUpKWPerS()}
	normalKW := func(windowS float64) float64 {
		if cutting {
			return cmp.Or(s.normalKW, order.BaselineKW)
		}
		kw, _ := s.planner.BaselineKW(nowS, windowS)
		return kw
	}
	aims, starts := agenda.Foresee(now, nowS, present, normalKW)
	starts = s.withUnrecorded(starts, agenda)
	s.schedule = nil
	if starts == nil && s.status.LimitKW == 0 { // nodes must keep a standing limit without plans too
		return
	}
	if aims == nil {
		aims = []plan.Aim{{AtS: nowS}}
	}
	later := &s.later
	if later.basis != s.refreshedFor || nowS-later.atS > laterRefreshS {
		later.basis, later.atS = s.refreshedFor, nowS
		later.aims, later.starts = agenda.ForeseeLater(now, nowS, present, normalKW)
	}
	if later.starts == nil {
		s.schedule = new(s.planner.Schedule(aims))
	} else {
		ladder := plan.NewLadder(later.aims, aims[len(aims)-1].AtS, 2*normalKW(plan.DefaultBaselineS))
		s.schedule = new(s.planner.Schedule(slices.Concat(aims, ladder.Aims)))
		s.schedule.Stages, s.schedule.Later = s.schedule.Stages[:len(aims)], ladder.Later(s.schedule.Stages[len(aims):], later.starts)
	}
	s.schedule.Starts = starts
}

func (s *spell) handover(nowS float64) *Handover {
	left := &Handover{
		AtS: nowS, Planner: s.planner.Memory(), NormalKW: s.normalKW,
		HeldBackS: s.status.HeldBackS, ReportAgeS: nowS - s.gateAtS, Routers: make(map[string]float64, len(s.routers)),
	}
	left.Lost = s.lost.shifted(nowS, -nowS)
	left.Readiness, left.UnderCommitmentShare = s.readiness.Shifted(-nowS), s.underShare
	left.OfferLows = new(s.offerLows.shifted(-nowS))
	for name, heardAtS := range s.routers {
		left.Routers[name] = nowS - heardAtS
		if nowS-heardAtS > forgetS {
			delete(s.routers, name)
		}
	}
	return left
}

func (s *spell) account(nowS float64, status planner.Status) Account {
	account := Account{
		Status: status, Started: s.started, DeadGates: []string{}, DeadRouters: []string{}, Roster: s.roster, ReportAgeS: nowS - s.gateAtS,
	}
	account.UnderCommitmentShare, account.Lost = s.underShare, s.lost
	excess := command.Excess(status.TargetKW, status.BaselineKW)
	if excess != "" && status.State == planner.Short {
		account.Reason = excess + "; " + status.Reason
	}
	for _, name := range status.Silent {
		// A router and a gate may share their host's name, which is then listed once for each that is silent.
		heardAtS, known := s.routers[name]
		if known && nowS-heardAtS > deadS && !slices.Contains(account.DeadRouters, name) {
			account.DeadRouters = append(account.DeadRouters, name)
		} else {
			account.DeadGates = append(account.DeadGates, name)
		}
	}
	maps.DeleteFunc(s.queuesS, func(name string, _ float64) bool { return nowS-s.routers[name] > deadS })
	account.QueuesS = maps.Clone(s.queuesS)
	account.LiveRouters = len(s.routers) - len(account.DeadRouters)
	return account
}
