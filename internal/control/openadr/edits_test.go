package openadr

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/longtest"
)

// restartWith gives every controller another report_s, and leaves the site with none for a while.
func (l *link) restartWith(reportS float64, down time.Duration) {
	for _, name := range l.Names {
		l.Stop(name)
	}
	time.Sleep(down)
	l.grid.ReportS = reportS
	for _, name := range l.Names {
		l.Start(name)
	}
}

// reportedSpans are in order of time.
func (l *link) reportedSpans() (spans []span) {
	l.with(func() {
		for _, r := range l.reports {
			for _, in := range r.Resources[0].Intervals {
				spans = append(spans, span{in.Period.Start.Time, in.Period.Duration.after(in.Period.Start.Time)})
			}
		}
	})
	slices.SortFunc(spans, func(a, b span) int { return a.from.Compare(b.from) })
	return spans
}

func TestEachMomentIsReportedOnceThroughAChangeOfThePeriod(t *testing.T) {
	longtest.Only(t)
	for _, periodS := range []float64{4, 25} {
		for name, c := range map[string]struct {
			length string
			down   time.Duration
		}{"at once": {"PT200S", 0}, "after an outage": {"PT200S", 40 * time.Second}, "after its end": {"PT50S", 0}} {
			t.Run(fmt.Sprint(periodS, " s ", name), func(t *testing.T) {
				withLink(t, func(t *testing.T, l *link) {
					began := time.Now()
					l.hideReports(func() bool { return false })
					l.put("e", asks(in(0), c.length, simpleLevel, 0)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE", "frequency": 0}]`)
					time.Sleep(65 * time.Second)
					l.restartWith(periodS, c.down)
					time.Sleep(70 * time.Second)
					l.failOver()
					time.Sleep(2 * aPoll)
					spans := l.reportedSpans()
					require.NotEmpty(t, spans)
					for i, s := range spans {
						require.WithinDuration(t, began, s.from, 0, "report %d begins where the last ended", i)
						began = s.to
					}
					ids := l.reportedIDs()
					assert.Equal(t, len(spans)-1, ids[len(ids)-1], "the intervals' ids count on")
					if last := spans[len(spans)-1]; c.length == "PT200S" {
						assert.Equal(t, periodS, last.to.Sub(last.from).Seconds())
					}
				})
			})
		}
	}
}

func TestAFailedReportOutlastsAnEditOfItsEventAndANewLeader(t *testing.T) {
	longtest.Only(t)
	const each = `{"payloadType": %q, "startInterval": 0, "numIntervals": 1, "frequency": 1, "repeat": -1}`
	states, demands := fmt.Sprintf(each, "OPERATING_STATE"), fmt.Sprintf(each, "DEMAND")
	fields := func(start, descriptors string, levels ...any) string {
		return asks(start, "PT20S", simpleLevel, levels...) + `, "reportDescriptors": [` + descriptors + `]`
	}
	for name, c := range map[string]struct {
		// edits come after two of the event's four intervals. The third starts at third.
		edits  func(start, third string) []string
		states int
	}{
		"its past is dropped": {func(_, third string) []string { return []string{fields(third, states, 0, 0)} }, 4},
		"it is dropped, and the event ends unlisted": {func(_, third string) []string {
			return []string{fields(third, states, 0, 0) + fmt.Sprintf(`, "eventName": "until %s"`, in(0))}
		}, 4},
		"it asks for no more":  {func(start, _ string) []string { return []string{fields(start, "", 0, 0, 0, 0)} }, 2},
		"it asks for another":  {func(start, _ string) []string { return []string{fields(start, demands, 0, 0, 0, 0)} }, 2},
		"it asks for one more": {func(start, _ string) []string { return []string{fields(start, demands+","+states, 0, 0, 0, 0)} }, 4},
		"it is changed back": {func(start, _ string) []string {
			return []string{fields(start, demands, 0, 0, 0, 0), fields(start, states, 0, 0, 0, 0)}
		}, 4},
	} {
		for _, seen := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", seen by the first leader: ", seen), func(t *testing.T) {
				withLink(t, func(t *testing.T, l *link) {
					start, third := in(0), in(40*time.Second)
					l.with(func() { l.interfere = unavailable("/reports") })
					l.put("e", fields(start, states, 0, 0, 0, 0))
					time.Sleep(45 * time.Second)
					if !seen {
						l.with(func() { l.interfere = unavailable("/") })
					}
					for _, edit := range c.edits(start, third) {
						l.put("e", edit)
						time.Sleep(2 * aPoll)
					}
					for range 2 {
						l.failOver()
						l.hideReports(func() bool { return false })
						time.Sleep(30 * time.Second)
					}
					assert.Len(t, l.reported("OPERATING_STATE"), c.states)
					assert.LessOrEqual(t, len(l.ven().memos().layouts()), 1, "the earlier ones are dropped")
				})
			})
		}
	}
}

