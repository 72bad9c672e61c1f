package openadr

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"time"
)

// report is the standard's reportRequest.
type report struct {
	EventID     string              `json:"eventID"`
	ClientName  string              `json:"clientName"`
	ReportName  string              `json:"reportName"`
	Descriptors []payloadDescriptor `json:"payloadDescriptors"`
	Resources   []resource          `json:"resources"`
}

type resource struct {
	Name      string     `json:"resourceName"`
	Intervals []interval `json:"intervals"`
}

// reporter sends reports during one spell of leadership.
type reporter struct {
	*VEN
	// sent counts the reports that are done, for each series.
	sent map[seriesKey]int
}

type seriesKey struct {
	eventID    string
	start      int64
	descriptor reportDescriptor
}

// sendDue starts a series that is new to it at the latest report due, as the
// standard asks. After a change of leader that report may be a repeat, under the same name.
func (r *reporter) sendDue(ctx context.Context) {
	const maxBacklog = 20
	status, err := r.cfg.Control.Status()
	if err != nil {
		return
	}
	f := facts{now: r.cfg.Ledger.Now(), clockScale: r.cfg.Clock.Scale(), status: status, samples: r.cfg.Control.Samples}
	period := time.Duration(r.cfg.Grid.ReportPeriodS() * float64(time.Second))
	sent := map[seriesKey]int{}
	recorded := historyOf(r.commands())
	var failure error
	for _, e := range r.events() {
		t, err := timetableOf(e, r.cfg.Grid.ClientName)
		if err != nil || len(e.ReportDescriptors) == 0 {
			continue
		}
		f.commands = recorded[e.ID]
		for _, d := range e.ReportDescriptors {
			s := seriesOf(d, t, period)
			key := seriesKey{e.ID, s.slots[0].from.UnixMilli(), d}
			due := s.due(f.now)
			next, begun := r.sent[key]
			if !begun {
				next = due - 1
			}
			sent[key], err = r.sendRange(ctx, e, d, s, max(next, due-maxBacklog, sent[key]), due, f)
			failure = cmp.Or(err, failure)
		}
	}
	r.sent = sent
	if ctx.Err() == nil {
		r.reported(failure)
	}
}

// sendRange sends a series' reports from next up to due, and returns the first that is not done.
func (r *reporter) sendRange(ctx context.Context, e event, d reportDescriptor, s series, next, due int, f facts) (int, error) {
	for ; next < due; next++ {
		slots := s.covers(next)
		if len(slots) == 0 {
			continue // They are listed early, but start after the event's end.
		}
		if err := r.vtn.report(ctx, r.compose(e, d, slots, f)); err != nil {
			return next, err
		}
	}
	return next, nil
}

// compose marks every interval MISSING if the site cannot give the type at all.
func (r *reporter) compose(e event, d reportDescriptor, slots []slot, f facts) report {
	grid := r.cfg.Grid
	payloadType := d.PayloadType
	m := measureFor(d, e.reportUnits(d))
	intervals := make([]interval, len(slots))
	for i, s := range slots {
		value, quality := m.over(s.span, f)
		intervals[i] = interval{ID: s.id, Period: period{Start: &instant{s.from.UTC()}, Duration: &duration{seconds: s.to.Sub(s.from).Seconds()}}}
		if value != nil {
			intervals[i].Payloads = []payload{{payloadType, []any{value}}}
		}
		intervals[i].Payloads = append(intervals[i].Payloads, payload{"DATA_QUALITY", []any{quality}})
	}
	if d.Aggregate {
		grid.ResourceName = "AGGREGATED_REPORT"
	}
	// A VTN may want names to be unique among all of its clients. Every leader gives a report the same one.
	from, to := slots[0].from.UTC(), slots[len(slots)-1].to.UTC()
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %v %v %v", grid.ClientID, grid.ClientName, grid.ResourceName, e.ID, d, from, to))
	return report{
		EventID: e.ID, ClientName: grid.ClientName,
		ReportName:  fmt.Sprintf("%.40s-%s-%x", payloadType, from.Format("20060102T150405Z"), sum[:10]),
		Descriptors: []payloadDescriptor{{reportedPayloads, payloadType, m.readingType, m.units}},
		Resources:   []resource{{grid.ResourceName, intervals}},
	}
}
