package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/offer"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/profiles"
)

const offeringSite = `format: 1
controllers: [{name: c, raft: "c:7401", feed: "c:7402", url: "https://c:7400"}]
models: {large: [big], small: [little]}
machine_types:
  mixed:
    engines:
      - {url: "http://127.0.0.1:8000", pool: large, profile: larkspur-large}
      - {url: "http://127.0.0.1:8001", pool: small, profile: larkspur-small}
      - {url: "http://127.0.0.1:8002", pool: small, profile: larkspur-small}
  other:
    engines: [{url: "http://127.0.0.1:8000", pool: large, profile: other.yaml}]
gates: {a: {type: mixed}, b: {type: mixed}, c: {type: mixed}, d: {type: mixed}}
`

// withLogs moves to a folder with a config and two routers' logs, from 19:28 to 19:30 UTC.
func withLogs(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("EBBGATE_CONFIG", "")
	start := time.Date(2027, 1, 5, 19, 28, 0, 0, time.UTC)
	for router := range 2 {
		log := []byte("request_log,time,at_s,key,class,idempotency,prompt_tokens,output_tokens,outcome\n")
		for atS := 118 + router; atS >= 0; atS -= 2 {
			at := start.Add(time.Duration(atS) * time.Second)
			row := fmt.Sprintf("1,%s,%d,shop,%s,,500,300,completed\n", at.Format(time.RFC3339), at.Unix(), []string{"large", "flex"}[router])
			log = append(log, strings.Repeat(row, 3)...)
		}
		require.NoError(t, os.WriteFile(fmt.Sprint(router, ".csv"), log, 0o600))
	}
	other := profiles.Larkspur(fleet.Large)
	other.Name, other.IdleW = "other", other.IdleW/2
	require.NoError(t, profiles.Save("other.yaml", other, ""))
	require.NoError(t, os.WriteFile("ebbgate.yaml", []byte(offeringSite), 0o600))
}

func TestOfferBidsForTheSiteInItsConfig(t *testing.T) {
	longtest.Only(t)
	withLogs(t)
	bid := func(settings, flags string) offer.Hour {
		require.NoError(t, os.WriteFile("ebbgate.yaml", []byte(offeringSite+settings), 0o600))
		out, problem, _ := verb(t, "offer 0.csv 1.csv --hold 1m --routers 1 --json"+flags)
		require.Empty(t, problem)
		var printed struct{ Hours []offer.Hour }
		require.NoError(t, json.Unmarshal([]byte(out), &printed))
		require.Len(t, printed.Hours, 1)
		return printed.Hours[0]
	}
	plain := bid("", "")
	assert.Positive(t, plain.BidKW)
	assert.InDelta(t, 3, plain.RequestsPerS, 0)
	assert.InDelta(t, plain.BaselineKW-24*0.3*1.2, bid("site: {host_w_per_accelerator: 0}", "").BaselineKW, 0.2, "24 accelerators")
	assert.Less(t, bid("", " --large-profile other.yaml").BaselineKW, plain.BaselineKW)
	assert.Less(t, bid("commitment_kw: 0.1", "").BidKW, plain.BidKW)
	const fewer, strict = " --large 1 --large-profile larkspur-large --config ebbgate.yaml", "classes: {large: {per_token_ms: 21}}"
	assert.NotEqual(t, offer.Overload, bid("", fewer).Limit)
	assert.Equal(t, offer.Overload, bid(strict, fewer).Limit)

	out, _, _ := verb(t, "offer 1.csv 0.csv --hold 1m --routers 1 --zone America/Chicago")
	assert.Contains(t, out, "2027-01-05 13:00 CST")
	assert.Contains(t, out, `8 small instances with the profile "larkspur-small"`)
}

func TestOfferForASiteWithOnePool(t *testing.T) {
	withLogs(t)
	site, _, _ := strings.Cut(offeringSite, "models:")
	site += `models: {large: [big]}
machine_types: {one: {engines: [{url: "http://127.0.0.1:8000", pool: large, profile: other.yaml}]}}`
	require.NoError(t, os.WriteFile("one.yaml", []byte(site), 0o600))
	require.NoError(t, os.WriteFile("trace.csv", []byte("0,large,500,100\n60,large,500,100\n119,large,500,100\n"), 0o600))
	out, problem, _ := verb(t, "offer trace.csv --config one.yaml --large 3 --routers 1 --hold 1m")
	assert.Empty(t, problem)
	assert.Contains(t, out, `3 large instances with the profile "other"`)
}

