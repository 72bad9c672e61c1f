package dashboard

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
	roster := plan.Roster{Numbering: 0xab}.Join(plan.Gate{Instances: []plan.Instance{{Name: "s", Pool: fleet.Small}, {Name: "l", Pool: fleet.Large}}})
	s := served{Cluster: apitest.New(t, nil), ServeMux: http.NewServeMux(), site: &fixedSite{leading: true, picture: Picture{
		AtS: 1000, Roster: &roster, Activity: []planner.Activity{planner.Open, planner.Silent}, Loads: plan.Loads{255, 0},
		History: History{{AtS: 900, PowerKW: 1}, {AtS: 999, PowerKW: 2}},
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
		assert.JSONEq(t, `{"roster": "ab.1", "activity": "AgQ=", "loads": "/wA=", "history": [{"at_s": -1, "power_kw": 2}], "open": [], "past": [], "older": 0,
			"situation": "`+new(command.State).Situation(time.Now())+`"}`,
			body("/v1/dashboard/live?window_s=60&past=1"))
		assert.JSONEq(t, `{"tag": "ab.1", "pools": [{"pool": "large", "slots": [1], "names": ["l"]}, {"pool": "small", "slots": [0], "names": ["s"]}]}`,
			body("/v1/dashboard/roster"))
		assert.Contains(t, s.get("/", "").Header().Get("Content-Security-Policy"), "default-src 'self'; connect-src 'self' https://c0.example:7400 https://*:7400;")
		assert.Contains(t, s.get("/assets/main.js", "").Header().Get("Content-Type"), "javascript")
		assert.Equal(t, http.StatusNotFound, s.get("/assets/types.d.ts", "").Code)
		for _, name := range []string{"session", "live", "roster", "draft", "report"} {
			assert.Equal(t, http.StatusForbidden, s.get("/v1/dashboard/"+name, auth.Chat).Code, name)
		}
		for _, bad := range []string{"", "0", "-5", "NaN", "Inf", "1.2MW"} {
			assert.Contains(t, body("/v1/preview?cut_kw="+bad), "cut_kw must be a number above 0", bad)
		}
		assert.Contains(t, body("/v1/preview?cut_kw=7001"), "exceeds the site's whole draw of 7000.0 kW")
		assert.NotContains(t, body("/v1/preview?cut_kw=6999"), "reason")
		s.site.leading = false
		for _, path := range []string{"/v1/preview?cut_kw=1", "/v1/dashboard/roster", "/v1/dashboard/live?window_s=1&past=1"} {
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
		list := func() listing { return read[listing](t, s, "/v1/dashboard/live?window_s=1&past=1") }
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
	assert.Equal(t, History{
		{AtS: 1, PowerKW: 100, MeterKW: 99},
		{AtS: 2, PowerKW: 80, BaselineKW: 100, LimitKW: 80},
		{AtS: 3, PowerKW: 90, MeterKW: 99, BaselineKW: 100},
	}, history)
	assert.Len(t, history.With(HistoryS+2.5, &planner.Status{PowerKW: 1}, 0), 2)
}
