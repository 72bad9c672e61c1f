package dashboard

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

type fixedSite struct {
	picture Picture
	leading bool
}

func (s *fixedSite) Picture() (Picture, bool) { return s.picture, s.leading }

func (s *fixedSite) Preview(cutKW float64) (planner.Preview, bool) {
	return planner.Preview{CutKW: cutKW, BaselineKW: apitest.BaselineKW}, s.leading
}

// served is the dashboard of a leader.
type served struct {
	*apitest.Cluster
	*http.ServeMux
	site *fixedSite
}

func serve(t *testing.T) served {
	roster := plan.Roster{Numbering: 0xab}.Join(plan.Gate{Name: "m", Instances: []plan.Instance{{Name: "s", Pool: fleet.Small}, {Name: "l", Pool: fleet.Large}}})
	s := served{Cluster: apitest.New(t, nil), ServeMux: http.NewServeMux(), site: &fixedSite{leading: true, picture: Picture{
		AtS: 1000, Roster: &roster, Activity: []planner.Activity{planner.Open, planner.Silent}, Loads: plan.Loads{255, 0},
		History: History{}.With(900, &planner.Status{PowerKW: 1}, 0).With(999, &planner.Status{PowerKW: 2, AvailableKW: 4}, 0),
		Slow:    []planner.SlowMachine{{Slots: []plan.Slot{0}}},
	}}}
	leader, _ := s.Leader()
	node := s.Node(leader)
	Register(s.ServeMux, Config{Site: s.site, Server: node.Server, Ledger: node.Ledger, Controllers: []config.Controller{
		{Name: "c0", URL: "https://c0.example:7400/"}, {Name: "c1", URL: "https://[2001:db8::1]:7400"},
	}})
	return s
}

func (s served) get(path string, role auth.Role) *httptest.ResponseRecorder {
	request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+s.Tokens[role])
	s.ServeHTTP(reply, request)
	return reply
}

func read[Reply any](t *testing.T, s served, path string) (reply Reply) {
	t.Helper()
	got := s.get(path, auth.View)
	require.Equal(t, http.StatusOK, got.Code, got.Body)
	require.NoError(t, json.Unmarshal(got.Body.Bytes(), &reply))
	return reply
}

func TestEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serve(t)
		body := func(path string) string { return s.get(path, auth.View).Body.String() }
		assert.Contains(t, body("/v1/dashboard/session"), `"can_command":false`)
		assert.Contains(t, body("/v1/dashboard/session"), `{"name":"c0","url":"https://c0.example:7400/"}`)
		assert.JSONEq(t, `{"roster": "ab.1", "activity": "AgQ=", "loads": "/wA=", "slow": [0], "open": [], "past": [], "older": 0,
			"situation": "`+new(command.State).Situation(time.Now())+`"}`,
			body("/v1/dashboard/live?past=1"))
		assert.Contains(t, body("/v1/dashboard/history?window_s=60"), `{"points":[{"at_s":-1,"power_kw":2,"offer_kw":4}],"spans":[]`)
		assert.Contains(t, body("/v1/dashboard/history?window_s=86400"),
			`{"points":[],"spans":[{"at_s":-100,"power":{"low_kw":1,"mean_kw":1.5,"high_kw":2},"offer":{"low_kw":0,"mean_kw":2,"high_kw":4}}]`)
		assert.JSONEq(t, `{"tag": "ab.1", "pools": [{"pool": "large", "slots": [1], "names": ["l"], "machines": [0]},
			{"pool": "small", "slots": [0], "names": ["s"], "machines": [0]}], "machines": ["m"]}`,
			body("/v1/dashboard/roster"))
		assert.Contains(t, s.get("/", "").Header().Get("Content-Security-Policy"), "default-src 'self'; connect-src 'self' https://c0.example:7400 https://*:7400;")
		assert.Contains(t, s.get("/assets/main.js", "").Header().Get("Content-Type"), "javascript")
		assert.Equal(t, http.StatusNotFound, s.get("/assets/types.d.ts", "").Code)
		for _, name := range []string{"session", "live", "history", "roster", "draft", "report"} {
			assert.Equal(t, http.StatusForbidden, s.get("/v1/dashboard/"+name, auth.Chat).Code, name)
		}
		for _, bad := range []string{"", "0", "-5", "NaN", "Inf", "1.2MW"} {
			assert.Contains(t, body("/v1/preview?cut_kw="+bad), "cut_kw must be a number above 0", bad)
		}
		assert.Contains(t, body("/v1/preview?cut_kw=7001"), "exceeds the site's whole draw of 7000.0 kW")
		assert.NotContains(t, body("/v1/preview?cut_kw=6999"), "reason")
		s.site.leading = false
		for _, path := range []string{"/v1/preview?cut_kw=1", "/v1/dashboard/roster", "/v1/dashboard/live?past=1", "/v1/dashboard/history?window_s=1"} {
			assert.Equal(t, http.StatusServiceUnavailable, s.get(path, auth.View).Code, path)
		}
	})
}

