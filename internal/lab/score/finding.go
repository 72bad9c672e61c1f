package score

import (
	"fmt"
	"slices"
)

// Kind names a rule.
type Kind string

// The rules whose breach fails a run.
const (
	Lost            Kind = "lost"
	Failed          Kind = "failed"
	Doubled         Kind = "doubled"
	Misrouted       Kind = "misrouted"
	Late            Kind = "late"
	UnavoidableGap  Kind = "unavoidable_gap"
	RefusedButRun   Kind = "refused_but_started"
	Moved           Kind = "moved_without_fault"
	NeedlessRefusal Kind = "needless_refusal"
	Dishonest       Kind = "dishonest_status"
	Overtaken       Kind = "promise_overtaken"
	NoStatus        Kind = "no_status"
	CommandLost     Kind = "command_lost"
	OverCeiling     Kind = "over_ceiling"
	OverRamp        Kind = "over_ramp"
	OutOfPlace      Kind = "out_of_place"
	NeedlessWait    Kind = "needless_wait"
	DrawnIn         Kind = "drawn_in"
	OverLease       Kind = "over_lease"
	Displaced       Kind = "displaced_by_guests"
	BlocksHeld      Kind = "blocks_held"
	OffInUse        Kind = "switched_off_in_use"
	InvalidRun      Kind = "invalid_run"
)

// The targets that a run can miss while it keeps every promise.
const (
	NotFirm        Kind = "not_firm"
	FalseOffer     Kind = "false_offer"
	TooDeep        Kind = "too_deep"
	NotSteady      Kind = "not_steady"
	BadRelease     Kind = "bad_release"
	PaddedBaseline Kind = "padded_baseline"
	CeilingMissed  Kind = "ceiling_missed"
	RampMissed     Kind = "ramp_missed"
	StepMissed     Kind = "step_missed"
	SlowTurns      Kind = "slow_turns"
	LostHits       Kind = "lost_hits"
	ShallowCut     Kind = "shallow_shortfall"
)

const (
	maxExamples = 8
	maxTimings  = 1000
)

// Finding is every breach of one rule.
type Finding struct {
	Kind  Kind `json:"kind"`
	Count int  `json:"count"`
	// Examples describes the first few.
	Examples []string `json:"examples"`
	// Timings has one for each of the first maxTimings breaches that a stall of the host can cause.
	Timings []Timing `json:"timings,omitempty"`
}

// Timing says when a breach came about, and how long the host must have stalled in that span to be its cause.
type Timing struct {
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	OverS float64 `json:"over_s"`
}

func (f Finding) String() string { return fmt.Sprintf("%s (%d): %s", f.Kind, f.Count, f.Examples[0]) }

type findings []Finding

func (f *findings) of(kind Kind) *Finding {
	index := slices.IndexFunc(*f, func(found Finding) bool { return found.Kind == kind })
	if index < 0 {
		index = len(*f)
		*f = append(*f, Finding{Kind: kind})
	}
	return &(*f)[index]
}

// merge adds one site's findings to a fleet's, with the first example of each.
func (f *findings) merge(site string, others []Finding) {
	for _, other := range others {
		found := f.of(other.Kind)
		found.Count += other.Count
		found.Examples = append(found.Examples, site+": "+other.Examples[0])
	}
}

func (f *findings) add(kind Kind, format string, args ...any) *Finding {
	found := f.of(kind)
	found.Count++
	if found.Count <= maxExamples {
		found.Examples = append(found.Examples, fmt.Sprintf(format, args...))
	}
	return found
}

func (f *Finding) timed(fromS, toS, overS float64) {
	if len(f.Timings) < maxTimings {
		f.Timings = append(f.Timings, Timing{fromS, toS, overS})
	}
}

func (f *findings) list() []Finding { return append([]Finding{}, *f...) }

// Missed reports whether the run missed that target.
func (r *Report) Missed(kind Kind) bool {
	return slices.ContainsFunc(r.Misses, func(found Finding) bool { return found.Kind == kind })
}

func (r *Report) miss(kind Kind, format string, args ...any) {
	(*findings)(&r.Misses).add(kind, format, args...)
}
