package api_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

type site struct {
	*apitest.Cluster
	t         *testing.T
	leader    string
	followers []string
}

func withSite(t *testing.T, test func(t *testing.T, s site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := site{Cluster: apitest.New(t, nil), t: t}
		s.leader, s.followers = s.Leader()
		time.Sleep(time.Second)
		test(t, s)
	})
}

func (s site) callAs(authorization, controller, route, body string) (int, map[string]any) {
	s.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequest(method, apitest.URL(controller)+path, strings.NewReader(body))
	require.NoError(s.t, err)
	request.Header.Set("Authorization", authorization)
	request.Header.Set("Ebbgate-By", "someone-else")
	response, err := s.HTTP.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	var reply map[string]any
	require.NoError(s.t, json.Unmarshal(text, &reply), "%s", text)
	return response.StatusCode, reply
}

func (s site) call(controller, route, body string) (int, map[string]any) {
	s.t.Helper()
	return s.callAs("Bearer "+s.Tokens[auth.Command], controller, route, body)
}

func outcomeOf(t *testing.T, err error) api.Outcome {
	t.Helper()
	problem, ok := errors.AsType[*api.Error](err)
	require.True(t, ok, "%v", err)
	return problem.Outcome
}

const cutA = `{"id": "a", "cut_kw": 1200, "for_s": 7200}`

func cut(id string, kw, forS float64) command.Request {
	return command.Request{ID: id, CutKW: &kw, ForS: forS}
}

func TestCommandThroughAFollower(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		code, reply := s.call(s.followers[0], "POST /v1/curtailments", cutA)
		assert.Equal(t, http.StatusCreated, code)
		assert.Subset(t, reply, map[string]any{"id": "a", "cut_kw": 1200.0, "by": "command", "outcome": "active"})
		require.NotNil(t, s.Node(s.leader).Planned(), "the plan goes out before the acknowledgement")

		for _, step := range []struct {
			route, body string
			want        int
		}{
			{"POST /v1/curtailments", "\ufeff" + `{"for_s": 7.2e3, "id": "a", "cut_kw": 1200.0}` + "\r\n", http.StatusOK},
			{"POST /v1/curtailments", `{"id": "a", "cut_kw": 1201, "for_s": 7200}`, http.StatusConflict},
			{"POST /v1/curtailments", `{"id": "b", "cut_kw": 100, "for_s": 9000}`, http.StatusConflict},
			{"GET /v1/curtailments/b", "", http.StatusNotFound},
			{"POST /v1/curtailments", `{"id": "b", "limit_kw": 6000, "for_s": 60, "replaces": "a"}`, http.StatusCreated},
			{"GET /v1/curtailments/a", "", http.StatusOK},
			{"DELETE /v1/curtailments/c", "", http.StatusNotFound},
		} {
			code, _ := s.call(s.followers[1], step.route, step.body)
			assert.Equal(t, step.want, code, "%s %s", step.route, step.body)
		}
		_, reply = s.call(s.followers[1], "GET /v1/status", "")
		assert.Subset(t, reply, map[string]any{"state": "holding", "command_id": "b", "baseline_kw": 7000.0, "target_kw": 1000.0, "leader": s.leader})

		for range 2 {
			code, reply = s.call(s.leader, "DELETE /v1/curtailments/b", "")
			assert.Equal(t, http.StatusOK, code)
			assert.Equal(t, "released", reply["outcome"])
		}
	})
}

