package openadr

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
)

func TestARunningIntervalKeepsItsBaselineWhateverBecomesOfTheNext(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		start := in(0)
		for _, fields := range []string{
			asks(start, "PT30M", controlSetpoint, -400, -400),
			asks(start, "PT45M", controlSetpoint, -400, -400),
			asks(start, "PT45M", controlSetpoint, -400),
			asks(start, "PT50M", controlSetpoint, -400),
		} {
			l.publish("e", fields)
			assert.Equal(t, apitest.BaselineKW-400, l.status().PowerKW, fields)
		}
		l.publish("e", asks(in(aPoll), "PT1H", controlSetpoint, -400))
		time.Sleep(aPoll)
		assert.Equal(t, apitest.BaselineKW, l.status().BaselineKW, "its start follows a clock that is ahead")
	})
}

func TestAMaskedIntervalKeepsItsBaselineUnlessItIsWithdrawn(t *testing.T) {
	for name, withdrawn := range map[string]bool{"extended": false, "withdrawn": true} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				start := in(0)
				l.publish("e", asks(start, "PT30M", controlSetpoint, -400)+`, "priority": 5`)
				l.publish("urgent", asks(in(0), "PT35M", controlSetpoint, -100)+`, "priority": 1`)
				if withdrawn {
					l.publish("e", asks(start, "PT30M", controlSetpoint, 0)+`, "priority": 5`)
				}
				l.handOver("e", asks(start, "PT45M", controlSetpoint, -400)+`, "priority": 5`)
				l.with(func() { delete(l.events, "urgent") })
				time.Sleep(aPoll)
				first := l.ven().history()["e"][0]
				assert.Equal(t, !withdrawn, l.open()[0].BaselineOf == first.ID)
			})
		})
	}
}
