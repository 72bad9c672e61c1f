package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var powerPattern = regexp.MustCompile(`^([+-]?[0-9.,]+)\s*([a-z]*)$`)

// parsePowerKW reads a power that is not negative. It never guesses the unit.
func parsePowerKW(text string) (float64, error) {
	parts := powerPattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if parts == nil {
		return 0, fmt.Errorf("%q is not a power, such as 1.2MW or 800kW", text)
	}
	// An exponent, unlike a product, keeps 1.1MW at exactly 1100.
	exponent, known := map[string]string{"w": "e-3", "kw": "", "mw": "e3", "gw": "e6"}[parts[2]]
	kw, err := strconv.ParseFloat(parts[1]+exponent, 64)
	switch {
	case strings.Contains(parts[1], ","):
		return 0, fmt.Errorf("%q has a comma, which could mean decimals or thousands: write 1.2MW or 1200kW", text)
	case err != nil:
		return 0, fmt.Errorf("%q is not a power, such as 1.2MW or 800kW", text)
	case parts[2] == "":
		return 0, fmt.Errorf("%q has no unit: write %skW or %sMW", text, parts[1], parts[1])
	case !known:
		return 0, fmt.Errorf("%q has an unknown unit: use W, kW or MW", text)
	case kw < 0:
		return 0, fmt.Errorf("%q is negative: give the size of the cut, such as 1.2MW", text)
	}
	return kw, nil
}

// parseRampKWPerS reads a rate such as 50kW/s or 3MW/min.
func parseRampKWPerS(text string) (float64, error) {
	power, per, _ := strings.Cut(text, "/")
	perS, known := map[string]float64{"s": 1, "min": 60, "h": 3600}[strings.ToLower(strings.TrimSpace(per))]
	kw, err := parsePowerKW(power)
	if !known || err != nil || kw == 0 {
		return 0, fmt.Errorf("%q is not a ramp, such as 50kW/s or 3MW/min", text)
	}
	return kw / perS, nil
}

// parseShare reads a percentage. A bare number could be either that or a fraction.
func parseShare(text string) (float64, error) {
	number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	share, err := strconv.ParseFloat(number+"e-2", 64)
	if err != nil || !isPercent && share != 0 {
		return 0, fmt.Errorf("%q is not a percentage, such as 2%%", text)
	}
	return share, nil
}

// parseInstant reads a time with its zone. One without could be hours out.
func parseInstant(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if at, err := time.Parse(layout, strings.Replace(strings.ToUpper(text), " ", "T", 1)); err == nil {
			return at.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time with its zone, such as 2027-01-05T17:00Z or 2027-01-05T11:00-06:00", text)
}

func formatPower(kw float64) string {
	if kw >= 100 || kw <= -100 {
		return fmt.Sprintf("%.0f kW", kw)
	}
	return fmt.Sprintf("%.1f kW", kw)
}

func formatInstant(at time.Time) string { return at.UTC().Format(time.RFC3339) }
