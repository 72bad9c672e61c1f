package score

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func TestATimelineIsPlacedBetweenItsCallAndItsReply(t *testing.T) {
	for leadersClockS, atLeaderS := range map[float64]float64{90.125: 0.125, 80: 0, 100: 0.25} {
		p := &phases{first: &order{Call: record.Call{CommandID: "cut", SentS: 90}, ackS: 90.5}}
		p.noteTimeline(&record.Timeline{
			CommandID: "cut", FromS: leadersClockS, DurableS: new(0.0625), AcknowledgedS: new(0.25),
			Delivery:  record.Delivery{PlannedS: 0.125, Gates: record.Arrivals{AllS: new(0.5)}},
			Takeovers: []record.Delivery{{LastPlanS: 9.75, PlannedS: 11}, {LastPlanS: 20, PlannedS: 20.5}},
		})
		p.noteTimeline(&record.Timeline{CommandID: "a later one"})
		way := p.describeWay([]FaultSpan{{AtS: 95, controllers: []int{1}}, {AtS: 100.125, controllers: []int{0}}}, false)
		assert.Equal(t, []float64{atLeaderS, atLeaderS + 0.0625, atLeaderS + 0.5}, []float64{way.AtLeaderS, way.DurableS, *way.Gates.AllS})
		assert.InDelta(t, atLeaderS+0.875, way.Takeovers[0].PlannedS, 0, "from the fault that struck its leader")
		assert.InDelta(t, 0.5, way.Takeovers[1].PlannedS, 0, "with no fault, from the last plan")
	}
}
