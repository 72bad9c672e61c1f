package command

import (
	"cmp"
	"slices"
	"time"
)

// Span is a stretch of time in Unix milliseconds, with both ends.
type Span struct{ FromMS, ToMS int64 }

// Spans are in order, and do not overlap.
type Spans []Span

// ObservedWithin returns the times, between two, that some command's record covers.
func (s *State) ObservedWithin(from, to time.Time) (spans Spans) {
	var each Spans
	for i := range s.Commands {
		if c := &s.Commands[i]; c.Started() {
			first, last := c.Observed()
			each = append(each, Span{max(first.UnixMilli(), from.UnixMilli()), min(last.UnixMilli(), to.UnixMilli())})
		}
	}
	slices.SortFunc(each, func(a, b Span) int { return cmp.Compare(a.FromMS, b.FromMS) })
	for _, span := range each {
		switch last := len(spans) - 1; {
		case span.FromMS > span.ToMS:
		case last >= 0 && span.FromMS <= spans[last].ToMS:
			spans[last].ToMS = max(spans[last].ToMS, span.ToMS)
		default:
			spans = append(spans, span)
		}
	}
	return spans
}

// Without returns the times that other does not have.
func (spans Spans) Without(other Spans) (rest Spans) {
	for _, span := range spans {
		for len(other) > 0 && other[0].ToMS < span.FromMS {
			other = other[1:]
		}
		for _, hole := range other {
			if hole.FromMS > span.ToMS {
				break
			}
			if hole.FromMS > span.FromMS {
				rest = append(rest, Span{span.FromMS, hole.FromMS - 1})
			}
			span.FromMS = hole.ToMS + 1
		}
		if span.FromMS <= span.ToMS {
			rest = append(rest, span)
		}
	}
	return rest
}
