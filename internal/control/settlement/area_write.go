package settlement

import (
	_ "embed" // for the page
	"encoding/csv"
	"fmt"
	"html/template"
	"io"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

//go:embed area.html
var areaPageText string

var areaPage = template.Must(template.Must(page.Clone()).New("area").Parse(areaPageText))

// Summary is the head of the report, for the page and the terminal alike.
func (r *AreaReport) Summary() []Fact {
	verdicts := map[Verdict]int{}
	for _, row := range r.Intervals {
		verdicts[row.Verdict]++
	}
	t90 := "the meters do not show it reached and held"
	if r.T90S != nil {
		t90 = figure(r.T90S, 1, 0, " s, with the meters' delay")
	}
	facts := commandFacts(r.Command, r.HeldS)
	if len(r.Missing) > 0 {
		facts = append(facts, Fact{"Missing", strings.Join(r.Missing, ", ") + ": the figures below are of the other sites alone"})
	}
	facts = append(facts,
		Fact{"Baseline", fmt.Sprintf("%.1f kW, the sum of the sites' own", r.BaselineKW)},
		Fact{"Time to 90%", t90},
		Fact{"Mean cut", figure(r.MeanCutKW, 1, 1, " kW")},
		Fact{"Delivered", fmt.Sprintf("%s of %s asked", figure(r.DeliveredKWh, 1, 2, " kWh"), figure(r.AskedKWh, 1, 2, " kWh"))},
		Fact{"Intervals met", fmt.Sprintf("%d of %d, with %d incomplete", verdicts[Met], len(r.Intervals), verdicts[Incomplete])},
	)
	for _, site := range r.Sites {
		facts = append(facts, Fact{"Site", site.describe()})
	}
	if r.Command.Note != "" {
		facts = append(facts, Fact{"Note", r.Command.Note})
	}
	return facts
}

func (s SiteReport) describe() string {
	if s.Trouble != "" {
		return s.Site + " has no evidence"
	}
	first, last := s.Parts[0], s.Parts[len(s.Parts)-1]
	text := fmt.Sprintf("%s delivered %s from a baseline of %.1f kW; its part was %.1f kW",
		s.Site, figure(s.DeliveredKWh, 1, 2, " kWh"), first.BaselineKW, first.Command.SizeKW())
	if last != first {
		text += fmt.Sprintf(" at first, and %.1f kW at last", last.Command.SizeKW())
	}
	return text
}

// WriteHTML writes a page that needs no other file.
func (r *AreaReport) WriteHTML(w io.Writer) error { return areaPage.Execute(w, r) }

// WriteJSON writes everything, the sites' own reports included.
func (r *AreaReport) WriteJSON(w io.Writer) error { return writeJSON(w, r) }

// WriteCSV writes a row an interval.
func (r *AreaReport) WriteCSV(w io.Writer) error {
	rows := [][]string{{
		"command_id", "area", "from_utc", "from_s", "to_s", "baseline_kw", "target_kw", "meter_kw", "cut_kw", "delivered_kwh", "verdict", "missing",
	}}
	for _, row := range r.Intervals {
		rows = append(rows, []string{
			textfile.Cell(r.ID), textfile.Cell(r.Command.Area), cellTime(row.From), cell(&row.FromS), cell(&row.ToS), cell(&r.BaselineKW), cell(r.TargetKW),
			cell(row.MeanKW), cell(row.CutKW), cell(row.DeliveredKWh), string(row.Verdict), textfile.Cell(strings.Join(row.Missing, " ")),
		})
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// WriteSamples writes every site's raw meter samples as CSV.
func (r *AreaReport) WriteSamples(w io.Writer) error {
	rows := [][]string{append([]string{"site"}, sampleHeads...)}
	for _, site := range r.Sites {
		var last time.Time
		for _, part := range site.Parts {
			for _, sample := range part.Samples {
				if sample.At.After(last) { // Each revision's record begins before the last one's end.
					last, sample.AtS = sample.At, r.Command.SinceStartS(sample.At)
					rows = append(rows, append([]string{textfile.Cell(site.Site)}, sample.cells()...))
				}
			}
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// WriteFiles is as a Report's.
func (r *AreaReport) WriteFiles(dir string) ([]string, error) { return writeFiles(dir, r.ID, r) }
