package command_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// feedRecord is a State whose times count seconds from its start.
type feedRecord struct{ command.State }

func feedTime(s float64) time.Time {
	return time.Unix(1e9, 0).UTC().Add(time.Duration(s * float64(time.Second)))
}

func (r *feedRecord) submit(atS float64, request command.Request) (command.Result, error) {
	return r.Apply(command.Entry{At: feedTime(atS), Submit: &request, ClockScale: 1, Baseline: command.Baseline{KW: 7000}})
}

func (r *feedRecord) ordersAt(atS float64) []plan.FeedOrder {
	agenda := r.Agenda()
	return agenda.FeedOrders(feedTime(atS), atS)
}

func onFeed(id, feed string, limitKW, forS float64) command.Request {
	return command.Request{ID: id, Feed: feed, LimitKW: &limitKW, ForS: forS}
}

func TestAFeedsCeilingLeavesTheSiteAndOtherFeedsAlone(t *testing.T) {
	var r feedRecord
	for _, request := range []command.Request{{ID: "site", CutKW: new(500.0), ForS: 600}, onFeed("a1", "a", 100, 60), onFeed("b1", "b", 900, 30)} {
		before := r.Agenda().Digest
		made, err := r.submit(0, request)
		require.NoError(t, err)
		assert.Equal(t, command.Active, made.Command.Outcome)
		assert.NotEqual(t, before, r.Agenda().Digest)
	}
	order := r.Order(feedTime(1), 1)
	assert.Equal(t, "site", order.CommandID)
	assert.Empty(t, order.Others)
	assert.Len(t, r.AllCommands(), 3)

	stored, err := json.Marshal(r.State)
	require.NoError(t, err)
	var again feedRecord
	require.NoError(t, json.Unmarshal(stored, &again.State))
	assert.Equal(t, []plan.FeedOrder{{CommandID: "a1", Feed: "a", LimitKW: 100, EndS: 60, ReleaseS: 60}}, again.ordersAt(100))
	assert.Empty(t, again.ordersAt(120))
}

func TestAFeedsCeilingIsWeakenedOnlyByName(t *testing.T) {
	var r feedRecord
	_, err := r.submit(0, onFeed("first", "a", 100, 600))
	require.NoError(t, err)
	for _, request := range []command.Request{onFeed("weaker", "a", 120, 900), onFeed("shorter", "a", 90, 60)} {
		beside := feedRecord{r.Agenda().State}
		_, err := beside.submit(1, request)
		require.NoError(t, err, request.ID)
		assert.Contains(t, beside.ordersAt(100), plan.FeedOrder{CommandID: "first", Feed: "a", LimitKW: 100, EndS: 600, ReleaseS: 60}, request.ID)
	}
	_, err = r.submit(1, onFeed("first", "b", 100, 600))
	require.ErrorIs(t, err, command.ErrConflict, "its id is taken")
	_, err = r.submit(1, command.Request{ID: "first", CutKW: new(5.0), ForS: 60})
	require.ErrorIs(t, err, command.ErrConflict, "the site shares its ids")
	repeat, err := r.submit(1, onFeed("first", "a", 100, 600))
	require.NoError(t, err)
	assert.True(t, repeat.Repeat)

	deeper := onFeed("deeper", "a", 90, 900)
	deeper.Replaces = "first"
	_, err = r.submit(2, deeper)
	require.NoError(t, err)
	later := onFeed("later", "a", 120, 60)
	later.Replaces, later.StartAt = "deeper", feedTime(100)
	_, err = r.submit(3, later)
	require.NoError(t, err)
	assert.Len(t, r.ordersAt(50), 2)
	require.True(t, r.Lapsed(feedTime(100)))
	_, err = r.Apply(command.Entry{At: feedTime(101), Release: new("later")})
	require.NoError(t, err)
	assert.Equal(t, []plan.FeedOrder{{CommandID: "later", Feed: "a", LimitKW: 120, StartS: 100, EndS: 101, ReleaseS: 60}}, r.ordersAt(102))
	assert.False(t, r.Lapsed(feedTime(102)))
}

func TestAFeedTakesOnlyAPlainCeiling(t *testing.T) {
	ramped := onFeed("x", "a", 100, 60)
	ramped.RampDownKWPerS = 1
	assert.ErrorContains(t, ramped.Validate(), "takes no baseline, margin or ramp")
	assert.ErrorContains(t, command.Request{ID: "x", Feed: "a", CutKW: new(5.0), ForS: 60}.Validate(), "give limit_kw")
	assert.ErrorContains(t, onFeed("x", "a b", 100, 60).Validate(), "not a feed's name")
}

func TestAFeedsCeilingChangesTheSituation(t *testing.T) {
	var r feedRecord
	before := r.Situation(feedTime(0))
	_, err := r.submit(0, onFeed("row", "a", 100, 60))
	require.NoError(t, err)
	assert.NotEqual(t, before, r.Situation(feedTime(1)))
	assert.NotEqual(t, r.Situation(feedTime(1)), r.Situation(feedTime(61)))
	assert.NotEqual(t, before, r.Situation(feedTime(61)), "a command has been given since, although it has ended")
	assert.Equal(t, r.Situation(feedTime(61)), r.Situation(feedTime(600)))

	_, err = r.submit(1, command.Request{ID: "site", CutKW: new(5.0), ForS: 60, Replaces: "row"})
	require.ErrorIs(t, err, command.ErrConflict)
	assert.ErrorContains(t, err, "which is on a feed")
}

func TestScheduledCeilingsLeaveRoomForAnUrgentOne(t *testing.T) {
	var r feedRecord
	schedule := func(n int) error {
		request := onFeed(fmt.Sprint("night-", n), "a", 100, 60)
		request.StartAt = feedTime(1000).Add(time.Duration(n) * time.Hour)
		_, err := r.submit(0, request)
		return err
	}
	for n := range command.MaxOpen {
		require.NoError(t, schedule(n))
	}
	require.ErrorIs(t, schedule(command.MaxOpen), command.ErrConflict)
	_, err := r.submit(0, onFeed("urgent", "a", 8, 60))
	assert.NoError(t, err)
}
