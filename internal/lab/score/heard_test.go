package score

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func TestAFaultExcusesALatePartOnlyIfItLeftNoTimeToDeliverIt(t *testing.T) {
	partition := func(fromS float64) []FaultSpan {
		return []FaultSpan{{Kind: "isolate", Links: []string{"b"}, AtS: fromS, OverS: 119}}
	}
	for name, test := range map[string]struct {
		fired  []FaultSpan
		losses quorumLosses
		heardS float64
	}{
		"cut off throughout":          {fired: partition(55), heardS: 120},
		"no quorum throughout":        {losses: quorumLosses{{59, 118}}, heardS: 120},
		"one and then the other":      {fired: partition(85), losses: quorumLosses{{59, 84}}, heardS: 120},
		"cut off long after the call": {fired: partition(110), heardS: 60},
		"no quorum for a moment":      {losses: quorumLosses{{59, 62}}, heardS: 60},
	} {
		s := &Scorer{faults: &faults{fired: test.fired}, quorumLosses: test.losses}
		assert.InDelta(t, test.heardS, s.heardS(&order{Call: record.Call{SentS: 60}, ackedTryS: 60, ackS: 120}), 0, name)
	}
}
