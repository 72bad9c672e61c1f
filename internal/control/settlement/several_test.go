package settlement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestACeilingAboveTheBaselineIsMetInPartOfAnInterval(t *testing.T) {
	in := hour(func(int, float64) float64 { return -1 })
	in.Command.CutKW, in.Command.LimitKW = nil, new(7600.0)
	in.IntervalS, in.Utility = 0, quarters(t, "kW", 7500, 7500, 7700, 7500, 7700)
	assert.Equal(t, []Verdict{Met, Met, Short, Met, Short}, verdicts(settle(t, in)))
}

func TestAShortfallBesideADeeperCommandsIsReported(t *testing.T) {
	in := hour(nil)
	period := command.Period{FromMS: at(10).UnixMilli(), ToMS: at(15).UnixMilli()}
	period.Note(command.Shortfall{CommandID: "a deeper one", KW: 900, Reason: "traffic"})
	for _, kw := range []float64{10, 30, 20} {
		period.Note(command.Shortfall{CommandID: "peak", KW: kw, Reason: "draining"})
	}
	in.Record.Periods = []command.Period{period}
	assert.Equal(t, []Shortfall{{10, 15, 30, "draining"}}, settle(t, in).Shortfalls)
}
