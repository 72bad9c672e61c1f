//go:build long

package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// twoAreas is a fleet of south-1, which takes the calls, south-2 and east-1.
type twoAreas struct {
	t                  *testing.T
	giver, other, east *local.Cluster
	network            *netfault.Network
}

// startTwoAreas returns once south-1 has every site's figures.
func startTwoAreas(t *testing.T, controllers int, changes ...func(*local.SitesOptions)) *twoAreas {
	t.Helper()
	takeTurn(t)
	options := local.SitesOptions{Dir: t.TempDir(), Network: netfault.New(1, 0)}
	for i, name := range []string{"south-1", "south-2", "east-1"} {
		size := scenario.Fleet{Large: 2, Small: 1, Machines: 1, Routers: 1, Controllers: []int{controllers, controllers, 1}[i]}
		options.Sites = append(options.Sites, local.SiteOptions{
			Location: fleet.Location{Site: name, Area: name[:len(name)-2]}, Options: local.Options{ClockScale: 1, Seed: 1, Fleet: size},
		})
	}
	for _, change := range changes {
		change(&options)
	}
	sites, err := local.StartSites(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		defer sites.Kill()
		require.NoError(t, sites.Crashes())
	})
	f := &twoAreas{t, sites[0], sites[1], sites[2], options.Network}
	f.await("every site has figures", func(view api.Fleet) bool {
		return !slices.ContainsFunc(view.Sites, func(s api.FleetSite) bool { return s.Summary == nil || s.BaselineKW == 0 })
	})
	return f
}

func (f *twoAreas) client() *api.Client { return operatorOf(f.giver, f.giver.Controllers...) }

func (f *twoAreas) await(what string, holds func(api.Fleet) bool) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(c *assert.CollectT) {
		view, err := f.client().Fleet(f.t.Context())
		assert.True(c, err == nil && holds(view), "%v %+v", err, view)
	}, patience, poll, what)
}

func (f *twoAreas) awaitWarning(text string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(c *assert.CollectT) {
		status, _ := f.client().Status(f.t.Context())
		assert.Contains(c, strings.Join(status.Warnings, "\n"), text)
	}, patience, poll)
}

func (f *twoAreas) awaitPart(site *local.Cluster, id string, outcome commands.Outcome) (part commands.Command) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(c *assert.CollectT) {
		part, _ = operatorOf(site, site.Controllers...).Command(f.t.Context(), commands.PartID("south-1", id))
		assert.Equal(c, outcome, part.Outcome)
	}, patience, poll, "%s at %s", id, site.Site)
	return part
}

func (f *twoAreas) isolateOther() (heal func()) {
	one, other := []string{"south-1"}, []string{"south-2"}
	return f.network.Apply(&netfault.Rule{From: one, To: other, Block: true}, &netfault.Rule{From: other, To: one, Block: true})
}

func southCut(id string, kw float64) commands.Request {
	return commands.Request{ID: id, Area: "south", CutKW: &kw, ForS: 3600}
}

