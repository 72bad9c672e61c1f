package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// printLimits leaves out the site's commands, which have lines of their own.
func printLimits(w io.Writer, s api.Status) {
	for _, feed := range s.Feeds {
		estimated := ""
		if feed.Estimated {
			estimated = ", estimated"
		}
		printFact(w, "Feed", "%s: %s on %d machines%s", feed.Name, formatPower(feed.PowerKW), feed.Machines, estimated)
	}
	others := slices.DeleteFunc(slices.Clone(s.InForce), func(l planner.Limit) bool { return l.Feed == "" && l.CommandID != "" })
	for _, limit := range others {
		printFact(w, "Limit", "%s: %s", limit.Name, describeLimitInForce(limit))
	}
	if len(others) > 0 && s.Binding != "" {
		printFact(w, "Binding", "%s", s.Binding)
	}
}

func describeLimitInForce(limit planner.Limit) string {
	return fmt.Sprintf("%s against a ceiling of %s", formatPower(limit.PowerKW), formatPower(limit.LimitKW))
}

// followFeed polls status until a feed is under its ceiling, or status reports a shortfall.
func (r *curtailResult) followFeed(ctx context.Context, client *api.Client, progress io.Writer) error {
	r.Result = "unconfirmed"
	for began, printedS := time.Now(), -1.0; ; time.Sleep(r.Real(followPollS)) {
		status, err := client.Status(ctx)
		if err != nil {
			return r.unconfirmed(err)
		}
		r.Status = &status
		waitedS, sinceS := time.Since(began).Seconds()*r.ClockScale, r.SinceStartS(status.At)
		at := slices.IndexFunc(status.InForce, func(limit planner.Limit) bool { return limit.CommandID == r.ID })
		if at < 0 {
			if now, err := client.Command(ctx, r.ID); err == nil && !now.Open() {
				return r.unconfirmed(fmt.Errorf("it is %s", now.Outcome))
			}
			if waitedS > followPatienceS {
				return r.unconfirmed(fmt.Errorf("after %.0f s status does not list it", waitedS))
			}
			continue
		}
		switch limit := status.InForce[at]; {
		case limit.PowerKW <= limit.LimitKW:
			r.Result = "delivered"
			printFact(progress, "Delivered", "%s, after %.1f s", describeLimitInForce(limit), sinceS)
			printWarnings(progress, status)
			return nil
		case limit.ShortfallKW > 0:
			r.Result = "shortfall"
			return exitError{fmt.Errorf("%s stays in force with a shortfall of %s: %s", r.ID, formatPower(limit.ShortfallKW), limit.Reason), exitShortfall}
		case waitedS >= printedS+1:
			printedS = waitedS
			printFact(progress, fmt.Sprintf("%5.1f s", sinceS), "%s", describeLimitInForce(limit))
		}
	}
}
