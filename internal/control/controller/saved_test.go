package controller

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

func TestSavedEnergyCountsOnlyTheTimeThatWasPlanned(t *testing.T) {
	var account loop.Account
	account.SavedKW, account.Rest = 2, &rest.Status{SavedKW: 10}
	saved := newSavings()
	for _, forS := range []float64{0.2, 3600, 0.3} {
		saved.add(&account, forS)
	}
	assert.InDelta(t, 1000, testutil.ToFloat64(saved.WithLabelValues("saving")), 1e-6)
	assert.InDelta(t, 5000, testutil.ToFloat64(saved.WithLabelValues("rest")), 1e-6)
}
