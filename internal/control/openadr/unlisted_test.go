package openadr

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

func TestACancellationThatTheServerDoesNotListIsStillSeen(t *testing.T) {
	longtest.Only(t)
	for name, test := range map[string]struct {
		after     time.Duration
		cancelled bool
		want      []string
	}{
		"soon":       {time.Minute, true, []string{"e 400 completed", "e 400 active"}},
		"much later": {keepAfterEnd + time.Minute, true, []string{"e 400 completed", "e 400 active"}},
		"none":       {time.Minute, false, []string{"e 400 completed"}},
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				// The mock lists an event until the time in its name.
				call := func(length time.Duration) {
					l.publish("e", asks(startNow, fmt.Sprintf("PT%.0fS", length.Seconds()), simpleLevel, 1)+`, "eventName": "until `+in(length)+`"`)
				}
				call(10 * time.Second)
				time.Sleep(test.after)
				if test.cancelled {
					call(0)
				}
				time.Sleep(aPoll)
				call(10 * time.Second)
				assert.Equal(t, test.want, l.ledger())
			})
		})
	}
}

func TestACallThatTheLedgerHasLostKeepsItsBaselineWhateverItsTry(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		start := time.Now().UTC()
		interval := identity{eventID: "e", what: whatOf(simpleLevel, 1, false, " level"), endMS: start.Add(time.Hour).UnixMilli()}
		leader, _ := l.Leader()
		l.Node(leader).Stale.Store(&loop.Account{Lost: loop.LostBaselines{interval.id(3): {KW: 7777, Measured: true}}})
		l.publish("e", asks(start.Format(time.RFC3339), "PT1H", simpleLevel, 1))
		require.Len(t, l.open(), 1)
		assert.Equal(t, 7777.0, l.open()[0].Baseline.KW, l.open()[0].ID)
	})
}