func TestBadInputNamesItsCauseAndRecordsNothing(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		for body, cause := range map[string]string{
			``:                                       "not the expected JSON",
			`{"id": "a"`:                             "not the expected JSON",
			`[]`:                                     "not the expected JSON",
			`null`:                                   "id is required",
			cutA + cutA:                              "more after the object",
			`{"id": "a", "cut_kw": -1, "for_s": 1}`:  "cut_kw is -1",
			`{"id": "a", "cut_kw": "1MW"}`:           "cut_kw must be a plain number",
			`{"id": "a", "cut_mw": 1, "for_s": 1}`:   `unknown field "cut_mw"`,
			`{"id": "a", "cut_kw": 1}`:               "for_s is 0",
			`{"id": "a", "start_at": "2027-01-05"}`:  "must carry its zone",
			strings.Repeat(" ", 1<<16) + "  " + cutA: "larger than 65536 bytes",
		} {
			code, reply := s.call(s.followers[0], "POST /v1/curtailments", body)
			assert.Contains(t, []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge}, code)
			assert.Equal(t, "refused", reply["outcome"])
			assert.Contains(t, reply["error"].(map[string]any)["message"], cause)
		}
		commands, err := s.Client(s.leader).Commands(t.Context())
		require.NoError(t, err)
		assert.Empty(t, commands)
	})
}

func TestEachWrongCredentialOnEachEndpoint(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		routes := s.Node(s.leader).Server.Patterns()
		require.Len(t, routes, 17)
		for _, controller := range []string{s.leader, s.followers[0]} {
			for _, route := range routes {
				route = strings.NewReplacer("{id}", "a", "{selector}", "m1", "{name}", "m1").Replace(route)
				wrong := map[string]int{
					"": 401, "Bearer ": 401, "Bearer guess": 401, "Basic " + s.Tokens[auth.Command]: 401,
					"Bearer " + auth.Hash(s.Tokens[auth.Command]): 401, "Bearer " + s.Tokens[auth.Chat]: 403, "Bearer " + s.Tokens[auth.View]: 403,
				}
				if strings.HasPrefix(route, "GET") && route != "GET /v1/ticket" {
					delete(wrong, "Bearer "+s.Tokens[auth.View])
					code, _ := s.callAs("Bearer "+s.Tokens[auth.View], controller, route, "")
					assert.Contains(t, []int{http.StatusOK, http.StatusNotFound}, code, route)
				}
				for authorization, want := range wrong {
					code, _ := s.callAs(authorization, controller, route, cutA)
					assert.Equal(t, want, code, "%s with %q", route, authorization)
				}
			}
		}
		assert.Nil(t, s.Node(s.leader).Ledger.Order())
	})
}

func TestFollowerRidesOutASilentLeader(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.call(s.followers[0], "GET /v1/status", "")
		s.Cut(s.leader, s.followers...)
		code, _ := s.call(s.followers[0], "POST /v1/curtailments", cutA)
		assert.Equal(t, http.StatusCreated, code)
	})
}

func TestCutOffLeaderClaimsNothing(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.OnChange.Store(new(func() { s.Cut(s.leader, s.followers...) }))
		_, err := s.Client(s.leader).Curtail(t.Context(), cut("a", 1200, 7200))
		assert.Equal(t, api.Unknown, outcomeOf(t, err), "it had the entry in its log")

		code, reply := s.call(s.leader, "POST /v1/curtailments", cutA)
		assert.Equal(t, http.StatusServiceUnavailable, code)
		assert.Equal(t, "refused", reply["outcome"])

		code, reply = s.call(s.leader, "GET /v1/status", "")
		assert.Equal(t, http.StatusServiceUnavailable, code)
		assert.NotContains(t, reply, "delivered_kw")
		assert.Contains(t, reply["error"].(map[string]any)["message"], "has no leader")
	})
}

func TestClientFindsAControllerThatAnswers(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.Stop(s.followers[0])
		s.Cut("operator", s.followers[1]+".api")
		client := s.Client(s.followers[0], s.followers[1], s.leader)
		began := time.Now()
		result, err := client.Curtail(t.Context(), cut("a", 100, 100))
		require.NoError(t, err)
		assert.False(t, result.Repeat)
		assert.Less(t, time.Since(began), time.Second, "on fake time")
	})
}

