package command

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/metering"
)

// PeriodS is the usual length of a Period.
const PeriodS = 5.0

// Record is the evidence for settlement: what was observed from the start of each command's baseline window to the end of
// its release.
//
// Invariants: both lists are in order of time. Rows are never changed, so a copy of a Record stays valid.
type Record struct {
	Samples []Sample `json:"samples,omitempty"`
	Periods []Period `json:"periods,omitempty"`
}

// Sample is one reading of the facility meter, untouched. Estimates are never stored as samples.
type Sample struct {
	// AtMS is when it was read, in Unix milliseconds.
	AtMS int64 `json:"t"`
	// KW is 0 for a reading that was not a number.
	KW float64 `json:"kw"`
	// Verdict is the leader's, and is empty if this controller did not lead then.
	metering.Verdict
	// Frame is set only on a stored row: see Frames.
	Frame int `json:"frame,omitempty"`
}

// Period is what the leader saw and said between two times, in Unix milliseconds.
type Period struct {
	FromMS int64 `json:"from"`
	ToMS   int64 `json:"to"`
	// ShortfallKW is the largest that status reported for CommandID, with its Reason.
	CommandID   string  `json:"command_id,omitempty"`
	ShortfallKW float64 `json:"shortfall_kw,omitempty"`
	Reason      string  `json:"reason,omitempty"`
	// Others has the same for each other command that was short.
	Others []Shortfall `json:"others,omitempty"`
	Users  Users       `json:"users,omitzero"`
	// Frame is set only on a stored row: see Frames.
	Frame int `json:"frame,omitempty"`
}

// Shortfall is the most that one command lacked in a Period, and why.
type Shortfall struct {
	CommandID string  `json:"command_id"`
	KW        float64 `json:"kw"`
	Reason    string  `json:"reason"`
}

// Shortfalls has one entry for each command that was short.
func (p Period) Shortfalls() []Shortfall {
	if p.CommandID == "" {
		return nil
	}
	return append([]Shortfall{{p.CommandID, p.ShortfallKW, p.Reason}}, p.Others...)
}

// Note keeps a shortfall if it is its command's largest so far.
func (p *Period) Note(short Shortfall) {
	all := p.Shortfalls()
	switch at := slices.IndexFunc(all, func(known Shortfall) bool { return known.CommandID == short.CommandID }); {
	case short.KW <= 0:
		return
	case at < 0:
		all = append(all, short)
	case short.KW > all[at].KW:
		all[at] = short
	}
	p.CommandID, p.ShortfallKW, p.Reason = all[0].CommandID, all[0].KW, all[0].Reason
	if len(all) > 1 {
		p.Others = all[1:]
	}
}

func sampleMS(s Sample) int64 { return s.AtMS }
func periodMS(p Period) int64 { return p.ToMS }

// Between returns the samples taken, and the periods that ended, from one time up to another.
func (r Record) Between(from, to time.Time) Record {
	return Record{
		Samples: between(r.Samples, sampleMS, from.UnixMilli(), to.UnixMilli()),
		Periods: between(r.Periods, periodMS, from.UnixMilli(), to.UnixMilli()),
	}
}

// Since drops the rows from before a time. Only one of r and the result may be added to.
func (r Record) Since(from time.Time) Record {
	return Record{
		Samples: r.Samples[firstFrom(r.Samples, sampleMS, from.UnixMilli()):],
		Periods: r.Periods[firstFrom(r.Periods, periodMS, from.UnixMilli()):],
	}
}

// Beyond returns the rows of r that are newer than all of stored's.
func (r Record) Beyond(stored Record) Record {
	return Record{Samples: beyond(r.Samples, stored.Samples, sampleMS), Periods: beyond(r.Periods, stored.Periods, periodMS)}
}

// Add ignores rows that are not new, so that a batch is safe to send twice.
func (r *Record) Add(batch Record) {
	batch = batch.Beyond(*r)
	r.Samples = append(r.Samples, batch.Samples...)
	r.Periods = append(r.Periods, batch.Periods...)
}

