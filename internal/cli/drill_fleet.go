package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/drill"
	"github.com/ebbgate/ebbgate/internal/lab/receipt"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

const skipBacklogUsage = "end a virtual fleet once the scenario is over and only requests that may wait are left"

// prepareHeap sets the process up to play so many copies of a fleet at once. See journal/fleet-drills.md.
func prepareHeap(m *scenario.MultiSite, copies int) {
	const (
		gcPercent     = 100 // a third less memory than a single site's 200, for 6% more CPU
		instanceBytes = 1 << 20
	)
	sites, _ := m.Scenarios() // loadFleet has checked them
	instances := 0
	for _, s := range sites {
		instances += s.Fleet.Large + s.Fleet.Small
	}
	debug.SetGCPercent(gcPercent)
	preferHugePages(uint64(copies*instances) * instanceBytes)
}

func loadFleet(path string, scale float64, seed uint64) (*scenario.MultiSite, error) {
	m, err := scenario.LoadMultiSite(path)
	if err != nil {
		return nil, err
	}
	if !(scale > 0) {
		return nil, fmt.Errorf("--scale is %g, but must be above 0", scale)
	}
	m.Scale, m.Seed = m.Scale*scale, cmp.Or(seed, m.Seed)
	return m, m.Complete()
}

func (f *drillFlags) runFleet(cmd *cobra.Command, path string) error {
	for _, flag := range []string{"routers", "machines", "random-faults"} {
		if cmd.Flags().Changed(flag) {
			return fmt.Errorf("--%s: is for one site, and %s is a fleet", flag, path)
		}
	}
	m, err := loadFleet(path, f.scale, f.seed)
	if err != nil {
		return err
	}
	if !f.virtual {
		return f.runRealFleet(cmd, m)
	}
	prepareHeap(m, 1)
	clerks := map[string]*receipt.Clerk{}
	report, err := virtual.RunFleet(cmd.Context(), m, f.outDir, func(site string) (virtual.Options, error) {
		policy, err := rival.Named(f.policy)
		clerks[site] = receipt.New(fleet.DefaultClasses())
		return virtual.Options{Policy: policy, Sink: clerks[site], NoHistory: !f.history, SkipBacklog: f.skipBacklog}, err
	})
	if err != nil {
		return err
	}
	for site, clerk := range clerks {
		err = errors.Join(err, clerk.WriteFiles(filepath.Join(f.outDir, site)))
	}
	return printFleetVerdict(cmd.OutOrStdout(), report, err)
}

func (f *drillFlags) runRealFleet(cmd *cobra.Command, m *scenario.MultiSite) error {
	each, err := f.options(nil)
	if err == nil && cmd.Flags().Changed("clock-scale") {
		err = flagWithin("clock-scale", f.clockScale, config.MinClockScale, config.MaxClockScale)
	}
	if err != nil {
		return err
	}
	if f.hosts != "" {
		return f.writePlan(nil, m, cmd.OutOrStdout())
	}
	options := drill.FleetOptions{Plan: m, Options: each, ClockScale: f.clockScale}
	if !f.quiet {
		options.WatcherFor = func(site string) record.Sink { return &drill.Live{Out: cmd.ErrOrStderr(), Site: site, PeriodS: 10} }
	}
	report, err := drill.RunFleet(cmd.Context(), options)
	if report != nil {
		for _, site := range m.Sites {
			err = errors.Join(err, receipt.FromHistory(filepath.Join(f.outDir, site.Name)))
		}
	}
	return printFleetVerdict(cmd.OutOrStdout(), report, err)
}

// printFleetVerdict is printVerdict for a fleet.
func printFleetVerdict(out io.Writer, report *score.FleetReport, err error) error {
	if report == nil {
		return err
	}
	fmt.Fprintf(out, "\n%s", report.Summary())
	if err == nil && !report.Passed {
		return errBrokePromise
	}
	return err
}
