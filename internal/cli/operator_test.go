package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// verb runs a command line in this process.
func verb(t *testing.T, line string) (stdout, problem string, code int) {
	var out bytes.Buffer
	root := newRoot()
	root.SetOut(&out)
	root.SetErr(&bytes.Buffer{})
	root.SetArgs(strings.Split(line, " "))
	err := root.ExecuteContext(t.Context())
	if exit, ok := errors.AsType[exitError](err); ok {
		return out.String(), err.Error(), exit.code
	} else if err != nil {
		return out.String(), err.Error(), 1
	}
	return out.String(), "", 0
}

func withControllers(t *testing.T, test func(t *testing.T, c *apitest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := apitest.New(t, nil)
		original := http.DefaultTransport
		http.DefaultTransport = c.HTTP.Transport
		defer func() { http.DefaultTransport = original }()
		t.Setenv("EBBGATE_DIR", "")
		t.Setenv("EBBGATE_CONTROLLERS", "http://c0.api, http://c1.api,http://c2.api/")
		t.Setenv("EBBGATE_TOKEN", c.Tokens[auth.Command])
		test(t, c)
	})
}

func TestOperatorsDay(t *testing.T) {
	withControllers(t, func(t *testing.T, _ *apitest.Cluster) {
		out := t.TempDir()
		for _, step := range []struct {
			line string
			code int
			want string
		}{
			{"release", 1, "no command is in force"},
			{"report", 1, "no command has been given"},
			{"curtail 1.1MW --for 2h --id a --note \x1b[2Jhello", 0, "Delivered      1100 kW of 1100 kW (100%)"},
			{"curtail 1100 kw --for 120m --id a --note \x1b[2Jhello --json", 0, `"result": "delivered"`},
			{"curtail 1MW --for 3h", 1, "name it in replaces"},
			{"curtail 1MW --for 3h --json", 1, `"outcome": "refused"`},
			{"curtail 1MW --for 1s --alongside", 0, "1100 kW of 1000 kW"},
			{"curtail 2MW --for 3h --id b", exitShortfall, "500 kW; the site can deliver 1500 kW of 2000 kW: too much traffic"},
			{"curtail 1.1MW --for 2h --id a --note \x1b[2Jhello", exitUnconfirmed, "it is replaced"},
			{"status", 0, "State          short"},
			{"status", 0, "Health         healthy\nCan still lose controllers: 1, routers: 1, gates: 2"},
			{"status --json", 0, `"shortfall_kw": 500`},
			{"curtail 6MW --limit --for 1h --at 2000-01-02T11:00-06:00 --id c", 0, "stay under 6000 kW from 2000-01-02T17:00:00Z"},
			{"release", 0, "Ramp ends"},
			{"release c --json", 0, `"outcome": "cancelled"`},
			{"status --commands", 0, "released       b: cut 2000 kW"},
			{"report a", 0, "Note            [2Jhello"},
			{"report --format csv --out " + out, 0, "b,command,"},
			{"report c", 1, "nothing to settle"},
			{"cordon site/rack=r1", 0, "m1, m2"},
			{"cordon", 0, "site/rack=r1, by command"},
			{"uncordon site/rack=r1", 0, "none"},
		} {
			stdout, problem, code := verb(t, step.line)
			assert.Equal(t, step.code, code, "%s: %s", step.line, problem)
			assert.Contains(t, stdout+problem, step.want, step.line)
			if strings.Contains(step.line, "--json") {
				assert.True(t, json.Valid([]byte(stdout)), stdout)
			}
			time.Sleep(2 * time.Second)
		}
		assert.FileExists(t, filepath.Join(out, "settlement-b.html"))
	})
}

func TestCurtailSaysHowToSettleAnUnknownOutcome(t *testing.T) {
	withControllers(t, func(t *testing.T, c *apitest.Cluster) {
		leader, others := c.Leader()
		c.OnChange.Store(new(func() { c.Cut(leader, others...) }))
		_, problem, code := verb(t, "curtail 1MW --for 1h --id a --controllers "+apitest.URL(leader))
		assert.Equal(t, exitUnknown, code)
		assert.Contains(t, problem, "--id a")
	})
}

