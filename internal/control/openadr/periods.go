package openadr

import (
	"context"
	"encoding/json"
	"time"
)

// periodChange is a new time between the reports whose timing is left to the site. Its JSON form is a stored format.
type periodChange struct {
	At     time.Time     `json:"at,omitzero"`
	Period time.Duration `json:"period_ns"`
}

// periods returns every period that leaders have used, and adds this one's. The first has no time.
// Reports are known by their numbers, so all leaders must lay out the past alike, whatever their own config says.
func (r *reporter) periods(ctx context.Context, noted memos, now time.Time) (changes []periodChange) {
	own := periodChange{now.UTC(), time.Duration(r.cfg.Grid.ReportPeriodS() * float64(time.Second))}
	if json.Unmarshal([]byte(noted.get(periodsKey)), &changes) != nil || len(changes) == 0 {
		changes, own.At = nil, time.Time{}
	} else if changes[len(changes)-1].Period == own.Period {
		return changes
	}
	changes = append(changes, own)
	text, _ := json.Marshal(changes) // Only a year past 9999 fails, and nothing is then kept.
	noted.set(periodsKey, string(text))
	_ = r.save(ctx, noted) // If this fails it is tried again after the reports: better twice than never.
	return changes
}

// at returns the series' nth slot. One that is under way when the period changes keeps its length.
func (s series) at(n int) (slot, bool) {
	if len(s.changes) == 0 {
		return s.timetable.at(n)
	}
	t, left := s.timetable, n
	for _, change := range s.changes {
		from := t.slots[0].from
		begun := int((max(change.At.Sub(from), 0) + t.lap - 1) / t.lap)
		if left < begun {
			break
		}
		t, left = periodic(from.Add(time.Duration(begun)*t.lap), change.Period, t.end), left-begun
	}
	found, ok := t.at(left)
	found.id = n
	return found, ok
}

func periodic(from time.Time, period time.Duration, end time.Time) timetable {
	return timetable{slots: []slot{{span: span{from, from.Add(period)}}}, lap: period, end: end, implied: true}
}
