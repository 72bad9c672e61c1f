package api

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// storePeriodS is how much of a record is at risk if only the leader saw it, and dies.
	storePeriodS = 1.0
	// samplesKeptS covers a day's report to the grid, and as long a wait for a leader.
	samplesKeptS = 25 * 3600
)

// recorder keeps what this controller saw lately. Only the part that some
// command's settlement needs goes into the ledger.
type recorder struct {
	now func() time.Time

	mu     sync.Mutex
	recent command.Record
	// witnessed has the samples that stand-ins have judged.
	witnessed command.Record
	// began is when the recorder started, and origin is that moment by the site's time.
	began, origin time.Time
	period        command.Period
	// phase changes when a command starts or ends, so that no period straddles that.
	phase phase
	// plannedAtMS is the time of the last observe, if this controller was then planning and so receiving reports. Otherwise
	// it is 0.
	plannedAtMS int64

	rosterVersion [2]uint64
	instances     map[string][]plan.Instance
}

type phase struct {
	commandID string
	inForce   bool
}

// rows returns recent, after emptying it if the site's time has stepped. The caller holds the lock.
func (r *recorder) rows() *command.Record {
	origin := r.now().Add(-time.Since(r.began))
	if origin.Sub(r.origin).Abs() > command.SkewS*time.Second {
		r.recent, r.witnessed, r.plannedAtMS = command.Record{}, command.Record{}, 0
	}
	r.origin = origin
	return &r.recent
}

// between returns this controller's rows of a time, and the samples that it has witnessed.
func (r *recorder) between(from, to time.Time) (own command.Record, witnessed []command.Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own = r.rows().Between(from, to)
	return own, r.witnessed.Between(from, to).Samples
}

// Meter takes a raw reading of the facility meter. It must never be given an estimate.
func (r *recorder) Meter(kw float64, verdict metering.Verdict) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if math.IsNaN(kw) || math.IsInf(kw, 0) {
		kw, verdict.State = 0, metering.Invalid
	}
	r.rows().Add(command.Record{Samples: []command.Sample{{AtMS: r.now().UnixMilli(), KW: kw, Verdict: verdict}}})
}

// Gate counts the requests in a gate's report.
func (r *recorder) Gate(gate report.Gate) {
	r.mu.Lock()
	defer r.mu.Unlock()
	users, declared := &r.period.Users, r.instances[gate.Name]
	for i, instance := range gate.Instances {
		// Even an idle pool is named.
		if i < len(declared) {
			users.Start(declared[i].Pool, len(instance.Started))
		}
		for _, started := range instance.Started {
			if started.Flexible {
				users.Flex++
				if started.Moved {
					users.FlexSmall++
				}
			}
		}
	}
}

// Router counts the requests in a router's report.
func (r *recorder) Router(router report.Router) {
	r.mu.Lock()
	defer r.mu.Unlock()
	users := &r.period.Users
	users.Accepted += int(router.Accepted)
	users.Late += int(router.Late)
	for _, count := range router.Refused {
		users.Refused += int(count)
	}
	for _, served := range router.Served {
		for _, timing := range served.Timings {
			users.Finished++
			if timing.FirstTokenS == 0 {
				users.HeldBack++
			}
			users.FirstTokenS += float64(timing.FirstTokenS)
			users.PerTokenS += float64(timing.PerTokenS)
		}
	}
}

func (r *recorder) setRoster(roster plan.Roster) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if version := [2]uint64{roster.Numbering, roster.Revision}; version != r.rosterVersion {
		r.rosterVersion, r.instances = version, map[string][]plan.Instance{}
		for _, member := range roster.Members {
			r.instances[member.Name] = member.Instances
		}
	}
}

// observe closes periods and forgets what is too old.
func (s *Server) observe() {
	status := s.cfg.Site.Account().Status // A stand-in counts too, and the next leader borrows its periods.
	now := s.now()
	var next phase
	if status.State != "" {
		s.setRoster(s.cfg.Site.Roster())
		s.cfg.Ledger.View(func(state *command.State) {
			c, _ := state.Current(now)
			next = phase{c.ID, now.Before(c.End)}
		})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := now.Add(-s.cfg.Clock.Real(samplesKeptS))
	s.recent = s.rows().Since(oldest)
	s.witnessed = s.witnessed.Since(oldest)
	age, countedToMS := now.Sub(time.UnixMilli(s.period.FromMS)), s.plannedAtMS
	counting := countedToMS != 0 && age >= 0
	if s.plannedAtMS = 0; status.State != "" {
		s.plannedAtMS, countedToMS = now.UnixMilli(), now.UnixMilli()
	}
	if !counting || status.State == "" || next != s.phase || s.cfg.Clock.Seconds(age) >= periodS(s.period.Users) {
		if s.period.ToMS = countedToMS; counting && s.period.ToMS > s.period.FromMS {
			s.recent.Add(command.Record{Periods: []command.Period{s.period}})
		}
		s.period, s.phase = command.Period{FromMS: now.UnixMilli()}, next
	}
	if status.State == planner.Short {
		s.period.Note(command.Shortfall{CommandID: status.CommandID, KW: status.ShortfallKW, Reason: status.Reason})
	}
	for _, short := range status.OthersShort {
		s.period.Note(command.Shortfall(short))
	}
}

// periodS is how long a period stays open. A period with late or refused requests closes sooner, so that this
// controller's death loses few of them.
func periodS(users command.Users) float64 {
	if users.Late+users.Refused > 0 {
		return storePeriodS
	}
	return command.PeriodS
}

// keepRecord stores the record as it grows, until ctx ends. It leaves a slow disk mostly free for commands.
func (s *Server) keepRecord(ctx context.Context) {
	const slowPeriod = 15 * time.Second
	var storedAt time.Time
	s.cfg.Clock.Every(ctx, storePeriodS, func() {
		if !s.cfg.Ledger.Slow() || time.Since(storedAt) > slowPeriod {
			s.storeRecord(ctx)
			storedAt = time.Now()
		}
	})
}

// storeRecord replicates what recent commands need and the ledger lacks. That
// includes what this controller read from the meter before it came to lead.
func (s *Server) storeRecord(ctx context.Context) {
	if !s.Planning() {
		return
	}
	s.advance(ctx)
	s.mu.Lock()
	recent := *s.rows()
	s.mu.Unlock()
	var batch command.Record
	s.cfg.Ledger.View(func(state *command.State) { batch = state.Wanted(recent) })
	batch.Samples = s.borrowVerdicts(ctx, batch.Samples)
	if s.store(ctx, batch) == nil { // Otherwise the next batch has these rows again.
		s.fillGaps(ctx)
	}
}

func (s *Server) store(ctx context.Context, rows command.Record) error {
	if len(rows.Samples)+len(rows.Periods) == 0 {
		return nil
	}
	_, err := s.cfg.Ledger.Apply(ctx, command.Entry{Observed: &rows, Baseline: command.Baseline{PowerKW: s.cfg.Site.Account().PowerKW}})
	return err
}
