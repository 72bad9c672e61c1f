package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func describePart(c command.Command, part command.Part) string {
	if c.CutKW != nil {
		return part.Site + " is to cut " + formatPower(part.KW)
	}
	return part.Site + " is to stay under " + formatPower(part.KW)
}

// printParts says what each site has of a command for an area. It returns an error that names those that still lack its start or its end.
func printParts(w io.Writer, c command.Command) error {
	if c.Origin.Withdrawn { // The site that ended it tells the others.
		return nil
	}
	var lacking []string
	for _, part := range c.Parts {
		switch {
		case c.Open() && part.Durable:
			printFact(w, "Part", "%s: durable there", describePart(c, part))
		case c.Open():
			printFact(w, "Part", "%s: not yet durable there", describePart(c, part))
			lacking = append(lacking, part.Site)
		case !slices.Contains(c.Sites(), part.Site) && part.Withdrawn:
		case !slices.Contains(c.Sites(), part.Site):
			printFact(w, "Area", "%s, which took the call, has yet to hear of its end", part.Site)
			lacking = append(lacking, part.Site)
		case part.Withdrawn:
			printFact(w, "Part", "%s has ended its part", part.Site)
		case c.EndedBy != "" && c.SinceStartS(time.Now()) < c.ForS:
			printFact(w, "Part", "%s may still hold its part", part.Site)
			lacking = append(lacking, part.Site)
		}
	}
	if lacking == nil {
		return nil
	}
	return exitError{fmt.Errorf("it is recorded, but not yet confirmed by %s: this site keeps trying, and `ebbgate status` gives the reason",
		strings.Join(lacking, ", ")), exitUnconfirmed}
}

// followArea polls all sites until the area's cut is at 90%, or is not going to be.
func (r *curtailResult) followArea(ctx context.Context, client *api.Client, progress io.Writer) error {
	const promisedS, reachedShare = 10.0, 0.9
	r.Result = "unconfirmed"
	for printedS := -1.0; ; time.Sleep(r.Real(followPollS)) {
		sites, err := client.Fleet(ctx)
		if err != nil {
			return r.unconfirmed(err)
		}
		at := slices.IndexFunc(sites.Commands, func(s area.Standing) bool { return s.Command.ID == r.ID })
		if at < 0 {
			return r.unconfirmed(errors.New("it has ended"))
		}
		standing := sites.Commands[at]
		r.Command, r.Fleet = standing.Command, &sites
		sinceS, rampS := r.SinceStartS(sites.At), r.rampS(standing.TargetKW)
		// What a silent site draws is not known, so no ceiling is met while there is one.
		unknown := slices.ContainsFunc(standing.Parts, func(p area.PartStanding) bool {
			return p.Outcome != command.Active && (p.Confirmed || r.LimitKW != nil)
		})
		figures := fmt.Sprintf("%s of %s", formatPower(standing.DeliveredKW), formatPower(standing.TargetKW))
		switch {
		case !unknown && standing.DeliveredKW >= min(reachedShare*standing.TargetKW, standing.TargetKW):
			r.Result = "delivered"
			printFact(progress, "Delivered", "%s, after %.1f s", figures, sinceS)
			printStanding(progress, standing)
			return nil
		case sinceS >= promisedS+rampS && standing.ShortfallKW > 0:
			r.Result = "shortfall"
			printStanding(progress, standing)
			return exitError{fmt.Errorf("%s stays in force with a shortfall of %s", r.ID, formatPower(standing.ShortfallKW)), exitShortfall}
		case sinceS >= promisedS+rampS && unknown || sinceS > followPatienceS+rampS:
			printStanding(progress, standing)
			return r.unconfirmed(fmt.Errorf("after %.0f s the sites that answer deliver %s", sinceS, figures))
		case sinceS >= printedS+1:
			printedS = sinceS
			printFact(progress, fmt.Sprintf("%5.1f s", sinceS), "%s", figures)
		}
	}
}

func printStanding(w io.Writer, standing area.Standing) {
	for _, part := range standing.Parts {
		text := describePart(standing.Command, part.Part)
		if part.Outcome == command.Active {
			text += ", and delivers " + formatPower(part.DeliveredKW)
		} else if !part.Durable {
			text += ", which is not durable there"
		}
		if part.ShortfallKW > 0 {
			text += "; short by " + formatPower(part.ShortfallKW)
		}
		if part.Reason != "" {
			text += ": " + part.Reason
		}
		printFact(w, "Part", "%s", text)
	}
}

func (o *operator) printFleet(cmd *cobra.Command, client *api.Client) error {
	sites, err := client.Fleet(cmd.Context())
	if err != nil {
		return err
	}
	if len(sites.Sites) == 0 {
		return errors.New("this site is in no fleet: its config has no name and area")
	}
	return o.print(cmd, sites, func(w io.Writer) {
		for _, site := range sites.Sites {
			if site.Summary == nil {
				printFact(w, "Site", "%s, in %s, gives no figures: %s", site.Site, site.Area, site.Trouble)
				continue
			}
			printFact(w, "Site", "%s, in %s, is %s at %s, and offers %s, or %s alone", site.Site, site.Area, site.State,
				formatPower(site.PowerKW), formatPower(site.AvailableKW), formatPower(site.AvailableAloneKW))
		}
		for _, standing := range sites.Commands {
			printFact(w, "Command", "%s, by %s", describeCommand(standing.Command), standing.Command.By)
			if standing.Command.Outcome == command.Active {
				printFact(w, "Delivered", "%s of %s, with a shortfall of %s",
					formatPower(standing.DeliveredKW), formatPower(standing.TargetKW), formatPower(standing.ShortfallKW))
			}
			printStanding(w, standing)
		}
	})
}

// withoutOwnParts leaves out this site's parts of the commands for areas that it took, which stand for them.
func withoutOwnParts(commands []command.Command) []command.Command {
	return slices.DeleteFunc(slices.Clone(commands), func(c command.Command) bool {
		return c.IsPart() && slices.ContainsFunc(commands, func(whole command.Command) bool { return whole.Divided() && whole.ID == c.Origin.ID })
	})
}
