package cli

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	wholeType    = regexp.MustCompile(`^u?int\d*$`)
	leadingZeros = regexp.MustCompile(`^([-+]?)0+(\d)`)
)

// decimal is a flag for a whole number that reads 010 as ten. The library would take it for octal.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

// readDecimals makes that of every such flag of a command, and of those below it.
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