func TestClientSaysWhetherTheOutcomeIsUnknown(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		outcome := func(client *api.Client) api.Outcome {
			_, err := client.Curtail(t.Context(), cut("a", 100, 100))
			return outcomeOf(t, err)
		}
		client := s.Client(s.leader)
		_, err := client.Status(t.Context())
		require.NoError(t, err)
		s.OnChange.Store(new(func() { s.CutOneWay(s.leader+".api", "operator") }))
		assert.Equal(t, api.Unknown, outcome(client))
		assert.NotNil(t, s.Node(s.leader).Ledger.Order(), "only the reply was lost")

		s.Stop(s.Names...)
		assert.Equal(t, api.Refused, outcome(s.Client(s.followers...)))
	})
}

func TestScheduledCommandStartsUnderANewLeader(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		client, request := s.Client(s.Names...), cut("a", 100, 10)
		request.StartAt = time.Now().Add(20 * time.Second)
		_, err := client.Curtail(t.Context(), request)
		require.NoError(t, err)
		status, err := client.Status(t.Context())
		require.NoError(t, err)
		assert.Equal(t, planner.Normal, status.State)
		assert.Equal(t, "a", status.Next.ID)

		s.Stop(s.leader)
		time.Sleep(35 * time.Second)
		done, err := client.Command(t.Context(), "a")
		require.NoError(t, err)
		assert.Equal(t, command.Completed, done.Outcome)
		assert.WithinDuration(t, request.StartAt, done.StartedAt, 100*time.Millisecond)
	})
}

func TestCordons(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		client := s.Client(s.followers...)
		_, err := client.Cordon(t.Context(), command.Cordon{Selector: "m9"}, false)
		assert.ErrorContains(t, err, "selects no machine")
		_, err = client.Cordon(t.Context(), command.Cordon{Selector: "m9"}, true)
		require.NoError(t, err)
		_, err = client.Cordon(t.Context(), command.Cordon{Selector: "site/rack=r1", By: "forged"}, false)
		require.NoError(t, err)

		s.Stop(s.leader)
		cordons, err := client.Cordons(t.Context())
		require.NoError(t, err)
		assert.Equal(t, []string{"m1", "m2"}, cordons.Machines)
		assert.Equal(t, "command", cordons.Cordons[1].By)
		cordons, err = client.Uncordon(t.Context(), "site/rack=r1")
		require.NoError(t, err)
		assert.Empty(t, cordons.Machines)
	})
}

func TestRecordSurvivesTheLeaderAndARestartOfAll(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		client := s.Client(s.Names...)
		time.Sleep(40500 * time.Millisecond)
		_, err := client.Curtail(t.Context(), cut("a", 2000, 30))
		require.NoError(t, err)
		time.Sleep(time.Second)
		flex := report.Instance{Started: []report.Started{{Flexible: true}}}
		moved := report.Instance{Started: []report.Started{{Flexible: true, Moved: true}}}
		s.Node(s.leader).Server.Gate(report.Gate{Name: "m1", Instances: []report.Instance{flex, moved}})
		served := map[string]report.Served{"flex": {Timings: []report.Timing{{FirstTokenS: 2, PerTokenS: 0.5}, {PerTokenS: 0.5}}}}
		s.Node(s.leader).Server.Router(report.Router{Accepted: 2, Late: 2, Served: served, Refused: [fleet.RefusalCount]uint32{1: 3}})
		time.Sleep(10 * time.Second)
		s.Cut(s.leader, s.followers...)
		time.Sleep(100 * time.Second)
		s.Stop(s.Names...)
		s.Heal()
		for _, name := range s.Names {
			s.Start(name)
		}

		evidence, err := client.Evidence(t.Context(), "a")
		require.NoError(t, err)
		assert.Len(t, evidence.Samples, 30+30+60, "one a second, from the baseline window to the end of the release")
		assert.InDelta(t, apitest.BaselineKW, evidence.Samples[29].KW, 1)
		assert.InDelta(t, apitest.BaselineKW-apitest.AvailableKW, evidence.Samples[31].KW, 1)
		var users command.Users
		shortfallKW := 0.0
		for _, period := range evidence.Periods {
			users.Add(period.Users)
			shortfallKW = max(shortfallKW, period.ShortfallKW)
		}
		assert.Equal(t, command.Users{Accepted: 2, Refused: 3, Finished: 2, Late: 2, Flex: 2, FlexSmall: 1, HeldBack: 1, FirstTokenS: 2, PerTokenS: 1, Started: map[fleet.Pool]int{"large": 1, "small": 1}}, users)
		assert.Equal(t, 500.0, shortfallKW)
	})
}

