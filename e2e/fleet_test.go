//go:build long

package e2e_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// startSites starts a small site in each area, named AREA-1.
func startSites(t *testing.T, controllers int, areas ...string) local.Sites {
	t.Helper()
	var options []local.SiteOptions
	for _, area := range areas {
		options = append(options, local.SiteOptions{
			Location: fleet.Location{Site: area + "-1", Area: area},
			Options: local.Options{
				ClockScale: 1, Seed: 1, Enrol: area == "west", Fleet: scenario.Fleet{Large: 4, Small: 1, Machines: 1, Routers: 1, Controllers: controllers},
			},
		})
	}
	return startFleet(t, options...)
}

// startFleet starts sites that are each other's peers. The test fails if a node crashes.
func startFleet(t *testing.T, options ...local.SiteOptions) local.Sites {
	t.Helper()
	takeTurn(t)
	sites, err := local.StartSites(t.Context(), local.SitesOptions{Dir: t.TempDir(), Sites: options})
	require.NoError(t, err)
	t.Cleanup(func() {
		defer sites.Kill()
		require.NoError(t, sites.Crashes())
	})
	return sites
}

// trickle sends a site requests that may run anywhere, until the test ends. A site asks for room only while it has some.
func trickle(t *testing.T, site *local.Cluster) {
	ctx, stop := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * poll) {
			code, reply := call(t, http.MethodPost, site.Routers[0].URL+"/v1/chat/completions", site.ResidencyKeys[fleet.Anywhere], chatBody("large", 5))
			assert.True(t, code == http.StatusOK || ctx.Err() != nil, "%d %s", code, reply)
		}
	})
	t.Cleanup(func() {
		stop()
		sending.Wait()
	})
}

// awaitPeer waits until a site's status has something to say of a peer, and returns the whole status.
func awaitPeer(t *testing.T, site *local.Cluster, peer string, holds func(peer gjson.Result) bool) (status gjson.Result) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		running := slices.IndexFunc(site.Controllers, (*local.Process).Running)
		_, reply := call(t, http.MethodGet, site.Controllers[running].URL+"/v1/status", site.OperatorToken, "")
		status = gjson.Parse(reply)
		assert.True(c, holds(status.Get(`peers.#(site=="`+peer+`")`)), "%s %s", status.Get("peers"), status.Get("warnings"))
	}, patience, poll)
	return status
}

func leases(peer gjson.Result) bool { return peer.Get("leased.large").Float() > 0 }

func because(reason string) func(gjson.Result) bool {
	return func(peer gjson.Result) bool { return strings.Contains(peer.Get("reason").Str, reason) }
}

func editConfig(t *testing.T, site *local.Cluster, edit func(*config.Config)) {
	t.Helper()
	edited, err := config.Load(site.ConfigPath)
	require.NoError(t, err)
	edit(edited)
	require.NoError(t, edited.Write(site.ConfigPath, "Edited by a test."))
}

func TestLeasesComeBackAfterEachSiteLosesItsLeader(t *testing.T) {
	sites := startSites(t, 3, "south", "east")
	south, east := sites[0], sites[1]
	trickle(t, south)
	awaitPeer(t, south, "east-1", leases)

	leader, others := settledLeader(t, east)
	leader.Kill()
	for _, other := range others {
		other.Pause()
	}
	awaitPeer(t, south, "east-1", because("does not answer"))
	for _, other := range others {
		other.Resume()
	}
	awaitPeer(t, south, "east-1", leases)

	leader, _ = settledLeader(t, south)
	leader.Kill()
	time.Sleep(5 * time.Second) // past the term of any lease that it handed over
	assert.NotEqual(t, leader.Name, awaitPeer(t, south, "east-1", leases).Get("leader").Str)
}

func TestAPeerThatIsNotTrustedIsNamedInStatusAndCostsNoRequest(t *testing.T) {
	sites := startSites(t, 1, "south", "east", "west")
	south, east, west := sites[0], sites[1], sites[2]
	trickle(t, south)
	awaitPeer(t, south, "east-1", leases)
	awaitPeer(t, south, "west-1", leases) // whose routers have enrolled

	editConfig(t, east, func(c *config.Config) { c.Peers = c.Peers[1:] })
	status := awaitPeer(t, south, "east-1", because("does not accept this node's certificate"))
	assert.Contains(t, status.Get("warnings").Raw, "no work can be sent to east-1")
	awaitPeer(t, south, "west-1", leases)

	output, exitCode := ebbgate(t, "peer-entry", "--config", south.ConfigPath)
	require.Zero(t, exitCode, output)
	var entry []config.Peer
	require.NoError(t, yaml.Unmarshal([]byte(output), &entry))
	editConfig(t, east, func(c *config.Config) { c.Peers = append(c.Peers, entry...) })
	awaitPeer(t, south, "east-1", leases)

	// An impostor takes west's place: the same name and addresses, under another authority.
	forged := t.TempDir()
	authority, err := pki.CreateAuthority(forged)
	require.NoError(t, err)
	_, err = authority.Issue(pki.Peer{Role: pki.Controller, Name: west.Controllers[0].Name}, pki.DefaultLifetime)
	require.NoError(t, err)
	west.Controllers[0].Kill()
	editConfig(t, west, func(c *config.Config) { c.Certificates = forged })
	require.NoError(t, west.Controllers[0].Start())
	awaitPeer(t, south, "west-1", because("its authority matches no peer's pin"))
	assert.Contains(t, operate(t, south, "status"), "west-1, in west, would take no work: the certificate at")
}

