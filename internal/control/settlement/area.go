package settlement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Incomplete is the verdict on an area's interval that some site has no evidence for. That site may have risen, so the sum proves nothing.
const Incomplete Verdict = "incomplete"

// SiteEvidence is one site's own record of its part of a command for an area.
type SiteEvidence struct {
	Site string
	// Revisions has each that it had of its part, in order.
	Revisions []command.Command
	Record    command.Record
	At        time.Time
	// Trouble says why it gave no whole record, or is empty.
	Trouble string
}

// AreaReport is the settlement of a command for an area. Each figure is a sum of what the sites' own reports claim.
type AreaReport struct {
	Format  int             `json:"format"`
	ID      string          `json:"id"`
	Command command.Command `json:"command"`
	At      time.Time       `json:"at"`
	// Final is false until the release is over, and while a site is Missing.
	Final bool `json:"final"`
	// Missing names the sites that gave no record, or one that may not be whole.
	Missing []string `json:"missing"`
	// BaselineKW is of the sites that had their parts in force. Under a ceiling, TargetKW is null unless that is all of them.
	BaselineKW   float64        `json:"baseline_kw"`
	TargetKW     *float64       `json:"target_kw"`
	HeldS        float64        `json:"held_s"`
	T90S         *float64       `json:"t90_s"`
	MeanCutKW    *float64       `json:"mean_cut_kw"`
	DeliveredKWh *float64       `json:"delivered_kwh"`
	AskedKWh     *float64       `json:"asked_kwh"`
	Intervals    []AreaInterval `json:"intervals"`
	Sites        []SiteReport   `json:"sites"`
	Cautions     []string       `json:"cautions"`
}

// AreaInterval is one row of an area's compliance table.
type AreaInterval struct {
	From  time.Time `json:"from"`
	FromS float64   `json:"from_s"`
	ToS   float64   `json:"to_s"`
	// MeanKW is the sum of the sites' meters, or null if any is Missing.
	MeanKW *float64 `json:"mean_kw"`
	// CutKW is the mean over the whole interval, with nothing claimed for a site's time without evidence.
	CutKW        *float64 `json:"cut_kw"`
	DeliveredKWh *float64 `json:"delivered_kwh"`
	// Missing names the sites that have evidence for too little of it.
	Missing []string `json:"missing,omitempty"`
	Verdict Verdict  `json:"verdict"`
}

// SiteReport is one site's share of an AreaReport.
type SiteReport struct {
	Site string `json:"site"`
	// Trouble says why nothing is claimed for it, or is empty.
	Trouble      string   `json:"trouble,omitempty"`
	DeliveredKWh *float64 `json:"delivered_kwh"`
	// Parts has the site's own report on each revision that was in force.
	Parts []*Report `json:"parts"`
}

// NewArea adds up the sites' evidence for in.Command, which is for an area.
func NewArea(in Input, sites []SiteEvidence) (*AreaReport, error) {
	c := in.Command
	if in.Utility != nil || in.Baselines != nil || in.BaselineKW > 0 {
		return nil, errors.New("a meter file or a baseline is one site's: give it at that site, in a report on its part")
	}
	if !c.Started() {
		return nil, notStarted(c)
	}
	timeline := &Report{Command: c, HeldS: heldS(c, in.At), input: in}
	intervalS, firstS, err := timeline.grid()
	if err != nil {
		return nil, err
	}
	r := &AreaReport{
		Format: Format, ID: c.ID, Command: c, At: in.At, Final: !c.Open(), HeldS: timeline.HeldS, Missing: []string{}, Intervals: []AreaInterval{},
	}
	for _, evidence := range sites {
		r.addSite(evidence)
	}
	if c.CutKW != nil || !slices.ContainsFunc(r.Sites, func(site SiteReport) bool { return site.Trouble != "" }) {
		r.TargetKW = cmp.Or(c.CutKW, new(c.CutFromKW(r.BaselineKW)))
		r.AskedKWh = new(max(*r.TargetKW, 0) * r.HeldS / secondsPerHour)
		r.T90S = r.reachedS()
	}
	for i := 0.0; max(firstS+i*intervalS, 0) < r.HeldS-1e-6; i++ {
		r.Intervals = append(r.Intervals, r.interval(max(firstS+i*intervalS, 0), min(firstS+(i+1)*intervalS, r.HeldS)))
	}
	if r.HeldS > 0 {
		whole := r.interval(0, r.HeldS)
		r.MeanCutKW, r.DeliveredKWh = whole.CutKW, whole.DeliveredKWh
	}
	r.Cautions = r.cautions()
	return r, nil
}

