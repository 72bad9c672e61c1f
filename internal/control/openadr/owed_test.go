package openadr

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

const eachInterval = `, "reportDescriptors": [{"payloadType": "USAGE", "startInterval": 0, "numIntervals": 1, "frequency": 1, "repeat": -1}]`

func (l *link) reportedIDs() (ids []int) {
	l.with(func() {
		for _, r := range l.reports {
			for _, in := range r.Resources[0].Intervals {
				ids = append(ids, in.ID)
			}
		}
	})
	slices.Sort(ids)
	return ids
}

func TestANewLeaderSendsTheReportsThatFailedAndNoOthers(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(0), "PT10S", simpleLevel, 1, 1, 1, 1, 1, 1)+eachInterval)
		time.Sleep(25 * time.Second)
		l.with(func() { l.interfere = unavailable("/reports") })
		time.Sleep(30 * time.Second)
		l.failOver()
		time.Sleep(aPoll)
		assert.ErrorContains(t, l.ven().Problem(), "are owed")
		l.with(func() { l.interfere = nil })
		time.Sleep(2 * aPoll)
		assert.Equal(t, []int{10, 11, 12, 13, 14, 15}, l.reportedIDs())
		assert.NoError(t, l.ven().Problem())
	})
}

func TestAFailedReportOutlivesItsEvent(t *testing.T) {
	for name, failOver := range map[string]bool{"one leader": false, "two leaders": true} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.with(func() { l.interfere = unavailable("/reports") })
				l.put("e", asks(in(-keepAfterEnd), "PT10S", simpleLevel, 0)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`)
				time.Sleep(20 * time.Second)
				assert.ErrorContains(t, l.ven().Problem(), "HTTP 503")
				if failOver {
					l.failOver()
					time.Sleep(2 * aPoll)
				}
				l.with(func() { l.interfere = nil })
				time.Sleep(aPoll)
				assert.Equal(t, []int{10}, l.reportedIDs())
				l.failOver()
				time.Sleep(3 * aPoll)
				assert.Equal(t, []int{10}, l.reportedIDs())
			})
		})
	}
}

func TestARefusedReportHoldsUpNoOther(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.with(func() {
			l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method != http.MethodPost {
					return false
				}
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(bytes.NewReader(body))
				refused := bytes.Contains(body, []byte(`"id":11`))
				if refused {
					w.WriteHeader(http.StatusBadRequest)
				}
				return refused
			}
		})
		l.put("e", asks(in(0), "PT5S", simpleLevel, 0, 0, 0, 0)+eachInterval)
		time.Sleep(25 * time.Second)
		assert.Equal(t, []int{10, 12, 13}, l.reportedIDs())
		assert.ErrorContains(t, l.ven().Problem(), "HTTP 400")
	})
}

func TestAReportOfVeryManyIntervalsGoesInParts(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": "PT1S"}, "duration": "PT1200S",
			"reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`, in(-1200*time.Second)))
		time.Sleep(aPoll)
		assert.Len(t, slices.Compact(l.reportedIDs()), 1200)
	})
}

func TestACancelledEventIsReportedForTheTimeThatItRan(t *testing.T) {
	for name, test := range map[string]struct {
		wait time.Duration
		want []int
	}{"running": {0, []int{10, 11}}, "ahead": {time.Hour, nil}} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				const atItsEnd = `, "reportDescriptors": [{"payloadType": "DEMAND"}]`
				l.put("e", asks(in(test.wait), "PT20S", simpleLevel, 1, 2, 3)+atItsEnd)
				time.Sleep(30 * time.Second)
				l.put("e", asks("0001-01-01T00:00:00Z", "PT0S", simpleLevel, 1, 2, 3)+atItsEnd)
				time.Sleep(time.Minute)
				assert.Equal(t, test.want, l.reportedIDs())
				assert.NoError(t, l.ven().Problem())
			})
		})
	}
}

