// Package config reads ebbgate.yaml, the one file that every node of a site
// shares. What differs between nodes (name, addresses, data directory) comes
// from flags.
package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// Format is the version of the file that this release reads and writes.
const Format = 1

// The bounds of ClockScale.
const (
	MinClockScale = 0.01
	MaxClockScale = 100.0
)

// FileName is the usual name of the file.
const FileName = "ebbgate.yaml"

// Config is a site's settings. After Load, its paths no longer depend on where the file is.
type Config struct {
	Format int `yaml:"format"`
	// Name and Area place the site in a fleet. Only a site with Peers needs them.
	Name  string `yaml:"name,omitempty"`
	Area  string `yaml:"area,omitempty"`
	Peers []Peer `yaml:"peers,omitempty"`
	// ClockScale is site seconds per real second. Only simulations change it.
	ClockScale float64 `yaml:"clock_scale"`
	// Certificates is the directory that holds the site's CA certificate and this node's key.
	Certificates string `yaml:"certificates"`
	// Credentials is the file of API keys and operator tokens.
	Credentials string    `yaml:"credentials"`
	PublicTLS   PublicTLS `yaml:"public_tls,omitempty"`
	// AllowedOrigins are the web pages whose scripts may call routers.
	AllowedOrigins []string `yaml:"allowed_origins,omitempty"`

	Controllers []Controller `yaml:"controllers"`
	Relays      []Relay      `yaml:"relays,omitempty"`
	Classes     Classes      `yaml:"classes,omitempty"`
	Models      Models       `yaml:"models"`
	Placement   Placement    `yaml:"placement"`
	// Canaries has, for each pool, the shares of its requests that some revisions should get.
	Canaries Canaries `yaml:"canaries,omitempty"`
	// BetweenCuts set to save draws about 23% less than the default over a day. It is off because tokens then come up to 1.6 times
	// as slowly, and little can be cut without a commitment or notice: turn it on unless fast cuts pay for that power. See journal/saving-power.md.
	BetweenCuts fleet.BetweenCuts `yaml:"between_cuts,omitempty"`
	// TimeZone is the one whose hours the commitment and bids go by.
	TimeZone   string     `yaml:"time_zone,omitempty"`
	Commitment Commitment `yaml:"commitment_kw,omitempty"`
	// FlexAheadShare is the largest share of flexible requests that may go to a later pool outside a command, as far as the commitment needs.
	// At 0.2 it adds over 100 firm kW at Larkspur. It is off because their users lose the large model all day:
	// turn it on when the offer falls short of a commitment. See journal/flexible-work.md.
	FlexAheadShare   float64          `yaml:"flex_ahead_share,omitempty"`
	LatencyAllowance StatedAllowances `yaml:"latency_allowance,omitempty"`
	Site             model.Site       `yaml:"site"`
	EnergyPrice      *EnergyPrice     `yaml:"energy_price,omitempty"`
	Meter            Meter            `yaml:"meter,omitempty"`
	Grid             Grid             `yaml:"grid,omitempty"`
	// LimitKW is a standing ceiling on the whole site.
	LimitKW *float64 `yaml:"limit_kw,omitempty"`
	// RampUpKWPerS is a standing limit on how fast the site's power may rise.
	RampUpKWPerS *float64 `yaml:"ramp_up_kw_per_s,omitempty"`
	PowerFeeds   []Feed   `yaml:"feeds,omitempty"`
	// RestMachines lets Ebbgate have emptied machines switched off, through PowerHook. See rest.Never for why it is off.
	RestMachines rest.Mode `yaml:"rest_machines,omitempty"`
	PowerHook    PowerHook `yaml:"power_hook,omitempty"`
	// JoinTokens lets gates join up to 50 ms of a stream's tokens into one write.
	JoinTokens bool `yaml:"join_tokens"`

	MachineTypes map[string]Machine `yaml:"machine_types,omitempty"`
	Gates        map[string]Gate    `yaml:"gates,omitempty"`

	// Digest is set by Load, to compare nodes' settings by.
	Digest string `yaml:"-"`
}

// PublicTLS is the certificate that routers and controllers show to clients
// and operators. Without one they serve plain HTTP.
type PublicTLS struct {
	Certificate string `yaml:"certificate"`
	Key         string `yaml:"key"`
}

// Enabled reports whether a certificate is set.
func (t PublicTLS) Enabled() bool { return t.Certificate != "" }