func (r *AreaReport) addSite(evidence SiteEvidence) {
	site := SiteReport{Site: evidence.Site, Trouble: evidence.Trouble, Parts: []*Report{}}
	if site.Trouble != "" {
		r.Missing, r.Final = append(r.Missing, site.Site), false
	}
	for _, part := range evidence.Revisions {
		// Another site's record is input like any other.
		if part.Validate() != nil || part.ClockScale != r.Command.ClockScale {
			continue
		}
		if report, err := New(Input{Command: part, Record: evidence.Record.Between(part.Observed()), At: evidence.At}); err == nil {
			site.Parts, r.Final = append(site.Parts, report), r.Final && report.Final
		}
	}
	if len(site.Parts) == 0 {
		site.Trouble = cmp.Or(site.Trouble, "its part was never in force")
	} else {
		r.BaselineKW += site.Parts[0].BaselineKW
	}
	if sum := r.metered(site, 0, r.HeldS); sum.seconds > 0 {
		site.DeliveredKWh = new(sum.cutKWs / secondsPerHour)
	}
	r.Sites = append(r.Sites, site)
}

// metered is what one site's meter shows, in kW seconds, over the seconds for which it had both a part and good samples.
type metered struct{ seconds, drawnKWs, cutKWs float64 }

func (r *AreaReport) metered(site SiteReport, fromS, toS float64) (sum metered) {
	for _, part := range site.Parts {
		startS := r.Command.SinceStartS(part.Command.Start)
		if min(toS-startS, part.HeldS) <= max(fromS-startS, 0) {
			continue
		}
		if row := part.interval(fromS-startS, toS-startS); row.DeliveredKWh != nil {
			seconds := row.Coverage * (row.ToS - row.FromS)
			sum = metered{sum.seconds + seconds, sum.drawnKWs + (*row.BaselineKW-*row.CutKW)*seconds, sum.cutKWs + *row.CutKW*seconds}
		}
	}
	return sum
}

func (r *AreaReport) interval(fromS, toS float64) AreaInterval {
	row := AreaInterval{From: r.Command.Start.Add(r.Command.Real(fromS)).Round(time.Microsecond), FromS: fromS, ToS: toS, Verdict: Incomplete}
	var meteredS, cutKWs, drawnKW float64
	for _, site := range r.Sites {
		sum := r.metered(site, fromS, toS)
		meteredS, cutKWs = meteredS+sum.seconds, cutKWs+sum.cutKWs
		if sum.seconds < leastCoverage*(toS-fromS) {
			row.Missing = append(row.Missing, site.Site)
		} else {
			drawnKW += sum.drawnKWs / sum.seconds
		}
	}
	if meteredS > 0 {
		row.CutKW, row.DeliveredKWh = new(cutKWs/(toS-fromS)), new(cutKWs/secondsPerHour)
	}
	if row.Missing != nil || meteredS == 0 {
		return row
	}
	row.MeanKW, row.Verdict = &drawnKW, Short
	if c := r.Command; c.LimitKW != nil && drawnKW <= *c.LimitKW || c.CutKW != nil && *row.CutKW >= metShare**c.CutKW {
		row.Verdict = Met
	}
	return row
}

// reachedS is the first whole second from which each that every site metered has 90% of the target, or nil.
func (r *AreaReport) reachedS() (fromS *float64) {
	stepS := max(1, r.HeldS/MaxIntervals)
	for atS := 0.0; atS+stepS <= r.HeldS; atS += stepS {
		switch row := r.interval(atS, atS+stepS); {
		case row.Verdict == Incomplete:
		case *row.MeanKW > r.BaselineKW-min(reachedShare**r.TargetKW, *r.TargetKW):
			fromS = nil
		case fromS == nil:
			fromS = new(atS + stepS) // The mean may have been reached only at its end.
		}
	}
	return fromS
}

// cautions has the sites' own, each once, with the sites that give it.
func (r *AreaReport) cautions() []string {
	cautions, texts, givers := []string{}, []string{}, map[string][]string{}
	for _, site := range r.Sites {
		if len(site.Parts) == 0 {
			cautions = append(cautions, fmt.Sprintf("Nothing is claimed for %s, whose power may even have risen: %s.", site.Site, site.Trouble))
			continue
		}
		if site.Trouble != "" {
			cautions = append(cautions, fmt.Sprintf("Only what is left of its record is claimed for %s: %s.", site.Site, site.Trouble))
		}
		const usualTripS = 2
		withoutS := r.HeldS
		for _, part := range site.Parts {
			withoutS -= part.HeldS
			for _, text := range part.Cautions {
				if givers[text] == nil {
					texts = append(texts, text)
				}
				givers[text] = slices.Compact(append(givers[text], site.Site))
			}
		}
		if withoutS > usualTripS {
			cautions = append(cautions, fmt.Sprintf("%s had no part in force for %.0f s of the hold. Nothing is claimed for it then.", site.Site, withoutS))
		}
	}
	for _, text := range texts {
		cautions = append(cautions, strings.Join(givers[text], ", ")+": "+text)
	}
	return cautions
}
