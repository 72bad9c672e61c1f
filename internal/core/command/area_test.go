package command_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// areaFleet is the ledgers of the sites a and b, of which a takes the calls.
type areaFleet struct {
	t     *testing.T
	now   time.Time
	sites map[string]*command.State
}

func newAreaFleet(t *testing.T) *areaFleet {
	return &areaFleet{t, time.Date(2030, 1, 1, 0, 0, 0, 123, time.UTC), map[string]*command.State{"a": {}, "b": {}}}
}

func (f *areaFleet) apply(site string, e command.Entry) (command.Result, error) {
	e.At, e.ClockScale, e.Baseline = f.now, 1, command.Baseline{KW: 1000, Measured: true}
	return f.sites[site].Apply(e)
}

func (f *areaFleet) call(id string, cutKW float64, replaces string) (command.Result, error) {
	return f.apply("a", command.Entry{
		By: "operator", Submit: &command.Request{ID: id, Area: "south", CutKW: &cutKW, ForS: 600, Replaces: replaces},
		Parts: []command.Part{{Site: "a", KW: cutKW / 2}, {Site: "b", KW: cutKW / 2}},
	})
}

func (f *areaFleet) mustCall(id string, cutKW float64, replaces string) command.Command {
	result, err := f.call(id, cutKW, replaces)
	require.NoError(f.t, err)
	return result.Command
}

func (f *areaFleet) release(id string) {
	_, err := f.apply("a", command.Entry{By: "operator", Release: &id})
	require.NoError(f.t, err)
}

func (f *areaFleet) arrive(d command.Delivery) {
	entry, err := d.Entry("a", "south")
	require.NoError(f.t, err)
	_, err = f.apply(d.Site, entry)
	require.NoError(f.t, err)
}

// settle delivers all that is owed to a site.
func (f *areaFleet) settle(site string) {
	for range 5 {
		for _, d := range f.sites["a"].Owed(f.now) {
			if d.Site == site {
				f.arrive(d)
				_, _ = f.apply("a", command.Entry{Ack: new(d.Ack())})
			}
		}
	}
}