func TestAPeersCertificateOpensNoOtherPort(t *testing.T) {
	sites := startSites(t, 1, "south", "east")
	south, east := sites[0], sites[1]
	site, err := config.Load(east.ConfigPath)
	require.NoError(t, err)
	var gateLink string
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, reply := call(t, http.MethodGet, east.Controllers[0].URL+"/v1/machines", east.OperatorToken, "")
		gateLink = gjson.Get(reply, "machines.0.address").Str
		assert.NotEmpty(c, gateLink, reply)
	}, patience, poll)
	rejected := func(node *local.Process, address string) bool {
		identity, err := pki.Load(filepath.Join(south.Dir, "certs"), node.Name)
		require.NoError(t, err)
		shown := identity.ForeignClientConfig("", "", pki.Controller)
		shown.VerifyConnection = nil
		conn, err := (&tls.Dialer{Config: shown}).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err, "in TLS 1.3 the server's verdict comes later")
		defer conn.Close()
		_, _ = conn.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
		_, err = conn.Read(make([]byte, 1))
		return err != nil && strings.Contains(err.Error(), "certificate")
	}
	own := site.Controllers[0]
	for _, node := range []*local.Process{south.Controllers[0], south.Routers[0], south.Machines[0].Gate} {
		for _, address := range []string{own.Raft, own.Feed, gateLink} {
			assert.True(t, rejected(node, address), "%s at %s", node.Name, address)
		}
		assert.Equal(t, node == south.Machines[0].Gate, rejected(node, own.Peer), "%s at the peer port", node.Name)
	}
}

func TestUpRunsAFleetAndBringsItBack(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	run := func(flags ...string) (manifests []local.Manifest) {
		cmd := command(t, append([]string{"up", "--dir", dir}, flags...)...)
		cmd.Stderr = t.Output()
		require.NoError(t, cmd.Start())
		for _, site := range []string{"south-1", "south-2"} {
			var manifest local.Manifest
			require.Eventually(t, func() bool {
				text, err := os.ReadFile(filepath.Join(dir, site, local.ManifestFile))
				return err == nil && json.Unmarshal(text, &manifest) == nil
			}, patience, poll)
			manifests = append(manifests, manifest)
		}
		code, reply := call(t, http.MethodPost, manifests[1].Routers[0].URL+"/v1/chat/completions", manifests[0].ResidencyKeys["area"], chatBody("large", 2))
		assert.Equal(t, http.StatusOK, code, reply)
		require.NoError(t, cmd.Process.Signal(syscall.SIGTERM))
		require.NoError(t, cmd.Wait())
		return manifests
	}
	first := run("--sites", "2", "--areas", "south,south", "--large", "1", "--small", "0", "--routers", "1")
	again := run()
	assert.Equal(t, "south", again[1].Area)
	assert.Equal(t, first[0].APIKey, again[1].APIKey)
	assert.Equal(t, first[0].ResidencyKeys, again[1].ResidencyKeys)
	assert.Len(t, again[0].Routers, 1)
}

// runFleetDrill is playFleetDrill for a drill in which every site must keep every promise.
func runFleetDrill(t *testing.T, mayRunIn, rest string) (report *score.FleetReport, output string) {
	t.Helper()
	takeFleetTurn(t)
	report, output = playFleetDrill(t, mayRunIn, rest)
	for _, site := range report.Sites {
		assert.Empty(t, unexplained(t, site.Report), output)
	}
	return report, output
}

// playFleetDrill runs three sites, each in an area of its own, and any that rest begins with, on real processes. Nothing in them is flexible.
func playFleetDrill(t *testing.T, mayRunIn, rest string) (report *score.FleetReport, output string) {
	t.Helper()
	return playFleetOf(t, `
fleet: {large: 8, small: 1, routers: 2, machines: 1}
duration_s: 60
traffic:
  rate: 9
  classes: {large: 1, small: 0, flex: 0}
  prompt_tokens: {mean: 600, sigma: 0.5, max: 2000}
  output_tokens: {mean: 250, sigma: 0.3, max: 400}
  keys: {count: 20}
  may_run_in: `+mayRunIn, rest)
}

