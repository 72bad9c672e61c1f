package config

import (
	"cmp"
	"net/url"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// PowerHook is the operator's service that switches machines off and on, and what is known of those machines.
type PowerHook struct {
	URL string `yaml:"url,omitempty"`
	// TokenFile holds the secret that the hook asks for. It is read anew for each call.
	TokenFile string `yaml:"token_file,omitempty"`
	// CAFile holds the certificates to trust, in place of the system's.
	CAFile string `yaml:"ca_file,omitempty"`
	// AllowPlainHTTP lets the token go to another host with no TLS, for a network or proxy that protects it.
	AllowPlainHTTP bool `yaml:"allow_plain_http,omitempty"`
	// WakeS and OffWPerAccelerator are as in rest.Settings.
	WakeS              *float64 `yaml:"wake_s,omitempty"`
	OffWPerAccelerator *float64 `yaml:"off_w_per_accelerator,omitempty"`
}

// Enabled reports whether there is a hook.
func (h PowerHook) Enabled() bool { return h.URL != "" }

// RestSettings are the planner's.
func (c *Config) RestSettings() rest.Settings {
	return rest.Settings{
		Mode: c.RestMachines, ClockScale: c.ClockScale,
		WakeS: *cmp.Or(c.PowerHook.WakeS, new(0.0)), OffWPerAccelerator: *cmp.Or(c.PowerHook.OffWPerAccelerator, new(0.0)),
	}
}

func (c *Config) validateRest(found *problems) {
	mode, hook := cmp.Or(c.RestMachines, rest.Never), c.PowerHook
	found.check(mode == rest.Never || mode.Rests(), "rest_machines", "is %q: use %s, %s or %s", mode, rest.Never, rest.InCuts, rest.Always)
	found.check(mode != rest.Always || c.BetweenCuts == fleet.Save, "rest_machines",
		"is %s, which needs between_cuts: %s, since a ready site keeps work on every machine", mode, fleet.Save)
	found.check(!mode.Rests() || hook.Enabled(), "rest_machines", "is %s, which needs power_hook.url: Ebbgate switches no machine itself", mode)
	if hook.WakeS != nil {
		found.within("power_hook.wake_s", *hook.WakeS, 10, 7200)
	}
	if hook.OffWPerAccelerator != nil {
		found.within("power_hook.off_w_per_accelerator", *hook.OffWPerAccelerator, 0.1, 1000)
	}
	if !hook.Enabled() && hook.TokenFile == "" && hook.CAFile == "" {
		return
	}
	if hook.AllowPlainHTTP {
		found.url("power_hook.url", hook.URL)
	} else {
		found.check(Private(hook.URL), "power_hook.url", "must be a URL that starts with https://, unless power_hook.allow_plain_http is set")
	}
	if u, err := url.Parse(hook.URL); err == nil {
		found.check(u.User == nil && u.RawQuery == "" && u.Fragment == "", "power_hook.url", "must have no password, query or fragment")
	}
	found.check(hook.TokenFile != "", "power_hook.token_file", "must name the file that holds the hook's token")
}
