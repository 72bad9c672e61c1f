package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Steering goes by the declines of about the last steeredDeclinesS, and status by those of shownSearchesS.
const steeredDeclinesS, shownSearchesS = 1.0, 5.0

// searches follows how hard routers find it to place requests in one pool.
type searches struct{ steered, shown searchCounts }

// searchCounts are fading sums.
type searchCounts struct{ admitted, declined, woken float64 }

func (c *searchCounts) fade(keep float64) {
	*c = searchCounts{keep * c.admitted, keep * c.declined, keep * c.woken}
}

// learn takes an instance's report, before that replaces its last.
func (s *searches) learn(i *instance, next *report.Instance) {
	woken := next.Admitted > 0 && i.Running() == 0 && (i.Role == plan.Closed || i.Role == plan.Capped)
	for _, counts := range []*searchCounts{&s.steered, &s.shown} {
		counts.admitted += float64(next.Admitted)
		counts.declined += float64(next.Declined)
		if woken {
			counts.woken++
		}
	}
}

// followSearches gives the estimate the pool's declines.
func (p *pool) followSearches(elapsedS float64) {
	s := &p.searches
	p.DeclinesPerAdmission = s.steered.declined / max(s.steered.admitted, 1)
	s.steered.fade(numeric.Fade(elapsedS, steeredDeclinesS))
	s.shown.fade(numeric.Fade(elapsedS, shownSearchesS))
}

func (s *searches) describe(status *PoolStatus) {
	status.DeclinesPerAdmission, status.WakesPerS = s.shown.declined/max(s.shown.admitted, 1), s.shown.woken/shownSearchesS
}
