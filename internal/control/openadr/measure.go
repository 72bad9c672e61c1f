package openadr

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// The values of DATA_QUALITY. A MISSING interval has no other payload.
const (
	qualityOK        = "OK"
	qualityEstimated = "ESTIMATED"
	qualityMissing   = "MISSING"
)

// lead is how long before an interval a sample may still speak for it.
const lead = time.Minute

// facts is what a report can draw on.
type facts struct {
	now        time.Time
	clockScale float64
	status     api.Status
	holds      holds
	recorded   history
	// restored is set while the ledger is known to be an old copy, and recoveries has the times that such copies have lacked.
	restored   bool
	recoveries []command.Span
	// relativeToPresent is set if the grid's calls count from recent power.
	relativeToPresent bool
	// commands are those of the event being reported. ofSite is set if it has no intervals, and so asks about all events.
	commands []record
	ofSite   bool
	samples  func(from, to time.Time) []command.Sample
}

// measure is a report type that the site can give.
type measure struct {
	// units is the default. Power may be asked as energy if the type is either.
	units, readingType string
	either             bool
	// of gives power in kW, or text.
	of func(f facts, over span) (value any, quality string)
}

var measures = map[string]measure{
	"DEMAND":                    {"KW", "MEAN", false, facts.metered},
	"READING":                   {"KW", "DIRECT_READ", false, facts.reading},
	"USAGE":                     {"KWH", "SUMMED", true, facts.metered},
	"BASELINE":                  {"KW", "MEAN", true, byLedger(facts.baseline)},
	"LOAD_SHED_DELTA_AVAILABLE": {"KW", "FORECAST", false, facts.available},
	"OPERATING_STATE":           {"", "", false, byLedger(facts.state)},
}

// byLedger qualifies a value that rests on the recorded commands. Those that a restore lost may have ended a cut, or begun one.
func byLedger(of func(facts, span) (any, string)) func(facts, span) (any, string) {
	return func(f facts, over span) (any, string) {
		if f.restored {
			return nil, qualityMissing
		}
		value, quality := of(f, over)
		if asked := (command.Span{FromMS: over.from.UnixMilli(), ToMS: over.to.UnixMilli()}); value != nil && slices.ContainsFunc(f.recoveries, asked.Overlaps) {
			quality = qualityEstimated
		}
		return value, quality
	}
}

// measureFor has no function if the site cannot give what is asked, such as volts.
func measureFor(d reportDescriptor, units string) measure {
	m := measures[d.PayloadType]
	if d.PayloadType == "READING" && (d.ReadingType == "MEAN" || d.ReadingType == "AVERAGE") {
		m.readingType, m.of = d.ReadingType, facts.metered
	}
	power, isEnergy := strings.CutSuffix(units, "H")
	switch {
	case units == "" || m.units == "":
	case kwPer[power] > 0 && (m.either || !isEnergy):
		m.units = units
	case d.PayloadType == "READING":
		return measure{units: units}
	}
	return m
}

// over gives the value in the measure's units.
func (m measure) over(s span, f facts) (value any, quality string) {
	if m.of == nil {
		return nil, qualityMissing
	}
	value, quality = m.of(f, s)
	if kw, isPower := value.(float64); isPower {
		power, isEnergy := strings.CutSuffix(m.units, "H")
		if isEnergy {
			kw *= s.to.Sub(s.from).Hours()
		}
		value = math.Round(kw*1e3) / (1e3 * kwPer[power])
	}
	return value, quality
}

// reading is the meter as the interval ends.
func (f facts) reading(over span) (any, string) {
	const last = 5 * time.Second
	return f.metered(span{later(over.from, over.to.Add(-last)), over.to})
}

// metered never falls back on the model.
func (f facts) metered(over span) (any, string) {
	const whole, usable = 0.95, 0.5
	samples := f.samples(over.from.Add(-lead), over.to)
	kw, coverage := settlement.MeanKW(samples, over.from, over.to, f.clockScale, f.status.BaselineKW)
	switch {
	case coverage >= whole:
		return kw, qualityOK
	case coverage >= usable:
		return kw, qualityEstimated
	default:
		return nil, qualityMissing
	}
}

func heldDuring(c record, over span) bool {
	return c.Started() && !(span{later(c.Start, over.from), earlier(c.End, over.to).Add(-time.Millisecond)}).empty()
}

// baseline is lowered as the settlement report's is, or the utility would be shown a cut that was not made.
func (f facts) baseline(over span) (any, string) {
	i := slices.IndexFunc(f.commands, func(c record) bool { return heldDuring(c, over) })
	if i < 0 {
		return nil, qualityMissing
	}
	c := f.commands[i].Command
	to := earlier(earlier(over.to, c.End), f.now)
	kw := settlement.BaselineKW(c, f.samples(earlier(over.from, to).Add(-lead), to), c.SinceStartS(to))
	if c.Baseline.Source == command.FromModel || kw != c.Baseline.KW {
		return kw, qualityEstimated
	}
	return kw, qualityOK
}

// available is the present offer, which says little of times far from now.
func (f facts) available(over span) (any, string) {
	if f.now.Sub(over.to) > time.Minute || over.from.Sub(f.now) >= time.Hour {
		return nil, qualityMissing
	}
	kw := f.status.AvailableKW
	if f.relativeToPresent && f.status.CommandID != "" && !f.status.Slack { // the offer includes what is already cut
		kw -= max(f.status.OfferBaselineKW-f.status.PowerKW, 0)
	}
	return max(kw, 0), qualityEstimated
}

// The values of OPERATING_STATE.
const stateNormal, stateOptedOut, stateCurtailed = "RUNNING_NORMAL", "RUNNING_OPTED_OUT", "RUNNING_CURTAILED"

func (f facts) state(over span) (any, string) {
	state, quality := f.eventState(over)
	if f.ofSite {
		ranks := []string{stateNormal, stateOptedOut, stateCurtailed}
		for _, f.commands = range f.recorded {
			other, known := f.eventState(over)
			// One that is sure shows a cut, but it takes all to rule one out.
			if rise := slices.Index(ranks, other) - slices.Index(ranks, state); rise > 0 || rise == 0 && (known == qualityOK) != (other == stateNormal) {
				state, quality = other, known
			}
		}
	}
	if over.to.After(f.now) {
		quality = qualityEstimated
	}
	return state, quality
}

func (f facts) eventState(over span) (state, quality string) {
	curtailed, quality := false, qualityOK
	for _, c := range f.commands {
		switch {
		case c.isOptOut() && optedOut(c, f.commands).overlaps(span{over.from.Add(rounding), over.to.Add(-rounding)}):
			return stateOptedOut, qualityOK
		case c.Open() && !c.Started() && c.LimitKW == nil && c.asked().overlaps(span{later(over.from, f.now), over.to.Add(-rounding)}):
			curtailed = true
		case !heldDuring(c, over):
		case c.LimitKW == nil:
			curtailed, quality = true, qualityOK
		case !curtailed:
			bound, known := f.bound(*c.LimitKW, span{later(c.Start, over.from), earlier(c.End, over.to)})
			if bound || known != qualityOK {
				curtailed, quality = bound, known
			}
		}
	}
	if curtailed {
		return stateCurtailed, quality
	}
	return stateNormal, quality
}
