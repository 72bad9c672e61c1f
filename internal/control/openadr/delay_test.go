package openadr

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/longtest"
)

func TestASlowProgramOrEventDelaysNoCall(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("deleted", asks(in(time.Hour), "PT1H", simpleLevel, 1))
		l.publish("limit", asks(in(time.Hour), "PT1H", capacityLimit, 9000))
		l.with(func() {
			delete(l.events, "deleted")
			l.interfere = func(_ http.ResponseWriter, r *http.Request) bool {
				if strings.Contains(r.URL.Path, "/programs") || strings.Contains(r.URL.Path, "/events/") {
					l.mu.Unlock()
					defer l.mu.Lock()
					select {
					case <-time.After(9 * time.Second):
					case <-r.Context().Done():
					}
				}
				return false
			}
		})
		time.Sleep(aPoll)
		l.publish("urgent", asks(in(0), "PT1H", simpleLevel, 3))
		assert.Equal(t, []string{"deleted 400 scheduled", "limit 9000 scheduled", "urgent 1200 active"}, l.ledger())
		time.Sleep(3 * aPoll)
		assert.Contains(t, l.ledger(), "deleted 400 cancelled")
	})
}

func TestALongTimetableOnSlowDisksDelaysNoCallOrCancellation(t *testing.T) {
	longtest.Only(t)
	withLink(t, func(t *testing.T, l *link) {
		for _, name := range l.Names {
			l.WriteTimes.Store(name, 60*time.Millisecond)
		}
		start := in(time.Hour)
		timetable := func(kw int) string { return asks(start, "PT15M", capacityLimit, slices.Repeat([]any{kw}, 190)...) }
		l.publish("running", asks(in(0), "PT1H", simpleLevel, 1))
		l.put("timetable", timetable(9000))
		time.Sleep(2 * time.Minute)
		l.publish("timetable", timetable(8000))
		l.with(func() { delete(l.events, "running") })
		l.publish("urgent", asks(in(0), "PT1H", simpleLevel, 3))
		time.Sleep(time.Second)
		assert.Subset(t, l.ledger(), []string{"urgent 1200 active", "running 400 released"})

		time.Sleep(3 * time.Minute)
		assert.Len(t, l.open(), 191)
		assert.NotContains(t, l.ledger(), "timetable 9000 scheduled")
	})
}

func TestANewEventIsSeenAtOnceThoughAnOldOneIsPurged(t *testing.T) {
	for name, test := range map[string]struct {
		count     int
		openLEADR bool
	}{"a short list": {600, false}, "a long one by priority": {1500, true}} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.with(func() { l.openLEADR = test.openLEADR })
				for i := range test.count {
					l.put(fmt.Sprintf("e%04d", i), asks(in(-48*time.Hour), "PT1H", simpleLevel, 3)+
						fmt.Sprintf(`, "priority": %d, "createdDateTime": %[2]q, "modificationDateTime": %[2]q`, i/750, in(-50*time.Hour)))
				}
				time.Sleep(aPoll)
				middle := test.count / 2
				l.with(func() { delete(l.events, fmt.Sprintf("e%04d", middle+10)) })
				l.publish(fmt.Sprintf("e%04dx", middle), asks(in(0), "PT1H", simpleLevel, 1)+`, "priority": 1`)
				assert.Len(t, l.open(), 1)
			})
		})
	}
}

func TestAnEventWithABadIDHidesNoOther(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.with(func() { l.openLEADR = true })
		l.put("not an id", asks(in(0), "PT1H", simpleLevel, 3))
		l.publish("e", asks(in(0), "PT1H", simpleLevel, 1))
		assert.Equal(t, []string{"e 400 active"}, l.ledger())
		assert.ErrorContains(t, l.ven().Problem(), "no valid id")
	})
}

func TestARepeatingEventIsReadToTheHorizon(t *testing.T) {
	levels := slices.Repeat([]any{0}, 96)
	levels[72] = 2
	directives, err := standingAt(t, noonTime, asks("2027-01-02T12:00:00Z", "PT15M", simpleLevel, levels...)+`, "duration": "P9999Y"`)
	require.NoError(t, err)
	assert.Len(t, directives, 7)
}
