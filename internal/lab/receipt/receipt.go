// Package receipt gives each command of a drill the settlement report that a
// real one gets. Like a real one it rests on the meter, not on true power.
package receipt

import (
	"math"
	"path/filepath"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// Clerk is a record.Sink that keeps what the reports need.
type Clerk struct {
	record.Tee // empty: it ignores the other records
	classes    fleet.Classes
	samples    []command.Sample
	// seconds has a period for each second of the run.
	seconds []command.Period
	calls   []record.Call
	// baselines has what status gave for each command.
	baselines map[string]command.Baseline
	readiness command.ReadinessLog
}

// New returns a Clerk for a run with the given latency targets.
func New(classes fleet.Classes) *Clerk {
	return &Clerk{classes: classes, baselines: map[string]command.Baseline{}}
}

// FromHistory writes the reports of the drill whose history is in dir.
func FromHistory(dir string) error {
	history, err := record.Open(filepath.Join(dir, record.HistoryFile))
	if err != nil {
		return err
	}
	defer history.Close()
	clerk := New(fleet.DefaultClasses())
	if err := history.Replay(clerk); err != nil {
		return err
	}
	return clerk.WriteFiles(dir)
}

// at dates a drill from the start of 2000, so that the same seed gives the same page.
func at(s float64) time.Time {
	return time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(math.Round(s*1000)) * time.Millisecond)
}

func (c *Clerk) second(atS float64) *command.Period {
	for next := float64(len(c.seconds)); next <= max(atS, 0); next++ {
		c.seconds = append(c.seconds, command.Period{FromMS: at(next).UnixMilli(), ToMS: at(next + 1).UnixMilli()})
	}
	return &c.seconds[int(max(atS, 0))]
}

// Power reads the meter once a second.
func (c *Clerk) Power(p record.Power) {
	ms := at(p.AtS).UnixMilli()
	if n := len(c.samples); p.AtS >= 0 && (n == 0 || ms/1000 > c.samples[n-1].AtMS/1000) {
		c.samples = append(c.samples, command.Sample{AtMS: ms, KW: p.MeterKW})
		c.second(p.AtS)
	}
}

// Request implements record.Sink.
func (c *Clerk) Request(r record.Request) {
	sent := &c.second(r.SentS).Users
	if r.Outcome == record.Refused {
		sent.Refused++
		return
	}
	sent.Accepted++
	sent.Start(r.Pool.Name(), 1)
	if r.Class == larkspur.ClassFlex {
		sent.Flex++
		if r.Pool == larkspur.Small {
			sent.FlexSmall++
		}
	}
	if r.Outcome == record.Completed {
		sent.Finished++
		sent.FirstTokenS += r.FirstS
		sent.PerTokenS += (r.LastS - r.FirstS) / float64(max(r.Tokens-1, 1))
		target := c.classes[r.Class].Target
		if r.PaceS > target.FirstTokenS(r.PromptTokens) || r.MaxGapS > target.MaxGapS {
			sent.Late++
		}
	}
}

// Status implements record.Sink.
func (c *Clerk) Status(s record.Status) {
	if _, known := c.baselines[s.CommandID]; !known && s.CommandID != "" {
		c.baselines[s.CommandID] = command.Baseline{
			KW: s.BaselineKW, Measured: s.Meter == "" || s.Meter == string(metering.OK),
			Readiness: c.readiness.Over(s.AtS, plan.DefaultBaselineS),
		}
	}
	if s.State != "" {
		c.readiness.Add(s.AtS, s.ReadinessKW, s.CommitmentKW)
	}
	// The last sample gets the worst that status says of the meter while it stands.
	n := len(c.samples)
	if n > 0 && s.Meter != "" && (c.samples[n-1].State == "" || s.Meter != string(metering.OK)) {
		c.samples[n-1].State = metering.State(s.Meter)
		if c.samples[n-1].State == metering.OK {
			c.samples[n-1].UnconfirmedKW = s.UncertaintyKW
		}
	}
	if period := c.second(s.AtS); s.State == string(planner.Short) && s.ShortfallKW > period.ShortfallKW {
		period.CommandID, period.ShortfallKW, period.Reason = s.CommandID, s.ShortfallKW, s.Reason
	}
}

// Call implements record.Sink.
func (c *Clerk) Call(call record.Call) {
	if call.Acknowledged() && call.Op != record.Read && call.Feed == "" { // the site's meter cannot settle a feed's command
		c.calls = append(c.calls, call)
	}
}

// Reports replays the acknowledged calls under the ledger's rules, and settles each command.
func (c *Clerk) Reports() (reports []*settlement.Report, err error) {
	var state command.State
	for _, call := range c.calls {
		if !state.Replaceable(call.Replaces, at(call.SentS)) {
			call.Replaces = "" // The clerk's times are not quite the ledger's.
		}
		_, _ = state.Apply(c.entry(call)) // The scorer judges an acknowledgement that the rules would refuse.
	}
	end := at(float64(len(c.seconds)))
	observed := command.Record{Samples: c.samples, Periods: c.seconds}
	_, _ = state.Apply(command.Entry{At: end})
	for _, done := range state.Commands {
		if !done.Started() {
			continue
		}
		report, err := settlement.New(settlement.Input{Command: done, Record: observed.Between(done.Observed()), At: end, Simulated: true})
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}

func (c *Clerk) entry(call record.Call) command.Entry {
	e := command.Entry{At: at(call.SentS), By: "drill", ClockScale: 1}
	if call.Op == record.Release {
		e.Release = &call.CommandID
		return e
	}
	e.Submit = &command.Request{ID: call.CommandID, CutKW: &call.CutKW, ForS: call.ForS, Replaces: call.Replaces}
	if call.CutKW == 0 {
		e.Submit.CutKW, e.Submit.LimitKW = nil, &call.LimitKW
	}
	if call.ReleaseS > 0 {
		e.Submit.ReleaseS = &call.ReleaseS
	}
	e.Baseline = c.baselines[call.CommandID]
	if e.Baseline.KW == 0 {
		kw, _ := settlement.MeanKW(c.samples, at(call.SentS-plan.DefaultBaselineS), e.At, 1, 0)
		e.Baseline = command.Baseline{KW: kw, Measured: true}
	}
	return e
}

// WriteFiles writes every report into dir.
func (c *Clerk) WriteFiles(dir string) error {
	reports, err := c.Reports()
	for _, report := range reports {
		if _, err := report.WriteFiles(dir); err != nil {
			return err
		}
	}
	return err
}
