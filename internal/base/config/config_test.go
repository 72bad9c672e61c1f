package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

const site = `format: 1
controllers:
  - {name: c1, raft: "c1:7001", feed: "c1:7002", url: "http://c1:7000"}
classes:
  flex: {name: auto}
models: {large: [big], small: [tiny]}
machine_types:
  mixed:
    labels: {hall: a, rack: unknown}
    engines:
      - {url: "http://127.0.0.1:8000", pool: large, profile: larkspur-large, gpus: [0, 1, 2, 3]}
      - {url: "http://127.0.0.1:8001", pool: small, profile: larkspur-small, gpus: [4]}
gates:
  g1: {type: mixed, labels: {rack: r7}}
`

func load(t *testing.T, text string) (*config.Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return config.Load(path)
}

func TestDefaultsFillWhatTheFileLeavesOut(t *testing.T) {
	for name, text := range map[string]string{"plain": site, "windows": "\ufeff" + strings.ReplaceAll(site, "\n", "\r\n")} {
		loaded, err := load(t, text)
		require.NoError(t, err, name)
		want := fleet.DefaultClasses()
		want[0].Never, want[1].Never, want[2].Aliases = loaded.Models[fleet.Small], loaded.Models[fleet.Large], []string{"auto"}
		assert.Equal(t, want, loaded.ClassTable())
		assert.True(t, filepath.IsAbs(loaded.Certificates), "paths count from the file")
	}
}

func TestGateIsLaidOverItsType(t *testing.T) {
	loaded, err := load(t, site)
	require.NoError(t, err)

	listed, err := loaded.Gate("g1", "")
	require.NoError(t, err)
	assert.Equal(t, map[string]string{"hall": "a", "rack": "r7"}, listed.Labels)
	assert.Equal(t, "g1/1", listed.Engines[1].Name)

	joining, err := loaded.Gate("g2", "mixed")
	require.NoError(t, err)
	assert.Equal(t, "unknown", joining.Labels["rack"])
	assert.Equal(t, "g2/1", joining.Engines[1].Name)

	_, err = loaded.Gate("g2", "")
	assert.ErrorContains(t, err, "--machine-type")
	_, err = loaded.Gate("g2", "mixd")
	assert.ErrorContains(t, err, `"mixd"`)
}

func TestAnyPoolsAndClasses(t *testing.T) {
	head, _, _ := strings.Cut(site, "classes:")
	loaded, err := load(t, head+`models: {small: [llama-8b], qwen: [qwen-coder], chat: [llama-70b]}
classes:
  coder: {pools: [qwen], aliases: [qwen, qwen-coder], adapters: [sql], per_token_ms: 40, per_prompt_token_ms: 0}
  cheap: {pools: [small, chat]}
`)
	require.NoError(t, err)
	table := loaded.ClassTable()
	assert.Equal(t, []string{"small", "chat", "cheap", "coder"}, table.Names())
	assert.Equal(t, table.Named("small").Target, table.Named("cheap").Target, "a class has its first pool's default target")
	coder, adapter := table.Resolve("sql")
	assert.Equal(t, "sql", adapter)
	assert.Equal(t, &fleet.Class{
		Name: "coder", Aliases: []string{"coder", "qwen", "qwen-coder"}, Adapters: []string{"sql"}, Pools: []fleet.Pool{"qwen"},
		Only: []string{"qwen-coder"}, Never: []string{"llama-70b", "llama-8b"}, Target: fleet.Target{FirstS: 1, PerTokenMs: 40, MaxGapS: 1},
	}, coder)

	onlyLarge, err := load(t, head+"models: {large: [big]}")
	require.NoError(t, err)
	assert.Equal(t, fleet.DefaultClasses().Names(), onlyLarge.ClassTable().Names())
}