func TestAnEventThatIsCancelledAsTheLeaderChangesIsReported(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		const atItsEnd = `, "reportDescriptors": [{"payloadType": "DEMAND"}]`
		l.put("e", asks(in(0), "PT1M", simpleLevel, 1)+atItsEnd)
		time.Sleep(20 * time.Second)
		l.with(func() { l.interfere = unavailable("/events") })
		l.put("e", asks("0001-01-01T00:00:00Z", "PT0S", simpleLevel, 1)+atItsEnd)
		l.failOver()
		l.with(func() { l.interfere = nil })
		time.Sleep(time.Minute)
		require.Equal(t, []string{"e 400 released"}, l.ledger())
		assert.Equal(t, []int{10}, l.reportedIDs())
	})
}

func TestACancelledEventGetsEachReportOnceWhoeverLeads(t *testing.T) {
	longtest.Only(t)
	const now = "0001-01-01T00:00:00Z"
	for name, c := range map[string]struct {
		saysNow, refuses, failOver bool
	}{
		"called long ago":                  {true, false, false},
		"the leader goes after it":         {false, false, true},
		"the leader goes while it is owed": {false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				start, length, ran := in(0), "PT20S", 30*time.Second
				if c.saysNow {
					start, length, ran = now, "PT15M", keepAfterEnd+20*time.Second
				}
				l.put("e", asks(start, length, simpleLevel, 1, 2, 3)+eachInterval)
				time.Sleep(ran)
				if c.refuses {
					l.with(func() { l.interfere = unavailable("/reports") })
				}
				l.put("e", asks(now, "PT0S", simpleLevel, 1, 2, 3)+eachInterval)
				time.Sleep(3 * aPoll)
				if c.failOver {
					l.failOver()
				}
				l.with(func() { l.interfere = nil })
				time.Sleep(time.Minute)
				assert.Equal(t, []int{10, 11}, l.reportedIDs())
				assert.Empty(t, l.ven().memos().layouts())
			})
		})
	}
}

func TestTheLedgerForgetsTheLayoutOfAnEventThatHasGone(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("ends", asks(in(-keepAfterEnd), "PT50S", simpleLevel, 0)+eachInterval)
		l.put("deleted", asks(in(0), "PT1H", simpleLevel, 0)+eachInterval)
		l.put("ahead", asks(in(time.Hour), "PT1H", simpleLevel, 0)+eachInterval)
		time.Sleep(3 * aPoll)
		assert.Len(t, l.ven().memos().layouts(), 2)
		l.with(func() { delete(l.events, "deleted") })
		time.Sleep(time.Minute)
		assert.Empty(t, l.ven().memos().layouts())
	})
}

func TestNoReportIsOwedForADeletedEvent(t *testing.T) {
	for name, deleted := range map[string]bool{"deleted": true, "nothing is found": false} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				notFound := func(path string) {
					l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
						fails := strings.Contains(r.URL.Path, path)
						if fails {
							w.WriteHeader(http.StatusNotFound)
						}
						return fails
					}
				}
				l.publish("e", asks(in(0), "PT10S", simpleLevel, 1, 1)+eachInterval)
				l.with(func() { notFound("/") })
				time.Sleep(10 * time.Second)
				l.with(func() {
					l.interfere = nil
					if deleted {
						delete(l.events, "e")
						notFound("/reports")
					}
				})
				time.Sleep(refusalPause + aPoll)
				assert.NoError(t, l.ven().Problem())
				assert.Equal(t, !deleted, slices.Contains(l.reportedIDs(), 10))
			})
		})
	}
}

// hideReports makes the server refuse to list reports, and fail to take them while down says so.
func (l *link) hideReports(down func() bool) {
	l.with(func() {
		l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
			switch {
			case !strings.HasSuffix(r.URL.Path, "/reports"):
				return false
			case r.Method == http.MethodGet:
				w.WriteHeader(http.StatusForbidden)
			case down():
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				return false
			}
			return true
		}
	})
}

