package openadr

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// holds records when commands held the site's power down, as far as this leader has seen. A ceiling can be in force
// without doing so.
type holds struct {
	// watched is the time for which this leader has kept the record.
	watched span
	// spans are in order. One that goes on ends at forever.
	spans []hold
}

// hold is one such time. uncutKW is the most that the site would have drawn, so a ceiling far above that was not the
// cause.
type hold struct {
	span
	uncutKW float64
}

// note samples status. A hold lasts at least a baseline's window, so samples that are closer than that miss none.
func (h *holds) note(now time.Time, status *api.Status, clockScale float64) {
	const mostSpans = 1000
	held := !status.Uncut()
	if now.Sub(h.watched.to).Seconds()*clockScale > plan.DefaultBaselineS {
		*h = holds{watched: span{now, now}}
	}
	last := len(h.spans) - 1
	switch goesOn := last >= 0 && h.spans[last].to.Equal(forever); {
	case held && !goesOn:
		h.spans = append(h.spans, hold{span: span{h.watched.to, forever}})
	case !held && goesOn:
		h.spans[last].to = now
	}
	if held {
		present := &h.spans[len(h.spans)-1]
		present.uncutKW = max(present.uncutKW, status.UncutKW, status.PowerKW)
	}
	if h.watched.to = now; len(h.spans) > mostSpans {
		h.watched.from, h.spans = h.spans[0].to, h.spans[1:]
	}
}

// bound reports whether a ceiling held the site back in a span. For time that this leader did not see, it goes by how near the site came.
func (f facts) bound(limitKW float64, over span) (bound bool, quality string) {
	const nearShare = 0.8 // a small site is held well under its ceiling
	if slices.ContainsFunc(f.holds.spans, func(h hold) bool { return h.overlaps(over) && h.uncutKW >= nearShare*limitKW }) {
		return true, qualityOK
	}
	unseen := span{over.from, earlier(over.to, f.holds.watched.from)}
	if unseen.empty() {
		return false, qualityOK
	}
	peakKW := 0.0
	for _, s := range f.samples(unseen.from, unseen.to) {
		if s.State == "" || s.State == metering.OK {
			peakKW = max(peakKW, s.KW)
		}
	}
	return cmp.Or(peakKW, f.status.PowerKW) >= nearShare*limitKW, qualityEstimated
}
