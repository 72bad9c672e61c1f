package node

import (
	"cmp"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

// Flags are the settings that differ from node to node.
type Flags struct {
	ConfigPath     string
	Name           string
	Listen         string
	SourceAddress  string
	ClockSkewFile  string
	Pprof          string
	LogLevel       string
	Feeds          []string
	AllowPlainHTTP bool
}

// Register adds the flags of a node that reads the site config.
func (f *Flags) Register(set *pflag.FlagSet, defaultListen string) {
	f.RegisterStandalone(set, defaultListen)
	RegisterConfigPath(set, &f.ConfigPath)
	set.StringVar(&f.SourceAddress, "source-address", "", "IP address from which to connect to other nodes")
	set.StringVar(&f.ClockSkewFile, "clock-skew-file", "", "for drills: a file that says how wrong the wall clock is, such as -90s")
	set.Lookup("clock-skew-file").Hidden = true
}

// RegisterFeeds adds --feeds, for a gate or router.
func (f *Flags) RegisterFeeds(set *pflag.FlagSet) {
	set.StringSliceVar(&f.Feeds, "feeds", strings.Fields(strings.ReplaceAll(os.Getenv("EBBGATE_FEEDS"), ",", " ")),
		"controllers' feed addresses, also set by EBBGATE_FEEDS (default: those in the site config)")
}

// RegisterStandalone adds the flags of a process that reads no site config, such as a simulator.
func (f *Flags) RegisterStandalone(set *pflag.FlagSet, defaultListen string) {
	set.StringVar(&f.Name, "name", os.Getenv("EBBGATE_NAME"), "this node's name, also set by EBBGATE_NAME (default: the host name)")
	set.StringVar(&f.Listen, "listen", defaultListen, "host:port for HTTP, including /healthz, /readyz and /metrics")
	set.StringVar(&f.Pprof, "pprof", "", "host:port for Go's profiler, which asks for no credential (default: off)")
	set.StringVar(&f.LogLevel, "log-level", "info", "debug, info, warn or error")
}

// RegisterConfigPath adds --config.
func RegisterConfigPath(set *pflag.FlagSet, path *string) {
	set.StringVar(path, "config", cmp.Or(os.Getenv("EBBGATE_CONFIG"), config.FileName), "the site config, also set by EBBGATE_CONFIG")
}