func TestAServerThatListsNoReportsGetsEachOnce(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct{ downFrom, leaderLostAt time.Duration }{
		"all were sent":             {time.Hour, 25 * time.Second},
		"the last failed":           {15 * time.Second, 25 * time.Second},
		"the last failed, long ago": {15 * time.Second, keepAfterEnd + time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				began := time.Now()
				l.hideReports(func() bool { return time.Since(began) > c.downFrom && time.Since(began) <= c.leaderLostAt })
				l.put("e", asks(in(0), "PT10S", simpleLevel, 1, 1)+eachInterval)
				time.Sleep(c.leaderLostAt)
				l.failOver()
				time.Sleep(2 * aPoll)
				assert.Equal(t, []int{10, 11}, l.reportedIDs())
			})
		})
	}
}

func TestTheLastReportOfAnEventThatEndsUnseenIsSentOnce(t *testing.T) {
	const atItsEnd = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
	for name, c := range map[string]struct {
		// meanwhile is what the utility does to an event of 30 s, 10 s in, while no leader hears it.
		meanwhile func(l *link, start string)
		want      []string
	}{
		"it ends": {func(*link, string) {}, []string{"10 PT30S"}},
		"it is shortened": {func(l *link, start string) {
			l.put("e", asks(start, "PT20S", simpleLevel, 0)+atItsEnd+fmt.Sprintf(`, "eventName": "until %s"`, in(0)))
		}, []string{"10 PT20S"}},
		"it goes to another site": {func(l *link, _ string) { l.with(func() { l.events["e"]["targets"] = []any{"south"} }) }, nil},
		"its id is used again": {func(l *link, _ string) {
			time.Sleep(25 * time.Second)
			l.put("e", asks(in(0), "PT1H", simpleLevel, 0)+atItsEnd)
		}, []string{"10 PT30S"}},
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				start := in(0)
				l.put("e", asks(start, "PT30S", simpleLevel, 0)+atItsEnd+fmt.Sprintf(`, "eventName": "until %s"`, in(30*time.Second)))
				time.Sleep(10 * time.Second)
				l.with(func() { l.interfere = unavailable("/") })
				c.meanwhile(l, start)
				time.Sleep(25 * time.Second)
				for range 2 {
					l.failOver()
					l.hideReports(func() bool { return false })
					time.Sleep(3 * aPoll)
					assert.Equal(t, c.want, l.reportedLengths())
				}
			})
		})
	}
}

func (l *link) reportedLengths() (lengths []string) {
	l.with(func() {
		for _, r := range l.reports {
			for _, in := range r.Resources[0].Intervals {
				lengths = append(lengths, fmt.Sprintf("%d PT%.0fS", in.ID, in.Period.Duration.seconds))
			}
		}
	})
	return lengths
}

func TestANewLeaderReportsAnEventThatNoLeaderSaw(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(-time.Minute), "PT30S", simpleLevel, 0)+
			fmt.Sprintf(`, "eventName": "until %s", "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`, in(0)))
		l.failOver()
		time.Sleep(3 * aPoll)
		assert.Equal(t, []int{10}, l.reportedIDs())
	})
}

func TestAStandingEventThatIsEndedHasEachLapReportedOnce(t *testing.T) {
	longtest.Only(t)
	const eachLap = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE", "repeat": -1}]`
	for name, end := range map[string]func(start string) string{
		"cancelled":                    func(string) string { return asks(startNow, "PT0S", simpleLevel, 0) },
		"cancelled, with no intervals": func(string) string { return asks(startNow, "PT0S", simpleLevel) },
		"given an end":                 func(start string) string { return asks(start, "PT20S", simpleLevel, 0) + `, "duration": "PT50S"` },
	} {
		for _, failOver := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", new leader: ", failOver), func(t *testing.T) {
				withLink(t, func(t *testing.T, l *link) {
					start := in(0)
					l.put("e", asks(start, "PT20S", simpleLevel, 0)+`, "duration": "P9999Y"`+eachLap)
					time.Sleep(45 * time.Second)
					l.put("e", end(start)+eachLap)
					if failOver {
						l.failOver()
					}
					time.Sleep(40 * time.Second)
					assert.Equal(t, []int{10, 10, 10}, l.reportedIDs())
				})
			})
		}
	}
}

func TestACancellationKeepsTheReportsThatWereAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		duration, descriptor string
		want                 []int
	}{
		"the one report is sent": {"P9999Y", ``, []int{10, 11, 12, 13}},
		"the last two":           {"PT0S", `, "numIntervals": 2`, []int{11, 12}},
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				asked := `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"` + c.descriptor + `}]`
				l.put("e", asks(in(0), "PT10S", simpleLevel, 0, 0, 0, 0)+`, "duration": "`+c.duration+`"`+asked)
				time.Sleep(time.Duration(len(c.want))*10*time.Second + 2*time.Second)
				l.with(func() { l.interfere = unavailable("/events") })
				l.put("e", asks(startNow, "PT0S", simpleLevel, 0)+asked)
				l.failOver()
				l.with(func() { l.interfere = nil })
				time.Sleep(3 * aPoll)
				assert.Equal(t, c.want, l.reportedIDs())
			})
		})
	}
}

func TestARequestForReportsThatLooksLikeACancellationOutlastsAnEdit(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		fields := asks(startNow, "PT0S", simpleLevel) + `, "reportDescriptors": [{"payloadType": "DEMAND", "repeat": -1}]`
		l.put("e", fields)
		time.Sleep(15 * time.Second)
		l.put("e", fields+`, "eventName": "renamed"`)
		l.failOver()
		time.Sleep(16 * time.Second)
		assert.Equal(t, []int{0, 1, 2}, l.reportedIDs())
	})
}

