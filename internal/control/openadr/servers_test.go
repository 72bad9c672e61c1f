package openadr

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/longtest"
)

func withEachServer(t *testing.T, test func(t *testing.T, l *link)) {
	t.Parallel()
	for name, openLEADR := range map[string]bool{"standard": false, "OpenLEADR": true} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.with(func() { l.openLEADR = openLEADR })
				test(t, l)
			})
		})
	}
}

const startNow = "0001-01-01T00:00:00Z"

func TestEventsForTheProgramAndForTheSitesTargetsAreBothSeen(t *testing.T) {
	withEachServer(t, func(t *testing.T, l *link) {
		l.put("all", asks(in(0), "PT1H", simpleLevel, 1))
		l.put("ours", asks(in(0), "PT1H", simpleLevel, 2)+`, "targets": ["south", "big"]`)
		l.put("granted-but-not-ours", asks(in(0), "PT1H", simpleLevel, 3)+`, "targets": ["annex"]`)
		time.Sleep(aPoll)
		assert.Equal(t, []string{"all 400 active", "ours 800 active"}, l.ledger())
	})
}

func TestUnitsComeFromTheEventThenTheProgram(t *testing.T) {
	withEachServer(t, func(t *testing.T, l *link) {
		l.with(func() {
			l.program = l.stamped("p1", "PROGRAM", `"programName": "reserve", "targets": ["north"], "payloadDescriptors": [
				{"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": "IMPORT_CAPACITY_LIMIT", "units": "MW"},
				{"objectType": "REPORT_PAYLOAD_DESCRIPTOR", "payloadType": "IMPORT_CAPACITY_LIMIT", "units": "W"},
				{"objectType": "REPORT_PAYLOAD_DESCRIPTOR", "payloadType": "DEMAND", "units": "MW"}]`)
		})
		programFails := func(w http.ResponseWriter, r *http.Request) bool {
			fails := strings.Contains(r.URL.Path, "/programs")
			if fails {
				w.WriteHeader(http.StatusBadGateway)
			}
			return fails
		}
		const described = `, "payloadDescriptors": [{"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": "IMPORT_CAPACITY_LIMIT"%s}]`
		l.with(func() { l.interfere = programFails })
		l.put("bare", asks(in(0), "PT1H", capacityLimit, 7.5)+`, "reportDescriptors": [{"payloadType": "DEMAND", "frequency": 0}]`)
		l.put("own", asks(in(0), "PT1H", capacityLimit, 7600)+fmt.Sprintf(described, `, "units": "KW"`))
		l.put("unitless", asks(in(0), "PT1H", capacityLimit, 7.7)+fmt.Sprintf(described, ""))
		time.Sleep(aPoll)
		assert.Equal(t, []string{"own 7600 active"}, l.ledger(), "a unit is not guessed")
		assert.ErrorContains(t, l.ven().Problem(), "HTTP 502")

		l.with(func() { l.interfere = nil })
		time.Sleep(aPoll)
		l.with(func() { l.interfere = programFails })
		time.Sleep(3 * aPoll)
		assert.Equal(t, []string{"own 7600 active", "bare 7500 active", "unitless 7700 active"}, l.ledger())
		assert.Equal(t, []string{"0 PT10S 7 OK"}, l.reported("DEMAND"))
	})
}

