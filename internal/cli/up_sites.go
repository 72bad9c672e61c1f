package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

const maxLocalSites = 16

// sitesFlags make a local cluster a fleet.
type sitesFlags struct {
	count       int
	areas       []string
	roundTripMS float64
}

func (f *sitesFlags) register(set *pflag.FlagSet) {
	set.IntVar(&f.count, "sites", 0, "run a fleet of so many sites, each in DIR/SITE (default: one site, in DIR)")
	set.StringSliceVar(&f.areas, "areas", nil, "each site's grid area, as in south,south,east (default: one of its own for each)")
	set.Float64Var(&f.roundTripMS, "round-trip-ms", 0, "delay to add between sites, there and back, in simulated time")
}

// locations names each site for its area. It returns none for a single site, and those that last ran in dir if the flags are silent.
func (f *sitesFlags) locations(cmd *cobra.Command, dir string) ([]fleet.Location, error) {
	previous, err := local.PreviousSites(dir)
	if err != nil {
		return nil, err
	}
	count := cmp.Or(f.count, len(f.areas), len(previous))
	switch {
	case count == 0 && !cmd.Flags().Changed("sites") && !cmd.Flags().Changed("round-trip-ms"):
		return nil, nil
	case len(f.areas) > 0 && len(f.areas) != count:
		return nil, fmt.Errorf("--areas has %d, but must have one for each of the %d sites", len(f.areas), count)
	}
	if err := cmp.Or(flagWithin("sites", count, 1, maxLocalSites), flagWithin("round-trip-ms", f.roundTripMS, 0, 10000)); err != nil {
		return nil, err
	}
	if len(f.areas) == 0 && count == len(previous) {
		return previous, nil
	}
	return nameSites(count, f.areas)
}

// nameSites gives each site past the areas an area of its own.
func nameSites(count int, areas []string) (locations []fleet.Location, err error) {
	areas = slices.Concat(areas, []string{"south", "east", "west", "north"})
	inArea := map[string]int{}
	for at := range count {
		area := fmt.Sprint("area", at+1)
		if at < len(areas) {
			area = areas[at]
		}
		inArea[area]++
		site := fmt.Sprint(area, "-", inArea[area])
		if pki.CheckName(area) != nil || pki.CheckName(site) != nil {
			return nil, fmt.Errorf("--areas has %.80q: use up to 60 letters, digits, dots, dashes or underscores", area)
		}
		locations = append(locations, fleet.Location{Site: site, Area: area})
	}
	return locations, nil
}

// upSites runs a fleet whose sites all have the same options.
func (f *sitesFlags) upSites(cmd *cobra.Command, locations []fleet.Location, each local.Options) error {
	options := local.SitesOptions{Dir: each.Dir}
	each.Dir = filepath.Join(each.Dir, locations[0].Site)
	if err := sizeCluster(cmd, &each); err != nil {
		return err
	}
	var names []string
	for at, location := range locations {
		each.Seed = uint64(at + 1)
		options.Sites, names = append(options.Sites, local.SiteOptions{Location: location, Options: each}), append(names, location.Site)
	}
	if f.roundTripMS > 0 {
		options.Network = netfault.New(1, 0)
		options.Network.Apply(&netfault.Rule{From: names, To: names, Delay: time.Duration(f.roundTripMS / 2 / each.ClockScale * float64(time.Millisecond))})
	}
	sites, err := local.StartSites(cmd.Context(), options)
	if err != nil {
		return err
	}
	defer sites.Stop()
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "Serving %d sites, with simulated engines. Ctrl-C stops them.\n", len(sites))
	fmt.Fprintf(out, "Requests leave a site only in a cut, and only with a key from may_run_in_keys that allows it.\n")
	followers, ctx := errgroup.WithContext(cmd.Context())
	for _, cluster := range sites {
		followers.Go(func() error { return cluster.FollowSwitches(ctx) })
		fmt.Fprintf(out, "\n%s, in %s\n", cluster.Site, cluster.Area)
		printCluster(out, cluster)
	}
	return followers.Wait()
}
