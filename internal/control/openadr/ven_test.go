package openadr

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// link is three controllers, each with a VEN, and a VTN.
type link struct {
	// grid is what a controller reads when it starts.
	grid *config.Grid
	*apitest.Cluster
	*mockVTN
	client     *api.Client
	secretFile string
	vens       sync.Map
}

func withLink(t *testing.T, test func(t *testing.T, l *link)) {
	t.Parallel()
	_, err := spec()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		l := &link{mockVTN: newMockVTN(t), secretFile: filepath.Join(t.TempDir(), "secret")}
		require.NoError(t, os.WriteFile(l.secretFile, []byte("\ufeff"+vtnSecret+"\r\n"), 0o600))
		grid := config.Grid{
			URL: vtnURL, ClientID: "larkspur", SecretFile: l.secretFile, ProgramID: "p1", Targets: []string{"north", "big"},
			SimpleKW: []float64{400, 800, 1200}, ReportS: 10, ControlSetpoint: config.NegativeCuts, RelativeToPresent: true,
		}
		l.grid = &grid
		l.Cluster = apitest.New(t, func(ctx context.Context, n *apitest.Node) {
			ven, err := New(Config{Grid: grid, Ledger: n.Ledger, Control: n.Server, Clock: n.Clock, Log: n.Log, Transport: l.mockVTN})
			if assert.NoError(t, err) {
				l.vens.Store(n.Ledger.Name(), ven)
				ven.Run(ctx)
			}
		})
		l.client = l.Client(l.Names...)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		test(t, l)
	})
}

const aPoll = 3 * time.Second

func in(d time.Duration) string { return time.Now().Add(d).UTC().Format(time.RFC3339) }

// asks is an event with an interval for each value.
func asks(start, length, payloadType string, values ...any) string {
	var intervals []string
	for i, value := range values {
		intervals = append(intervals, fmt.Sprintf(`{"id": %d, "payloads": [{"type": %q, "values": [%v]}]}`, 10+i, payloadType, value))
	}
	return fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": %q}, "intervals": [%s]`, start, length, strings.Join(intervals, ","))
}

// ledger describes each command as "event kW outcome".
func (l *link) ledger() (lines []string) {
	commands, err := l.client.Commands(l.t.Context())
	require.NoError(l.t, err)
	for _, c := range commands {
		kw := c.LimitKW
		if kw == nil {
			kw = c.CutKW
		}
		lines = append(lines, fmt.Sprint(eventOf(c), " ", *kw, " ", c.Outcome))
	}
	return lines
}

func (l *link) status() api.Status {
	status, err := l.client.Status(l.t.Context())
	require.NoError(l.t, err)
	return status
}

func (l *link) ven() *VEN {
	leader, _ := l.Leader()
	ven, _ := l.vens.Load(leader)
	return ven.(*VEN)
}

// unavailable fails the calls to a path.
func unavailable(path string) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		fails := strings.Contains(r.URL.Path, path)
		if fails {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	}
}

func (l *link) failOver() {
	leader, others := l.Leader()
	l.Cut(leader, others...)
	time.Sleep(aPoll)
	l.Stop(leader)
	l.Heal()
	l.Start(leader)
	time.Sleep(time.Second)
}

func TestEventsBecomeCommandsOnceEachAcrossFailover(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("steps", asks(in(10*time.Second), "PT20S", simpleLevel, 1, 3, 0, 2))
		l.put("limit", asks("0001-01-01T00:00:00Z", "P9999Y", capacityLimit, 6900)+`, "targets": ["north"]`)
		l.put("elsewhere", asks(in(0), "PT1H", simpleLevel, 3)+`, "targets": ["south"]`)
		l.put("price", asks(in(0), "PT1H", "PRICE", 0.17))
		time.Sleep(aPoll)
		assert.Equal(t, 100.0, l.status().TargetKW)

		var cutsKW []float64
		for began, i := time.Now(), 1; i <= 4; i++ {
			l.failOver()
			time.Sleep(time.Until(began.Add(time.Duration(20*i) * time.Second)))
			cutsKW = append(cutsKW, l.status().DeliveredKW)
			assert.Equal(t, apitest.BaselineKW, l.status().BaselineKW)
		}
		assert.InDeltaSlice(t, []float64{400, 1200, 940, 800}, cutsKW, 10, "the third is 13 s into the ramp back")
		time.Sleep(10 * time.Second)
		assert.Equal(t, []string{"limit 6900 active", "steps 400 completed", "steps 1200 completed", "steps 800 completed"}, l.ledger())
		assert.NoError(t, l.ven().Problem())
	})
}

