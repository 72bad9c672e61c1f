package controller

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/core/loop"
)

// savings integrates status's two figures of saved power. Only the controller that plans adds to it, so the sum over controllers is the site's.
type savings struct{ *prometheus.CounterVec }

func newSavings() savings {
	s := savings{prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "ebbgate_saved_energy_joules_total",
		Help: "Energy not drawn: by saving, against keeping the most readiness, and by rest, against idle machines. Sum it over all controllers.",
	}, []string{"by"})}
	s.WithLabelValues("saving")
	s.WithLabelValues("rest")
	return s
}

// add counts an account that has stood for so long. It claims nothing for a time in which no plan was made.
func (s savings) add(account *loop.Account, forS float64) {
	if forS <= 0 || forS > loop.StalledS {
		return
	}
	s.WithLabelValues("saving").Add(1000 * forS * max(account.SavedKW, 0))
	if account.Rest != nil {
		s.WithLabelValues("rest").Add(1000 * forS * max(account.Rest.SavedKW, 0))
	}
}