// playFleetOf is playFleetDrill with any scenario for the sites.
func playFleetOf(t *testing.T, site, rest string) (report *score.FleetReport, output string) {
	t.Helper()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "site.yaml"), []byte(site), 0o600))
	path := filepath.Join(dir, "fleet.yaml")
	require.NoError(t, os.WriteFile(path, []byte(`
sites:
  - {name: south-1, area: south, scenario: site.yaml}
  - {name: east-1, area: east, scenario: site.yaml}
  - {name: west-1, area: west, scenario: site.yaml}
`+rest), 0o600))
	output, _ = ebbgate(t, "drill", path, "--out", dir, "--stream-interval-ms", "100")
	text, err := os.ReadFile(filepath.Join(dir, score.ReportFile))
	require.NoError(t, err, output)
	require.NoError(t, json.Unmarshal(text, &report))
	for i := range report.Sites {
		site := &report.Sites[i]
		site.Report, err = score.Read(filepath.Join(dir, site.Name))
		require.NoError(t, err)
	}
	assert.Zero(t, report.Requests.OutOfPlace, output)
	return report, output
}

func takeFleetTurn(t *testing.T) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("network faults need all of 127.0.0.0/8")
	}
	takeLargeTurn(t) // to routers that wait for a core, every link looks delayed, so they send nothing away
}

var promisedAndTrue = regexp.MustCompile(`status promised (\S+) kW at 30 s, but the cut was (\S+)$`)

// lowByOneInstance reports whether a violation is a promise that would have been right with one more instance awake.
func lowByOneInstance(violation score.Finding) bool {
	const wakeKW = 1.3
	figures := promisedAndTrue.FindStringSubmatch(violation.Examples[0])
	if figures == nil || violation.Kind != score.Dishonest || violation.Count > 1 {
		return false
	}
	promisedKW, trueKW := gjson.Parse(figures[1]).Num, gjson.Parse(figures[2]).Num
	return 0.9*(trueKW-wakeKW) <= promisedKW && promisedKW < trueKW
}

// The cut is more than packing could give: the same call on keys that may not leave falls short.
func TestACutIsDeliveredBySendingWorkAwayWhereKeysAllow(t *testing.T) {
	const call = "duration_s: 80\nevents: [{at_s: 40, site: south-1, curtail: {cut_kw: 7.5, for_s: 600}}]"
	play := func(t *testing.T, mayRunIn string, leaves bool) (showed bool) {
		report, output := playFleetDrill(t, mayRunIn, call)
		for i, site := range report.Sites {
			if i == 0 && !leaves { // its work just fits two instances, and timing decides whether a third is awake at 30 s
				showed = slices.ContainsFunc(site.Report.Violations, lowByOneInstance)
				site.Report.Violations = slices.DeleteFunc(site.Report.Violations, lowByOneInstance)
			}
			assert.Empty(t, unexplained(t, site.Report), output)
		}
		require.Len(t, report.Areas, 1, output)
		assert.Equal(t, leaves, report.Requests.SentAway > 0, output)
		assert.Equal(t, leaves, report.Areas[0].Steps[0].MeanKW >= 7.5, output)
		return showed
	}
	for mayRunIn, leaves := range map[string]bool{"{site: 0.05, area: 0.05, any: 0.9}": true, "{site: 0.5, area: 0.5}": false} {
		t.Run(mayRunIn, func(t *testing.T) {
			takeFleetTurn(t)
			if leaves {
				play(t, mayRunIn, leaves)
				return
			}
			knownbug.Sometimes(t, "X7552", knownbug.Rate{Missed: 17, Of: 60}, func(uint64) bool { return play(t, mayRunIn, leaves) })
		})
	}
}

func TestADrillGivesAnAreasCallToOneSite(t *testing.T) {
	report, output := runFleetDrill(t, "{site: 0.1, area: 0.1, any: 0.8}", `  - {name: south-2, area: south, scenario: site.yaml}
duration_s: 100
events:
  - {at_s: 45, area: south, curtail: {cut_kw: 6, for_s: 600}}
  - {at_s: 95, area: south, release: true}
`)
	t.Log(output)
	one, two := report.Sites[0].Report, report.Sites[3].Report
	require.Len(t, report.Areas, 1)
	assert.Regexp(t, "^area:south-1:", two.Commands[0].ID)
	assert.InDelta(t, 6, one.Steps[0].CutKW+two.Steps[0].CutKW, 0.01)
	assert.GreaterOrEqual(t, report.Areas[0].Steps[0].MeanKW, 6.0)
	assert.InDelta(t, 95, report.Areas[0].Steps[0].ToS, 3)
}

// The call waits for a whole baseline. The faults come over 30 s after it, since status is judged by what it forecast for that moment.
func TestAnswersSurviveAReceiversLossOfPowerAndACutLink(t *testing.T) {
	report, output := runFleetDrill(t, "{site: 0.1, area: 0.1, any: 0.8}", `
duration_s: 92
events:
  - {at_s: 40, site: south-1, curtail: {cut_kw: 11, for_s: 600}}
  - {at_s: 72, kill: site/east-1}
  - {at_s: 80, isolate: [site/south-1], from: sites, back_after_s: 6}
`)
	south := report.Sites[0].Report.Requests
	assert.Positive(t, report.Sites[1].Guests, output)
	assert.Positive(t, south.Recovered, output)
	assert.Equal(t, south.Sent, south.Completed+south.Refused, output)
	assert.Len(t, report.Faults, 2, output)
}
