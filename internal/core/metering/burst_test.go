package metering

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

// smallSite has six machines that draw about 40 kW. After a minute they draw workKW more, and the meter shows falseKW more,
// for so many ticks. It returns the estimator 10 s later, and whether a reading was suspect.
func smallSite(workKW, falseKW float64, ticks int) (e *Estimator, suspected bool) {
	const fromTick, delayTicks = 302, 11
	e = New(model.DefaultSite())
	machines := make([]Machine, 6)
	for at := range machines {
		machines[at] = Machine{Identity: []uint64{uint64(at + 1)}, Size: Size{Accelerators: 8, IdleW: 1000, MostWorkW: 5000}}
	}
	e.FollowRoster(nil, machines)
	during := func(tick int, kw float64) float64 {
		if tick < fromTick || tick >= fromTick+ticks {
			return 0
		}
		return kw
	}
	for tick := 1; tick < fromTick+ticks+50; tick++ {
		nowS, watts := float64(tick)*tickS, 1000*(19+during(tick, workKW))
		e.Advance(nowS, tickS, Draw{Accelerators: 48, IdleW: 6000, AcceleratorW: watts, RecentW: watts}, nil, false)
		if tick%5 == 4 {
			e.Read(nowS, 40+during(tick-delayTicks, workKW+falseKW)+1e-6*nowS)
			suspected = suspected || e.Meter.State == Suspect
		}
	}
	return e, suspected
}

func TestOneInstancesBurstLeavesNoWarningAgainstTheMeter(t *testing.T) {
	e, suspected := smallSite(1.2, 0, 2)
	require.True(t, suspected, "the burst fell between two of the history's entries")
	assert.Empty(t, e.Status().PowerWarnings)

	e, _ = smallSite(0, 8, 2)
	assert.Len(t, e.Status().PowerWarnings, 1, "no machine could have drawn that")
	e, _ = smallSite(0, 3, 10)
	assert.Len(t, e.Status().PowerWarnings, 1, "the history would have shown two seconds of work")
}
