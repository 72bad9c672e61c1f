package openadr

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestTheSameCallOfNowWrittenAgainRunsAgain(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 1))
		time.Sleep(time.Minute)
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 1))
		open := l.open()
		knownbug.Expect(t, "G2", func(t knownbug.T) { assert.Len(t, open, 1) })
	})
}

func TestAServerThatListsNoReportsGetsEachOnce(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.with(func() {
			l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
				refuses := r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/reports")
				if refuses {
					w.WriteHeader(http.StatusForbidden)
				}
				return refuses
			}
		})
		l.put("e", asks(in(0), "PT10S", simpleLevel, 1, 1)+eachInterval)
		time.Sleep(25 * time.Second)
		l.failOver()
		time.Sleep(2 * aPoll)
		ids := l.reportedIDs()
		knownbug.Expect(t, "G5", func(t knownbug.T) { assert.Equal(t, []int{10, 11}, ids) })
	})
}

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
		open := l.open()
		knownbug.Expect(t, "G6", func(t knownbug.T) { assert.Len(t, open, 2) })
	})
}
