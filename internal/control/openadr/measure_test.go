package openadr

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/metering"
)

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
