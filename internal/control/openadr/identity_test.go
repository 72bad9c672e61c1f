package openadr

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

func (l *link) open() (open []command.Command) {
	leader, _ := l.Leader()
	l.Node(leader).Ledger.View(func(s *command.State) {
		open = slices.DeleteFunc(slices.Clone(s.Commands), func(c command.Command) bool { return !c.Open() })
	})
	return open
}

// ahead describes the open commands of an event as "from..to", in minutes from a time.
func (l *link) ahead(eventID string, from time.Time) (spans []string) {
	for _, c := range l.open() {
		if eventOf(c) == eventID {
			spans = append(spans, fmt.Sprintf("%.0f..%.0f", c.Start.Sub(from).Minutes(), c.End.Sub(from).Minutes()))
		}
	}
	slices.Sort(spans)
	return spans
}

func (l *link) optOut(c command.Command) {
	_, err := l.client.Release(l.t.Context(), c.ID)
	require.NoError(l.t, err)
	time.Sleep(aPoll)
}

// publish writes an event and waits until it has been polled.
func (l *link) publish(id, fields string) {
	l.put(id, fields)
	time.Sleep(aPoll)
}

// retireAll records enough commands to push every finished one out of the state.
func (l *link) retireAll() {
	time.Sleep(2 * time.Minute)
	leader, _ := l.Leader()
	var filling errgroup.Group
	filling.SetLimit(200)
	for i := range command.MaxCommands {
		id := fmt.Sprint("filler", i)
		request := command.Request{ID: id, CutKW: new(1.0), ForS: 1, StartAt: time.Now().Add(time.Hour), Alongside: true}
		filling.Go(func() error {
			_, submitted := l.Node(leader).Ledger.Apply(l.t.Context(), command.Entry{Submit: &request})
			_, released := l.Node(leader).Ledger.Apply(l.t.Context(), command.Entry{Release: &id})
			return errors.Join(submitted, released)
		})
	}
	require.NoError(l.t, filling.Wait())
}

func TestACancelledEventAsksNothingWhateverItsIntervalsSay(t *testing.T) {
	const second = `{"id": 1, "intervalPeriod": {%s}, "payloads": [{"type": "SIMPLE", "values": [3]}]}`
	const cancel = `"intervalPeriod": {"start": "0001-01-01", "duration": "PT0S"}`
	for _, own := range []string{`"duration": "PT2H"`, `"start": "2027-01-06T12:00:00Z", "duration": "PT2H"`} {
		for _, fields := range []string{
			cancel + `, "intervals": [{"id": 0, "payloads": []}, ` + second + `]`,
			cancel + `, "duration": "P1D", "intervals": [` + second + `]`,
			`"intervals": [{"id": 0, "payloads": [], ` + cancel + `}, ` + second + `]`,
		} {
			directives, err := standingAt(t, noonTime, fmt.Sprintf(fields, own))
			require.NoError(t, err)
			assert.Empty(t, describe(directives), fields)
		}
	}
}

func TestAnOptOutOutlastsOtherEvents(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		began, start := time.Now(), in(0)
		l.publish("peak", asks(start, "PT2H", simpleLevel, 2)+`, "priority": 5`)
		l.optOut(l.open()[0])
		l.publish("later", asks(in(100*time.Minute), "PT10M", simpleLevel, 3)+`, "priority": 1`)
		assert.Empty(t, l.ahead("peak", began))
		l.publish("peak", asks(start, "PT2H", simpleLevel, 2)+`, "priority": 5, "eventName": "renamed"`)
		l.failOver()
		time.Sleep(aPoll)
		assert.Empty(t, l.ahead("peak", began))

		l.publish("peak", asks(start, "PT3H", simpleLevel, 2)+`, "priority": 5`)
		require.Equal(t, []string{"0..100", "110..180"}, l.ahead("peak", began), "a new end is a new call")
		l.optOut(l.open()[2])
		l.with(func() { delete(l.events, "later") })
		time.Sleep(aPoll)
		assert.Equal(t, []string{"0..110"}, l.ahead("peak", began), "only the later piece was released")
	})
}

