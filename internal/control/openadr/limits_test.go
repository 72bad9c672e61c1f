package openadr

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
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
		open := l.open()
		knownbug.Expect(t, "G6", func(t knownbug.T) { assert.Len(t, open, 2) })
	})
}
