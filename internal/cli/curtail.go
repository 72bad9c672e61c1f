package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/units"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newCurtail() *cobra.Command {
	var o operator
	var request command.Request
	var noWait bool
	cmd := o.command(&cobra.Command{
		Use:   "curtail POWER --for DURATION",
		Short: "Cut the site's power, and follow the cut until it is delivered",
		Long: `Cut the site's power by POWER or, with --limit, keep it under POWER.
With --feed and --limit, keep only that feed under POWER.
With --area, divide POWER among the sites of a grid area.

Exit codes:
  0  recorded, and 90% delivered (or scheduled, or --no-wait)
  1  not recorded, and it will not be
  3  recorded, and the site reports a shortfall
  4  unknown whether it was recorded: run it again with the --id that is printed
  5  recorded, but its delivery could not be confirmed, or this id has already ended`,
		Example: `  ebbgate curtail 1.2MW --for 2h
  ebbgate curtail 5.5MW --limit --for 30m --at 2027-01-05T17:00Z --ramp-down 3MW/min
  ebbgate curtail 1.2MW --limit --feed ups-a --for 4h
  ebbgate curtail 5MW --area south --for 2h`,
		Args:   func(cmd *cobra.Command, args []string) error { return readRequest(cmd, args, &request) },
		PreRun: func(cmd *cobra.Command, _ []string) { o.mayRepeat = cmd.Flags().Changed("id") },
	}, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		recorded, err := client.Curtail(cmd.Context(), request)
		err = o.doubt(err)
		adviseIfUnknown(err, "use --id "+request.ID)
		if err != nil {
			return err
		}
		progress := cmd.OutOrStdout()
		if o.json {
			progress = cmd.ErrOrStderr()
		}
		result := curtailResult{Command: recorded.Command, Result: "recorded"}
		if !result.Open() {
			return result.reportEnded(cmd, &o, progress)
		}
		printFact(progress, "Recorded", "%s", describeCommand(result.Command))
		if recorded.Repeat {
			printFact(progress, "Repeat", "it was first given at %s, and is %s", formatInstant(result.RecordedAt), result.Outcome)
		}
		if result.Warning != "" {
			printFact(progress, "Warning", "%s", result.Warning)
		}
		printReplaced(cmd.Context(), client, progress, result.Command)
		printOthers(cmd.Context(), client, progress, result.Command)
		err = printParts(progress, result.Command)
		if !noWait && !result.Start.After(result.RecordedAt) {
			err = result.follow(cmd.Context(), client, progress)
		}
		return errors.Join(err, o.printRecorded(cmd, result, func(io.Writer) {}))
	})
	flags := cmd.Flags()
	flags.String("for", "", "how long to hold it, such as 2h or 90s")
	flags.Bool("limit", false, "POWER is a ceiling on the site's draw, not a cut")
	flags.String("at", "", "when to start, with a zone (default: now)")
	flags.String("baseline", "", "the contract's own baseline, such as 6.8MW (default: from the meter)")
	flags.String("baseline-window", "", "how long before the start to average the meter (default 30s)")
	flags.String("margin", "", "how far above the cut to aim, such as 3%")
	flags.String("ramp-down", "", "the fastest that power may fall, such as 3MW/min (default: no limit)")
	flags.String("ramp-up", "", "the fastest that power may come back, if slower than --release")
	flags.String("release", "", "the length of the ramp back up (default 1m)")
	flags.StringVar(&request.ID, "id", "", "the command's id; the same id is never run twice (default: a new one)")
	flags.StringVar(&request.Feed, "feed", "", "the feed that a --limit applies to (default: the whole site)")
	flags.StringVar(&request.Area, "area", "", "the grid area whose sites share it (default: this site alone)")
	flags.StringVar(&request.Replaces, "replaces", "", "a command that this one ends; needed for a ceiling, or to weaken or shorten a cut")
	flags.BoolVar(&request.Alongside, "alongside", false, "leave other cuts in force, as a ceiling always does; the deepest binds")
	flags.StringVar(&request.Note, "note", "", "text for the record")
	flags.BoolVar(&noWait, "no-wait", false, "stop once the command is recorded")
	negative := regexp.MustCompile(` in (-[0-9.]\S*)$`)
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if found := negative.FindStringSubmatch(err.Error()); found != nil {
			return fmt.Errorf("%q is negative: give the size of the cut, such as 1.2MW", found[1])
		}
		return err
	})
	return cmd
}

// adviseIfUnknown says how to repeat a change whose outcome is unknown, so that it is the same change.
func adviseIfUnknown(err error, advice string) {
	if problem, ok := errors.AsType[*api.Error](err); ok && problem.Outcome == api.Unknown {
		problem.Detail.Message += " (" + advice + ")"
	}
}

