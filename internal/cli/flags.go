package cli

import (
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/base/units"
	"github.com/ebbgate/ebbgate/internal/control/meterfile"
)

func setIf[T any](applies bool, setting *T, value T) {
	if applies {
		*setting = value
	}
}

func flagWithin[T int | float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("--%s is %v, but must be from %v to %v", name, value, low, high)
}

// quantityReader gives a function that reads a flag with its unit, if the flag was given, and adds any error to problems.
func quantityReader(flags *pflag.FlagSet, problems *[]error) func(name string, parse func(string) (float64, error), set func(float64)) {
	return func(name string, parse func(string) (float64, error), set func(float64)) {
		if flag := flags.Lookup(name); flag.Changed {
			value, err := parse(flag.Value.String())
			set(value)
			if err != nil {
				*problems = append(*problems, fmt.Errorf("--%s: %w", name, err))
			}
		}
	}
}

// addTableFlags adds the flags that say what a CSV file may leave open.
func addTableFlags(flags *pflag.FlagSet, file *meterfile.Options) {
	flags.StringVar(&file.Zone, "zone", "", "the zone of times that give none, such as America/Chicago or -06:00")
	flags.StringVar(&file.Stamps, "stamps", "", "start or end: what a file's times are, if its heading does not say")
	flags.StringVar(&file.DateOrder, "date-order", "", "dmy or mdy, if a file's dates could be either")
	flags.StringVar(&file.Decimal, "decimal", "", "a file's decimal mark, if its numbers could have either")
}

// seconds is a flag for a length of time, as operators write it.
type seconds float64

func (*seconds) Type() string { return "duration" }

func (s *seconds) String() string {
	if *s == 0 {
		return "0"
	}
	return time.Duration(float64(*s) * float64(time.Second)).String()
}

func (s *seconds) Set(text string) error {
	value, err := units.DurationS(text)
	*s = seconds(value)
	return err
}

var (
	wholeType    = regexp.MustCompile(`^u?int\d*$`)
	leadingZeros = regexp.MustCompile(`^([-+]?)0+(\d)`)
)

// decimal is a flag for a whole number that reads 010 as ten. The library would take it for octal.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

// readDecimals makes every whole-number flag of a command and its subcommands a decimal.
func readDecimals(cmd *cobra.Command) {
	wrap := func(flag *pflag.Flag) {
		if wholeType.MatchString(flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
		}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	for _, below := range cmd.Commands() {
		readDecimals(below)
	}
}
