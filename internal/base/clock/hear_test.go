package clock

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// stallingAlarm rings each period from first. Its process stalls just after each of the first waits.
type stallingAlarm struct {
	io.Closer
	next   time.Time
	period time.Duration
	stalls []time.Duration
}

func (a *stallingAlarm) wait() int {
	time.Sleep(time.Until(a.next))
	rings := 1 + int(time.Since(a.next)/a.period)
	a.next = a.next.Add(time.Duration(rings) * a.period)
	if len(a.stalls) > 0 {
		time.Sleep(a.stalls[0])
		a.stalls = a.stalls[1:]
	}
	return rings
}

// A ring that seemed a period early hid a node's lag. One that seemed two early stopped a gate's sweeps and pulses.
func TestAnAlarmIsOnTimeAgainAfterAStallJustAsItRang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 50 * time.Millisecond
		first := time.Now().Add(period)
		var lates []time.Duration
		hear(&stallingAlarm{next: first, period: period, stalls: []time.Duration{130 * time.Millisecond}}, first, period, func(late time.Duration) bool {
			lates = append(lates, late/time.Millisecond)
			return len(lates) < 4
		})
		assert.Equal(t, []time.Duration{130, 80, 0, 0}, lates)
	})
}
