package plan

import "slices"

// Order is a command as the planner sees it: the one that binds, or the one
// being released. Its times are on the planner's clock.
type Order struct {
	CommandID string
	// StartS is when shedding began, and DueS the command's own start, from which its deadline counts. That is later if it had notice.
	StartS, DueS float64
	// WaitedS is how long its sender is known to have waited before that, which counts toward the deadline too.
	WaitedS float64
	// EndS is when the release starts, whether by schedule or by the operator.
	EndS       float64
	BaselineKW float64
	// CutKW is the cut asked. For a ceiling it is the baseline less the limit, and may be negative.
	CutKW float64
	// Margin is the share above CutKW to aim for, so that noise does not take the cut under it.
	Margin float64
	// RampDownKWPerS limits how fast power falls. 0 is no limit.
	RampDownKWPerS float64
	// ReleaseS is the length of the ramp back up.
	ReleaseS float64
	// ReleaseToKW is the most that the release may climb to, under another command's ceiling. 0 is no limit.
	ReleaseToKW float64
	// RampKW is the most that the site may draw now, while a deeper command's release is still climbing. 0 is no limit.
	// It is steered to, but is no part of this command's figures.
	RampKW float64
	// Ceiling is set if the command gives a level and not a cut. It may then hold nothing back.
	Ceiling bool
	// MovedKW is how far BaselineKW and CutKW have been moved from a ceiling's frozen values, to follow the site's recent
	// power. Status and the report show the frozen values.
	MovedKW float64
	// EarlierFallKW is what the planner has added to BaselineKW, for other load that went off since an older command's
	// baseline. It is negative if that baseline has proved too high.
	EarlierFallKW float64
	// FreshBaseline is set if BaselineKW was measured for this command, and not given or kept from another.
	FreshBaseline bool
	// GivenBaseline is set if BaselineKW is a contract's.
	GivenBaseline bool
	// KeptBaseline is set if the site's own baseline was frozen for an earlier command.
	KeptBaseline bool
	// Makeup is that of the site's own baseline.
	Makeup Makeup
	// WindowS is how long BaselineKW was measured over. 0 is DefaultBaselineS.
	WindowS float64
	// Modelled is set if BaselineKW came from the model, for want of a meter.
	Modelled bool
	// SiteKW is the model's baseline, if BaselineKW is a given one.
	SiteKW float64
	// DisputedKW is a given baseline that only the model disputed, or 0. The meter may yet bear it out.
	DisputedKW float64
	// NextBaselineKW is the baseline that a cut would get if it were called now. 0 is BaselineKW.
	NextBaselineKW float64
	// Others are the other commands in force. Each is kept too, and is judged by its own baseline and deadline.
	Others []*Order
}

// All lists the order and its Others. It is empty for a nil order.
func (o *Order) All() []*Order {
	if o == nil {
		return nil
	}
	return append([]*Order{o}, o.Others...)
}

// OnlyCeilings reports whether no cut is in force or being released.
func (o *Order) OnlyCeilings() bool {
	return o.RampKW == 0 && !slices.ContainsFunc(o.All(), func(each *Order) bool { return !each.Ceiling })
}

// DeadlineFromS is the time from which the order's deadline counts.
func (o *Order) DeadlineFromS() float64 { return max(o.StartS, o.DueS) }

// NoticeS is the longest that shedding begins before a scheduled command's start, a limited ramp aside.
const NoticeS = 300

// MaxBaselineS is the longest window of a baseline.
const MaxBaselineS = 900

// The defaults for a command that does not set them.
const (
	DefaultMargin    = 0.02
	DefaultReleaseS  = 60.0
	DefaultBaselineS = 30.0
)
