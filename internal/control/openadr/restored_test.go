package openadr

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// The record that was lost may have released the cut, or opted out of it.
func TestAnOldCopyOfTheLedgerDoesNotVouchForTheSitesState(t *testing.T) {
	const each = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE", "startInterval": 0, "numIntervals": 1, "frequency": 1, "repeat": -1},
		{"payloadType": "BASELINE", "startInterval": 0, "numIntervals": 1, "frequency": 1, "repeat": -1}]`
	withLink(t, func(t *testing.T, l *link) {
		record := func(entry command.Entry) {
			_, err := l.ven().cfg.Ledger.Apply(t.Context(), entry)
			require.NoError(t, err)
		}
		l.put("e", asks(in(0), "PT20S", simpleLevel, 1, 1, 1, 1)+each)
		time.Sleep(30 * time.Second)
		record(command.Entry{Restored: "m1"})
		time.Sleep(20 * time.Second)
		record(command.Entry{RaiseEpoch: new(uint64(time.Now().Unix() + 1)), Recovers: true})
		time.Sleep(40 * time.Second)
		assert.Equal(t, []string{
			"10 PT20S RUNNING_CURTAILED OK", "11 PT20S MISSING", "12 PT20S RUNNING_CURTAILED ESTIMATED", "13 PT20S RUNNING_CURTAILED OK",
		}, l.reported("OPERATING_STATE"))
		assert.Contains(t, l.reported("BASELINE"), "11 PT20S MISSING")
	})
}
