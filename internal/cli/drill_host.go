package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/lab/drill"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// writePlan is `drill --hosts`, for a site or else a fleet.
func (f *drillFlags) writePlan(s *scenario.Scenario, fleet *scenario.MultiSite, out io.Writer) error {
	options, err := f.options(s)
	err = cmp.Or(err, flagWithin("first-port", f.firstPort, 1, 65535), flagWithin("tail-s", f.tailS, 1, scenario.MaxDurationS))
	if err != nil {
		return err
	}
	file, err := os.Open(f.hosts)
	if err != nil {
		return err
	}
	defer file.Close()
	hosts, err := drill.ReadHosts(textfile.NewReader(file))
	if err != nil {
		return fmt.Errorf("%s: %w", f.hosts, err)
	}
	plan, err := drill.WritePlan(options, drill.PlanOptions{
		Hosts: hosts, Build: version(), FirstPort: f.firstPort, TailS: f.tailS,
		Fleet: fleet, ClockScale: f.clockScale, DelaySites: f.delaySites && fleet != nil,
	})
	if err != nil {
		return err
	}
	plan.Describe(out)
	fmt.Fprintf(out, "Copy this program and %s to every host, "+
		"and run on each:\n  ebbgate drill host %s --index INDEX --out DIR\n", f.outDir, f.outDir)
	return nil
}

func newDrillHost() *cobra.Command {
	var options drill.HostOptions
	var start string
	cmd := &cobra.Command{
		Use:   "host PLAN --index N --out DIR",
		Short: "Play one host's part of a drill on separate machines",
		Long: `Start this host's nodes from a plan that "ebbgate drill --hosts" wrote, send its share of the
traffic, inject its own faults, stop, and leave its records in DIR for "ebbgate score".

The traffic starts once every host is ready, and not before --start. If one cannot play, all give up.
Their clocks must agree to tens of milliseconds.`,
		Example: "  ebbgate drill host plan --index 7 --start 1799150500 --out records",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if unixS, notUnix := strconv.ParseInt(start, 10, 64); notUnix == nil {
				options.Start = time.Unix(unixS, 0)
			} else if options.Start, err = time.Parse(time.RFC3339Nano, start); err != nil && start != "" {
				return fmt.Errorf("--start: %q is neither Unix seconds nor a time such as 2027-01-05T12:00:00Z", start)
			}
			options.PlanDir = args[0]
			options.Build = version()
			options.Progress = cmd.OutOrStdout()
			return drill.PlayPart(cmd.Context(), options)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.Index, "index", 0, "this host's place in the list, from 0")
	flags.StringVar(&start, "start", "",
		"the earliest that the traffic starts, the same on every host: Unix seconds, or a time such as 2027-01-05T12:00:00Z")
	flags.DurationVar(&options.Patience, "patience", 90*time.Second, "how long to wait for all hosts to be ready, past --start")
	flags.StringVar(&options.OutDir, "out", "", "directory for this host's records")
	for _, name := range []string{"index", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
