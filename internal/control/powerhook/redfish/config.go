package redfish

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/hook"
)

// Config is the file of `ebbgate redfish-hook`. After Load, its paths no longer depend on where the file is.
type Config struct {
	// TokenFile holds the secret that controllers send.
	TokenFile string           `yaml:"token_file"`
	TLS       config.PublicTLS `yaml:"tls,omitempty"`
	// WakesPerMinute is a fifth of the machines by default.
	WakesPerMinute *float64 `yaml:"wakes_per_minute,omitempty"`
	// MostOffShare is 0.9 by default. It guards against a fault in the controllers, whose own reserve is usually larger.
	MostOffShare *float64 `yaml:"most_off_share,omitempty"`
	// Account is for every machine that gives none of its own.
	Account `yaml:",inline"`
	// Machines are by their gates' names.
	Machines map[string]Entry `yaml:"machines"`
}

// Account signs in to a management controller.
type Account struct {
	Username     string `yaml:"username,omitempty"`
	PasswordFile string `yaml:"password_file,omitempty"`
	// CAFile holds the certificates to trust, in place of the system's.
	CAFile string `yaml:"ca_file,omitempty"`
}

// Entry is one machine in the file.
type Entry struct {
	URL     string `yaml:"url"`
	Account `yaml:",inline"`
}

// Load reads the file at path, and lists everything that is wrong with it. Relative paths count from its directory.
func Load(path string) (*Config, Machines, error) {
	var c Config
	if err := textfile.ReadYAML(path, &c); err != nil {
		return nil, nil, err
	}
	resolve := func(file string) string {
		if file == "" || filepath.IsAbs(file) {
			return file
		}
		return filepath.Join(filepath.Dir(path), file)
	}
	c.TokenFile, c.TLS.Certificate, c.TLS.Key = resolve(c.TokenFile), resolve(c.TLS.Certificate), resolve(c.TLS.Key)
	problems := []error{c.validate()}
	machines, transports, named := Machines{}, map[string]http.RoundTripper{}, map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(c.Machines)) {
		entry := c.Machines[name]
		entry.Account = Account{
			cmp.Or(entry.Username, c.Username), resolve(cmp.Or(entry.PasswordFile, c.PasswordFile)), resolve(cmp.Or(entry.CAFile, c.CAFile)),
		}
		m, err := entry.machine(transports)
		if other, taken := named[entry.URL]; taken && err == nil {
			err = fmt.Errorf("has the url of %s, so one of them would be switched off while it serves", other)
		}
		if err = cmp.Or(pki.CheckName(name), err); err != nil && len(problems) <= mostProblems {
			problems = append(problems, fmt.Errorf("machines.%s: %w", name, err))
		}
		machines[name], named[entry.URL] = m, name
	}
	if err := errors.Join(problems...); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return &c, machines, nil
}

// mostProblems keeps one wrong password file from filling the screen.
const mostProblems = 10

func (c *Config) validate() error {
	var problems []error
	check := func(ok bool, problem string) {
		if !ok {
			problems = append(problems, errors.New(problem))
		}
	}
	check(c.TokenFile != "", "token_file: must name the file that holds the controllers' token")
	check((c.TLS.Certificate == "") == (c.TLS.Key == ""), "tls: needs both certificate and key")
	check(c.WakesPerMinute == nil || *c.WakesPerMinute >= 0.1 && *c.WakesPerMinute <= 1e6, "wakes_per_minute: must be from 0.1 to 1000000")
	check(c.MostOffShare == nil || *c.MostOffShare >= 0 && *c.MostOffShare <= 1, "most_off_share: must be from 0 to 1")
	check(len(c.Machines) > 0, "machines: is empty")
	return errors.Join(problems...)
}

func (e Entry) machine(transports map[string]http.RoundTripper) (m Machine, err error) {
	m = Machine{Username: e.Username, PasswordFile: e.PasswordFile}
	if m.URL, err = url.Parse(e.URL); err != nil || !config.Private(e.URL) || m.URL.User != nil {
		return m, errors.New("url must start with https://, and hold no password")
	}
	if e.Username == "" || e.PasswordFile == "" {
		return m, errors.New("needs a username and a password_file, here or at the top of the file")
	}
	if _, err := textfile.ReadSecret(e.PasswordFile); err != nil {
		return m, err
	}
	if transports[e.CAFile] == nil {
		transport, err := api.Trusting(e.CAFile)
		if err != nil {
			return m, err
		}
		transports[e.CAFile] = transport
	}
	m.Transport = transports[e.CAFile]
	return m, nil
}

// Limits are those in force.
func (c *Config) Limits() hook.Limits {
	machines := float64(len(c.Machines))
	return hook.Limits{
		WakesPerMinute: *cmp.Or(c.WakesPerMinute, new(max(machines/5, 1))),
		MostOff:        int(*cmp.Or(c.MostOffShare, new(0.9)) * machines),
	}
}