func TestADraftThatBecomesAStandingRequestIsNoCancellation(t *testing.T) {
	for name, draft := range map[string]string{
		"no times":  `"eventName": "draft"`,
		"no start":  `"intervalPeriod": {"duration": "PT0S"}`,
		"no length": fmt.Sprintf(`"intervalPeriod": {"start": %q}`, startNow),
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.publish("e", draft+everyPeriod)
				time.Sleep(aPoll)
				l.publish("e", asks(startNow, "PT0S", simpleLevel)+everyPeriod)
				for range 2 {
					before := len(l.reportedIDs())
					time.Sleep(20 * time.Second)
					assert.Len(t, l.reportedIDs(), before+2)
					l.failOver()
					time.Sleep(aPoll)
				}
			})
		})
	}
}

func TestAnEventThatIsCancelledAndRestoredWhileReportsFailGetsItsWholeReport(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		const atItsEnd = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
		fields := asks(in(0), "PT20S", simpleLevel, 0, 0) + atItsEnd
		l.with(func() { l.interfere = unavailable("/reports") })
		l.publish("e", fields)
		l.publish("e", asks(startNow, "PT0S", simpleLevel, 0)+atItsEnd)
		time.Sleep(aPoll)
		l.publish("e", fields)
		l.with(func() { l.interfere = nil })
		time.Sleep(40 * time.Second)
		assert.Equal(t, []int{10, 10, 11}, l.reportedIDs())
	})
}

func TestAnEventThatOnlyAsksForReportsIsToldOfEveryCall(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("asks", asks(startNow, "PT0S", simpleLevel)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE", "repeat": -1}]`)
		l.put("calls", asks(in(10*time.Second), "PT10S", simpleLevel, 1))
		time.Sleep(30*time.Second + aPoll)
		assert.Equal(t, []string{"0 PT10S RUNNING_NORMAL OK", "1 PT10S RUNNING_CURTAILED OK", "2 PT10S RUNNING_NORMAL OK"}, l.reported("OPERATING_STATE"))
	})
}

func TestIntervalsThatAreListedOutOfOrderAreReportedOnceTheyHaveRun(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		var intervals []string
		for _, n := range []int{1, 2, 0} {
			intervals = append(intervals, fmt.Sprintf(`{"id": %d, "intervalPeriod": {"start": %q, "duration": "PT10S"},
				"payloads": [{"type": "SIMPLE", "values": [1]}]}`, n, in(time.Duration(n+1)*10*time.Second)))
		}
		l.put("e", `"intervals": [`+strings.Join(intervals, ",")+`], "reportDescriptors": [{"payloadType": "OPERATING_STATE"}, {"payloadType": "DEMAND", "frequency": 0}]`)
		time.Sleep(40*time.Second + aPoll)
		assert.Equal(t, []string{"0 PT10S RUNNING_CURTAILED OK 1 PT10S RUNNING_CURTAILED OK 2 PT10S RUNNING_CURTAILED OK"}, l.reported("OPERATING_STATE"))
		assert.Len(t, l.reported("DEMAND"), 3)
	})
}

func TestAStateThatIsStillToComeIsAnEstimate(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(10*time.Second), "PT10S", simpleLevel, 0, 1)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE", "historical": false}]`)
		time.Sleep(10*time.Second + aPoll)
		assert.Equal(t, []string{"10 PT10S RUNNING_NORMAL ESTIMATED 11 PT10S RUNNING_CURTAILED ESTIMATED"}, l.reported("OPERATING_STATE"))
	})
}

