//go:build long

package study_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

func TestAShareOfTheOfferIsCheckedUnlessNothingIsOnOffer(t *testing.T) {
	t.Parallel()
	s := load(t)
	s.DurationS, s.Events = 110, []scenario.Event{{AtS: 60, Curtail: &scenario.Command{OfferShare: 0.5, ForS: 40}}}
	require.NoError(t, s.Complete())
	report, err := study.New(2).Check(t.Context(), s, "")
	require.NoError(t, err)
	cut := report.Commands[0]
	assert.InEpsilon(t, cut.AvailableKW/2, cut.CutKW, 0.02)

	s.Events[0].AtS = 1
	_, err = study.New(2).Check(t.Context(), s, "")
	require.ErrorIs(t, err, scenario.ErrNoOffer)
}
