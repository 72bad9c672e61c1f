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
	NoStatus        Kind = "no_status"
	CommandLost     Kind = "command_lost"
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
	ShallowCut     Kind = "shallow_shortfall"
)

const maxExamples = 8

// Finding is every breach of one rule.
type Finding struct {
	Kind  Kind `json:"kind"`
	Count int  `json:"count"`
	// Examples describes the first few.
	Examples []string `json:"examples"`
}

func (f Finding) String() string { return fmt.Sprintf("%s (%d): %s", f.Kind, f.Count, f.Examples[0]) }

type findings []Finding

func (f *findings) add(kind Kind, format string, args ...any) {
	index := slices.IndexFunc(*f, func(found Finding) bool { return found.Kind == kind })
	if index < 0 {
		index = len(*f)
		*f = append(*f, Finding{Kind: kind})
	}
	found := &(*f)[index]
	found.Count++
	if found.Count <= maxExamples {
		found.Examples = append(found.Examples, fmt.Sprintf(format, args...))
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