func TestErrorsNameTheField(t *testing.T) {
	for _, c := range []struct{ old, replacement, want string }{
		{"format: 1", "format: 2", "format: is 2"},
		{"format: 1", "format: 1\nplacment: spread", "placment"},
		{"format: 1", "format: 1\nplacement: packed", "placement:"},
		{"format: 1", "format: 1\nclock_scale: .nan", "clock_scale:"},
		{"format: 1", "format: 1\npublic_tls: {key: k.pem}", "public_tls:"},
		{"format: 1", "format: 1\npublic_tls: {certificate: c.pem, key: k.pem}", "controllers[0].url:"},
		{"format: 1", "format: 1\nmeter: {url: meter.local}", "meter.url:"},
		{`"c1:7001"`, `"0.0.0.0:7001"`, "controllers[0].raft:"},
		{`"c1:7002"`, `"c1:7001"`, "controllers[0].feed:"},
		{"name: auto", "name: large", "classes.flex.name:"},
		{"name: auto", "per_token_ms: 0", "classes.flex.per_token_ms:"},
		{"[tiny]", "[big]", "both large and small"},
		{":8001", ":8000", "machine_types.mixed.engines[1].url:"},
		{"gpus: [4]", "gpus: [3]", "machine_types.mixed.engines[1].gpus:"},
		{"larkspur-small", "missing.yaml", "machine_types.mixed.engines[1].profile:"},
		{"pool: small", "pool: medium", `unknown pool "medium"`},
		{"name: auto", "name: big", `classes.flex.name: "big" is a model's name, but its requests could be answered by "tiny"`},
		{"flex: {name: auto}", "large: {name: tiny}", "classes.large.name:"},
		{"flex: {name: auto}\nmodels: {large: [big]", "large: {name: Big}\nmodels: {large: [maker/big, other]", `could be answered by "other"`},
		{"name: auto", "per_token_ms: 15", `classes.flex.per_token_ms: is 15, but profile "larkspur-large" in the large pool needs at least`},
		{"flex: {name: auto}", "small: {first_s: 0.05}", "classes.small.first_s:"},
		{"flex: {name: auto}", "small: {may_wait_s: -1}", "classes.small.may_wait_s:"},
		{"flex: {name: auto}", "small: {may_wait_s: 86401}", "classes.small.may_wait_s:"},
		{"gpus: [4]", "gpus: [4, 5]", "engines[1].gpus: lists 2, but"},
		{"gpus: [0, 1, 2, 3]", "gpus: [0]", "engines[0].gpus: lists 1, but"},
		{"127.0.0.1:8001", "localhost:8000/v1/", "engines[1].url: is used twice"},
		{"g1: {type: mixed,", "g0: {type: mixed, power_url: 'http://h:9400'}\n  g1: {type: mixed, power_url: 'http://H:9400/',", "gates.g1: has gpu 4 of h:9400, and so has gate g0"},
		{"g1: {type: mixed,", "g0: {engines: &e [{url: 'http://h', pool: small, profile: larkspur-small}]}\n  g1: {engines: *e,", "gates.g1: has the engine at h:80"},
		{"name: auto", "aliases: [tiny]", `classes.flex.aliases: "tiny" is a model's name, but its requests could be answered by "big"`},
		{"name: auto", "aliases: [small]", `classes.flex.aliases: "small" names another`},
		{"name: auto", "adapters: [sql]", "its class must list one pool"},
		{"flex: {name: auto}", "large: {adapters: [tiny]}", "is listed under models"},
		{"name: auto", "pools: [large, medium]", `classes.flex.pools: "medium" is not under models`},
		{"name: auto", "pools: [large, large]", `has "large" twice`},
		{"flex: {name: auto}", "fast: {first_s: 1}", `classes.fast.pools: "fast" is not under models`},
		{"name: auto", "pool: large", `unknown key "pool"`},
		{"small: [tiny]", "small: [tiny], 'a b': [c]", "models.a b: a name is"},
		{"type: mixed", "type: other", "gates.g1.type:"},
	} {
		_, err := load(t, strings.Replace(site, c.old, c.replacement, 1))
		assert.ErrorContains(t, err, c.want)
	}
}

func TestSitesThatCanServePass(t *testing.T) {
	for _, c := range [][2]string{
		{"flex: {name: auto}", "large: {name: big}\n  small: {name: tiny}"},
		{"[big]", "[big, big-v2]"},
		{"flex: {name: auto}", "small: {per_token_ms: 12, first_s: 0.25}"},
		{"gates:", "gates:\n  g0: {type: mixed}"},
		{", gpus: [4]", ""},
	} {
		_, err := load(t, strings.Replace(site, c[0], c[1], 1))
		assert.NoError(t, err)
	}
}

func TestRosterIsCheckedAgainstTheControllersConfig(t *testing.T) {
	loaded, err := load(t, strings.Replace(site, "flex: {name: auto}", "large: {name: big}", 1))
	require.NoError(t, err)
	profile, err := profiles.Load("larkspur-large")
	require.NoError(t, err)
	check := func(instances ...plan.Instance) error {
		return loaded.CheckRoster(plan.Roster{}.Join(plan.Gate{Instances: instances}))
	}
	large := plan.Instance{Name: "g/0", Pool: fleet.Large, Model: "big", Profile: profile}
	small := plan.Instance{Name: "g/1", Pool: fleet.Small, Model: "tiny", Profile: profile}
	assert.NoError(t, check(), "before any gate has joined")
	assert.NoError(t, check(large, small))
	assert.ErrorContains(t, check(large), `the class "small" cannot be served`)
	large.Model, small.Profile.StepMs = "other", 30
	assert.ErrorContains(t, check(large, small), `instance g/0: classes.large.name: "big" is a model's name`)
	assert.ErrorContains(t, check(large, small), "instance g/1: classes.small.per_token_ms")
}

func TestWrittenConfigReadsBackTheSame(t *testing.T) {
	loaded, err := load(t, site)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, loaded.Write(path, "a copy"))
	again, err := config.Load(path)
	require.NoError(t, err)
	assert.Equal(t, loaded, again)
}
