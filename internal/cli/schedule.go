package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/units"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/meterfile"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func newSchedule() *cobra.Command {
	var o operator
	var schedule command.Schedule
	var file meterfile.Options
	var dryRun bool
	cmd := o.command(&cobra.Command{
		Use:   "schedule FILE",
		Short: "Load a day's ceilings from a CSV file, all or none",
		Long: `Load the ceilings in a CSV file, or on standard input if FILE is -. All are recorded, or none.
The same file may be loaded again, and then changes nothing.

  start,end,limit kW
  2027-01-05 07:00,2027-01-05 09:00,6000
  2027-01-05 16:00,2027-01-05 20:00,4500

Exit codes:
  0  recorded, now or before
  1  not recorded, and it will not be
  4  unknown whether it was recorded: run it again
  5  this schedule was recorded before, and has been released or has ended`,
		Example: `  ebbgate schedule tuesday.csv --zone America/Chicago --dry-run
  ebbgate schedule tuesday.csv --zone America/Chicago --id tuesday
  ebbgate schedule revised.csv --zone America/Chicago --replaces tuesday`,
		Args: cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		return submitSchedule(cmd, &o, client, schedule)
	})
	submit := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := readSchedule(cmd, args[0], file, &schedule); err != nil {
			return err
		}
		if !dryRun {
			o.mayRepeat = true
			return submit(cmd, args)
		}
		return o.print(cmd, schedule, func(w io.Writer) {
			for _, c := range schedule.Ceilings {
				printFact(w, "Ceiling", "%s from %s to %s", formatPower(*c.LimitKW), formatInstant(c.StartAt), formatInstant(c.EndAt))
			}
		})
	}
	flags := cmd.Flags()
	flags.BoolVar(&dryRun, "dry-run", false, "print the ceilings as they were read, and send nothing")
	flags.StringVar(&schedule.ID, "id", "", "the schedule's id (default: one that follows from its ceilings)")
	flags.StringVar(&schedule.Replaces, "replaces", "", "an earlier schedule, all of whose ceilings end as this one is recorded")
	flags.StringVar(&schedule.Feed, "feed", "", "the feed that the ceilings apply to (default: the whole site)")
	flags.StringVar(&schedule.Note, "note", "", "text for the record")
	flags.String("margin", "", "how far beyond each ceiling's cut to aim, such as 3%")
	flags.String("ramp-down", "", "the fastest that power may fall, such as 3MW/min (default: no limit)")
	flags.String("ramp-up", "", "the fastest that power may come back, if slower than --release")
	flags.String("release", "", "the length of the ramp up after each ceiling (default 1m)")
	flags.StringVar(&file.Date, "date", "", "the day of rows that give only a time of day, such as 2027-01-05")
	flags.StringVar(&file.Unit, "unit", "", "kW or MW, if the file does not say")
	flags.StringVar(&file.Column, "column", "", "the heading of the ceilings, if the file has several columns of power")
	addTableFlags(flags, &file)
	return cmd
}

func readSchedule(cmd *cobra.Command, path string, options meterfile.Options, s *command.Schedule) error {
	var problems []error
	read := quantityReader(cmd.Flags(), &problems)
	read("margin", units.Share, func(v float64) { s.Margin = &v })
	read("ramp-down", units.RampKWPerS, func(v float64) { s.RampDownKWPerS = v })
	read("ramp-up", units.RampKWPerS, func(v float64) { s.RampUpKWPerS = v })
	read("release", units.DurationS, func(v float64) { s.ReleaseS = &v })
	if problems != nil {
		return errors.Join(problems...)
	}
	from := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		from = file
	}
	ceilings, readAs, err := meterfile.ReadCeilings(from, options)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	printFact(cmd.ErrOrStderr(), "Read", "%s", readAs)
	for _, c := range ceilings {
		s.Ceilings = append(s.Ceilings, command.Ceiling{StartAt: c.From.UTC(), EndAt: c.To.UTC(), LimitKW: &c.KW})
	}
	if s.ID == "" {
		s.ID = ceilings[0].From.Format("20060102-") + s.Hash()[:8]
	}
	return s.Validate()
}

func submitSchedule(cmd *cobra.Command, o *operator, client *api.Client, schedule command.Schedule) error {
	recorded, repeat, err := client.Schedule(cmd.Context(), schedule)
	if err = o.doubt(err); err != nil {
		return err
	}
	var ended error
	if repeat && !slices.ContainsFunc(recorded.Curtailments, command.Command.Open) {
		ended = exitError{fmt.Errorf("%s was given before, and has ended: an id never runs twice, so give a new --id to run it again", schedule.ID), exitUnconfirmed}
	}
	return errors.Join(ended, o.printRecorded(cmd, recorded, func(w io.Writer) {
		if repeat {
			printFact(w, "Repeat", "%s was recorded before, and nothing has changed", schedule.ID)
		} else {
			printFact(w, "Recorded", "%s", schedule.ID)
		}
		if passed := len(schedule.Ceilings) - len(recorded.Curtailments); passed > 0 {
			printFact(w, "Left out", "%d of %d ceilings, which had already ended", passed, len(schedule.Ceilings))
		}
		printCeilings(w, recorded)
		printOverlapping(cmd.Context(), client, w, recorded)
	}))
}

func printCeilings(w io.Writer, schedule api.Schedule) {
	for _, c := range schedule.Curtailments {
		printFact(w, "Ceiling", "%s (%s)", describeCommand(c), c.Outcome)
		if c.Warning != "" && c.Open() {
			printFact(w, "Warning", "%s", c.Warning)
		}
	}
}

// printOverlapping names the other schedules that cover some of the same time, since a revised file that does not name the
// first cannot raise any of its ceilings. A failure to read them is ignored: the schedule is recorded either way.
func printOverlapping(ctx context.Context, client *api.Client, w io.Writer, schedule api.Schedule) {
	others, _ := client.Commands(ctx)
	named := map[string]bool{"": true, schedule.ID: true}
	for _, other := range others {
		overlaps := func(c command.Command) bool {
			return c.Open() && c.Feed == other.Feed && c.Start.Before(other.End) && other.Start.Before(c.End)
		}
		if !named[other.Schedule] && other.Open() && slices.ContainsFunc(schedule.Curtailments, overlaps) {
			named[other.Schedule] = true
			printFact(w, "Stays", "the schedule %s, and the lower ceiling binds. To end it, run: ebbgate release --schedule %[1]s", other.Schedule)
		}
	}
}

func releaseSchedule(cmd *cobra.Command, o *operator, client *api.Client, args []string) error {
	if len(args) == 0 {
		return errors.New("--schedule needs the schedule's id, as in: ebbgate release --schedule tuesday")
	}
	released, err := client.ReleaseSchedule(cmd.Context(), args[0])
	if err = api.Doubt(err); err != nil {
		return err
	}
	return o.printRecorded(cmd, released, func(w io.Writer) { printCeilings(w, released) })
}
