package meterfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

var (
	unitName = words(`([km][ _-]?)?w([ _·-]?h)?`)
	// grouped could be a whole number with its thousands marked, or have three decimals.
	grouped   = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	trailing  = regexp.MustCompile(`(?i)[km]?wh?$`)
	spacing   = strings.NewReplacer(" ", "", "'", "", "’", "", "−", "-")
	noReading = []string{"", "-", "--", "–", "—", "na", "n/a", "#n/a", "nan", "null", "none", "missing"}
	kilo      = map[string]float64{"w": 1e-3, "kw": 1, "mw": 1e3}
	number    = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^[+-]?(\d*|\d{1,3}(,\d{2,3})*,\d{3})(\.\d*)?([eE][+-]?\d{1,2})?$`),
		",": regexp.MustCompile(`^[+-]?(\d*|\d{1,3}(\.\d{3})+)(,\d*)?([eE][+-]?\d{1,2})?$`),
	}
)

// unitIn is the unit that a text names, in lower case, if any.
func unitIn(text string) string {
	if found := unitName.FindStringSubmatch(text); found != nil {
		return strings.ToLower(strings.Map(letter, found[2]))
	}
	return ""
}

func letter(r rune) rune {
	if unicode.IsLetter(r) {
		return r
	}
	return -1
}

func (t *table) figure(r row) string {
	return trailing.ReplaceAllString(spacing.Replace(r.cell(t.value)), "")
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
		if figure := t.figure(r); grouped.MatchString(figure) && (t.delimiter != ',' || strings.Contains(figure, ",")) {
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
		stated := cmp.Or(unitIn(r.cell(t.value)), unitIn(r.cell(t.unit)), unitIn(heading))
		unit := cmp.Or(stated, unitIn(options.Unit))
		switch {
		case stated == "" && r.cell(t.unit) != "":
			continue // another channel, such as kVArh
		case unit == "":
			return nil, fmt.Errorf("%q does not say its unit: give --unit kW or --unit kWh", heading)
		}
		power, energy := strings.CutSuffix(unit, "h")
		powers[i] = value * kilo[power]
		if energy {
			powers[i] /= length.Hours()
		}
	}
	return powers, nil
}
