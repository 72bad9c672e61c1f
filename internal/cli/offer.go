package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/timetext"
	"github.com/ebbgate/ebbgate/internal/base/units"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/offer"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

type offerFlags struct {
	offer.Sizing
	holdS                         float64
	margin, zone, day, configPath string
	dateOrder                     string
	asJSON                        bool
	parallel                      int
}

func newOffer() *cobra.Command {
	var f offerFlags
	cmd := &cobra.Command{
		Use:     "offer REQUEST-LOG... --hold DURATION",
		GroupID: groupOperate,
		Short:   "Work out from past days the firm cut to bid for each hour of the next",
		Long: `Work out from past days the firm cut to bid for each hour of the next: one that is
90% delivered within 10 s of a call at any time in the hour, and holds for the whole
of --hold against the baseline at the call, however the traffic moves meanwhile.
Only parts of each hour are replayed: its extremes, and its worst spike.
No machine is assumed to fail.

The traffic is routers' request logs, gzipped or not, or one trace; the site is the
config's, or that of --large and --small. A scenario gives both. The traffic is
replayed on simulated engines; no cluster is needed.`,
		Example: "  ebbgate offer logs/*.csv* --config ebbgate.yaml --hold 2h\n  ebbgate offer offer/day --hold 2h",
		Args:    cobra.MinimumNArgs(1),
		RunE:    f.run,
	}
	flags := cmd.Flags()
	node.RegisterConfigPath(flags, &f.configPath)
	flags.Var((*seconds)(&f.holdS), "hold", "how long a cut has to last, such as 2h")
	flags.IntVar(&f.Fleet.Large, "large", 0, "large instances in the fleet (default: the config's)")
	flags.IntVar(&f.Fleet.Small, "small", 0, "small instances in the fleet (default: the config's)")
	flags.IntVar(&f.Fleet.Routers, "routers", 0, "routers in the fleet (default 40)")
	flags.StringToIntVar(&f.Machines, "machines", nil, "TYPE=COUNT: gates that join by machine type, beyond those that the config lists")
	for _, pool := range larkspur.Pools {
		flags.Var(&oneProfile{&f.Profiles[pool]}, pool.String()+"-profile",
			"the "+pool.String()+" engines' profile, from ebbgate calibrate (default: the config's, or Larkspur's)")
	}
	flags.StringVar(&f.zone, "zone", "",
		"the zone of the hours, and of a trace's dates that give none, such as America/Chicago (default: the config's, or this host's)")
	flags.StringVar(&f.dateOrder, "date-order", "", "dmy or mdy, if a trace's dates could be either")
	flags.StringVar(&f.day, "day", "", "the day to bid for, such as 2027-01-05 (default: the one after the traffic's last)")
	flags.StringVar(&f.margin, "margin", "5%", "taken off every bid, for a day that differs from this one")
	flags.IntVar(&f.parallel, "parallel", 0, "files to read, or drills to run, at once (default: one for each core, as memory allows)")
	flags.BoolVar(&f.asJSON, "json", false, "print JSON")
	return cmd
}

// oneProfile is a flag that refuses a second value, where the last would otherwise stand for a mixed pool.
type oneProfile struct{ name *string }

func (p *oneProfile) String() string { return *p.name }
func (p *oneProfile) Type() string   { return "string" }

func (p *oneProfile) Set(name string) error {
	if *p.name != "" && *p.name != name {
		return fmt.Errorf("it was already given as %q, and it stands for the whole pool: for a mixed one, give --config", *p.name)
	}
	*p.name = name
	return nil
}

