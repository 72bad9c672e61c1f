package settlement

import (
	"bytes"
	"crypto/sha256"
	_ "embed" // for the page
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"figure": figure,
	"utc":    utc,
}).Parse(pageText))

// StyleSource is the Content-Security-Policy source that admits the page's style sheet.
func StyleSource() string {
	_, rest, _ := strings.Cut(pageText, "<style>")
	style, _, _ := strings.Cut(rest, "</style>")
	sum := sha256.Sum256([]byte(style))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

const missing = "–"

// figure writes a value times scale with so many decimals, or a dash if there is none.
func figure(value *float64, scale float64, decimals int, unit string) string {
	if value == nil {
		return missing
	}
	return strconv.FormatFloat(*value*scale, 'f', decimals, 64) + unit
}

func utc(at time.Time) string { return at.UTC().Format("2006-01-02 15:04:05 UTC") }

// Fact is one line of a report's summary.
type Fact struct{ Name, Value string }

// Document is a Report or an AreaReport.
type Document interface {
	Summary() []Fact
	WriteHTML(w io.Writer) error
	WriteJSON(w io.Writer) error
	WriteCSV(w io.Writer) error
	WriteSamples(w io.Writer) error
	WriteFiles(dir string) (paths []string, err error)
}

func commandFacts(c command.Command, heldS float64) []Fact {
	asked := fmt.Sprintf("a cut of %.1f kW", c.SizeKW())
	if c.LimitKW != nil {
		asked = fmt.Sprintf("a ceiling of %.1f kW", *c.LimitKW)
	}
	if c.Divided() {
		asked += " in the area " + c.Area
	}
	outcome := string(c.Outcome)
	if c.EndedBy != "" {
		outcome += " by " + c.EndedBy
	}
	return []Fact{
		{"Commanded by", c.By + " at " + utc(c.RecordedAt)},
		{"Asked", fmt.Sprintf("%s for %.0f s from %s", asked, c.ForS, utc(c.Start))},
		{"Outcome", fmt.Sprintf("%s, after %.0f s", outcome, heldS)},
	}
}

// Summary is the head of the report, for the page and the terminal alike.
func (r *Report) Summary() []Fact {
	c := r.Command
	t90 := figure(r.T90S, 1, 1, " s, with the meter's delay")
	if r.doubtsBaseline() {
		t90 = missing
	} else if r.T90S == nil {
		t90 = "the meter does not show it reached and held"
	}
	facts := append(commandFacts(c, r.HeldS), []Fact{
		{"Baseline", fmt.Sprintf("%.1f kW, %s", r.BaselineKW, r.baselineOrigin())},
		{"Readiness", r.readinessText()},
		{"Time to 90%", t90},
		{"Mean cut", figure(r.MeanCutKW, 1, 1, " kW")},
		{"Delivered", fmt.Sprintf("%s of %.2f kWh asked", figure(r.DeliveredKWh, 1, 2, " kWh"), r.AskedKWh)},
		{"Intervals met", fmt.Sprintf("%d of %d", r.MetIntervals(), len(r.Intervals))},
	}...)
	if c.WaitedS >= 1 {
		facts = append(facts, Fact{"Wait", fmt.Sprintf("it was first tried %.0f s before its start, and its baseline ends then", c.WaitedS)})
	}
	if aheadS := -c.SinceStartS(c.BaselineTo()); aheadS > 0 && c.WaitedS == 0 {
		facts = append(facts, Fact{"Notice", fmt.Sprintf("shedding began %.0f s before the start, once the baseline was frozen", aheadS)})
	}
	if own := r.Own; own != nil {
		facts = append(facts, Fact{"Own baseline", fmt.Sprintf(
			"%.1f kW would give a mean cut of %s, %s delivered, and %d of %d intervals met",
			own.BaselineKW, figure(own.MeanCutKW, 1, 1, " kW"), figure(own.DeliveredKWh, 1, 2, " kWh"),
			own.MetIntervals, len(r.Intervals))})
	}
	if r.Utility {
		compared := r.count(func(row Interval) bool { return row.DifferenceKW != nil })
		facts = append(facts, Fact{"Meters", fmt.Sprintf(
			"settled on the utility's; the site's differs from it by over %g%% in %d of the %d intervals that both cover",
			100*agreeShare, r.count(func(row Interval) bool { return row.Disagree }), compared)})
	}
	if c.Note != "" {
		facts = append(facts, Fact{"Note", c.Note})
	}
	return facts
}

func (r *Report) readinessText() string {
	if r.Readiness == nil {
		return "not recorded"
	}
	commitment := "with no commitment set"
	if r.Readiness.CommitmentKW > 0 {
		commitment = fmt.Sprintf("for a commitment of %.1f kW", r.Readiness.CommitmentKW)
	}
	return fmt.Sprintf("%.1f kW was kept on only to be cut, %s (Ebbgate's estimate, over %.0f s before the baseline was frozen). "+
		"A grid's baseline rules may forbid counting it",
		r.Readiness.KW, commitment, r.Readiness.ObservedS)
}

func (r *Report) baselineOrigin() string {
	origin := map[command.Source]string{
		command.FromMeter:    "from the meter",
		command.FromModel:    "estimated, not measured",
		command.FromContract: "given with the command",
		Afterwards:           "given afterwards",
	}[r.BaselineSource]
	if from := r.Command.Baseline.InheritedFrom; from != "" && r.BaselineSource != Afterwards {
		origin += ", kept from " + from
	}
	return origin
}

// WriteHTML writes a page that needs no other file.
func (r *Report) WriteHTML(w io.Writer) error {
	return page.Execute(w, struct {
		*Report
		Plot plot
	}{r, r.plot()})
}

// WriteJSON writes everything, raw samples included.
func (r *Report) WriteJSON(w io.Writer) error { return writeJSON(w, r) }

func writeJSON(w io.Writer, r Document) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteCSV writes a row an interval.
func (r *Report) WriteCSV(w io.Writer) error {
	rows := [][]string{{
		"command_id", "commanded_by", "from_utc", "from_s", "to_s", "baseline_kw", "baseline_source", "target_kw",
		"meter_kw", "cut_kw", "delivered_kwh", "coverage", "verdict", "note", "unconfirmed_kw", "utility_kw", "difference_kw", "meters_disagree",
		"own_cut_kw",
	}}
	for _, row := range r.Intervals {
		rows = append(rows, []string{
			textfile.Cell(r.ID), textfile.Cell(r.Command.By), cellTime(row.From), cell(&row.FromS), cell(&row.ToS),
			cell(row.BaselineKW), string(r.BaselineSource), cell(&row.TargetKW),
			cell(row.MeanKW), cell(row.CutKW), cell(row.DeliveredKWh), cell(&row.Coverage), string(row.Verdict), textfile.Cell(r.Command.Note),
			cell(&row.UnconfirmedKW), cell(row.UtilityKW), cell(row.DifferenceKW), strconv.FormatBool(row.Disagree), cell(row.OwnCutKW),
		})
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// WriteSamples writes the raw meter samples as CSV.
func (r *Report) WriteSamples(w io.Writer) error {
	rows := [][]string{sampleHeads}
	for _, s := range r.Samples {
		rows = append(rows, s.cells())
	}
	return csv.NewWriter(w).WriteAll(rows)
}

var sampleHeads = []string{"at_utc", "at_s", "meter_kw", "quality", "unconfirmed_kw"}

func (s Sample) cells() []string {
	return []string{cellTime(s.At), cell(&s.AtS), strconv.FormatFloat(s.KW, 'f', -1, 64), string(s.Quality), cell(&s.UnconfirmedKW)}
}

// WriteFiles writes all four forms into dir, and returns their paths, the page first.
func (r *Report) WriteFiles(dir string) ([]string, error) { return writeFiles(dir, r.ID, r) }

func writeFiles(dir, id string, r Document) (paths []string, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	// Windows has no colons in names, and an id has no plus signs.
	stem := filepath.Join(dir, "settlement-"+strings.ReplaceAll(id, ":", "+"))
	for _, form := range []struct {
		suffix string
		write  func(io.Writer) error
	}{{".html", r.WriteHTML}, {".json", r.WriteJSON}, {".csv", r.WriteCSV}, {".samples.csv", r.WriteSamples}} {
		var text bytes.Buffer
		if err := form.write(&text); err != nil {
			return nil, err
		}
		if err := renameio.WriteFile(stem+form.suffix, text.Bytes(), 0o644); err != nil {
			return nil, err
		}
		paths = append(paths, stem+form.suffix)
	}
	return paths, nil
}

func cell(value *float64) string {
	if value == nil {
		return ""
	}
	return figure(value, 1, 4, "")
}

func cellTime(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000Z") }