func TestAnOptOutOutlastsAnEditOfWhatItsLevelCuts(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("declined", asks(in(0), "PT2H", simpleLevel, 1))
		l.optOut(l.open()[0])
		l.publish("taken", asks(in(0), "PT2H", simpleLevel, 2))
		l.Stop(l.Names...)
		l.grid.SimpleKW = []float64{300, 700, 1100}
		l.handOver("idle", asks(in(0), "PT2H", simpleLevel, 0))
		assert.Equal(t, []string{"declined 400 released", "taken 800 released", "taken 700 active"}, l.ledger())
	})
}

func TestAnOptOutEndsWhenTheCallIsWithdrawn(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		start := in(0)
		l.publish("standing", asks(start, "P9999Y", simpleLevel, 2))
		for range 2 {
			l.optOut(l.open()[0])
			require.Empty(t, l.open())
			l.publish("standing", asks(start, "P9999Y", simpleLevel, 0))
			require.Empty(t, l.open())
			l.Stop(l.Names...) // No leader sees both the withdrawal and the next call.
			l.put("standing", asks(start, "P9999Y", simpleLevel, 2))
			for _, name := range l.Names {
				l.Start(name)
			}
			l.Leader()
			time.Sleep(aPoll)
			require.Len(t, l.open(), 1)
		}
	})
}

func TestCallsAndOptOutsOutlastTheirRetiredCommands(t *testing.T) {
	longtest.Only(t)
	withLink(t, func(t *testing.T, l *link) {
		began, start := time.Now(), in(0)
		l.publish("declined", asks(start, "P30D", simpleLevel, 3))
		l.optOut(l.open()[0])
		l.publish("standing", asks(start, "P30D", simpleLevel, 2))
		l.publish("standing", asks(start, "P30D", simpleLevel, 0))
		l.retireAll()
		l.failOver()
		l.publish("standing", asks(start, "P30D", simpleLevel, 2))
		assert.Len(t, l.ahead("standing", began), 1)
		assert.Empty(t, l.ahead("declined", began))

		l.publish("declined", asks(start, "P30D", simpleLevel, 0))
		l.publish("declined", asks(start, "P30D", simpleLevel, 3))
		assert.Len(t, l.ahead("declined", began), 1)
		assert.NoError(t, l.ven().Problem())
	})
}

func TestARelativeIntervalHasOneBaseline(t *testing.T) {
	longtest.Only(t)
	withLink(t, func(t *testing.T, l *link) {
		start := in(0)
		l.publish("e", asks(start, "PT1H", controlSetpoint, -400)+`, "priority": 5`)
		l.publish("e", asks(start, "PT2H", controlSetpoint, -400)+`, "priority": 5`)
		assert.Equal(t, apitest.BaselineKW-400, l.status().PowerKW, "extended")
		l.publish("other", asks(in(time.Minute), "PT2M", controlSetpoint, -300)+`, "priority": 1`)
		assert.Equal(t, apitest.BaselineKW-400, l.status().PowerKW, "split")
		l.failOver()
		time.Sleep(5 * time.Minute)
		assert.Equal(t, apitest.BaselineKW-400, l.status().PowerKW, "resumed")

		l.publish("other", asks(in(0), "PT3H", controlSetpoint, -300)+`, "priority": 1`)
		l.with(func() { delete(l.events, "other") })
		time.Sleep(2 * time.Minute)
		assert.Equal(t, apitest.BaselineKW-400, l.status().PowerKW, "masked to its end, then not")

		l.publish("e", asks(start, "PT2H", controlSetpoint, -100)+`, "priority": 5`)
		assert.Equal(t, apitest.BaselineKW-500, l.status().PowerKW, "a new value counts from the present")
	})
}