// Placement is how requests are placed in normal operation.
type Placement string

// The placements.
const (
	// Prepared keeps a share of instances about to empty, so that a cut is fast.
	Prepared Placement = "prepared"
	// Spread uses every instance all the time.
	Spread Placement = "spread"
)

// Default returns the settings that apply where the file is silent.
func Default() *Config {
	return &Config{
		ClockScale:   1,
		Certificates: "certs",
		Credentials:  "credentials.yaml",
		Placement:    Prepared,
		JoinTokens:   true,
		Site:         model.DefaultSite(),
	}
}

// Load reads and validates the file at path. Relative paths in it count from its directory.
func Load(path string) (*Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(path, file)
}

// Read is Load, given the file's contents.
func Read(path string, contents io.Reader) (*Config, error) {
	config := Default()
	if err := textfile.DecodeYAML(contents, config); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	config.Digest = config.digest()
	config.complete(filepath.Dir(path))
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

func (c *Config) complete(dir string) {
	for _, path := range []*string{
		&c.Certificates, &c.Credentials, &c.PublicTLS.Certificate, &c.PublicTLS.Key, &c.Grid.SecretFile, &c.Grid.CAFile,
		&c.PowerHook.TokenFile, &c.PowerHook.CAFile,
	} {
		*path = resolve(dir, *path)
	}
	for _, machine := range c.MachineTypes {
		machine.resolveProfiles(dir)
		machine.defaultPools(c.Models)
	}
	for _, gate := range c.Gates {
		gate.resolveProfiles(dir)
		gate.defaultPools(c.Models)
	}
}

// CredentialsOf returns the credentials file that a config names. The rest of it need not be valid, nor need it exist.
func CredentialsOf(path string) (string, error) {
	named := struct {
		Credentials string         `yaml:"credentials"`
		Rest        map[string]any `yaml:",inline"`
	}{Credentials: Default().Credentials}
	err := textfile.ReadYAML(path, &named)
	if errors.Is(err, fs.ErrNotExist) && path == FileName {
		err = nil
	}
	return resolve(filepath.Dir(path), named.Credentials), err
}

func resolve(dir, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

var originPattern = regexp.MustCompile(`^(\*|[a-z][a-z0-9+.-]*://(\*\.)?[^/*?#@\s]+)$`)

// Validate lists every field that cannot be right, one a line.
func (c *Config) Validate() error {
	var found problems
	found.check(c.Format == Format, "format", "is %d, but this release reads format %d", c.Format, Format)
	found.within("clock_scale", c.ClockScale, MinClockScale, MaxClockScale)
	found.check(c.Certificates != "", "certificates", "must name a directory")
	found.check(c.Credentials != "", "credentials", "must name a file")
	found.check((c.PublicTLS.Certificate == "") == (c.PublicTLS.Key == ""), "public_tls", "needs both certificate and key")
	for _, origin := range c.AllowedOrigins {
		found.check(originPattern.MatchString(origin), "allowed_origins",
			"has %q: write an origin like https://app.example.com, with no path, or *", origin)
	}
	found.check(c.FlexAheadShare >= 0 && c.FlexAheadShare <= 1, "flex_ahead_share",
		"is %g: give a share from 0 to 1, or leave it out", c.FlexAheadShare)
	c.validateCommitment(&found)
	c.validateBetweenCuts(&found)
	found.check(c.Placement == Prepared || c.Placement == Spread, "placement", "is %q: use %s or %s", c.Placement, Prepared, Spread)
	found.within("site.host_w_per_accelerator", c.Site.HostWPerAccelerator, 0, 10000)
	found.within("site.cooling_share", c.Site.CoolingShare, 0, 2)
	found.within("site.cooling_lag_s", c.Site.CoolingLagS, 1, 3600)
	found.within("site.other_load_kw", c.Site.OtherLoadKW, 0, 1e7)
	found.within("site.meter_delay_s", c.Site.MeterDelayS, 0, 60)
	c.validateControllers(&found)
	c.validatePeers(&found)
	c.validateModels(&found)
	c.validateCanaries(&found)
	c.validateClasses(&found, c.ClassTable())
	c.EnergyPrice.validate(&found)
	c.Meter.validate(&found)
	c.validateLimits(&found)
	c.validateRest(&found)
	c.Grid.validate(&found)
	c.validateMachines(&found)
	return errors.Join(found...)
}
