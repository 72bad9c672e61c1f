package openadr

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheGridIsOfferedOnlyWhatItsNextCallCouldCut(t *testing.T) {
	var f facts
	f.status.CommandID, f.status.AvailableKW, f.status.OfferBaselineKW, f.status.PowerKW = "first", 26, 100, 80
	for relative, wantKW := range map[bool]float64{false: 26, true: 6} {
		f.relativeToPresent = relative
		kw, _ := f.available(span{})
		assert.InDelta(t, wantKW, kw, 1e-9)
	}
}