func TestASecondCallOfNowRunsItsWholeLength(t *testing.T) {
	type call struct {
		length string
		level  int
	}
	for name, calls := range map[string][]call{
		"another level":      {{"PT5S", 1}, {"PT10M", 2}},
		"the same level":     {{"PT5S", 1}, {"PT10M", 1}},
		"after level 0":      {{"PT10M", 1}, {"PT10M", 0}, {"PT10M", 1}},
		"after cancellation": {{"PT10M", 1}, {"PT0S", 1}, {"PT10M", 1}},
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				var called time.Time
				for _, c := range calls {
					time.Sleep(20 * time.Second)
					l.failOver()
					called = time.Now()
					l.publish("e", asks(startNow, c.length, simpleLevel, c.level))
				}
				require.Len(t, l.open(), 1)
				assert.WithinDuration(t, called.Add(10*time.Minute), l.open()[0].End, time.Second)
			})
		})
	}
}

func TestTheSameCallOfNowRunsAgainLongAfterLevel0(t *testing.T) {
	longtest.Only(t)
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 1))
		time.Sleep(10 * time.Second)
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 0))
		time.Sleep(keepAfterEnd + 20*time.Second)
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 1))
		assert.Equal(t, []string{"e 400 completed", "e 400 active"}, l.ledger())
	})
}

func TestCommandsRecordedUnderFormerIDsAreRecognised(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		began := time.Now()
		l.with(func() { l.interfere = unavailable("/events") })
		leader, _ := l.Leader()
		// former records a piece as 0.4.0 did.
		former := func(eventID string, kw float64, fromMin, toMin int, suffix string) command.Command {
			from, to := began.Add(time.Duration(fromMin)*time.Minute), began.Add(time.Duration(toMin)*time.Minute)
			sum := sha256.Sum256(fmt.Append(nil, simpleLevel, " ", kw, false, to.UnixMilli()))
			result, err := l.Node(leader).Server.Submit(t.Context(), Sender, command.Request{
				ID: fmt.Sprintf("oadr.%s.%x.1%s", eventID, sum[:5], suffix), CutKW: &kw, StartAt: from, ForS: to.Sub(from).Seconds(),
				Alongside: true, Note: "OpenADR SIMPLE of event " + eventID,
			})
			require.NoError(t, err)
			return result.Command
		}
		l.put("split", asks(in(0), "PT2H", simpleLevel, 1)+`, "priority": 5`)
		l.put("mask", asks(in(time.Hour), "PT10M", simpleLevel, 0)+`, "priority": 1`)
		l.put("declined", asks(in(0), "PT30M", simpleLevel, 3)+`, "priority": 5`)
		l.put("now", asks(startNow, "PT40M", simpleLevel, 2)+`, "priority": 5`)
		former("split", 400, 0, 60, "")
		former("split", 400, 70, 120, "")
		former("now", 800, 0, 40, fmt.Sprint("-now-", began.UnixMilli()))
		l.optOut(former("declined", 1200, 0, 30, ""))
		want := l.ledger()
		l.with(func() { l.interfere = nil })
		time.Sleep(aPoll)
		assert.Equal(t, want, l.ledger())

		l.publish("mask", asks(in(10*time.Minute), "PT10M", simpleLevel, 0)+`, "priority": 1`)
		assert.Empty(t, l.ahead("declined", began))
		assert.NoError(t, l.ven().Problem())

		l.publish("declined", asks(began.UTC().Format(time.RFC3339), "PT30M", simpleLevel, 3)+`, "priority": 5, "eventName": "renamed"`)
		assert.Empty(t, l.ahead("declined", began))
		l.publish("declined", asks(began.UTC().Format(time.RFC3339), "PT45M", simpleLevel, 3)+`, "priority": 5`)
		assert.Equal(t, []string{"0..10", "20..45"}, l.ahead("declined", began), "a new end calls the site again")
	})
}

func TestAnOptOutIsReportedOnlyForItsOwnInterval(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(in(0), "PT10S", simpleLevel, 1, 2, 3, 0)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`)
		l.optOut(l.open()[2])
		time.Sleep(40 * time.Second)
		assert.Equal(t, []string{
			"10 PT10S RUNNING_CURTAILED OK 11 PT10S RUNNING_CURTAILED OK 12 PT10S RUNNING_OPTED_OUT OK 13 PT10S RUNNING_NORMAL OK",
		}, l.reported("OPERATING_STATE"))
	})
}