func TestAnOperatorCallsAnArea(t *testing.T) {
	f := startTwoAreas(t, 1)
	curtail := func(args ...string) (output string, exitCode int) {
		return ebbgate(t, append([]string{"curtail", "--for", "1h", "--dir", f.giver.Dir}, args...)...)
	}
	output, code := curtail("1kW", "--area", "suoth")
	assert.Equal(t, 1, code)
	assert.Contains(t, output, `area is "suoth", but neither this site nor any of its peers is in it`)

	output, code = curtail("900kW", "--limit", "--area", "south", "--id", "easy")
	require.Zero(t, code, output)
	assert.Contains(t, output, "in the area south")
	assert.Regexp(t, `Delivered .* under a ceiling that is \d+ kW over the baseline`, output)
	own, other := f.awaitPart(f.giver, "easy", commands.Active), f.awaitPart(f.other, "easy", commands.Active)
	assert.InDelta(t, 900, *own.LimitKW+*other.LimitKW, 0.01)
	assert.Equal(t, own.End, other.End)
	atEast, err := operatorOf(f.east, f.east.Controllers...).Commands(t.Context())
	require.NoError(t, err)
	assert.Empty(t, atEast)
	code, reply := call(t, http.MethodPost, f.giver.Controllers[0].URL+"/v1/curtailments", f.giver.OperatorToken,
		`{"id": "easy", "area": "south", "limit_kw": 900, "for_s": 3600}`)
	assert.Equal(t, http.StatusOK, code, reply)

	output, code = curtail("0kW", "--limit", "--area", "south", "--id", "hard", "--replaces", "easy")
	assert.Equal(t, 3, code, output)
	assert.Regexp(t, `south-2 is to stay under .*short by`, output)
	f.awaitPart(f.other, "easy", commands.Replaced)
	output = operate(t, f.giver, "status", "--fleet")
	t.Log(output)
	assert.Contains(t, output, "east-1, in east, is normal")
	assert.Contains(t, output, "south-1 is to stay under")

	output, _ = ebbgate(t, "release", "--dir", f.giver.Dir)
	assert.Contains(t, output, "hard: stay under")
	f.awaitPart(f.giver, "hard", commands.Released)
	f.awaitPart(f.other, "hard", commands.Released)
}

func TestAnySiteOfTheAreaShowsReportsAndReleasesACall(t *testing.T) {
	f := startTwoAreas(t, 1)
	operate(t, f.east, "curtail", "900kW", "--limit", "--for", "1h", "--area", "south", "--id", "peak", "--no-wait")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		report := gjson.Parse(operate(t, f.east, "report", "--json"))
		one, two := report.Get("sites.0.delivered_kwh"), report.Get("sites.1.delivered_kwh")
		assert.Equal(c, "met", report.Get("intervals.0.verdict").Str)
		assert.InDelta(c, one.Num+two.Num, report.Get("delivered_kwh").Num, 1e-9)
	}, patience, poll)
	code, reply := call(t, http.MethodGet, f.other.Controllers[0].URL+"/v1/curtailments/peak/report", f.other.OperatorToken, "")
	require.Equal(t, http.StatusOK, code, reply)
	assert.JSONEq(t, `["area:east-1:peak", "area:east-1:peak"]`, gjson.Get(reply, "sites.#.parts.0.id").Raw)

	f.east.Controllers[0].Kill()
	assert.Regexp(t, `(?s)peak: stay under 900 kW in the area south.*south-1 is to stay under.*south-2 is to`, operate(t, f.other, "status", "--fleet"))
	heal := f.isolateOther()
	output, code := ebbgate(t, "report", "peak", "--dir", f.other.Dir)
	t.Log(output)
	assert.Equal(t, 5, code)
	assert.Regexp(t, `(?s)Missing +south-1.*Intervals met +0 of`, output)
	heal()

	output, code = ebbgate(t, "release", "peak", "--dir", f.other.Dir)
	t.Log(output)
	assert.Equal(t, 5, code)
	require.NoError(t, f.east.Controllers[0].Start())
	for _, site := range []*local.Cluster{f.giver, f.other, f.east} {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			all, err := operatorOf(site, site.Controllers...).Commands(t.Context())
			assert.True(c, err == nil && !slices.ContainsFunc(all, commands.Command.Open), "%v %+v", err, all)
		}, patience, poll, site.Site)
	}
}

func TestASiteThatIsRecoveredFromAnOldCopyGetsItsPartAgain(t *testing.T) {
	f := startTwoAreas(t, 1)
	controller, old := f.other.Controllers[0], filepath.Join(t.TempDir(), "old")
	controller.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(f.other.DataDir(controller))))
	require.NoError(t, controller.Start())
	_, err := f.client().Curtail(t.Context(), southCut("call", 4))
	require.NoError(t, err)
	first := f.awaitPart(f.other, "call", commands.Active)
	f.await("it has acknowledged its part", func(view api.Fleet) bool { return view.Commands[0].Parts[1].Durable })

	controller.Kill()
	require.NoError(t, os.RemoveAll(f.other.DataDir(controller)))
	require.NoError(t, os.Rename(old, f.other.DataDir(controller)))
	output, code := ebbgate(t, "recover", "--yes", "--name", controller.Name, "--data-dir", f.other.DataDir(controller), "--config", f.other.ConfigPath)
	require.Zero(t, code, output)
	require.NoError(t, controller.Start())
	assert.Equal(t, first.End, f.awaitPart(f.other, "call", commands.Active).End)
}