func (f *areaFleet) inForce(site string) (ids []string) {
	for _, c := range f.sites[site].Commands {
		if c.Open() {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

func TestALatePartKeepsTheCallsEndAndBaselineWindow(t *testing.T) {
	f := newAreaFleet(t)
	call := f.mustCall("c", 200, "")
	assert.Empty(t, f.inForce("a"), "the call itself cuts nothing")
	f.now = f.now.Add(100 * time.Second)
	f.settle("b")
	part, err := f.sites["b"].Find("area:a:c")
	require.NoError(t, err)
	assert.Equal(t, call.End, part.End)
	assert.WithinDuration(t, call.Start, part.BaselineTo(), time.Millisecond)
	assert.InDelta(t, 100, part.TargetKW(), 1e-9)
	assert.Len(t, f.sites["a"].Owed(f.now), 1)
	assert.Empty(t, f.sites["a"].Owed(call.End))
}

func TestCallsForAnAreaRepeatAndConflict(t *testing.T) {
	f := newAreaFleet(t)
	f.mustCall("c", 200, "")
	again, err := f.call("c", 200, "")
	require.NoError(t, err)
	assert.True(t, again.Repeat)
	_, err = f.call("c", 300, "")
	require.ErrorIs(t, err, command.ErrConflict)
	_, err = f.call("weaker", 100, "")
	require.ErrorContains(t, err, `weaken or shorten the command "c" on the same area`)
	_, err = f.apply("a", command.Entry{Submit: &command.Request{ID: "c", CutKW: new(200.0), ForS: 600}})
	require.ErrorIs(t, err, command.ErrConflict)
	f.mustCall("weaker", 100, "c")
}

func TestAPartAndASitesOwnCommandLeaveEachOtherAlone(t *testing.T) {
	f := newAreaFleet(t)
	_, err := f.apply("b", command.Entry{Submit: &command.Request{ID: "own", CutKW: new(400.0), ForS: 3600}})
	require.NoError(t, err)
	f.mustCall("c", 200, "")
	stolen := f.sites["a"].Owed(f.now)[1]
	f.settle("b")
	assert.Equal(t, []string{"own", "area:a:c"}, f.inForce("b"))

	stolen.Withdraw = true
	entry, err := stolen.Entry("another", "east")
	require.NoError(t, err)
	_, _ = f.apply("b", entry)
	assert.Equal(t, []string{"own", "area:a:c"}, f.inForce("b"), "a peer reaches only its own parts")
	stolen.Origin.Giver = "a"
	_, err = stolen.Entry("another", "east")
	require.ErrorIs(t, err, command.ErrInvalid, "a site outside the area releases no call but its own")
	stolen.Withdraw = false
	_, err = stolen.Entry("another", "south")
	require.ErrorIs(t, err, command.ErrInvalid, "and none gives another's parts")
	stolen.Request.Replaces = "own"
	_, err = stolen.Entry("a", "south")
	require.ErrorIs(t, err, command.ErrInvalid)
}

func TestAWeakerCallTakesOverAtOnce(t *testing.T) {
	f := newAreaFleet(t)
	f.mustCall("deep", 400, "")
	f.settle("b")
	f.now = f.now.Add(time.Minute)
	f.mustCall("weaker", 100, "deep")
	f.settle("b")
	order := f.sites["b"].Order(f.now, 0)
	assert.Equal(t, "area:a:weaker", order.CommandID)
	assert.Zero(t, order.RampKW, "as at one site, a command that is replaced has no release")
}

// Deliveries are delayed, repeated and reordered, acknowledgements are lost, and the giver restarts from its snapshot.
func TestPartsConvergeWithNoGapAndNeverReturn(t *testing.T) {
	for seed := range uint64(300) {
		f, dice := newAreaFleet(t), rand.New(rand.NewPCG(seed, 0))
		var sent []command.Delivery
		var last string
		held := false // whether b has had a part since the last release
		for step := range 60 {
			f.now = f.now.Add(time.Second)
			switch roll := dice.IntN(12); {
			case roll == 0:
				last = f.mustCall(fmt.Sprint("c", step), 1+500*dice.Float64(), last).ID
			case roll == 1 && last != "":
				f.release(last)
				last, held = "", false
			case roll == 2:
				stored, err := json.Marshal(f.sites["a"])
				require.NoError(t, err)
				f.sites["a"] = &command.State{}
				require.NoError(t, json.Unmarshal(stored, f.sites["a"]))
			case roll < 6:
				sent = append(sent, f.sites["a"].Owed(f.now)...)
			case len(sent) > 0:
				d := sent[dice.IntN(len(sent))]
				f.arrive(d)
				if dice.IntN(3) > 0 {
					_, _ = f.apply("a", command.Entry{Ack: new(d.Ack())})
				}
				held = held || d.Site == "b" && d.Request.ID == last
			}
			if held {
				require.NotEmpty(t, f.inForce("b"), "seed %d, step %d", seed, step)
			}
		}
		f.settle("a")
		f.settle("b")
		require.Empty(t, f.sites["a"].Owed(f.now))
		for _, d := range sent {
			f.arrive(d)
		}
		var want []string
		if last != "" {
			want = []string{command.PartID("a", last)}
		}
		require.Equal(t, want, f.inForce("a"), "seed %d", seed)
		require.Equal(t, want, f.inForce("b"), "seed %d", seed)
	}
}

func TestThePartsOfACallThatWaitedCountFromItsFirstTry(t *testing.T) {
	f := newAreaFleet(t)
	triedAt := f.now.Add(-20 * time.Second)
	call, err := f.apply("a", command.Entry{
		Submit: &command.Request{ID: "c", Area: "south", CutKW: new(100.0), ForS: 600}, Parts: []command.Part{{Site: "b", KW: 100}}, TriedAt: triedAt,
	})
	require.NoError(t, err)
	f.now = f.now.Add(5 * time.Second)
	f.settle("b")
	part, _ := f.sites["b"].HeldPart("a", "c")
	assert.WithinDuration(t, triedAt, call.Command.BaselineTo(), time.Millisecond)
	assert.WithinDuration(t, triedAt, part.BaselineTo(), time.Millisecond)
	assert.Equal(t, call.Command.End, part.End)
}

func TestEntriesOfFormat6ReplayByItsRulesForCalls(t *testing.T) {
	for format, before7 := range map[uint64]bool{6: true, 7: false, command.EntryFormat: false} {
		f := newAreaFleet(t)
		situation := f.sites["a"].Situation(f.now)
		f.mustCall("c", 200, "")
		withdrawal := f.sites["a"].Owed(f.now)[1]
		f.settle("b")

		withdrawal.Withdraw, withdrawal.StartUnixNano = true, withdrawal.StartUnixNano+1
		entry, err := withdrawal.Entry("a", "south")
		require.NoError(t, err)
		entry.Format = format
		_, err = f.apply("b", entry)
		assert.Equal(t, before7, err != nil, "a withdrawal with another start was refused")

		_, err = f.apply("a", command.Entry{Release: new("c"), Assumed: command.Assumed{Situation: situation}, Format: format})
		assert.Equal(t, before7, err == nil, "a call was no part of the situation")
	}
}

func TestAPartThatItsSiteReleasedOutlastsAnyNumberOfCommands(t *testing.T) {
	f := newAreaFleet(t)
	f.mustCall("c", 200, "")
	eased := f.sites["a"].Owed(f.now)[1]
	f.settle("b")
	_, err := f.apply("b", command.Entry{By: "operator", Release: new("area:a:c")})
	require.NoError(t, err)
	f.now = f.now.Add(2 * time.Minute)
	f.sites["b"].Commands = append(f.sites["b"].Commands, make([]command.Command, command.MaxCommands)...)
	_, err = f.apply("b", command.Entry{Submit: &command.Request{ID: "own", CutKW: new(1.0), ForS: 60}})
	require.NoError(t, err)
	eased.Origin.Revision++
	f.arrive(eased)
	assert.Equal(t, []string{"own"}, f.inForce("b"))
}

func TestAnotherSitesCallIsReleasedInTheSituationThatWasShown(t *testing.T) {
	f := newAreaFleet(t)
	outdated := f.sites["b"].Situation(f.now)
	f.mustCall("c", 200, "")
	f.settle("b")
	_, err := f.apply("b", command.Entry{Site: "b", Release: new("c"), Assumed: command.Assumed{Situation: outdated}})
	require.ErrorIs(t, err, command.ErrConflict)
	assert.Empty(t, f.sites["b"].AreaCommands)
	result, err := f.apply("b", command.Entry{Site: "b", Release: new("c"), Assumed: command.Assumed{Situation: f.sites["b"].Situation(f.now)}})
	require.NoError(t, err)
	assert.Equal(t, command.Released, result.Command.Outcome)
}

// 0.6.0 marks a part as withdrawn even if its own site had ended it, and does not say when the call ended.
func TestAPartThatItsSiteEndedBeforeFormat7DoesNotEndItsCallThen(t *testing.T) {
	for name, c := range map[string]struct {
		own       *command.Entry
		endsAsDid bool
	}{
		"released there": {own: &command.Entry{By: "operator", Release: new("area:a:c")}},
		"replaced there": {own: &command.Entry{By: "operator", Submit: &command.Request{ID: "own", CutKW: new(900.0), ForS: 600, Replaces: "area:a:c"}}},
		"only withdrawn": {endsAsDid: true},
	} {
		f := newAreaFleet(t)
		f.mustCall("c", 100, "")
		f.settle("b")
		if f.now = f.now.Add(20 * time.Second); c.own != nil {
			c.own.Format = 6
			_, err := f.apply("b", *c.own)
			require.NoError(t, err, name)
		}
		f.now = f.now.Add(30 * time.Second)
		f.release("c")
		for _, d := range f.sites["a"].Owed(f.now) {
			entry, err := d.Entry("a", "south")
			require.NoError(t, err)
			entry.Format, entry.CallEnd = 6, command.Ending{}
			_, err = f.apply(d.Site, entry)
			require.NoError(t, err)
		}
		part, _ := f.sites["b"].HeldPart("a", "c")
		require.True(t, part.Origin.Withdrawn, name)
		assert.Equal(t, c.endsAsDid, !part.Ending().At().IsZero(), name)
		call, err := f.sites["a"].Find("c")
		require.NoError(t, err)
		assert.Equal(t, f.now, call.Ended(part.Ending()).End, name)
	}
}

func TestAPartsRestsEndWhenAScheduledCallReplacesItsOwn(t *testing.T) {
	const awakeKW = 900
	f := newAreaFleet(t)
	f.mustCall("deep", 1000, "")
	easedAt := f.now.Add(400 * time.Second)
	_, err := f.apply("a", command.Entry{
		By: "operator", Submit: &command.Request{ID: "eased", Area: "south", CutKW: new(20.0), ForS: 600, StartAt: easedAt, Replaces: "deep"},
		Parts: []command.Part{{Site: "a", KW: 10}, {Site: "b", KW: 10}},
	})
	require.NoError(t, err)
	f.settle("b")
	agenda := f.sites["b"].Agenda()
	assert.WithinDuration(t, easedAt, agenda.HeldUntil(f.now, awakeKW), time.Millisecond)
}
