package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func describePart(c command.Command, part command.Part) string {
	const leastShownKW = 0.05
	if c.CutKW != nil && part.KW < leastShownKW { // Even the least part holds its site down.
		return part.Site + " is to stay under its baseline"
	}
	if c.CutKW != nil {
		return part.Site + " is to cut " + formatPower(part.KW)
	}
	return part.Site + " is to stay under " + formatPower(part.KW)
}

// printParts prints each site's part of a command for an area. Its error names the sites that have yet to confirm the
// start or the end.
func printParts(w io.Writer, c command.Command) error {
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
		case c.EndedBy != "":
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

func describeAreaDelivery(standing area.Standing) string {
	if standing.Command.LimitKW != nil && standing.TargetKW < 0 {
		return fmt.Sprintf("%s, under a ceiling that is %s over the baseline", formatPower(standing.DeliveredKW), formatPower(-standing.TargetKW))
	}
	return fmt.Sprintf("%s of %s", formatPower(standing.DeliveredKW), formatPower(standing.TargetKW))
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
				printFact(w, "Delivered", "%s, with a shortfall of %s", describeAreaDelivery(standing), formatPower(standing.ShortfallKW))
			}
			printStanding(w, standing)
		}
	})
}

// withoutOwnParts leaves out this site's part of each area call that is itself in the list.
func withoutOwnParts(commands []command.Command) []command.Command {
	return slices.DeleteFunc(slices.Clone(commands), func(c command.Command) bool {
		return c.IsPart() && slices.ContainsFunc(commands, func(whole command.Command) bool { return standsFor(whole, c) })
	})
}

// standsFor reports whether a command is the call of which another is a part, and tells all that the part does. The list
// does not name this site, so its own call is told from another site's with the same id by when it was recorded.
func standsFor(whole, part command.Command) bool {
	o := part.Origin
	own := whole.Origin.Giver == "" && (o.RecordedAt.IsZero() || o.RecordedAt.Equal(whole.RecordedAt))
	return whole.Divided() && whole.CallID() == o.ID && (own || whole.Origin.Giver == o.Giver) && (whole.Open() || !part.Open())
}
