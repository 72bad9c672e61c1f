package openadr

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// holds is when commands held the site back, as far as this leader has seen. A ceiling that is in force need not.
type holds struct {
	// watched is the time that it speaks for.
	watched span
	// spans are in order. One that goes on ends at forever.
	spans []hold
}

// hold has the most that the site would have drawn in it. A ceiling far above that was not the cause.
type hold struct {
	span
	uncutKW float64
}

// note takes a look at status. A hold lasts for a baseline's window at least, so looks that are closer than that miss none.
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
