package command

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func ticketed(serial uint64, e Entry) Entry {
	e.Ticket, e.At, e.ClockScale, e.Baseline = Ticket{Term: 1, Serial: serial}, at(0), 1, Baseline{KW: 7000}
	return e
}

func TestAReceiptOutlivesASnapshot(t *testing.T) {
	var s, restored State
	uncordon := ticketed(1, Entry{Uncordon: new(Selector("m1"))})
	_, first := s.Apply(uncordon)
	require.ErrorIs(t, first, ErrNotFound)
	_, err := s.Apply(ticketed(2, Entry{Cordon: &Cordon{Selector: "m1"}}))
	require.NoError(t, err)
	snapshot, err := json.Marshal(s)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(snapshot, &restored))

	_, err = restored.Apply(uncordon)
	assert.ErrorIs(t, err, ErrNotFound)
	assert.EqualError(t, err, first.Error())
	assert.Len(t, restored.Cordons, 1)
}

func TestATicketWhoseReceiptIsGoneIsRefused(t *testing.T) {
	var s State
	for serial := range uint64(MaxReceipts + 1) {
		_, err := s.Apply(ticketed(serial+2, Entry{Cordon: &Cordon{Selector: Selector(fmt.Sprint("m", serial))}}))
		require.NoError(t, err)
	}
	assert.Len(t, s.Receipts, MaxReceipts)
	for _, serial := range []uint64{1, 2} {
		_, err := s.Apply(ticketed(serial, Entry{Uncordon: new(Selector("m0"))}))
		assert.ErrorIs(t, err, ErrStale)
	}
	assert.Len(t, s.Cordons, MaxReceipts+1)
}

func TestATicketServesOneChangeOfOneEpoch(t *testing.T) {
	var s State
	_, err := s.Apply(ticketed(1, Entry{Cordon: &Cordon{Selector: "m1"}}))
	require.NoError(t, err)
	_, err = s.Apply(ticketed(1, Entry{Cordon: &Cordon{Selector: "m2"}}))
	assert.ErrorContains(t, err, "already used for a different change")
	s.Epoch++
	_, err = s.Apply(ticketed(2, Entry{Uncordon: new(Selector("m1"))}))
	assert.ErrorIs(t, err, ErrStale)
	assert.Len(t, s.Cordons, 1)
}
