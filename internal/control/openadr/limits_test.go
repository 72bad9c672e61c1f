package openadr

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOldEventsInALongListAreSeenAtOnceWhenCalledAgain(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		for i := range 1500 {
			l.put(fmt.Sprintf("e%04d", i), asks(in(-48*time.Hour), "PT1H", simpleLevel, 3)+
				fmt.Sprintf(`, "createdDateTime": %[1]q, "modificationDateTime": %[1]q`, in(-50*time.Hour)))
		}
		time.Sleep(aPoll)
		// They are too far apart for one poll's share of the pages to hold both.
		l.put("e0400", asks(in(0), "PT1H", simpleLevel, 1))
		l.publish("e0900", asks(in(0), "PT1H", simpleLevel, 2))
		assert.Len(t, l.open(), 2)
	})
}

func TestAServerThatLimitsCallsStillGivesItsNewEventsAtOnce(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		for i := range 1500 {
			l.put(fmt.Sprintf("e%04d", i), asks(in(-48*time.Hour), "PT1H", simpleLevel, 3)+
				fmt.Sprintf(`, "createdDateTime": %[1]q, "modificationDateTime": %[1]q`, in(-50*time.Hour)))
		}
		time.Sleep(aPoll)
		calls, refused := map[int64]int{}, 0
		l.with(func() {
			l.interfere = func(w http.ResponseWriter, _ *http.Request) bool {
				if calls[time.Now().Unix()]++; calls[time.Now().Unix()] <= 12 {
					return false
				}
				refused++
				w.WriteHeader(http.StatusTooManyRequests)
				return true
			}
		})
		time.Sleep(10 * aPoll)
		l.publish("e0000", asks(in(0), "PT1H", simpleLevel, 1))
		assert.Len(t, l.open(), 1)
		l.with(func() { assert.LessOrEqual(t, refused, pagesAtOnce, "it is not pressed again") })
	})
}
