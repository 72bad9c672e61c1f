package cli

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/offer"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

func printBids(out io.Writer, result offer.Result, site offer.Site, retired traffic.Retired) error {
	const shortestDayHours = 23
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "What the traffic would have allowed:")
	printHours(table, result.Hours)
	fmt.Fprintln(table, "Bids for the next day, each the least of that hour on like days:")
	printHours(table, result.NextDay)
	if len(result.NextDay) < shortestDayHours {
		fmt.Fprintln(table, "There is no bid for the other hours, since the traffic does not cover them.")
	}
	under := slices.DeleteFunc(slices.Clone(result.NextDay), func(hour offer.Hour) bool { return !hour.UnderCommitment })
	if len(under) > 0 {
		fmt.Fprintf(table, "%d of the %d bids are under the commitment.\n", len(under), len(result.NextDay))
	}
	fmt.Fprintf(table, "Readiness is the power kept on for the bid. The cut with notice is the most for a call %d minutes ahead.\n",
		plan.NoticeS/60)
	if result.Hours[0].KnownSendersKW != nil {
		fmt.Fprintln(table, "Observing gates cannot see who sent a request, which a router would. The bid takes every sender for\n"+
			"alike; the second figure takes each to keep to one length. Neither counts on any flexible work.")
	}
	if result.Hours[0].Start.IsZero() {
		fmt.Fprintln(table, "The traffic has no dates, so hours count from its start, which is taken for a midnight.")
	}
	printRetired(table, retired)
	printSimulated(table, site)
	return table.Flush()
}

func printRetired(w io.Writer, retired traffic.Retired) {
	if retired.Rows != nil {
		fmt.Fprintf(w, "The bids leave out the rows of classes that the config no longer has: %s.\n", retired)
	}
	if retired.StillServed > 0 {
		fmt.Fprintf(w, "Models that the site still has served %d of those, so each bid is the lower of those with and without them.\n",
			retired.StillServed)
	}
}

func printHours(table io.Writer, hours []offer.Hour) {
	fmt.Fprintln(table, "hour\trequests/s\tbaseline\treadiness\twith notice\tbid\t  limited by")
	for _, hour := range hours {
		label := fmt.Sprintf("%02d:00", hour.Hour)
		if !hour.Start.IsZero() {
			label = hour.Start.Format("2006-01-02 15:04 MST")
		}
		fmt.Fprintf(table, "%s\t%.0f\t%s\t%s\t%s\t%s\t  %s\n", label, hour.RequestsPerS, formatPower(hour.BaselineKW),
			formatPower(hour.ReadinessKW), formatPower(hour.WithNoticeKW), formatPower(hour.BidKW), describeLimit(hour))
	}
	fmt.Fprintln(table)
}

func describeLimit(hour offer.Hour) string {
	text := map[offer.Limit]string{
		offer.Speed:     "how fast answers finish",
		offer.Depth:     "the traffic during the hold",
		offer.Idle:      "two minutes with no request",
		offer.Overload:  "requests are refused or late",
		offer.Committed: "the commitment; " + formatPower(hour.MostKW) + " could be bid",
	}[hour.Limit]
	if hour.UnderCommitment {
		text += "; under the commitment of " + formatPower(*hour.CommitmentKW)
	}
	if hour.CoveredS < time.Hour.Seconds() {
		text += fmt.Sprintf(" (from %.0f min of the hour)", hour.CoveredS/60)
	}
	if hour.KnownSendersKW != nil {
		text += "; " + formatPower(*hour.KnownSendersKW) + " with known senders"
	}
	if hour.Partial {
		text += " (the traffic ends before the hold does)"
	}
	return text
}

func printSimulated(w io.Writer, site offer.Site) {
	settings := "Larkspur's"
	if site.Parts[0].Settings != nil {
		settings = "the config's"
	}
	fmt.Fprintf(w, "The accelerators were simulated, with %s targets and facility:\n", settings)
	for _, group := range site.Groups {
		fmt.Fprintf(w, "  %d %s instances with the profile %q\n", group.Count, group.Pool, group.Profile.Name)
	}
	if len(site.Parts) > 1 {
		fmt.Fprintf(w, "They were drilled in %d parts, and no work was moved between parts, so the site may be able to offer more.\n",
			len(site.Parts))
	}
}
