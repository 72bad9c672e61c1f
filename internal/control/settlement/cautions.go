package settlement

import (
	"fmt"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func (r *Report) cautions() []string {
	cautions := []string{}
	add := func(applies bool, format string, args ...any) {
		if applies {
			cautions = append(cautions, fmt.Sprintf(format, args...))
		}
	}
	givenKW, siteKW := r.firstBaselineKW(), r.siteKW()
	disputed := r.count(func(row Interval) bool { return row.Verdict == Disputed })
	slipped := r.count(func(row Interval) bool { return row.Verdict == Disputed && r.baselineSlips(row.FromS, row.ToS) })
	unconfirmedKW := 0.0
	for _, row := range r.Intervals {
		unconfirmedKW = max(unconfirmedKW, row.UnconfirmedKW)
	}
	unmeteredS := (1 - r.Coverage) * r.HeldS
	lacking := "good meter sample"
	if r.input.Baselines != nil {
		lacking += " or no baseline"
	}
	add(r.Simulated, "This is a drill: the accelerators and the meter are simulated.")
	add(r.Disputed, "The given baseline of %.1f kW is far from the %.1f kW that the site drew, so no delivery is claimed. "+
		"Report again with the right --baseline.", givenKW, siteKW)
	add(!r.Disputed && r.Own != nil && r.Own.Far,
		"The given baseline of %.1f kW is far from the %.1f kW that the site drew before the command. "+
			"Counted from that, every cut here would change by %+.1f kW.", givenKW, siteKW, siteKW-givenKW)
	add(!r.Disputed && slipped > 0, "In %d intervals the given baseline is far from the %.1f kW that the site drew, and no delivery is claimed. "+
		"Check those rows of the file.", slipped, siteKW)
	add(!r.Disputed && disputed > slipped, "In %d intervals the utility's reading is far from what the site drew, and no delivery is claimed. "+
		"Check the file's unit, and that it is this site's.", disputed-slipped)
	add(r.Final && r.HeldS > 0 && r.During.ObservedS == 0,
		"Requests are counted in periods of %.0f s, and no counted period fell within this hold, so its effect on them is not known.", command.PeriodS)
	add(!r.Final, "The command or its release is not over, so these figures will change.")
	add(r.BaselineSource == command.FromModel && !r.Disputed,
		"The meter was silent or not believed before the command, so the baseline is Ebbgate's estimate. "+
			"Every cut here is reckoned from it, and is an estimate too.")
	add((r.BaselineSource == command.FromModel || r.BaselineSource == command.FromMeter) && r.overKW > 0,
		"The baseline may have been %.1f kW too high, by what was seen later, so that much has been taken off it.", r.overKW)
	add(r.Utility && r.BaselineSource == command.FromMeter,
		"The baseline is by the site's meter and the power by the utility's, "+
			"so any difference between them counts toward the cut. Give the utility's --baseline.")
	add(r.Utility && r.count(func(row Interval) bool { return row.FromS < 0 || row.ToS > r.HeldS+1e-6 }) > 0,
		"The hold covers only part of its first or last interval. The target there is in proportion, and power outside the hold counts too.")
	add(disputed == 0 && (unmeteredS > 2*r.meter.holdS || r.DeliveredKWh == nil),
		"There is no %s for %.0f s of the hold. No delivery is claimed for that time.", lacking, math.Ceil(unmeteredS))
	add(unconfirmedKW > 0.01*math.Abs(r.TargetKW),
		"The meter fell by up to %.1f kW more than the accelerators explain: other load went off, or the meter went wrong. "+
			"That is left out of the cut; the utility's meter can settle it.", unconfirmedKW)
	for _, kind := range []struct {
		quality Quality
		text    string
	}{
		{Implausible, "read zero or less"}, {Invalid, `are a code for "no value", or not a number`},
		{Outlier, "are a spike, a step or a scale that the accelerators did not bear out"}, {Stuck, "repeat one value, as a stuck meter does"},
	} {
		count := r.meter.count(kind.quality)
		add(count > 0, "%d samples %s. They are listed, but not counted.", count, kind.text)
	}
	add(r.meter.refreshS > 0, "The site's meter refreshes about every %.0f s, so it shows each change up to that much late.", r.meter.refreshS)
	add(r.Command.ClockScale != 1,
		"The site's clock ran %g times as fast as a real one. Durations and energies are in its time.", r.Command.ClockScale)
	return cautions
}