func TestNewEventsAreSeenAtOnceAmongThousandsOfOldOnes(t *testing.T) {
	longtest.Only(t)
	withLink(t, func(t *testing.T, l *link) {
		l.with(func() { l.openLEADR = true })
		for i := range 2400 {
			l.put(fmt.Sprint("old", i), asks(in(-48*time.Hour), "PT1H", simpleLevel, 3)+
				fmt.Sprintf(`, "priority": %d, "reportDescriptors": [{"payloadType": "USAGE"}], "createdDateTime": %[2]q, "modificationDateTime": %[2]q`, i%2, in(-50*time.Hour)))
		}
		time.Sleep(aPoll)
		start := in(0)
		l.put("new", asks(start, "PT1H", simpleLevel, 1)+`, "priority": 1`) // In the middle of the list.
		time.Sleep(aPoll)
		assert.Equal(t, []string{"new 400 active"}, l.ledger())

		l.with(func() { clear(l.calls) })
		l.put("new", asks(start, "PT1H", simpleLevel, 2)+`, "priority": 1`)
		time.Sleep(2 * time.Second)
		assert.Equal(t, []string{"new 400 released", "new 800 active"}, l.ledger())
		l.with(func() { assert.Less(t, l.calls["GET /events"], 10, "of 49 pages") })

		// One more is added in mid-list, behind a reading that another has set off.
		l.put("price", asks(start, "PT1H", "PRICE", 1)+`, "priority": 0`)
		sly := l.stamped("old15x", "EVENT", asks(start, "PT1H", capacityLimit, 9500)+`, "programID": "p1", "priority": 0`)
		l.with(func() {
			sly["createdDateTime"] = l.events["old0"]["createdDateTime"]
			clear(l.calls)
			l.interfere = func(_ http.ResponseWriter, r *http.Request) bool {
				if r.FormValue("skip") == "2000" && l.calls["GET /events"] > 20 {
					l.events["old15x"] = sly
				}
				return false
			}
		})
		time.Sleep(2 * aPoll)
		assert.Contains(t, l.ledger(), "old15x 9500 active")

		l.put("old1500", asks(in(0), "PT1H", capacityLimit, 9000)+`, "priority": 0`)
		time.Sleep(time.Minute + aPoll)
		assert.Contains(t, l.ledger(), "old1500 9000 active")
		assert.Empty(t, l.reported("USAGE"), "old events are owed nothing")
		assert.NoError(t, l.ven().Problem())
	})
}

func TestEachReportIsStoredOnceWhereNamesAreUnique(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.with(func() { l.openLEADR = true })
		l.put("e", asks(in(0), "PT10S", simpleLevel, 0, 0)+`, "reportDescriptors": [
			{"payloadType": "READING", "units": "VOLTS"}, {"payloadType": "READING", "units": "KW", "readingType": "DIRECT_READ"},
			{"payloadType": "DEMAND", "units": "W", "aggregate": true}, {"payloadType": "DEMAND", "startInterval": 0, "numIntervals": 1}]`)
		time.Sleep(20*time.Second + aPoll)
		l.failOver()
		time.Sleep(2 * aPoll)
		assert.Equal(t, []string{"10 PT10S MISSING 11 PT10S MISSING", "10 PT10S 7e+03 OK 11 PT10S 7e+03 OK"}, l.reported("READING"))
		assert.Equal(t, []string{"10 PT10S 7e+03 OK", "10 PT10S 7e+06 OK 11 PT10S 7e+06 OK"}, l.reported("DEMAND"))
		l.with(func() {
			require.Len(t, l.reports, 4)
			assert.Equal(t, "W", l.reports[3].Descriptors[0].Units)
			assert.Equal(t, "AGGREGATED_REPORT", l.reports[3].Resources[0].Name)
		})
		assert.NoError(t, l.ven().Problem())
	})
}

func TestAConflictIsNotASuccess(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		refused := map[string]bool{}
		conflict := func(always bool) func(http.ResponseWriter, *http.Request) bool {
			return func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method != http.MethodPost || !strings.HasSuffix(r.URL.Path, "/reports") {
					return false
				}
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(strings.NewReader(string(body)))
				var posted report
				assert.NoError(t, json.Unmarshal(body, &posted))
				if refused[posted.ReportName] = refused[posted.ReportName] || always; refused[posted.ReportName] {
					w.WriteHeader(http.StatusConflict)
				}
				return refused[posted.ReportName]
			}
		}
		l.with(func() { l.interfere = conflict(true) })
		l.put("e", asks(in(0), "PT10S", simpleLevel, 0)+`, "reportDescriptors": [{"payloadType": "DEMAND"}]`)
		time.Sleep(10*time.Second + aPoll)
		assert.ErrorContains(t, l.ven().Problem(), "HTTP 409")
		l.with(func() { l.interfere = conflict(false) }) // The names tried so far stay taken.
		time.Sleep(aPoll)
		assert.Equal(t, []string{"10 PT10S 7e+03 OK"}, l.reported("DEMAND"))
	})
}

