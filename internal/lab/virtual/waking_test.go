//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// boots notes when machines begin to boot, and what status claims in the seconds that a meter needs to show each.
type boots struct {
	record.Tee
	atS    []float64
	trueKW float64
	// overKW has how far each such reading's cut was over the truth.
	overKW []float64
}

func (b *boots) Power(p record.Power) { b.trueKW = p.TrueKW }

func (b *boots) Switch(s record.Switch) {
	if s.State == switchboard.Booting {
		b.atS = append(b.atS, s.AtS)
	}
}

func (b *boots) Status(s record.Status) {
	const unseenS = 3
	if len(b.atS) > 0 && s.AtS < b.atS[len(b.atS)-1]+unseenS && s.CommandID != "" {
		b.overKW = append(b.overKW, s.DeliveredKW-(s.BaselineKW-b.trueKW))
	}
}

// playBoots rests machines under a cut from 90 s, and records their boots.
func playBoots(t *testing.T, durationS float64, events ...scenario.Event) *boots {
	t.Helper()
	s, seen := load(t, "limits/rest", restScale), new(boots)
	s.Fleet.Routers, s.DurationS, s.Events = 4, durationS, events
	require.NoError(t, s.Complete())
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	return seen
}

func TestAMachineThatIsOrderedOnCountsAsACutNoLonger(t *testing.T) {
	t.Parallel()
	const machineKW = 3
	seen := playBoots(t, 550, deepCut(3600*restScale)...)
	require.NotEmpty(t, seen.overKW)
	assert.Less(t, slices.Max(seen.overKW), machineKW/2.0)
}

func TestMachinesWakeAfterAReleaseThatTheControllersDoNotOutlive(t *testing.T) {
	t.Parallel()
	const releasedS = 400
	seen := playBoots(t, releasedS+300,
		scenario.Event{AtS: 90, Curtail: &scenario.Command{CutKW: 3600 * restScale, ForS: 8 * 3600}},
		scenario.Event{AtS: releasedS, Release: true},
		scenario.Event{AtS: releasedS + 0.1, Kill: everyController})
	woken := slices.DeleteFunc(seen.atS, func(atS float64) bool { return atS < releasedS })
	knownbug.Expect(t, "RS4", func(t knownbug.T) { assert.NotEmpty(t, woken) })
}