func TestAReportKnowsOfACutWhoseCommandIsRetired(t *testing.T) {
	longtest.Only(t)
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(0), "PT100S", simpleLevel, 1, 0, 0)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`)
		time.Sleep(100 * time.Second)
		l.retireAll()
		time.Sleep(80*time.Second + aPoll)
		assert.Equal(t, []string{"10 PT100S RUNNING_CURTAILED OK 11 PT100S RUNNING_NORMAL OK 12 PT100S RUNNING_NORMAL OK"}, l.reported("OPERATING_STATE"))
	})
}

func TestAReportKnowsOfARetiredCutWhoseIntervalWasEditedSince(t *testing.T) {
	longtest.Only(t)
	withLink(t, func(t *testing.T, l *link) {
		const atItsEnd = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
		start := in(0)
		l.put("e", asks(start, "PT100S", simpleLevel, 1, 0, 0)+atItsEnd)
		time.Sleep(100*time.Second + aPoll)
		l.put("e", asks(start, "PT100S", simpleLevel, 2, 0, 0)+atItsEnd)
		l.retireAll()
		time.Sleep(80 * time.Second)
		reports := l.reported("OPERATING_STATE")
		require.Len(t, reports, 1)
		assert.Contains(t, reports[0], "10 PT100S RUNNING_CURTAILED OK")
	})
}

func TestAnEventThatIsExtendedAfterItsReportIsReportedAgain(t *testing.T) {
	const atItsEnd = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
	for name, c := range map[string]struct {
		late     time.Duration
		failOver bool
	}{"at once": {0, false}, "with a new leader": {0, true}, "once that time is over": {20 * time.Second, false}, "both": {20 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				start := in(0)
				l.hideReports(func() bool { return false })
				l.put("e", asks(start, "PT20S", simpleLevel, 1)+atItsEnd)
				time.Sleep(20*time.Second + aPoll + c.late)
				require.Equal(t, []int{10}, l.reportedIDs())
				l.publish("e", asks(start, "PT20S", simpleLevel, 1, 1)+atItsEnd)
				if c.failOver {
					l.failOver()
				}
				time.Sleep(30 * time.Second)
				l.failOver()
				time.Sleep(3 * aPoll)
				assert.Equal(t, []int{10, 10, 11}, l.reportedIDs())
			})
		})
	}
}

func TestAnExtensionRepeatsNoReportThatItLeavesAsItWas(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		start := in(0)
		l.hideReports(func() bool { return false })
		l.put("e", asks(start, "PT20S", simpleLevel, 1)+eachInterval)
		time.Sleep(20*time.Second + aPoll)
		l.put("e", asks(start, "PT20S", simpleLevel, 1, 1)+eachInterval)
		time.Sleep(30 * time.Second)
		assert.Equal(t, []int{10, 11}, l.reportedIDs())
	})
}

func TestAnEventThatIsCancelledAgainAsTheLeaderChangesIsReportedAgain(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		const atItsEnd = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
		fields, cancelled := asks(in(0), "PT20S", simpleLevel, 1, 1, 1)+atItsEnd, asks(startNow, "PT0S", simpleLevel, 1)+atItsEnd
		l.put("e", fields)
		time.Sleep(5 * time.Second)
		l.put("e", cancelled)
		time.Sleep(aPoll)
		require.Equal(t, []int{10}, l.reportedIDs())
		l.put("e", fields)
		time.Sleep(20 * time.Second)
		l.with(func() { l.interfere = unavailable("/events") })
		l.put("e", cancelled)
		l.failOver()
		l.with(func() { l.interfere = nil })
		for range 2 {
			time.Sleep(3 * aPoll)
			assert.Equal(t, []int{10, 10, 11}, l.reportedIDs())
			l.failOver()
		}
	})
}

func TestABatchThatAnExtensionCompletesIsNotRepeatedByNewLeaders(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		const inPairs = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE", "startInterval": 0, "numIntervals": 2, "frequency": 2, "repeat": -1}]`
		start := in(0)
		l.hideReports(func() bool { return false })
		l.put("e", asks(start, "PT10S", simpleLevel, 1)+inPairs)
		time.Sleep(10*time.Second + aPoll)
		l.put("e", asks(start, "PT10S", simpleLevel, 1, 1, 1)+inPairs)
		time.Sleep(30 * time.Second)
		l.failOver()
		time.Sleep(3 * aPoll)
		assert.Equal(t, []int{10, 10, 11, 12}, l.reportedIDs())
	})
}