// Merge adds the rows whose times r lacks, in their places. It writes over no row, since copies of r may hold them.
func (r *Record) Merge(batch Record) {
	batch = batch.Without(*r)
	r.Samples = merged(r.Samples, batch.Samples, sampleMS)
	r.Periods = merged(r.Periods, batch.Periods, periodMS)
}

// Without returns the rows of r whose times stored lacks.
func (r Record) Without(stored Record) Record {
	return Record{Samples: without(r.Samples, stored.Samples, sampleMS), Periods: without(r.Periods, stored.Periods, periodMS)}
}

func without[Row any](rows, stored []Row, timeOf func(Row) int64) (rest []Row) {
	for _, row := range rows {
		if len(between(stored, timeOf, timeOf(row), timeOf(row))) == 0 {
			rest = append(rest, row)
		}
	}
	return rest
}

func merged[Row any](rows, more []Row, timeOf func(Row) int64) []Row {
	if len(beyond(more, rows, timeOf)) == len(more) {
		return append(rows, more...)
	}
	return slices.SortedFunc(slices.Values(slices.Concat(rows, more)), func(a, b Row) int { return cmp.Compare(timeOf(a), timeOf(b)) })
}

// Head returns the rows up to the time at which either list reaches limit rows.
// If that leaves any out, it also returns the time from which they follow.
func (r Record) Head(limit int) (head Record, rest time.Time) {
	lastMS := int64(math.MaxInt64)
	if len(r.Samples) > limit {
		lastMS = r.Samples[limit-1].AtMS
	}
	if len(r.Periods) > limit {
		lastMS = min(lastMS, r.Periods[limit-1].ToMS)
	}
	if lastMS == math.MaxInt64 {
		return r, time.Time{}
	}
	return r.Between(time.Time{}, time.UnixMilli(lastMS)), time.UnixMilli(lastMS + 1).UTC()
}

func firstFrom[Row any](rows []Row, timeOf func(Row) int64, ms int64) int {
	i, _ := slices.BinarySearchFunc(rows, ms, func(row Row, ms int64) int {
		if timeOf(row) < ms {
			return -1
		}
		return 1
	})
	return i
}

func between[Row any](rows []Row, timeOf func(Row) int64, fromMS, toMS int64) []Row {
	rows = rows[firstFrom(rows, timeOf, fromMS):]
	return slices.Clip(rows[:firstFrom(rows, timeOf, toMS+1)])
}

func beyond[Row any](rows, stored []Row, timeOf func(Row) int64) []Row {
	if len(stored) == 0 {
		return rows
	}
	return rows[firstFrom(rows, timeOf, timeOf(stored[len(stored)-1])+1):]
}

// Observed is the time that a started command's record covers.
func (c Command) Observed() (from, to time.Time) {
	return c.BaselineTo().Add(-c.Real(c.WindowS())), c.ReleasedAt()
}

// Wanted returns the rows of recent that are newer than the state's, and that some command's record should have.
func (s *State) Wanted(recent Record) Record {
	recent = recent.Beyond(s.Record)
	var spans [][2]int64
	for i := range s.Commands {
		if c := &s.Commands[i]; c.Started() {
			from, to := c.Observed()
			if rows := recent.Between(from, to); len(rows.Samples)+len(rows.Periods) > 0 {
				spans = append(spans, [2]int64{from.UnixMilli(), to.UnixMilli()})
			}
		}
	}
	if spans == nil {
		return Record{}
	}
	return Record{Samples: within(recent.Samples, sampleMS, spans), Periods: within(recent.Periods, periodMS, spans)}
}

func within[Row any](rows []Row, timeOf func(Row) int64, spans [][2]int64) (kept []Row) {
	for _, row := range rows {
		if slices.ContainsFunc(spans, func(span [2]int64) bool { return span[0] <= timeOf(row) && timeOf(row) <= span[1] }) {
			kept = append(kept, row)
		}
	}
	return kept
}
