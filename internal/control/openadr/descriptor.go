package openadr

import (
	"encoding/json"
	"math"
	"sort"
	"time"
)

// endless stands for any number of slots or reports.
const endless = math.MaxInt32

// maxReportIntervals bounds one report. One that is asked for more goes in up to maxReportParts.
const maxReportIntervals, maxReportParts = 1000, 20

// reportDescriptor is an event's request for reports. Its numbers count the event's intervals.
type reportDescriptor struct {
	PayloadType   string `json:"payloadType"`
	ReadingType   string `json:"readingType"`
	Units         string `json:"units"`
	Aggregate     bool   `json:"aggregate"`
	StartInterval int    `json:"startInterval"`
	NumIntervals  int    `json:"numIntervals"`
	Historical    bool   `json:"historical"`
	Frequency     int    `json:"frequency"`
	Repeat        int    `json:"repeat"`
}

func (d *reportDescriptor) UnmarshalJSON(raw []byte) error {
	type plain reportDescriptor
	*d = reportDescriptor{StartInterval: -1, NumIntervals: -1, Historical: true, Frequency: -1, Repeat: 1}
	return json.Unmarshal(raw, (*plain)(d))
}

// series is the reports that a descriptor asks for, numbered from 0.
type series struct {
	timetable
	historical bool
	// Report k covers count slots, from slot first + k*step.
	first, count, step int
	// reports is how many there are.
	reports int
	// ofLast is set if the one report is on the event's last slots.
	ofLast bool
	// changes are those of the period, if the timing is left to the site.
	changes []periodChange
}

// seriesOf lays out a descriptor's reports. Where the timing is left to the
// site, there is one every period, on the period just past.
func seriesOf(d reportDescriptor, t timetable, period time.Duration, changes ...periodChange) series {
	if d.Frequency == 0 || len(t.slots) == 0 || t.implied && t.slots[0].empty() {
		from := time.Unix(0, 0).AddDate(30, 0, 0)
		if len(t.slots) > 0 {
			from = t.slots[0].from
		}
		s := series{timetable: periodic(from, period, t.end), changes: changes, historical: true, count: 1, step: 1, reports: endless}
		if d.Frequency != 0 && len(t.slots) > 0 && d.Repeat >= 0 {
			s.reports = d.Repeat
		}
		return s
	}
	s := series{
		timetable: t, historical: d.Historical, first: max(d.StartInterval, 0), count: d.NumIntervals, step: d.Frequency, reports: d.Repeat,
	}
	all := len(t.slots)
	// Reports that repeat without end go lap by lap, so an end that is given or moved later changes none that was sent.
	if t.lap > 0 && t.end.Before(forever) && d.Repeat >= 0 {
		all = t.slotCount()
	}
	switch {
	case s.count <= 0 && s.step > 0:
		s.count = s.step
	case s.count <= 0:
		s.count = max(all-s.first, 1)
	case d.StartInterval < 0 && d.Historical && d.Repeat == 1:
		s.first, s.ofLast = max(all-s.count, 0), true
	}
	if s.step < 0 {
		s.step = s.count
	}
	s.first = min(s.first, endless)
	s.count = min(s.count, maxReportIntervals*maxReportParts)
	s.step = min(s.step, endless)
	if s.reports < 0 || s.reports > endless {
		s.reports = endless
	}
	return s
}

func (t timetable) slotCount() int {
	return sort.Search(endless, func(n int) bool { _, ok := t.at(n); return !ok })
}

// cutShort ends the series early. The reports that were due by then stay as they were.
func (s series) cutShort(end time.Time) series {
	if !end.Before(s.end) {
		return s
	}
	s.end = end
	if s.ofLast {
		s.first = min(s.first, max(s.slotCount()-s.count, 0))
	}
	return s
}

// covers returns the slots of report k.
func (s series) covers(k int) (slots []slot) {
	for n := range s.count {
		if next, ok := s.at(s.first + k*s.step + n); ok && !next.empty() {
			next.to = earlier(next.to, s.end)
			slots = append(slots, next)
		}
	}
	return slots
}

// due counts the reports whose time has come: a forecast's at its start, another's at its end.
func (s series) due(now time.Time) int {
	return sort.Search(s.reports, func(k int) bool {
		first, ok := s.at(s.first + k*s.step)
		if !ok || !s.historical {
			return !ok || first.from.After(now)
		}
		last, ok := s.at(s.first + k*s.step + s.count - 1)
		return s.end.After(now) && (!ok || last.to.After(now))
	})
}