func TestALongRecordIsReadInPages(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		const rows = 25_000
		client := s.Client(s.Names...)
		time.Sleep(40 * time.Second)
		result, err := client.Curtail(t.Context(), cut("a", 100, 3600))
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		var dense command.Record
		for i := range int64(rows) {
			dense.Samples = append(dense.Samples, command.Sample{AtMS: result.Command.Start.Add(time.Minute).UnixMilli() + i, KW: float64(i)})
		}
		_, err = s.Node(s.leader).Ledger.Apply(t.Context(), command.Entry{Observed: &dense})
		require.NoError(t, err)

		evidence, err := client.Evidence(t.Context(), "a")
		require.NoError(t, err)
		require.InDelta(t, 30+2+rows, len(evidence.Samples), 1)
		assert.Equal(t, dense.Samples, evidence.Samples[len(evidence.Samples)-rows:])
		assert.Zero(t, evidence.Next)
	})
}

func TestAScheduledCutThatLooksOutOfReachIsRecordedWithAWarning(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		request := cut("big", 2*apitest.AvailableKW, 60)
		request.StartAt = time.Now().Add(time.Hour)
		result, err := s.Client(s.followers[0]).Curtail(t.Context(), request)
		require.NoError(t, err)
		assert.Contains(t, result.Command.Warning, "3000.0 kW looks out of reach")
		assert.Empty(t, s.warnings(s.leader))

		request.ID, request.Replaces, request.StartAt = "soon", "big", time.Now().Add(time.Minute)
		_, err = s.Client(s.leader).Curtail(t.Context(), request)
		require.NoError(t, err)
		assert.Contains(t, s.warnings(s.leader), "soon is due soon, and the cut")
	})
}

func TestShortNoticeIsJudgedByTheForecast(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		warning := func(id string, cutKW float64, notice time.Duration) string {
			request := cut(id, cutKW, 60)
			request.StartAt, request.Alongside = time.Now().Add(notice), true
			result, err := s.Client(s.leader).Curtail(t.Context(), request)
			require.NoError(t, err)
			return result.Command.Warning
		}
		assert.Empty(t, warning("in-time", apitest.WithNoticeKW, time.Minute))
		assert.Empty(t, s.warnings(s.leader))
		assert.Empty(t, warning("firm", apitest.AvailableKW, 20*time.Second))
		assert.Contains(t, warning("hurried", apitest.WithNoticeKW, 20*time.Second), "it needs 40 s of notice, and has 20")
	})
}

func TestASlipThatIsReleasedLeavesNoFiguresBehind(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		client, slip, meant := s.Client(s.leader), cut("slip", 5000, 7200), cut("meant", 5, 7200)
		meant.Alongside = true
		_, err := client.Curtail(t.Context(), slip)
		require.NoError(t, err)
		_, err = client.Release(t.Context(), "slip")
		require.NoError(t, err)
		_, err = client.Curtail(t.Context(), meant)
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		status, err := client.Status(t.Context())
		require.NoError(t, err)
		assert.Equal(t, []any{"meant", planner.Holding, 5.0}, []any{status.CommandID, status.State, status.TargetKW})
		assert.InDelta(t, apitest.AvailableKW/2, status.DeliveredKW, 10, "halfway back from what was really cut")
		evidence, err := client.Evidence(t.Context(), "meant")
		require.NoError(t, err)
		require.NotEmpty(t, evidence.Periods)
		for _, period := range evidence.Periods {
			assert.NotEqual(t, "meant", period.CommandID, "it was never short")
		}
	})
}
