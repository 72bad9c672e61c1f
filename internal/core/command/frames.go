package command

import (
	"slices"
	"time"
)

// Frames has an entry for each period in which rows were stored under a guessed time: the milliseconds by which that time
// has since been corrected. Stored rows are never changed. Each names its frame, from 1, and is shifted whenever it is
// read. A Frames is replaced, never changed.
type Frames []int64

func (f Frames) shift(frame int) int64 {
	if frame == 0 {
		return 0
	}
	return f[frame-1]
}

// moved corrects the frames from an index on, and begins another.
func (f Frames) moved(from int, step time.Duration) Frames {
	f = slices.Clone(f)
	for i := from; i < len(f); i++ {
		f[i] += step.Milliseconds()
	}
	return append(f, 0)
}

// Shifts lists the distinct corrections, with that of rows which have no frame.
func (f Frames) Shifts() []int64 {
	return slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(f), 0))))
}

// Between is Record.Between by the corrected time, for the stored rows that have one of Shifts.
func (f Frames) Between(stored Record, from, to time.Time, shiftMS int64) (rows Record) {
	for _, sample := range between(stored.Samples, sampleMS, from.UnixMilli()-shiftMS, to.UnixMilli()-shiftMS) {
		if f.shift(sample.Frame) == shiftMS {
			sample.AtMS, sample.Frame = sample.AtMS+shiftMS, 0
			rows.Samples = append(rows.Samples, sample)
		}
	}
	for _, period := range between(stored.Periods, periodMS, from.UnixMilli()-shiftMS, to.UnixMilli()-shiftMS) {
		if f.shift(period.Frame) == shiftMS {
			period.FromMS, period.ToMS, period.Frame = period.FromMS+shiftMS, period.ToMS+shiftMS, 0
			rows.Periods = append(rows.Periods, period)
		}
	}
	return rows
}

// framed returns rows as they are stored at a time.
func (s *State) framed(rows Record, at time.Time) Record {
	if !s.Guess.Correctable(at) {
		return rows
	}
	rows = Record{Samples: slices.Clone(rows.Samples), Periods: slices.Clone(rows.Periods)}
	for i := range rows.Samples {
		rows.Samples[i].Frame = len(s.FramesMS)
	}
	for i := range rows.Periods {
		rows.Periods[i].Frame = len(s.FramesMS)
	}
	return rows
}

// none is an empty Record, or nil if r is.
func (r *Record) none() *Record {
	if r == nil {
		return nil
	}
	return &Record{}
}
