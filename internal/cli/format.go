package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"
)

func formatPower(kw float64) string {
	if kw >= 100 || kw <= -100 {
		return fmt.Sprintf("%.0f kW", kw)
	}
	return strings.Replace(fmt.Sprintf("%.1f kW", kw), "-0.0 ", "0.0 ", 1)
}

func formatInstant(at time.Time) string { return at.UTC().Format(time.RFC3339) }

func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printFact writes one labelled line. Control characters are replaced, so that a user's note cannot move the cursor or
// forge a line.
func printFact(w io.Writer, name, format string, args ...any) {
	fmt.Fprintf(w, "%-14s %s\n", name, oneLine(fmt.Sprintf(format, args...)))
}

func oneLine(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

func printNames(w io.Writer, label, kind string, names []string) {
	const most = 8
	if len(names) > most {
		printFact(w, label, "%s%s and %d more (--json lists all)", kind, strings.Join(names[:most], ", "), len(names)-most)
	} else if len(names) > 0 {
		printFact(w, label, "%s%s", kind, strings.Join(names, ", "))
	}
}
