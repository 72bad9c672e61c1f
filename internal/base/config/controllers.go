package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

// Controller gives the addresses at which other nodes reach one controller.
type Controller struct {
	Name string `yaml:"name"`
	// Raft is the host:port for other controllers.
	Raft string `yaml:"raft"`
	// Feed is the host:port for the streams of plans and reports.
	Feed string `yaml:"feed"`
	// URL is its control API and dashboard.
	URL string `yaml:"url"`
	// Peer, if set, is the host:port for other sites.
	Peer string `yaml:"peer,omitempty"`
}

// Controller finds a controller by name.
func (c *Config) Controller(name string) (Controller, error) {
	i := slices.IndexFunc(c.Controllers, func(controller Controller) bool { return controller.Name == name })
	if i < 0 {
		return Controller{}, fmt.Errorf("controllers: none is named %q", name)
	}
	return c.Controllers[i], nil
}

// ControllerURLs reads only what an operator needs of the file at path, so that no other mistake in it stops a command.
// One usable URL is enough.
func ControllerURLs(path string) (urls []string, err error) {
	var controllers []struct{ URL string }
	if err := textfile.ReadYAMLSection(path, "controllers", &controllers); err != nil {
		return nil, err
	}
	var found problems
	found.check(len(controllers) > 0, "controllers", "lists none")
	for i, controller := range controllers {
		before := len(found)
		found.url(fmt.Sprintf("controllers[%d].url", i), controller.URL)
		if len(found) == before {
			urls = append(urls, controller.URL)
		}
	}
	if urls == nil {
		return nil, fmt.Errorf("%s: %w", path, errors.Join(found...))
	}
	return urls, nil
}

func (c *Config) validateControllers(found *problems) {
	found.check(len(c.Controllers) > 0, "controllers", "needs at least one, and three to survive the loss of one")
	seen := map[string]bool{}
	unique := func(field, value string) {
		found.check(value == "" || !seen[value], field, "%q is used twice", value)
		seen[value] = true
	}
	for i, controller := range c.Controllers {
		field := fmt.Sprintf("controllers[%d]", i)
		found.name(field+".name", controller.Name)
		found.address(field+".raft", controller.Raft)
		found.address(field+".feed", controller.Feed)
		found.url(field+".url", controller.URL)
		plain := strings.HasPrefix(strings.ToLower(controller.URL), "http://")
		found.check(!plain || !c.PublicTLS.Enabled(), field+".url", "must start with https://, since public_tls is set")
		unique(field+".name", controller.Name)
		unique(field+".raft", controller.Raft)
		unique(field+".feed", controller.Feed)
		if controller.Peer != "" {
			found.address(field+".peer", controller.Peer)
			unique(field+".peer", controller.Peer)
		}
	}
	for i, relay := range c.Relays {
		field := fmt.Sprintf("relays[%d]", i)
		found.name(field+".name", relay.Name)
		found.address(field+".feed", relay.Feed)
		unique(field+".name", relay.Name)
		unique(field+".feed", relay.Feed)
	}
}

// Relay is a controller that only passes plans and reports on. It has no vote and no control API.
type Relay struct {
	Name string `yaml:"name"`
	Feed string `yaml:"feed"`
}

// Relay finds a relay by name.
func (c *Config) Relay(name string) (Relay, bool) {
	i := slices.IndexFunc(c.Relays, func(relay Relay) bool { return relay.Name == name })
	if i < 0 {
		return Relay{}, false
	}
	return c.Relays[i], true
}

// VoterFeeds lists the feed addresses of the voting controllers.
func (c *Config) VoterFeeds() (addresses []string) {
	for _, controller := range c.Controllers {
		addresses = append(addresses, controller.Feed)
	}
	return addresses
}

// Feeds lists every address that a gate or router may stream to.
func (c *Config) Feeds() []string {
	addresses := c.VoterFeeds()
	for _, relay := range c.Relays {
		addresses = append(addresses, relay.Feed)
	}
	return addresses
}
