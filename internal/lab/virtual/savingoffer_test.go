package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestTheOfferOfASavingSiteWithWaitingWorkIsFirm(t *testing.T) {
	t.Parallel()
	report := called(t, seeded(t, "fleet/site/save", 0.2, 4), 70, scenario.Command{OfferShare: 1, ForS: 35})
	knownbug.Sometimes(t, "X6310", func(t knownbug.T) { assert.True(t, report.Commands[0].Firm, report.Misses) })
}
