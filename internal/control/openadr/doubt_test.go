package openadr

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func inKW(payloadType string) string {
	return `, "payloadDescriptors": [{"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": "` + payloadType + `", "units": "KW"}]`
}

func TestANewLeaderChangesNothingWhileAProgramIsSlow(t *testing.T) {
	for lowType, highType := range map[string]string{capacityLimit: capacityLimit, capacitySubscription: capacityReservation} {
		t.Run(highType, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.publish("high", asks(in(0), "PT1H", highType, 9000)+`, "priority": 1`)
				l.publish("low", asks(in(0), "PT2H", lowType, 4000)+`, "priority": 5`+inKW(lowType))
				want := l.ledger()
				require.Len(t, want, 2)
				l.slowPrograms()
				l.failOver()
				time.Sleep(2 * aPoll)
				assert.Equal(t, want, l.ledger())
			})
		})
	}
}

func TestAnUnusableEventMasksOnlyWhileItHasCommands(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		start := in(0)
		l.publish("high", asks(start, "PT1H", simpleLevel, 1)+`, "priority": 1`)
		l.publish("low", asks(start, "PT1H", simpleLevel, 2)+`, "priority": 5`)
		l.publish("high", asks(start, "PT1H", simpleLevel, 7)+`, "priority": 1`)
		assert.Equal(t, []string{"high 400 active"}, l.ledger())

		l.with(func() { delete(l.events, "high") })
		l.publish("never", asks(start, "PT1H", simpleLevel, 7)+`, "priority": 1`)
		assert.Equal(t, []string{"high 400 released", "low 800 active"}, l.ledger())
	})
}
