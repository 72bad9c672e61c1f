package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// MaxPeers bounds a fleet, in which every site talks to every other.
const MaxPeers = 63

// Peer is another site, with which this one leases room and forwards requests, both ways.
type Peer struct {
	Name string `yaml:"name"`
	Area string `yaml:"area"`
	// Pin names its authority.
	Pin pki.Pin `yaml:"pin"`
	// Controllers are the peer addresses of its controllers. They say where its routers are.
	Controllers []string `yaml:"controllers,flow"`
	// MayCommand lets it give this site its part of a command for an area.
	MayCommand bool `yaml:"may_command,omitempty"`
}

// Peer finds a peer by name.
func (c *Config) Peer(name string) (Peer, bool) {
	i := slices.IndexFunc(c.Peers, func(peer Peer) bool { return peer.Name == name })
	if i < 0 {
		return Peer{}, false
	}
	return c.Peers[i], true
}

// Location is the site's own.
func (c *Config) Location() fleet.Location { return fleet.Location{Site: c.Name, Area: c.Area} }

// PeerLocations has each peer's.
func (c *Config) PeerLocations() (locations []fleet.Location) {
	for _, peer := range c.Peers {
		locations = append(locations, fleet.Location{Site: peer.Name, Area: peer.Area})
	}
	return locations
}

// PeerPins has each peer's pin.
func (c *Config) PeerPins() pki.Pins {
	pins := pki.Pins{}
	for _, peer := range c.Peers {
		pins[peer.Name] = peer.Pin
	}
	return pins
}

// AsPeer is the entry by which other sites know this one, given the pin of its own authority.
func (c *Config) AsPeer(pin pki.Pin) (Peer, error) {
	var found problems
	c.validateIdentity(&found)
	own := Peer{Name: c.Name, Area: c.Area, Pin: pin}
	for _, controller := range c.Controllers {
		own.Controllers = append(own.Controllers, controller.Peer)
	}
	return own, errors.Join(found...)
}

// CheckPeersApart says which peers have this site's own authority.
func (c *Config) CheckPeersApart(own pki.Pin) error {
	var found problems
	for i, peer := range c.Peers {
		found.check(!peer.Pin.Overlaps(own), fmt.Sprintf("peers[%d].pin", i), "%v", pki.ErrSharedAuthority)
	}
	return errors.Join(found...)
}

// validateIdentity checks what a site needs before it can have peers.
func (c *Config) validateIdentity(found *problems) {
	found.check(c.Name != "", "name", "a site with peers needs a name, such as south-1")
	found.check(c.Area != "", "area", "a site with peers needs the name of its grid area, such as south")
	for i, controller := range c.Controllers {
		found.check(controller.Peer != "", fmt.Sprintf("controllers[%d].peer", i),
			"a site with peers needs the host:port at which they reach each controller, such as on port 7403")
	}
}

func (c *Config) validatePeers(found *problems) {
	if c.Name != "" {
		found.name("name", c.Name)
	}
	if c.Area != "" {
		found.name("area", c.Area)
	}
	if len(c.Peers) == 0 {
		return
	}
	c.validateIdentity(found)
	found.check(len(c.Peers) <= MaxPeers, "peers", "has %d, but may have at most %d", len(c.Peers), MaxPeers)
	for i, peer := range c.Peers[:min(len(c.Peers), MaxPeers)] {
		field := fmt.Sprintf("peers[%d].", i)
		found.name(field+"name", peer.Name)
		found.name(field+"area", peer.Area)
		found.check(peer.Name != c.Name, field+"name", "%s is this site's own name", peer.Name)
		parsed, err := pki.ParsePin(string(peer.Pin))
		found.check(err == nil && parsed == peer.Pin, field+"pin", "must be sha256: and 64 hex digits, as `ebbgate peer-entry` prints it at that site")
		found.check(len(peer.Controllers) > 0, field+"controllers", "needs the peer address of at least one of that site's controllers")
		for at, address := range peer.Controllers {
			found.address(fmt.Sprintf("%scontrollers[%d]", field, at), address)
		}
		for _, earlier := range c.Peers[:i] {
			found.check(earlier.Name != peer.Name, field+"name", "an earlier peer is also called %s", peer.Name)
			found.check(err != nil || !earlier.Pin.Overlaps(peer.Pin), field+"pin",
				"is also that of %s, so either could pass for the other: give each site its own authority", earlier.Name)
		}
	}
}
