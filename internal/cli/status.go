package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func newStatus() *cobra.Command {
	var o operator
	var all, sites bool
	cmd := o.command(&cobra.Command{
		Use:   "status",
		Short: "Show the site's power, the command in force and what could be cut now",
		Args:  cobra.NoArgs,
	}, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		if sites {
			return o.printFleet(cmd, client)
		}
		if all {
			return o.printCommands(cmd, client)
		}
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		return o.print(cmd, status, func(w io.Writer) { printStatus(w, status) })
	})
	cmd.Flags().BoolVar(&all, "commands", false, "list past, present and scheduled commands instead")
	cmd.Flags().BoolVar(&sites, "fleet", false, "show all sites, and their parts of commands for areas, instead")
	cmd.MarkFlagsMutuallyExclusive("commands", "fleet")
	return cmd
}

func (o *operator) printCommands(cmd *cobra.Command, client *api.Client) error {
	commands, err := client.Commands(cmd.Context())
	if err != nil {
		return err
	}
	return o.print(cmd, api.Curtailments{Curtailments: commands}, func(w io.Writer) {
		for _, c := range commands {
			printFact(w, string(c.Outcome), "%s, by %s", describeCommand(c), c.By)
			if c.Note != "" {
				printFact(w, "", "note: %s", c.Note)
			}
		}
	})
}

func printStatus(w io.Writer, s api.Status) {
	printHealth(w, s)
	if s.Health.LiveGates == 0 {
		printFact(w, "State", "unknown: the figures below are from gates' reports that are %.0f s old", s.Health.ReportAgeS)
	} else {
		printFact(w, "State", "%s", s.State)
	}
	if s.Estimated {
		printFact(w, "Power", "%s, estimated (meter: %s)", formatPower(s.PowerKW), s.Meter)
	} else {
		printFact(w, "Power", "%s", formatPower(s.PowerKW))
	}
	if s.Command != nil {
		printFact(w, "Command", "%s, by %s", describeCommand(*s.Command), s.Command.By)
		printFact(w, "Baseline", "%s (%s)", formatPower(s.Command.Baseline.KW), s.Command.Baseline.Source)
		if s.BaselineBorneOut {
			printFact(w, "", "the meter has since borne out the given %s, which stands", formatPower(s.Command.BaselineKW))
		}
		printFact(w, "Delivered", "%s", describeDelivery(s))
		printFigures(w, s.Figures)
	}
	if s.State == planner.Short {
		printFact(w, "Shortfall", "%s", describeShortfall(s))
		printFact(w, "", "`ebbgate report %s` names any closed instances that are still busy, and whose answers hold them", s.CommandID)
	} else if s.Reason != "" {
		printFact(w, "Note", "%s", s.Reason)
	}
	printLimits(w, s)
	printFact(w, "Available", "%s firm, if called now; %s with %d minutes' notice",
		formatPower(s.AvailableKW), formatPower(s.AvailableWithNoticeKW), plan.NoticeS/60)
	printDepths(w, s.AvailableByTime)
	printPeers(w, s.Peering)
	if least := s.LeastOffer; least != nil {
		printFact(w, "Least offer", "%s, at %s, in the last %s", formatPower(least.KW), formatInstant(least.At),
			time.Duration(least.OverS)*time.Second)
	}
	printFact(w, "Rack loss", "%s would be firm even if the largest rack failed", formatPower(s.AvailableAfterRackLossKW))
	if s.AvailableWithoutDowngradeKW < s.AvailableKW {
		printFact(w, "No downgrade", "%s would be firm with no flexible request moved", formatPower(s.AvailableWithoutDowngradeKW))
	}
	if s.CommitmentKW > 0 {
		printFact(w, "Commitment", "%s", formatPower(s.CommitmentKW))
	}
	printFact(w, "Readiness", "%s is kept on only so that there is something to cut: %.0f %s a day, at %g a MWh",
		formatPower(s.ReadinessKW), s.ReadinessCost.PerDay, s.ReadinessCost.Currency, s.ReadinessCost.PerMWh)
	if s.SavedKW > 0 {
		printFact(w, "Saved", "%s, against keeping all the readiness that there could be", formatPower(s.SavedKW))
	}
	if b := s.Backlog; b.Requests > 0 {
		printFact(w, "Backlog", "%d requests wait, the oldest for %s; %.0f%% of the work that can wait is held back",
			b.Requests, time.Duration(b.LongestS)*time.Second, 100*b.HeldShare)
	}
	if s.FlexShare > 0 {
		why := "for the cut"
		if s.Uncut() {
			why = "ahead of a cut, as flex_ahead_share allows"
		}
		printFact(w, "Flexible work", "%.0f%% is moved off its first pool, %s", 100*s.FlexShare, why)
	}
	printRests(w, s.Rest)
	printLayout(w, s.Pools)
	if s.Next != nil {
		printFact(w, "Next", "%s", describeCommand(*s.Next))
	}
}

