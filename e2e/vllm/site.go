package vllm

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/cli"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/testlock"
)

// Class is what a site's clients give as their model.
const Class = string(fleet.Large)

// Main is the TestMain of a package that starts sites. The test binary stands in for ebbgate.
func Main(m *testing.M) {
	const asEbbgate = "EBBGATE_E2E_AS_EBBGATE"
	if os.Getenv(asEbbgate) != "" {
		os.Exit(cli.Run(os.Args[1:]))
	}
	os.Setenv(asEbbgate, "1")
	// vLLM closes a connection that has been idle for 5 s. A test's own POST that meets that close would not be sent again.
	http.DefaultTransport.(*http.Transport).DisableKeepAlives = true
	testlock.Run(m)
}

// Site is a controller, a router, and a gate for each engine, all real processes. It has no meter.
type Site struct {
	*local.Cluster
	// URL is the router's. Its clients use APIKey.
	URL string
	// Tap is nil unless the site was started with one.
	Tap *Tap
}

// SiteOptions describe a site.
type SiteOptions struct {
	// Engines are all in the pool of Class. Machines[i] has the gate of Engines[i].
	Engines []*Engine
	// Tapped puts a Tap between the gates and the engines.
	Tapped bool
	// Edit, if set, changes the config. Its latency targets start out so lax that a busy host is not taken for a hung engine.
	Edit func(*config.Config)
}

// StartSite returns once the site is ready. It ends with the test, which fails if a node has crashed.
func StartSite(t *testing.T, options SiteOptions) *Site {
	t.Helper()
	site := &Site{}
	var urls, models []string
	for _, engine := range options.Engines {
		urls, models = append(urls, engine.URL), append(models, engine.model())
	}
	if options.Tapped {
		site.Tap = newTap()
		for i := range urls {
			urls[i] = site.Tap.listen(t, urls[i])
		}
	}
	configure := func(c *config.Config) {
		c.Meter = config.Meter{}
		c.Models = config.Models{fleet.Large: slices.Compact(slices.Sorted(slices.Values(models)))}
		lax := config.Class{FirstS: new(30.0), PerTokenMs: new(2000.0), MaxGapS: new(30.0)}
		c.Classes = config.Classes{Class: lax, "flex": lax}
		profile := filepath.Join(options.Engines[0].dir, "profile.yaml")
		for i, url := range urls {
			engine := config.Engine{URL: url, Pool: fleet.Large, Role: options.Engines[i].Options.Role, Profile: profile}
			c.Gates["gate-"+strconv.Itoa(i)] = config.Gate{Machine: config.Machine{Engines: []config.Engine{engine}}}
		}
		if options.Edit != nil {
			options.Edit(c)
		}
	}
	cluster, err := local.Start(t.Context(), local.Options{
		Dir: t.TempDir(), ClockScale: 1, Seed: 1, Edit: configure,
		Fleet: scenario.Fleet{Large: len(urls), Machines: len(urls), Routers: 1, Controllers: 1},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		defer cluster.Kill()
		if t.Failed() {
			for _, process := range slices.Concat(cluster.Controllers, cluster.Routers, cluster.Gates()) {
				t.Logf("%s:\n%s", process.Name, process.LogTail())
			}
		}
		require.NoError(t, cluster.Crashes())
	})
	site.Cluster, site.URL = cluster, cluster.Routers[0].URL
	return site
}