func TestANewLeaderDoesNotRepeatAReportWhoseIntervalsWereEditedSince(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		fields := asks(in(0), "PT10S", simpleLevel, 0) + `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
		l.put("e", fields+`, "duration": "P9999Y"`)
		time.Sleep(25 * time.Second)
		l.put("e", fields+`, "duration": "PT30S"`)
		time.Sleep(10 * time.Second)
		require.Equal(t, []int{10}, l.reportedIDs())
		l.failOver()
		time.Sleep(3 * aPoll)
		assert.Equal(t, []int{10}, l.reportedIDs())
	})
}

func TestAnEventThatIsRestoredAfterItsCancellationGetsItsWholeReport(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		const atItsEnd = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
		fields := asks(in(0), "PT20S", simpleLevel, 0, 0) + atItsEnd
		l.put("e", fields)
		time.Sleep(5 * time.Second)
		l.put("e", asks(startNow, "PT0S", simpleLevel, 0)+atItsEnd)
		time.Sleep(3 * aPoll)
		l.publish("e", fields)
		l.with(func() { l.interfere = unavailable("/reports") })
		time.Sleep(30 * time.Second)
		l.failOver()
		l.with(func() { l.interfere = nil })
		time.Sleep(3 * aPoll)
		assert.Contains(t, l.reportedIDs(), 11)
	})
}

// everyPeriod asks for a report every 10 s, for as long as the event lasts.
const everyPeriod = `, "reportDescriptors": [{"payloadType": "DEMAND", "frequency": 0, "repeat": -1}]`

func TestAStandingRequestForReportsIsServedWhateverItsPast(t *testing.T) {
	bare := asks(startNow, "PT0S", simpleLevel)
	for name, past := range map[string]func(l *link){
		"edited before the site saw it": func(l *link) {
			l.put("e", bare+everyPeriod+fmt.Sprintf(`, "createdDateTime": %q`, in(-time.Minute)))
		},
		"it asked for none at first": func(l *link) { l.publish("e", bare) },
		"addressed elsewhere for a while": func(l *link) {
			l.publish("e", bare+everyPeriod)
			l.publish("e", bare+everyPeriod+`, "targets": ["south"]`)
		},
		"a deleted event had its id": func(l *link) {
			l.publish("e", asks(in(0), "PT1H", simpleLevel, 1)+everyPeriod)
			l.with(func() { delete(l.events, "e") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				past(l)
				l.publish("e", bare+everyPeriod)
				l.failOver()
				time.Sleep(aPoll)
				before := len(l.reportedIDs())
				time.Sleep(20 * time.Second)
				assert.Len(t, l.reportedIDs(), before+2)
			})
		})
	}
}

func TestACancellationWithNoIntervalsNeverBecomesARequestForReports(t *testing.T) {
	for name, c := range map[string]struct {
		startsIn time.Duration
		level    int
		asked    string
		want     []int
	}{
		"as it runs":                {0, 0, everyPeriod, []int{0, 1}},
		"a day ahead":               {24 * time.Hour, 0, everyPeriod, nil},
		"only its command is known": {24 * time.Hour, 1, "", nil}, // As after an upgrade.
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.publish("e", asks(in(c.startsIn), "PT1H", simpleLevel, c.level)+c.asked)
				time.Sleep(aPoll)
				l.with(func() { l.interfere = unavailable("/events") })
				l.put("e", asks(startNow, "PT0S", simpleLevel)+everyPeriod)
				for range 2 {
					l.failOver()
					l.with(func() { l.interfere = nil })
					time.Sleep(15 * time.Second)
					assert.Equal(t, c.want, l.reportedIDs())
				}
			})
		})
	}
}

func TestAFailedReportOutlastsANewCallOfItsEventAndANewLeader(t *testing.T) {
	const atItsEnd = `, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`
	withLink(t, func(t *testing.T, l *link) {
		l.with(func() { l.interfere = unavailable("/reports") })
		for _, length := range []string{"PT5S", "PT6S", "PT1H"} {
			l.put("e", asks(in(0), length, simpleLevel, 0)+atItsEnd)
			time.Sleep(10 * time.Second)
		}
		for range 2 {
			l.failOver()
			l.hideReports(func() bool { return false })
			time.Sleep(2 * aPoll)
			assert.ElementsMatch(t, []string{"10 PT5S", "10 PT6S"}, l.reportedLengths())
		}
		assert.Len(t, l.ven().memos().layouts(), 1, "those of the earlier calls are dropped")
	})
}

func TestAPassingRefusalDoesNotLoseTheLastReport(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(in(0), "PT20S", simpleLevel, 0)+
			fmt.Sprintf(`, "eventName": "until %s", "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`, in(20*time.Second)))
		l.with(func() { l.interfere = unavailable("/") })
		time.Sleep(20 * time.Second)
		l.failOver()
		l.with(func() {
			l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
				refuses := strings.HasSuffix(r.URL.Path, "/events/e")
				if refuses {
					w.WriteHeader(http.StatusForbidden)
				}
				return refuses
			}
		})
		time.Sleep(3 * aPoll)
		l.with(func() { l.interfere = nil })
		time.Sleep(2 * aPoll)
		assert.Equal(t, []int{10}, l.reportedIDs())
	})
}

func TestWhatWasSentIsKnownForAsLongAsANewLeaderLooksBack(t *testing.T) {
	series, sentAt := seriesKey{eventID: "e"}, time.Now()
	first := &owed{series: series}
	noted := memos{stored: map[string]command.Memo{}, changed: map[string]string{}}
	noted.noteSent(first)
	now := sentAt
	pass := func(d time.Duration, live map[seriesKey]progress) {
		for until := now.Add(d); now.Before(until); now = now.Add(time.Minute) {
			noted.forgetSent(live, now)
			for key, text := range noted.changed {
				noted.stored[key] = command.Memo{At: now, Text: text}
			}
			clear(noted.changed)
		}
	}
	pass(72*time.Hour-time.Minute, map[seriesKey]progress{series: {}})
	pass(owedFor, nil)
	assert.True(t, noted.wasSent(first))
	pass(2*time.Hour, nil)
	assert.False(t, noted.wasSent(first))
}