func TestOfferForAnyPoolsClassesAndProfiles(t *testing.T) {
	withLogs(t)
	site := strings.NewReplacer("small: [little]}", "small: [little], coder: [qwen]}\nclasses: {any: {pools: [coder, small]}}",
		"d: {type: mixed}", "d: {type: other}",
		"machine_types:", `machine_types:
  coding: {engines: [{url: "http://127.0.0.1:8000", pool: coder, profile: larkspur-large}]}`).Replace(offeringSite)
	require.NoError(t, os.WriteFile("ebbgate.yaml", []byte(site), 0o600))
	log, err := os.ReadFile("0.csv")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("2.csv", []byte(strings.ReplaceAll(string(log), "large", "any")), 0o600))
	bid := func(logs string) offer.Hour {
		out, problem, _ := verb(t, "offer --machines coding=6 --hold 1m --routers 1 --json "+logs)
		require.Empty(t, problem)
		var printed struct{ Hours []offer.Hour }
		require.NoError(t, json.Unmarshal([]byte(out), &printed))
		return printed.Hours[0]
	}
	without, with := bid("0.csv 1.csv"), bid("0.csv 1.csv 2.csv")
	assert.Greater(t, with.BaselineKW, without.BaselineKW+1)
	assert.Greater(t, with.BidKW, without.BidKW)

	_, problem, _ := verb(t, "offer 0.csv --hold 1m --routers 1 --large 3 --small 3 2.csv")
	assert.Contains(t, problem, "one of the site's classes: large, small, flex")
}

func TestOfferSaysWhatItCannotUse(t *testing.T) {
	withLogs(t)
	require.NoError(t, os.WriteFile("trace.csv", []byte("0,flex,1,1\n"), 0o600))
	require.NoError(t, os.WriteFile("mixed.yaml", []byte(strings.Replace(offeringSite, "d: {type: mixed}", "d: {type: other}", 1)), 0o600))
	for flags, cause := range map[string]string{
		"0.csv --large-profile larkspur-large --large-profile other.yaml": `already given as "larkspur-large"`,
		"0.csv --config mixed.yaml --large 9":                             "which of the pool's 2 profiles [larkspur-large, other.yaml]",
		"0.csv --machines h100=3":                                         "one of the config's machine_types",
		"0.csv --large 4 --large-profile other.yaml":                      "give both",
		"0.csv --large -4":                                                "fleet.large: is -4",
		"0.csv --zone Mars":                                               "--zone",
		"0.csv trace.csv":                                                 "trace.csv: it is not a request log",
		"offer/day --config ebbgate.yaml":                                 "a scenario gives its own fleet",
	} {
		_, problem, _ := verb(t, "offer --hold 1m "+flags)
		assert.Contains(t, problem, cause)
	}
}

func TestObservedTrafficAlsoGetsABidForKnownSenders(t *testing.T) {
	withLogs(t)
	for _, key := range []string{"shop", "(observed)"} {
		log := []byte("request_log,at_s,key,class,idempotency,prompt_tokens,output_tokens,outcome\n")
		for i := range 600 {
			tokens := 100
			if i%10 == 0 {
				tokens = 3000
			}
			log = fmt.Appendf(log, "1,%.1f,%s,large,,200,%d,completed\n", float64(i)/5, key, tokens)
		}
		require.NoError(t, os.WriteFile("gate.csv", log, 0o600))
		out, _, _ := verb(t, "offer gate.csv --large 8 --small 1 --routers 1 --hold 1m --json")
		var printed struct{ Hours []offer.Hour }
		require.NoError(t, json.Unmarshal([]byte(out), &printed))
		if hour := printed.Hours[0]; key == "shop" {
			assert.Nil(t, hour.KnownSendersKW)
		} else if assert.NotNil(t, hour.KnownSendersKW) {
			assert.Greater(t, *hour.KnownSendersKW, hour.BidKW)
		}
	}
}