func TestChangesAndCancellations(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		start := in(0)
		for _, step := range []struct {
			fields string
			want   []string
		}{
			{asks(start, "PT1H", simpleLevel, 1), []string{"e 400 active"}},
			{asks(start, "PT1H", simpleLevel, 1) + `, "eventName": "renamed"`, []string{"e 400 active"}},
			{asks(start, "PT1H", simpleLevel, 2), []string{"e 400 released", "e 800 active"}},
			{asks(start, "PT1H", simpleLevel, 1), []string{"e 400 released", "e 800 released", "e 400 active"}},
			{asks("0001-01-01T00:00:00Z", "PT0S", simpleLevel, 1), []string{"e 400 released", "e 800 released", "e 400 released"}},
		} {
			l.put("e", step.fields)
			time.Sleep(aPoll)
			assert.Equal(t, step.want, l.ledger())
			assert.Equal(t, apitest.BaselineKW, l.status().BaselineKW)
		}

		l.put("deleted", asks(in(time.Hour), "PT1H", dispatchSetpoint, 6000))
		l.put("moved", asks(in(0), "PT1H", simpleLevel, 3))
		time.Sleep(aPoll)
		l.with(func() { delete(l.events, "deleted") })
		l.with(func() { l.events["moved"]["targets"] = []any{"south"} })
		time.Sleep(aPoll)
		assert.Equal(t, []string{"moved 1200 released", "deleted 6000 cancelled"}, l.ledger()[3:])
	})
}

func TestFailedListingIsNeverACancellation(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		for i := range 52 {
			l.put(fmt.Sprintf("a%02d", i), asks(in(0), "PT1H", "PRICE", 1))
		}
		l.put("a49x", asks(in(0), "PT1H", simpleLevel, 2)) // First on the second page.
		time.Sleep(aPoll)
		require.Equal(t, []string{"a49x 800 active"}, l.ledger())

		reply := func(status int, body string, when func(*http.Request) bool) func(http.ResponseWriter, *http.Request) bool {
			return func(w http.ResponseWriter, r *http.Request) bool {
				if !when(r) {
					return false
				}
				w.WriteHeader(status)
				_, _ = io.WriteString(w, body)
				return true
			}
		}
		always := func(*http.Request) bool { return true }
		reading := func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/events") }
		secondPage := func(r *http.Request) bool { return r.URL.Query().Get("skip") == "50" }
		for name, fault := range map[string]func(http.ResponseWriter, *http.Request) bool{
			"all 500":           reply(500, "", always),
			"all 404":           reply(404, "", always),
			"all 401":           reply(401, "", always),
			"a login page":      reply(200, "<html>", reading),
			"null":              reply(200, "null", reading),
			"empty everywhere":  reply(200, "[]", reading),
			"second page fails": reply(503, "", secondPage),
			"second page torn":  reply(200, `[{"id": "a51"`, secondPage),
		} {
			l.with(func() { l.interfere = fault })
			time.Sleep(aPoll)
			assert.Equal(t, []string{"a49x 800 active"}, l.ledger(), name)
			assert.Error(t, l.ven().Problem(), name)
		}

		l.with(func() {
			l.interfere = func(_ http.ResponseWriter, r *http.Request) bool {
				if secondPage(r) {
					delete(l.events, "a00") // Shifts the event onto the page already read.
				}
				return false
			}
		})
		time.Sleep(2 * aPoll)
		assert.Equal(t, []string{"a49x 800 active"}, l.ledger())
		assert.NoError(t, l.ven().Problem())
		assert.Equal(t, 4, testutil.CollectAndCount(l.ven()))
	})
}

func TestUnusableEventIsReportedAndCancelsNothing(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(0), "PT1H", simpleLevel, 1))
		time.Sleep(aPoll)
		l.put("e", asks(in(0), "PT1H", relativeSetpoint, 500))
		l.put("other", asks(in(0), "PT1H", simpleLevel, 2))
		time.Sleep(aPoll)
		assert.Equal(t, []string{"e 400 active", "other 800 active"}, l.ledger())
		assert.ErrorContains(t, l.ven().Problem(), "set grid.relative_setpoint")
	})
}

func TestOperatorAndGridShareTheSite(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		_, err := l.client.Curtail(t.Context(), command.Request{ID: "own", CutKW: new(1000.0), ForS: 20, ReleaseS: new(1.0)})
		require.NoError(t, err)
		l.put("e", asks(in(0), "PT1H", simpleLevel, 1)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE", "frequency": 0}]`)
		time.Sleep(aPoll)
		assert.Equal(t, "own", l.status().CommandID)
		time.Sleep(20 * time.Second)
		assert.Equal(t, 400.0, l.status().TargetKW)

		_, err = l.client.Release(t.Context(), l.status().CommandID)
		require.NoError(t, err)
		l.failOver()
		time.Sleep(10 * time.Second)
		assert.Equal(t, []string{" 1000 completed", "e 400 released"}, l.ledger(), "the opt-out stands")
		reports := l.reported("OPERATING_STATE")
		assert.Equal(t, "0 PT10S RUNNING_CURTAILED OK", reports[0])
		assert.Equal(t, "2 PT10S RUNNING_OPTED_OUT OK", reports[len(reports)-1])
	})
}