// reportEnded answers the repeat of a command that is over.
func (r *curtailResult) reportEnded(cmd *cobra.Command, o *operator, progress io.Writer) error {
	r.Result = "ended"
	printFact(progress, "Command", "%s", describeCommand(r.Command))
	printFact(progress, "Outcome", "%s", r.Outcome)
	ended := fmt.Errorf("%s was given before, and it is %s: an id never runs twice, so give a new one to run it again", r.ID, r.Outcome)
	return errors.Join(exitError{ended, exitUnconfirmed}, o.print(cmd, r, func(io.Writer) {}))
}

// printReplaced says what becomes of the command that c replaces. A failure to read that is ignored, since c is recorded
// either way.
func printReplaced(ctx context.Context, client *api.Client, w io.Writer, c command.Command) {
	if c.Replaces == "" {
		return
	}
	named, err := client.Command(ctx, c.Replaces)
	switch {
	case err != nil:
	case named.Open():
		printFact(w, "Replaces", "%s, which stays in force until this one starts", named.ID)
	case named.EndedBy != c.ID:
		printFact(w, "Replaces", "nothing: %s was already %s", named.ID, named.Outcome)
	default:
		printFact(w, "Replaces", "%s", describeReplaced(named))
	}
}

// describeReplaced says what has become of a replaced command, and at which sites of its area that is not certain.
func describeReplaced(c command.Command) string {
	unconfirmed := strings.Join(c.Unconfirmed(c.End), " or ")
	switch {
	case unconfirmed == "" && c.Started():
		return c.ID + ", which has ended"
	case unconfirmed == "":
		return c.ID + ", which is cancelled and will not run"
	case c.Started():
		return fmt.Sprintf("%s, which has ended, but %s may still hold its part", c.ID, unconfirmed)
	}
	return fmt.Sprintf("%s, which is cancelled, but %s may still start its part at %s", c.ID, unconfirmed, formatInstant(c.Start))
}

// printOthers names the commands that c has ended without naming them, and those on the same machines that stay in force.
// A failure to read them is ignored, since c is recorded either way.
func printOthers(ctx context.Context, client *api.Client, w io.Writer, c command.Command) {
	if !c.Started() {
		return
	}
	others, _ := client.Commands(ctx)
	for _, other := range others {
		switch {
		case other.ID == c.Replaces:
		case other.EndedBy == c.ID && other.Outcome == command.Replaced:
			printFact(w, "Replaces", "%s", describeReplaced(other))
		case staysBeside(other, c):
			printFact(w, "Stays", "%s", describeCommand(other))
		}
	}
}

// staysBeside reports whether another command is in force on the same feed, area or site as c. An area's call reaches this
// site only as its part.
func staysBeside(other, c command.Command) bool {
	sameScope := other.Feed == c.Feed && other.Divided() == c.Divided() && (!c.Divided() || other.Area == c.Area)
	return sameScope && other.ID != c.ID && other.Outcome == command.Active
}

func readRequest(cmd *cobra.Command, args []string, r *command.Request) error {
	if len(args) == 0 {
		return errors.New("give a power, as in: ebbgate curtail 1.2MW --for 2h")
	}
	kw, err := units.PowerKW(strings.Join(args, " "))
	if err != nil {
		return err
	}
	flags := cmd.Flags()
	r.CutKW = &kw
	if flags.Lookup("limit").Value.String() == "true" {
		r.CutKW, r.LimitKW = nil, &kw
	}
	var problems []error
	read := quantityReader(flags, &problems)
	read("for", units.DurationS, func(v float64) { r.ForS = v })
	read("baseline", units.PowerKW, func(v float64) { r.BaselineKW = v })
	read("baseline-window", units.DurationS, func(v float64) { r.BaselineWindowS = v })
	read("margin", units.Share, func(v float64) { r.Margin = &v })
	read("ramp-down", units.RampKWPerS, func(v float64) { r.RampDownKWPerS = v })
	read("ramp-up", units.RampKWPerS, func(v float64) { r.RampUpKWPerS = v })
	read("release", units.DurationS, func(v float64) { r.ReleaseS = &v })
	if at := flags.Lookup("at"); at.Changed {
		r.StartAt, err = units.Instant(at.Value.String())
	}
	if r.ForS <= 0 && problems == nil {
		problems = append(problems, errors.New("--for must say how long to hold it, such as 2h"))
	}
	if flags.Changed("baseline") && r.BaselineKW == 0 {
		problems = append(problems, errors.New("--baseline must be above zero"))
	}
	if r.ID == "" {
		r.ID = time.Now().UTC().Format("20060102-150405-") + strings.ToLower(rand.Text()[:6])
	}
	if err := errors.Join(append(problems, err)...); err != nil {
		return err
	}
	if flags.Changed("area") {
		return r.ValidateForArea()
	}
	return r.Validate()
}