func TestAReservationRaisesTheCeilingInForce(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("subscribed", asks(in(-time.Hour), "P9999Y", capacitySubscription, 6000))
		time.Sleep(aPoll)
		assert.Equal(t, 1000.0, l.status().TargetKW)
		l.put("reserved", asks(in(0), "PT60S", "IMPORT_CAPACITY_RESERVATION", 700))
		time.Sleep(50 * time.Second)
		assert.Equal(t, 300.0, l.status().TargetKW)
		time.Sleep(15 * time.Second)
		assert.Equal(t, 1000.0, l.status().TargetKW)
	})
}

func TestEditingAStartNowEventKeepsItsStart(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		// edit gives the end of the command in force afterwards, or "none". A new leader must agree.
		edit := func(fields string) string {
			end := func() string {
				commands, err := l.client.Commands(t.Context())
				require.NoError(t, err)
				require.NotEmpty(t, commands)
				if last := commands[len(commands)-1]; last.Open() {
					return last.End.UTC().Round(time.Second).Format(time.RFC3339)
				}
				return "none"
			}
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			l.put("e", fields)
			time.Sleep(aPoll)
			before := end()
			l.failOver()
			time.Sleep(aPoll)
			assert.Equal(t, before, end())
			return before
		}
		edit(asks(in(time.Hour), "PT100S", simpleLevel, 1))
		end, sooner := in(101*time.Second), in(71*time.Second)
		assert.Equal(t, end, edit(asks(startNow, "PT100S", simpleLevel, 1)), "brought forward")
		assert.Equal(t, end, edit(asks(startNow, "PT100S", simpleLevel, 1)+`, "eventName": "renamed"`))
		assert.Equal(t, end, edit(asks(startNow, "PT100S", simpleLevel, 2)), "deepened")
		assert.Equal(t, "none", edit(asks(startNow, "PT20S", simpleLevel, 2)), "shortened to less than it has run")
		assert.Equal(t, sooner, edit(asks(startNow, "PT70S", simpleLevel, 2)), "lengthened again")
		time.Sleep(30 * time.Second)
		assert.Equal(t, "none", edit(asks(startNow, "PT70S", simpleLevel, 2)+`, "eventName": "over"`), "renamed after its end")
		time.Sleep(time.Minute)
		end = in(31 * time.Second)
		assert.Equal(t, end, edit(asks(startNow, "PT30S", simpleLevel, 3)), "used for a new call")
	})
}

func TestAStartNowEventEditedBeforeItWasSeenCountsFromItsCreation(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(startNow, "PT60S", simpleLevel, 1, 2)+fmt.Sprintf(`, "createdDateTime": %q`, in(-90*time.Second)))
		time.Sleep(aPoll)
		assert.Equal(t, []string{"e 800 active"}, l.ledger())
	})
}

func TestATokenServerThatKnowsNoScopesIsAskedWithout(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.with(func() {
			l.openLEADR, l.tokens = true, l.tokens+1
			l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
				refuses := r.FormValue("scope") != ""
				if refuses {
					http.Error(w, `{"error": "invalid_scope"}`, http.StatusBadRequest)
				}
				return refuses
			}
		})
		l.put("e", asks(in(0), "PT1H", simpleLevel, 1))
		time.Sleep(aPoll)
		assert.Equal(t, []string{"e 400 active"}, l.ledger())
	})
}
