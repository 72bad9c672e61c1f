package openadr

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/metering"
)

func TestAnEstimatedBaselineIsReportedAsTheMeterHasLoweredIt(t *testing.T) {
	start := time.Unix(1e9, 0)
	at := func(minutes int) time.Time { return start.Add(time.Duration(minutes) * time.Minute) }
	var kept command.Record
	for when := at(1); when.Before(at(6)); when = when.Add(time.Second) {
		verdict := metering.Verdict{State: metering.OK, BaselineOverKW: map[string]float64{"cut": 700}}
		kept.Samples = append(kept.Samples, command.Sample{AtMS: when.UnixMilli(), KW: 6600, Verdict: verdict})
	}
	for source, wantKW := range map[command.Source]float64{command.FromModel: 7000, command.FromContract: 7700} {
		cut := command.Command{
			Request: command.Request{ID: "cut"}, Start: start, StartedAt: start, End: at(15), ClockScale: 1,
			Outcome: command.Active, Baseline: command.Frozen{KW: 7700, Source: source},
		}
		f := facts{now: at(6), clockScale: 1, commands: []record{{Command: cut}}}
		f.samples = func(from, to time.Time) []command.Sample { return kept.Between(from, to).Samples }
		for _, over := range []span{{at(0), at(5)}, {at(10), at(15)}} {
			kw, _ := f.baseline(over)
			assert.Equal(t, wantKW, kw, source)
		}
	}
}

func TestALeadersDoubtOfTheMeterOutlivesIt(t *testing.T) {
	for name, test := range map[string]struct{ level, restarts int }{
		"under a command": {1, 1}, "between commands": {0, 1}, "through a rolling restart": {0, 3},
	} {
		level := test.level
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.put("e", asks(in(0), "PT20S", simpleLevel, level, level)+`, "reportDescriptors": [{"payloadType": "DEMAND"}]`)
				leader, others := l.Leader()
				// The false readings come often, so that they outweigh the stand-in site's own.
				for i := range 200 {
					for _, node := range l.Names {
						verdict := metering.Verdict{}
						if node == leader {
							verdict.State = metering.Disagrees
						}
						l.Node(node).Server.Meter(4000+float64(i%2), verdict)
					}
					time.Sleep(100 * time.Millisecond)
				}
				for _, node := range append([]string{leader}, others...)[:test.restarts] {
					time.Sleep(aPoll)
					l.Stop(node)
					l.Start(node)
				}
				time.Sleep(20 * time.Second)
				want := fmt.Sprintf("10 PT20S MISSING 11 PT20S %.2g", 7000-400*float64(level))
				if reports := l.reported("DEMAND"); assert.Len(t, reports, 1) {
					assert.Contains(t, reports[0], want)
				}
			})
		})
	}
}