func TestPartsOutliveBothLeaders(t *testing.T) {
	f := startTwoAreas(t, 3)
	giving, _ := settledLeader(t, f.giver)
	taking, _ := settledLeader(t, f.other)
	heal := f.isolateOther()
	recorded, err := f.client().Curtail(t.Context(), southCut("call", 4))
	require.NoError(t, err)
	require.False(t, recorded.Command.Parts[1].Durable)
	giving.Kill()
	taking.Kill()
	heal()

	part := f.awaitPart(f.other, "call", commands.Active)
	assert.Equal(t, recorded.Command.End, part.End, "a late part keeps the call's end")
	assert.InDelta(t, recorded.Command.Parts[1].KW, *part.CutKW, 0)
	f.await("the new leader knows that both are durable", func(view api.Fleet) bool {
		return view.Commands[0].Parts[0].Durable && view.Commands[0].Parts[1].Durable
	})
}

func TestASiteIsSilentAcrossTheStartAndTheEnd(t *testing.T) {
	f := startTwoAreas(t, 1)
	heal := f.isolateOther()
	output, code := ebbgate(t, "curtail", "40kW", "--for", "1h", "--area", "south", "--id", "missed", "--no-wait", "--dir", f.giver.Dir)
	assert.Equal(t, 5, code, output)
	assert.Regexp(t, `south-2 is to cut .*: not yet durable there`, output)
	f.await("its part is a shortfall", func(view api.Fleet) bool {
		part := view.Commands[0].Parts[1]
		return part.Basis == commands.FromLastOffer && part.KW > 1 && part.ShortfallKW == part.KW && view.Sites[1].Summary == nil
	})
	f.awaitWarning("south-2 has not taken its part of missed")
	output, code = ebbgate(t, "release", "missed", "--dir", f.giver.Dir)
	assert.Equal(t, 5, code, output)
	heal()
	// A copy of the part that the partition held up may come first, but none stays in force.
	require.Eventually(t, func() bool {
		part, _ := operatorOf(f.other, f.other.Controllers...).Command(t.Context(), commands.PartID("south-1", "missed"))
		return part.Outcome == commands.Cancelled || part.Outcome == commands.Released
	}, patience, poll)

	_, err := f.client().Curtail(t.Context(), southCut("held", 40))
	require.NoError(t, err)
	f.awaitPart(f.other, "held", commands.Active)
	heal = f.isolateOther()
	f.awaitWarning("south-2 counts as")
	_, err = f.client().Release(t.Context(), "held")
	require.NoError(t, err)
	f.awaitWarning("south-2 may still hold its part of held")
	f.awaitPart(f.other, "held", commands.Active)
	heal()
	f.awaitPart(f.other, "held", commands.Released)
}

func TestAPeerWithNoGrantGivesNoCommand(t *testing.T) {
	f := startTwoAreas(t, 1)
	grant := func(granted bool) {
		site, err := config.Load(f.other.ConfigPath)
		require.NoError(t, err)
		site.Peers[0].MayCommand = granted
		require.NoError(t, site.Write(f.other.ConfigPath, "Changed."))
	}
	grant(false)
	f.await("it gives no figures", func(view api.Fleet) bool { return strings.Contains(view.Sites[1].Trouble, "no may_command") })
	recorded, err := f.client().Curtail(t.Context(), southCut("call", 4))
	require.NoError(t, err)
	assert.False(t, recorded.Command.Parts[1].Durable)
	f.awaitWarning(`south-2 has not taken its part of call: it refuses: "south-1 may not give commands`)
	atOther, err := operatorOf(f.other, f.other.Controllers...).Commands(t.Context())
	require.NoError(t, err)
	assert.Empty(t, atOther)

	grant(true)
	f.awaitPart(f.other, "call", commands.Active)
}
