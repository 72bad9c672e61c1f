package score

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func TestSearchesAreMeansOverASettledFleet(t *testing.T) {
	tally := &searchTally{run: &record.Run{DurationS: 200}, orders: &orders{}}
	tally.add(&record.Request{SentS: 60})
	assert.Nil(t, tally.report(), "real processes record none")

	tally.add(&record.Request{SentS: 1, Search: record.Search{RoundTrips: 9, Proposals: 9, Declines: 8}})
	tally.add(&record.Request{SentS: 60, Search: record.Search{RoundTrips: 1, Proposals: 1}})
	tally.add(&record.Request{SentS: 61, Search: record.Search{RoundTrips: 2, Proposals: 4, Declines: 2, Woke: true}})
	assert.Equal(t, &Searches{Before: SearchCost{Requests: 2, RoundTrips: 1.5, GatesAsked: 2.5, Declines: 1, Wakes: 1}}, tally.report())
}