func TestReleaseWithNoIDNeverGuesses(t *testing.T) {
	withControllers(t, func(t *testing.T, c *apitest.Cluster) {
		run := func(line string, wantCode int, want string) {
			stdout, problem, code := verb(t, line)
			assert.Equal(t, wantCode, code, "%s: %s", line, problem)
			assert.Contains(t, stdout+problem, want, line)
		}
		run("curtail 1MW --for 1h --id evening --alongside --at 2000-01-01T00:04Z", 0, "")
		c.Told.Store(&[]command.Start{{ID: "evening", At: time.Now(), Baseline: command.Baseline{KW: apitest.BaselineKW}}})
		run("release", 1, "to cancel the next one, run: ebbgate release evening")
		run("curtail 1kW --for 1h --id test --alongside --no-wait", 0, "")
		run("curtail 2kW --for 1h --id drill --alongside --no-wait", 0, "")
		run("release", 1, "name the one to release: test, drill")
		run("release drill", 0, "released")

		leader, _ := c.Leader()
		c.OnChange.Store(new(func() { c.CutOneWay(leader+".api", "operator") }))
		run("release --controllers "+apitest.URL(leader), exitUnknown, "run: ebbgate release test")
		c.OnChange.Store(nil)
		c.Heal()
		run("status --commands", 0, "active         evening")
		run("status --commands", 0, "released       test")
	})
}

func TestTheRepeatOfAnEndedCommandFails(t *testing.T) {
	withControllers(t, func(t *testing.T, _ *apitest.Cluster) {
		for id, ending := range map[string]struct{ flags, outcome string }{
			"later": {"--at 2000-01-02T00:00Z", "cancelled"}, "now": {"--no-wait", "released"},
		} {
			line := "curtail 1MW --for 1h --id " + id + " " + ending.flags
			for range 2 {
				_, problem, code := verb(t, line)
				require.Zero(t, code, problem)
			}
			verb(t, "release "+id)
			stdout, problem, code := verb(t, line)
			assert.Equal(t, exitUnconfirmed, code)
			assert.Contains(t, problem, "it is "+ending.outcome)
			assert.NotContains(t, stdout, "Recorded")
		}
	})
}

func TestBadCommandLinesSendNothing(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") }))
	defer server.Close()
	t.Setenv("EBBGATE_DIR", "")
	t.Setenv("EBBGATE_CONTROLLERS", server.URL)
	t.Setenv("EBBGATE_TOKEN", "token")
	twoLines := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(twoLines, []byte("one\ntwo\n"), 0o600))
	for line, cause := range map[string]string{
		"curtail":                                    "give a power",
		"curtail 1200 --for 1h":                      "has no unit",
		"curtail -1.2MW --for 1h":                    `"-1.2MW" is negative`,
		"curtail --for 1h -- -5kW":                   "is negative",
		"curtail 0kW --for 1h":                       "cut_kw is 0",
		"curtail 1,200kW --for 1h":                   "has a comma",
		"curtail 1.2MWh --for 1h":                    "unknown unit",
		"curtail 1 2MW --for 1h":                     "is not a power",
		"curtail 1MW":                                "--for must say",
		"curtail 1MW --for -1h":                      "is negative",
		"curtail 1MW --for 60":                       "has no unit",
		"curtail 1MW --for 1h --at 2027-01-05T17:00": "with its zone",
		"curtail 1MW --for 1h --margin 2":            "not a percentage",
		"curtail 1MW --for 1h --ramp-down 5kW":       "not a ramp",
		"curtail 1MW --for 1h --baseline 0kW":        "--baseline must be above zero",
		"status --controllers localhost:7400":        "not a controller's URL",
		"status --dir " + t.TempDir():                "no cluster is up",
		"status --token-file " + twoLines:            "one secret",
		"report --format pdf":                        "use text, html",
	} {
		_, problem, code := verb(t, line)
		assert.Equal(t, 1, code, line)
		assert.Contains(t, problem, cause, line)
	}
}

func TestTheTopDirectoryOfAFleetNamesThoseOfItsSites(t *testing.T) {
	dir := t.TempDir()
	const state = `{"format": 1, "sites": [{"site": "south-1", "area": "south"}, {"site": "east-1", "area": "east"}], "secrets": {}}`
	require.NoError(t, os.WriteFile(filepath.Join(dir, "sites.json"), []byte(state), 0o600))
	for _, line := range []string{"status", "curtail 1kW --for 1m"} {
		_, problem, code := verb(t, line+" --dir "+dir)
		assert.Equal(t, 1, code, line)
		assert.Contains(t, problem, filepath.Join(dir, "south-1")+", "+filepath.Join(dir, "east-1"), line)
	}
}