func (f *offerFlags) run(cmd *cobra.Command, paths []string) error {
	share, err := units.Share(f.margin)
	if err != nil || !(share >= 0 && share < 1) {
		return fmt.Errorf("--margin is %q, but must be a percentage from 0%% to under 100%%", f.margin)
	}
	if f.holdS <= 0 {
		return errors.New("--hold must say how long a cut has to last, such as 2h")
	}
	site, drawn, err := f.open(cmd.Flags(), paths)
	if err != nil {
		return err
	}
	zone, err := timetext.ParseZone(cmp.Or(f.zone, "Local"))
	if err != nil {
		return err
	}
	if !slices.Contains([]string{"", timetext.DayFirst, timetext.MonthFirst}, f.dateOrder) {
		return fmt.Errorf("--date-order is %q: use dmy or mdy", f.dateOrder)
	}
	// Half of the memory is left to whatever else runs on a workstation.
	fitting := max(int64(budget.MemoryBytes())/2/site.DrillBytes(), 1)
	options := offer.Options{HoldS: f.holdS, Margin: share, Progress: progressTo(cmd.ErrOrStderr())}
	options.Parallel = cmp.Or(f.parallel, int(min(fitting, int64(runtime.GOMAXPROCS(0)))))
	if f.day != "" {
		day, err := time.Parse(time.DateOnly, f.day)
		if err != nil {
			return fmt.Errorf("--day is %q, but must be a date such as 2027-01-05", f.day)
		}
		options.Day = timetext.Instant(day, zone, false)
	}
	options.Dates = traffic.Dates{Zone: zone, Order: f.dateOrder}
	var source offer.Traffic
	if drawn != nil {
		source, err = offer.OfScenario(cmd.Context(), drawn, options)
	} else {
		source, err = offer.OfFiles(cmd.Context(), site, options, paths...)
	}
	if err != nil {
		return err
	}
	defer source.Close()
	if !source.Start.IsZero() {
		source.Start = source.Start.In(zone)
		fmt.Fprintf(cmd.ErrOrStderr(), "the traffic starts at %s, in the zone %s\n", source.Start.Format(time.RFC3339), zone)
	} else if options.Day.IsZero() {
		options.Day = timetext.DayStart(time.Now().In(zone), 1)
	}
	result, err := offer.Bids(cmd.Context(), source, site, options)
	if err != nil {
		return err
	}
	if f.asJSON {
		reply := map[string]any{"hold_s": options.HoldS, "margin": share, "notice_s": plan.NoticeS, "hours": result.Hours, "next_day": result.NextDay}
		if source.Retired.Rows != nil {
			reply["retired_rows"] = source.Retired.Rows
		}
		return printJSON(cmd.OutOrStdout(), reply)
	}
	return printBids(cmd.OutOrStdout(), result, site, source.Retired)
}

// progressTo writes a line every few seconds, and as drills start and end, since one can take minutes.
func progressTo(w io.Writer) func(step offer.Step, done, total int) {
	const period = 3 * time.Second
	toldAt := time.Now()
	return func(step offer.Step, done, total int) {
		drills := step == offer.Drilling || step == offer.Spiking || step == offer.Committing
		atEdge := drills && total > 0 && (done == 0 || done == total)
		if time.Since(toldAt) < period && !atEdge {
			return
		}
		toldAt = time.Now()
		if total == 0 {
			fmt.Fprintf(w, "%d %s\n", done, step)
		} else {
			fmt.Fprintf(w, "%d of %d %s\n", done, total, step)
		}
	}
}

// open returns the site, and the scenario if one gives the traffic.
func (f *offerFlags) open(flags *pflag.FlagSet, paths []string) (site offer.Site, drawn *scenario.Scenario, err error) {
	isScenario := slices.Contains([]string{".yaml", ".yml"}, strings.ToLower(filepath.Ext(paths[0]))) || scenario.IsShipped(paths[0])
	if !isScenario {
		site, err = f.site(flags.Changed("config"))
		if err == nil {
			err = site.Check()
		}
		return site, nil, err
	}
	if len(paths) > 1 || f.Fleet != (scenario.Fleet{}) || f.Machines != nil || flags.Changed("config") {
		return site, nil, errors.New(
			"a scenario gives its own fleet and traffic: leave out other files, --config, --machines, --large, --small and --routers")
	}
	drawn, err = scenario.Load(paths[0])
	if err != nil {
		return site, nil, err
	}
	site, err = f.withProfiles(offer.PartOfScenario(drawn))
	site.CommitmentKW = fleet.BetweenCuts(drawn.BetweenCuts).ReadyForKW(drawn.CommitmentKW)
	return site, drawn, err
}

// site leaves alone a config that was not named, if the flags give the fleet.
func (f *offerFlags) site(configNamed bool) (offer.Site, error) {
	if !configNamed && f.Machines == nil && (f.Fleet.Large != 0 || f.Fleet.Small != 0) {
		return f.withProfiles(offer.Part{Fleet: offer.Completed(f.Fleet)})
	}
	c, err := config.Load(f.configPath)
	if errors.Is(err, fs.ErrNotExist) && !configNamed {
		return offer.Site{}, fmt.Errorf("the size of the fleet is needed: give --config, or --large and --small (%w)", err)
	} else if err != nil {
		return offer.Site{}, err
	}
	f.zone = cmp.Or(f.zone, c.TimeZone)
	return offer.SiteOfConfig(c, f.Sizing)
}

func (f *offerFlags) withProfiles(part offer.Part) (offer.Site, error) {
	if f.Profiles == [larkspur.PoolCount]string{} {
		return part.Whole(), nil
	}
	if slices.Contains(f.Profiles[:], "") {
		return offer.Site{}, errors.New("without --config, give both --large-profile and --small-profile")
	}
	own, err := loadProfiles(f.Profiles)
	part.Profiles = &own
	return part.Whole(), err
}
