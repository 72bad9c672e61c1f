package openadr

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestAnEventThatAnEarlierReleaseStartedEarlyKeepsItsTimes(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		const most = 10 * time.Minute
		id := "e"
		for randomShift(most, "larkspur", id, 0) > -9*time.Minute {
			id += "e"
		}
		l.with(func() { l.interfere = unavailable("/events") })
		start := time.Now().Add(most / 2)
		l.put(id, strings.Replace(asks(start.Format(time.RFC3339), "PT6M", simpleLevel, 1), `"duration"`, `"randomizeStart": "PT10M", "duration"`, 1))
		to := start.Add(randomShift(most, "larkspur", id, 0) + 6*time.Minute)
		sum := sha256.Sum256(fmt.Append(nil, simpleLevel, " ", 400.0, false, to.UnixMilli()))
		leader, _ := l.Leader()
		_, err := l.Node(leader).Server.Submit(t.Context(), Sender, command.Request{
			ID: fmt.Sprintf("oadr.%s.%x.1", id, sum[:5]), CutKW: new(400.0), StartAt: time.Now(), ForS: time.Until(to).Seconds(),
			Alongside: true, Note: "OpenADR SIMPLE of event " + id,
		})
		require.NoError(t, err)
		l.with(func() { l.interfere = nil })
		time.Sleep(aPoll)
		assert.Equal(t, []string{id + " 400 active"}, l.ledger())
		time.Sleep(time.Until(to) + aPoll)
		assert.Equal(t, []string{id + " 400 completed"}, l.ledger())
	})
}