func TestAFormIsReadExactlyOrSaysWhatIsWrong(t *testing.T) {
	now := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	form := func() url.Values {
		return url.Values{"cut": {"1.1 MW"}, "hold": {"2h"}, "at": {"2027-01-05T11:00-06:00"}, "note": {" <b>é</b> "}}
	}
	request, problems := readForm(form(), now)
	require.Empty(t, problems)
	require.NoError(t, request.Validate())
	assert.Equal(t, command.Request{
		ID: request.ID, CutKW: new(1100.0), ForS: 7200, StartAt: now.Add(5 * time.Hour), Note: " <b>é</b> ", Alongside: true,
	}, request)

	for field, causes := range map[string]map[string]string{
		"cut":  {"": "give the size", "1,5": "comma", "1200": "no unit", "0kW": "above zero", "-5": "negative", "-5kW": "negative", "1MWh": "unknown unit", "11GW": "at most"},
		"hold": {"": "how long", "1:30": "with units", "30": "no unit", "0": "some time", "-5m": "negative", "9000h": "a year"},
		"at":   {"": "its zone", "17:00": "its zone", "2027-01-05T11:00Z": "has passed", "2029-01-05T11:00Z": "a year"},
		"note": {strings.Repeat("é", 251): "502 bytes"},
	} {
		for text, cause := range causes {
			typed := form()
			typed.Set(field, text)
			_, problems := readForm(typed, now)
			assert.Len(t, problems, 1, text)
			assert.Contains(t, problems[field], cause, text)
		}
	}
}

func TestACutEndsOnlyTheCommandThatItNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serve(t)
		client := s.Client(s.Names...)
		record := func(request command.Request) {
			_, err := client.Curtail(t.Context(), request)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		call := func(form string) string {
			request := read[draft](t, s, "/v1/dashboard/draft?"+form).Request
			record(*request)
			return request.ID
		}
		ids := func(commands []command.Command) (ids []string) {
			for _, c := range commands {
				ids = append(ids, c.ID)
			}
			return ids
		}
		list := func() listing { return read[listing](t, s, "/v1/dashboard/live?past=1") }
		record(command.Request{ID: "plain", CutKW: new(100.0), ForS: 600})
		record(command.Request{ID: "grid", CutKW: new(200.0), ForS: 600, Alongside: true})
		deeper, weaker := call("cut=1MW&hold=1h"), call("cut=1kW&hold=1m")
		later := call("cut=2MW&hold=2h&at=" + time.Now().Add(10*time.Second).UTC().Format(time.RFC3339))
		time.Sleep(15 * time.Second)
		assert.Equal(t, []string{"plain", "grid", deeper, weaker, later}, ids(list().Open))

		named := call("cut=1kW&hold=1m&replaces=" + later)
		assert.Equal(t, []string{"plain", "grid", deeper, weaker, named}, ids(list().Open))
		again := read[draft](t, s, "/v1/dashboard/draft?cut=1kW&hold=1m&replaces="+later)
		assert.Nil(t, again.Request)
		assert.Contains(t, again.Problems["replaces"], "no longer in force")

		time.Sleep(time.Minute)
		assert.Equal(t, []string{named}, ids(list().Past))
		assert.Equal(t, 2, list().Older)
		assert.Contains(t, read[map[string]string](t, s, "/v1/dashboard/report?id="+later)["html"], "replaced by "+named)
	})
}

