package meterfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	unitName       = regexp.MustCompile(`(?i)(?:^|[^\pL])(?:([km])[ _-]?)?w([ _·*.-]?(?:h|hrs?|hours?))?($|[^\pL])`)
	multiplierWord = words(`multiplier|multiplication|mult|scale|scaling|constant|[cpv]t[ _-]?ratio`)
	powerOfTen     = regexp.MustCompile(`(?i)power ?of ?(ten|10)`)
	// perHour makes energy a power, as in kWh/h.
	perHour = regexp.MustCompile(`(?i)wh ?(?:/|per) ?h(?:r|our)?\b`)
	// grouped could be a whole number with its thousands marked, or have three decimals.
	grouped     = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	trailing    = regexp.MustCompile(`(?i)[km]?wh?$`)
	spacing     = strings.NewReplacer(" ", "", "'", "", "’", "", "−", "-")
	noReading   = []string{"", "-", "--", "–", "—", "na", "n/a", "#n/a", "nan", "null", "none", "missing"}
	unitSymbols = strings.NewReplacer("m", "M", "w", "W")
	kilo        = map[string]float64{"w": 1e-3, "kw": 1, "mw": 1e3}
	number      = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^[+-]?(\d*|\d{1,3}(,\d{2,3})*,\d{3})(\.\d*)?([eE][+-]?\d{1,2})?$`),
		",": regexp.MustCompile(`^[+-]?(\d*|\d{1,3}(\.\d{3})+)(,\d*)?([eE][+-]?\d{1,2})?$`),
	}
)

// unitIn is the unit that a text names, in lower case, if any. "w/" is "with", and "kW/h" could be either kind.
func unitIn(text string) (unit string) {
	for _, found := range unitName.FindAllStringSubmatch(perHour.ReplaceAllString(text, "w"), -1) {
		named := strings.ToLower(found[1]) + "w"
		if found[2] != "" {
			named += "h"
		}
		switch {
		case found[3] == "/" && found[2] == "":
		case unit == "" || unit == named:
			unit = named
		default:
			return ""
		}
	}
	return unit
}

// dropOtherChannels leaves out the rows of other quantities, such as kVArh.
func (t *table) dropOtherChannels() error {
	other := func(r row) bool {
		return r.cell(t.unit) != "" && unitIn(r.cell(t.unit)) == "" && unitIn(r.cell(t.value)) == ""
	}
	if at := slices.IndexFunc(t.rows, other); at >= 0 && t.strict {
		return fmt.Errorf("line %d: the unit is %q, and a ceiling must be in kW or MW", t.rows[at].line, t.rows[at].cell(t.unit))
	}
	t.rows = slices.DeleteFunc(t.rows, other)
	if len(t.rows) == 0 {
		return fmt.Errorf("no row has a unit of power or energy under %q", t.headings[t.unit])
	}
	return nil
}

// unitOf never lets the file outrank --unit. Where they differ, it refuses.
func (t *table) unitOf(r row, options Options) (string, error) {
	heading := t.headings[t.value]
	stated, given := cmp.Or(unitIn(r.cell(t.value)), unitIn(r.cell(t.unit)), unitIn(heading)), unitIn(options.Unit)
	switch {
	case stated == "" && given == "" && t.strict:
		return "", fmt.Errorf("%q does not say its unit: give --unit kW or --unit MW", heading)
	case stated == "" && given == "":
		return "", fmt.Errorf("%q does not say its unit: give --unit kW or --unit kWh", heading)
	case stated != "" && given != "" && stated != given:
		return "", fmt.Errorf("line %d: the reading under %q is in %s, but --unit is %s: leave out --unit, or correct the file",
			r.line, heading, unitSymbols.Replace(stated), options.Unit)
	}
	return cmp.Or(stated, given), nil
}

// checkUnscaled refuses readings that may have yet to be multiplied. Some exports have done that, and some have not.
func (t *table) checkUnscaled(options Options) error {
	for column, heading := range t.headings {
		if options.Unit != "" || column == t.value || !t.is(column, multiplierWord) {
			continue
		}
		neutral := 1.0
		if powerOfTen.MatchString(heading) {
			neutral = 0
		}
		for _, r := range t.rows {
			by, _ := strconv.ParseFloat(strings.Replace(r.cell(column), ",", ".", 1), 64)
			if anyDigit.MatchString(r.cell(column)) && by != neutral || t.mayBeThousands(r.cell(column)) {
				return fmt.Errorf("line %d: %q is %s, and the file does not say whether the readings include that: "+
					"if they do, give their --unit, and otherwise multiply them", r.line, heading, r.cell(column))
			}
		}
	}
	return nil
}

func (t *table) figure(r row) string {
	return trailing.ReplaceAllString(spacing.Replace(r.cell(t.value)), "")
}

func (t *table) mayBeThousands(figure string) bool {
	return grouped.MatchString(figure) && (t.delimiter != ',' || strings.Contains(figure, ","))
}

// decimalMark is settled by the first reading that only one mark could have written.
func (t *table) decimalMark(options Options) (string, error) {
	if options.Decimal != "" {
		return options.Decimal, nil
	}
	for _, r := range t.rows {
		point := number["."].MatchString(t.figure(r))
		comma := number[","].MatchString(t.figure(r))
		switch {
		case point == comma:
		case point:
			return ".", nil
		default:
			return ",", nil
		}
	}
	for _, r := range t.rows {
		if figure := t.figure(r); t.mayBeThousands(figure) {
			return "", fmt.Errorf("line %d: %q could have decimals or thousands: give --decimal . or --decimal ,", r.line, figure)
		}
	}
	return ".", nil
}

// powers is each row's mean power in kW, or 0.
func (t *table) powers(length time.Duration, options Options) ([]float64, error) {
	mark, err := t.decimalMark(options)
	if err != nil {
		return nil, err
	}
	plain := strings.NewReplacer(mark, ".", ".", "", ",", "")
	heading, powers := t.headings[t.value], make([]float64, len(t.rows))
	for i, r := range t.rows {
		figure := t.figure(r)
		if slices.Contains(noReading, strings.ToLower(figure)) {
			continue
		}
		value, err := strconv.ParseFloat(plain.Replace(figure), 64)
		if err != nil || !number[mark].MatchString(figure) {
			return nil, fmt.Errorf("line %d: %q under %q is not a number with %q for its decimal mark", r.line, r.cell(t.value), heading, mark)
		}
		unit, err := t.unitOf(r, options)
		if err != nil {
			return nil, err
		}
		t.readUnit = unitSymbols.Replace(unit)
		power, energy := strings.CutSuffix(unit, "h")
		powers[i] = value * kilo[power]
		if energy && options.ceilings {
			return nil, fmt.Errorf("line %d: %s is an energy, and a ceiling is a power: give it in kW or MW", r.line, t.readUnit)
		}
		if energy {
			powers[i] /= length.Hours()
		}
	}
	return powers, nil
}
