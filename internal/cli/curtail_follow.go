package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// curtailResult is what curtail --json prints.
type curtailResult struct {
	command.Command
	// Result is recorded, delivered, shortfall, unconfirmed or ended.
	Result string      `json:"result"`
	Status *api.Status `json:"status,omitempty"`
	// Fleet stands in for Status if the command is for an area.
	Fleet *api.Fleet `json:"fleet,omitempty"`
}

// A command is followed every followPollS, for up to followPatienceS.
const followPollS, followPatienceS = 0.25, 60.0

// A cut is promised to reach reachedShare of its target within promisedS.
const promisedS, reachedShare = 10.0, 0.9

func (r *curtailResult) unconfirmed(cause error) error {
	return exitError{fmt.Errorf("%s is recorded, but its delivery is not confirmed: %w", r.ID, cause), exitUnconfirmed}
}

// follow polls status until the cut is at 90%, or is not going to be.
func (r *curtailResult) follow(ctx context.Context, client *api.Client, progress io.Writer) error {
	if r.Divided() {
		return r.followArea(ctx, client, progress)
	}
	if r.Feed != "" {
		return r.followFeed(ctx, client, progress)
	}
	r.Result = "unconfirmed"
	for began, printedS := time.Now(), -1.0; ; time.Sleep(r.Real(followPollS)) {
		status, err := client.Status(ctx)
		if err != nil {
			return r.unconfirmed(err)
		}
		r.Status = new(status)
		waitedS := time.Since(began).Seconds() * r.ClockScale
		rampS := r.rampS(status.TargetKW)
		if waitedS > followPatienceS+rampS {
			return r.unconfirmed(fmt.Errorf("after %.0f s the site is %s", waitedS, status.State))
		}
		if status.CommandID != r.ID || status.State == planner.Releasing {
			now, err := client.Command(ctx, r.ID)
			if err != nil || predates(status, now) {
				continue
			}
			r.Command = now
			if !now.Open() {
				return r.unconfirmed(fmt.Errorf("it is %s", now.Outcome))
			}
			status = restated(status, now)
		} else if status.Command != nil && status.Command.ID == r.ID {
			r.Command = *status.Command
		}
		if dispute := r.Dispute(); dispute != "" {
			return r.unconfirmed(errors.New(dispute))
		}
		sinceS := r.SinceStartS(status.At)
		neededKW := min(reachedShare*status.TargetKW, status.TargetKW)
		switch {
		case status.DeliveredKW >= neededKW:
			r.Result = "delivered"
			printFact(progress, "Delivered", "%s, after %.1f s", describeDelivery(status), sinceS)
			printWarnings(progress, status)
			return nil
		case status.State == planner.Short && (status.DeliverableKW < neededKW || sinceS >= promisedS+rampS):
			r.Result = "shortfall"
			return exitError{fmt.Errorf("%s stays in force with a shortfall: %s", r.ID, describeShortfall(status)), exitShortfall}
		case waitedS >= printedS+1:
			printedS = waitedS
			printFact(progress, fmt.Sprintf("%5.1f s", sinceS), "%s", describeDelivery(status))
		}
	}
}

// rampS is how long the command's own ramp takes to reach a cut.
func (r *curtailResult) rampS(cutKW float64) float64 {
	if r.RampDownKWPerS == 0 {
		return 0
	}
	return max(cutKW, 0) / r.RampDownKWPerS
}

// predates reports whether a status is from before c was in force. It may then have no baseline.
func predates(status api.Status, c command.Command) bool {
	_, _, known := status.Delivered(c.ID)
	unlisted := !known && status.DeliveredKWByCommand != nil
	return c.Outcome == command.Scheduled || c.Open() && (status.State == planner.Normal || unlisted || c.SinceStartS(status.At) < 0)
}

// restated converts a status, whose figures are about a deeper command, to c's baseline and target.
func restated(status api.Status, c command.Command) api.Status {
	offsetKW := c.Baseline.KW - status.BaselineKW
	if told := status.Command; told != nil && told.Baseline.KW == c.Baseline.KW && c.LimitKW == nil {
		offsetKW = 0 // they share a baseline, and so any correction that status has made to it
	}
	if provenKW, _, known := status.Delivered(c.ID); known {
		offsetKW = provenKW - status.DeliveredKW
	}
	status.BaselineKW, status.TargetKW = c.Baseline.KW, c.TargetKW()
	status.DeliveredKW += offsetKW
	status.DeliverableKW += offsetKW
	status.ShortfallKW = max(0, status.TargetKW-status.DeliverableKW)
	return status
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

// followArea polls all sites until the area's cut is at 90%, or is not going to be.
func (r *curtailResult) followArea(ctx context.Context, client *api.Client, progress io.Writer) error {
	r.Result = "unconfirmed"
	for printedS := -1.0; ; time.Sleep(r.Real(followPollS)) {
		sites, err := client.Fleet(ctx)
		if err != nil {
			return r.unconfirmed(err)
		}
		at := slices.IndexFunc(sites.Commands, func(s area.Standing) bool { return s.Command.ID == r.ID && s.Command.Origin.Giver == "" })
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
		figures := describeAreaDelivery(standing)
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