func TestHistoryNeverShowsABadMeterAsMeasured(t *testing.T) {
	var history History
	for atS, status := range []planner.Status{
		{State: planner.Normal, Status: metering.Status{Meter: metering.OK}},
		{State: planner.Normal, Status: metering.Status{Meter: metering.OK}, PowerKW: 100, BaselineKW: 100},
		{State: planner.Holding, Status: metering.Status{Meter: metering.Frozen}, PowerKW: 80, BaselineKW: 100, TargetKW: 20},
		{State: planner.Releasing, Status: metering.Status{Meter: metering.OK}, PowerKW: 90, BaselineKW: 100, TargetKW: 20},
	} {
		history = history.With(float64(atS), &status, 99)
	}
	assert.Equal(t, []Point{
		{AtS: 1, PowerKW: 100, MeterKW: 99},
		{AtS: 2, PowerKW: 80, BaselineKW: 100, LimitKW: 80},
		{AtS: 3, PowerKW: 90, MeterKW: 99, BaselineKW: 100},
	}, history.Points)
	assert.Len(t, history.With(recentS+2.5, &planner.Status{PowerKW: 1}, 0).Points, 2)
}

// aDay has run for 25 hours, with a cut of half a minute at noon of its last 24.
func aDay() (history History) {
	for atS := -25 * 3600.0; atS <= 0; atS++ {
		status := planner.Status{State: planner.Normal, PowerKW: 80_000 + 9000*math.Sin(atS/13751), AvailableKW: 14_000 + 2000*math.Sin(atS/5000)}
		if atS >= -12*3600 && atS < -12*3600+30 {
			status = planner.Status{State: planner.Holding, PowerKW: 60_000, BaselineKW: 80_000, TargetKW: 19_000, AvailableKW: 500}
		}
		status.Meter = metering.OK
		history = history.With(atS, &status, status.PowerKW)
	}
	return history
}

func TestADaysHistoryKeepsAShortCutThroughAHandover(t *testing.T) {
	history := aDay()
	handedOut := history.Shifted(0)
	history.With(1, &planner.Status{PowerKW: 1}, 0)
	assert.Equal(t, handedOut, history)

	left, err := cbor.Marshal(history)
	require.NoError(t, err)
	assert.Less(t, len(left), 70_000)
	var inherited History
	require.NoError(t, cbor.Unmarshal(left, &inherited))
	assert.Equal(t, history, inherited)

	spans := inherited.Shifted(1000).Spans
	assert.InDelta(t, 1000-dayS, spans[0].AtS, spanS)
	cut := spans[slices.IndexFunc(spans, func(s Span) bool { return s.LimitKW > 0 })]
	assert.Equal(t, []float32{1000 - 12*3600, 60_000, 61_000, 500}, []float32{float32(cut.AtS), cut.Power.LowKW, cut.LimitKW, cut.Offer.LowKW})
	assert.InDelta(t, 75_000, cut.Power.MeanKW, 100)
}

func TestACeilingEndsOnlyTheCommandThatItNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serve(t)
		ceiling := func(form string) draft { return read[draft](t, s, "/v1/dashboard/draft?hold=1h&ceiling="+form) }
		record := func(form string) string {
			recorded, err := s.Client(s.Names...).Curtail(t.Context(), *ceiling(form).Request)
			require.NoError(t, err)
			return recorded.Command.ID
		}
		assert.InDelta(t, apitest.BaselineKW-6000, ceiling("6MW").Preview.CutKW, 0)
		assert.Zero(t, ceiling("9MW").Preview.CutKW)
		utility, hall := record("6MW"), record("5MW")
		eased := record("5.5MW&replaces=" + hall)
		open := read[listing](t, s, "/v1/dashboard/live?past=1").Open
		require.Len(t, open, 2)
		assert.Equal(t, []any{utility, eased, 5500.0}, []any{open[0].ID, open[1].ID, *open[1].LimitKW})

		assert.Contains(t, ceiling("1MW&feed=a&replaces=" + utility).Problems["replaces"], "same feed")
		assert.Contains(t, ceiling("1MW&feed=a").Problems["feed"], "has no feeds")
		assert.Contains(t, ceiling("1MW&area=south").Problems, "area")
		assert.Contains(t, ceiling("0kW").Problems["cut"], "a ceiling must be above zero")
		assert.Contains(t, read[draft](t, s, "/v1/dashboard/draft?hold=1h&cut=1MW&feed=a").Problems["feed"], "not a cut")
	})
}