// reported describes each report of a type: for each interval, its id, length, value and quality.
func (l *link) reported(payloadType string) (reports []string) {
	l.with(func() {
		for _, r := range l.reports {
			var words []any
			for _, interval := range r.Resources[0].Intervals {
				words = append(words, interval.ID, fmt.Sprintf("PT%gS", interval.Period.Duration.seconds))
				for _, p := range interval.Payloads {
					if number, ok := p.Values[0].(float64); ok {
						p.Values[0] = fmt.Sprintf("%.2g", number)
					}
					words = append(words, p.Values[0])
				}
			}
			if r.Descriptors[0].PayloadType == payloadType {
				reports = append(reports, strings.TrimSpace(fmt.Sprintln(words...)))
			}
		}
	})
	return reports
}

func TestReports(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(5*time.Second), "PT36S", simpleLevel, 0, 3)+fmt.Sprintf(`, "eventName": "until %s",`, in(77*time.Second))+`
			"reportDescriptors": [
				{"payloadType": "DEMAND", "numIntervals": 1, "frequency": 1, "repeat": -1},
				{"payloadType": "USAGE"}, {"payloadType": "BASELINE"}, {"payloadType": "STORAGE_CHARGE_LEVEL"}]`)
		l.put("offer", fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": "PT1H"}, "reportDescriptors": [
			{"payloadType": "LOAD_SHED_DELTA_AVAILABLE", "startInterval": 0, "numIntervals": 3, "historical": false, "frequency": 1, "repeat": -1}]`,
			in(-150*time.Minute)))
		time.Sleep(40 * time.Second)
		l.with(func() {
			l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/reports") {
					w.WriteHeader(http.StatusInternalServerError)
					return true
				}
				return false
			}
		})
		time.Sleep(5 * time.Second)
		assert.ErrorContains(t, l.ven().Problem(), "a report to the grid failed")
		l.with(func() { l.interfere = nil })
		time.Sleep(30 * time.Second)
		assert.Equal(t, []string{"2 PT3600S 1.5e+03 ESTIMATED 3 PT3600S 1.5e+03 ESTIMATED 4 PT3600S MISSING"}, l.reported("LOAD_SHED_DELTA_AVAILABLE"))

		// No leader sees the event end: the next must find it, though it is no longer listed.
		leader, others := l.Leader()
		l.Cut(leader, others...)
		l.Cut(others[0], others[1])
		time.Sleep(5 * time.Second)
		l.Heal()
		time.Sleep(3 * aPoll)
		assert.Equal(t, []string{"10 PT36S 7e+03 OK", "11 PT36S 5.8e+03 OK"}, l.reported("DEMAND"))
		assert.Equal(t, []string{"10 PT36S 70 OK 11 PT36S 58 OK"}, l.reported("USAGE"))
		assert.Equal(t, []string{"10 PT36S MISSING 11 PT36S 7e+03 OK"}, l.reported("BASELINE"))
		assert.Equal(t, []string{"10 PT36S MISSING 11 PT36S MISSING"}, l.reported("STORAGE_CHARGE_LEVEL"))
	})
}

func TestAnIntervalPastTheEventsEndIsNotReported(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		const interval = `{"id": %d, "intervalPeriod": {"start": %q, "duration": "PT20S"}, "payloads": [{"type": "SIMPLE", "values": [0]}]}`
		l.put("e", fmt.Sprintf(`"duration": "PT30S", "intervals": [`+interval+`, `+interval+`],
			"reportDescriptors": [{"payloadType": "OPERATING_STATE", "frequency": 1, "repeat": -1}]`, 1, in(time.Hour), 2, in(5*time.Second)))
		time.Sleep(40 * time.Second)
		assert.Equal(t, []string{"2 PT20S RUNNING_NORMAL OK"}, l.reported("OPERATING_STATE"))
	})
}

func TestTokensAreReusedRenewedAndKeptPrivate(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		time.Sleep(70 * time.Second)
		l.with(func() {
			assert.Equal(t, 2, l.calls["POST /auth/token"], "one lasts a minute")
			l.tokens++ // Revokes it.
		})
		time.Sleep(aPoll)
		assert.NoError(t, l.ven().Problem())

		require.NoError(t, os.WriteFile(l.secretFile, []byte("wrong-secret"), 0o600))
		l.with(func() { l.tokens++ })
		time.Sleep(aPoll)
		require.ErrorContains(t, l.ven().Problem(), "invalid_client")
		assert.NotContains(t, l.ven().Problem().Error(), "wrong-secret")

		l.with(func() {
			l.interfere = func(w http.ResponseWriter, r *http.Request) bool {
				assert.Equal(t, "https", r.URL.Scheme)
				_, _ = io.WriteString(w, `{"tokenURL": "http://vtn.test/openadr3/3.1.0/auth/token"}`)
				return true
			}
		})
		time.Sleep(aPoll)
		assert.ErrorContains(t, l.ven().Problem(), "without TLS")
	})
}