// printLayout describes the pools that have groups or prefill workers.
func printLayout(w io.Writer, pools []planner.PoolStatus) {
	for _, pool := range pools {
		if pool.Groups > 0 {
			printFact(w, "Groups", "%d in %s, with %d ranks in all", pool.Groups, pool.Pool, pool.Ranks)
		}
		if pool.Pool.Prefills() {
			printFact(w, "Prefill", "workers for %s: %d open, %d closed, %d out of service",
				pool.Pool.Served(), pool.Open, pool.Draining+pool.Idle, pool.Silent+pool.Down+pool.Cordoned)
		}
	}
}

func printFigures(w io.Writer, f planner.Figures) {
	if f.MeteredCutKW == nil || f.MeteredAgeS == nil {
		printFact(w, "Metered cut", "none: no reading has been believed")
	} else {
		printFact(w, "Metered cut", "%s, %.0f s ago", formatPower(*f.MeteredCutKW), *f.MeteredAgeS)
	}
	printFact(w, "Engines' cut", "%s, give or take %s", formatPower(f.OwnCutKW), formatPower(f.OwnCutErrorKW))
	printFact(w, "Forecast", "%s in %.0f s, give or take %s", formatPower(f.ForecastCutKW), f.ForecastInS, formatPower(f.ForecastErrorKW))
	switch f.Evidence {
	case planner.MeterAndEngines:
		printFact(w, "Evidence", "both the meter and the engines show the cut")
	case planner.Engines:
		printFact(w, "Evidence", "only the engines show the cut; no recent reading of a meter confirms it")
	}
}

func printHealth(w io.Writer, s api.Status) {
	h := s.Health
	printFact(w, "Health", "%s", h.Condition)
	for _, outage := range h.Outages {
		printFact(w, "Outage", "%s", outage)
	}
	printNames(w, "Dead", "controllers: ", h.DeadControllers)
	printNames(w, "Dead", "routers: ", h.DeadRouters)
	printNames(w, "Dead", "gates: ", h.DeadGates)
	printNames(w, "On an old plan", "", s.OldPlan)
	printWarnings(w, s)
	const mostSlow = 3
	for _, machine := range s.SlowMachines[:min(len(s.SlowMachines), mostSlow)] {
		printSlow(w, machine)
	}
	if s.SlowMachineCount > mostSlow {
		printFact(w, "Slow", "%d more, which `ebbgate machines` lists", s.SlowMachineCount-mostSlow)
	}
	printFact(w, "Can still lose", "controllers: %d, routers: %d, gates: %d", h.SpareControllers, h.SpareRouters, h.SpareGates)
	if s.Leaderless {
		printFact(w, "Leader", "none; %s stands in, with a record that is %.0f s old", s.StandIn, s.RecordAgeS)
	} else {
		printFact(w, "Leader", "%s", s.Leader)
	}
}

func describeCommand(c command.Command) string {
	asked := "stay under " + formatPower(c.Baseline.KW-c.TargetKW())
	if c.CutKW != nil {
		asked = "cut " + formatPower(*c.CutKW)
	}
	if c.Feed != "" {
		asked = fmt.Sprintf("keep the feed %s under %s", c.Feed, formatPower(*c.LimitKW))
	}
	if c.Divided() {
		asked += " in the area " + c.Area
	}
	if !c.Open() && !c.Started() {
		return fmt.Sprintf("%s: %s from %s", c.ID, asked, formatInstant(c.Start))
	}
	return fmt.Sprintf("%s: %s from %s to %s", c.ID, asked, formatInstant(c.Start), formatInstant(c.End))
}

func describeDelivery(s api.Status) string {
	if s.TargetKW <= 0 {
		return fmt.Sprintf("%s against a ceiling of %s", formatPower(s.PowerKW), formatPower(s.BaselineKW-s.TargetKW))
	}
	return fmt.Sprintf("%s of %s (%.0f%%)", formatPower(s.DeliveredKW), formatPower(s.TargetKW), 100*s.DeliveredKW/s.TargetKW)
}

func describeShortfall(s api.Status) string {
	return fmt.Sprintf("%s; the site can deliver %s of %s: %s",
		formatPower(s.ShortfallKW), formatPower(s.DeliverableKW), formatPower(s.TargetKW), s.Reason)
}

func printWarnings(w io.Writer, s api.Status) {
	for _, warning := range s.Warnings {
		printFact(w, "Warning", "%s", warning)
	}
}
