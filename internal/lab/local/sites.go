package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// sitesFile is what the directory of several sites remembers between runs.
const sitesFile = "sites.json"

// residencies are the names of the keys that every site has, beside its own. Each has that may_run_in.
var residencies = []fleet.Residency{fleet.InSite, fleet.InArea, fleet.Anywhere}

// SitesOptions describe a fleet: clusters that are each other's peers.
type SitesOptions struct {
	// Dir gets a directory for each site, by its name.
	Dir   string
	Sites []SiteOptions
	// Network, if set, carries all that passes between sites. It knows each by its name.
	Network *netfault.Network
}

// SiteOptions describe one site of a fleet. Its Dir is ignored.
type SiteOptions struct {
	fleet.Location
	Options
}

// Sites is a running fleet. All of its sites have the same API keys and operator token.
type Sites []*Cluster

// membership is a cluster's place in a fleet.
type membership struct {
	// network is the one between sites, or nil.
	network *netfault.Network
	// secrets maps the name of each key that the sites share to its secret.
	secrets map[string]string
	// tenants are those of all the sites.
	tenants []tenant
}

type sitesState struct {
	Format  int               `json:"format"`
	Sites   []fleet.Location  `json:"sites"`
	Secrets map[string]string `json:"secrets"`
}

// PreviousSites returns the sites that last ran in dir, if any.
func PreviousSites(dir string) ([]fleet.Location, error) {
	saved, err := loadSites(dir)
	return saved.Sites, err
}

func loadSites(dir string) (sitesState, error) {
	saved := sitesState{Format: stateFormat, Secrets: map[string]string{}}
	err := readState(filepath.Join(dir, sitesFile), &saved, &saved.Format)
	if err == nil && saved.Secrets == nil {
		err = fmt.Errorf("%s: has no secrets", filepath.Join(dir, sitesFile))
	}
	return saved, err
}

// StartSites returns once every node of every site is ready.
func StartSites(ctx context.Context, options SitesOptions) (Sites, error) {
	var sites Sites
	if err := sites.start(ctx, options); err != nil {
		sites.Kill()
		return nil, err
	}
	return sites, nil
}

func (s *Sites) start(ctx context.Context, options SitesOptions) error {
	if exists(options.Dir, lockFile) {
		return fmt.Errorf("%s holds a single site: choose another directory for a fleet", options.Dir)
	}
	saved, err := loadSites(options.Dir)
	if err != nil {
		return err
	}
	saved.Sites = nil
	var sizes []scenario.Fleet
	for _, site := range options.Sites {
		saved.Sites, sizes = append(saved.Sites, site.Location), append(sizes, site.Fleet)
		if err := pki.CheckName(site.Site); err != nil {
			return err
		}
	}
	if err := CheckSize(sizes...); err != nil {
		return err
	}
	member := &membership{network: options.Network, secrets: saved.Secrets, tenants: tenantsOf(each(options.Sites, func(site SiteOptions) Options { return site.Options })...)}
	for at, site := range options.Sites {
		if site.Network != nil {
			site.Network.Subnet = 1 + at
		}
		site.Dir = filepath.Join(options.Dir, site.Site)
		c, err := newCluster(ctx, site.Options)
		if err != nil {
			return err
		}
		c.member, c.Location, *s = member, site.Location, append(*s, c)
		if err := c.prepare(); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.introduce(), writeJSON(filepath.Join(options.Dir, sitesFile), saved)); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range *s {
		group.Go(func() error { return c.launch(ctx) })
	}
	return group.Wait()
}

// introduce makes sites that have been laid out each other's peers. They may all give each other commands.
func (s Sites) introduce() error {
	var entries []config.Peer
	for _, c := range s {
		pin, err := pki.ReadPin(filepath.Join(c.Dir, c.site.Certificates))
		if err != nil {
			return err
		}
		entry, err := c.site.AsPeer(pin)
		if err != nil {
			return err
		}
		entry.MayCommand = true
		entries = append(entries, entry)
	}
	for at, c := range s {
		c.site.Peers = slices.Delete(slices.Clone(entries), at, at+1)
	}
	return nil
}

// share gives a key the secret that it has at the other sites, if it has one there yet.
func (m *membership) share(key *auth.Key, secret string) string {
	if m.secrets[key.Name] == "" {
		m.secrets[key.Name] = secret
	}
	key.SHA256 = auth.Hash(m.secrets[key.Name])
	return m.secrets[key.Name]
}

// addSharedKeys gives the fleet's shared keys their secrets, and leaves the site's other keys alone.
func (c *Cluster) addSharedKeys(keys []auth.Key) ([]auth.Key, error) {
	put := func(name string, role auth.Role, residency fleet.Residency) string {
		key, secret := auth.NewKey(name, role)
		key.MayRunIn = residency
		secret = c.member.share(&key, secret)
		if at := slices.IndexFunc(keys, func(old auth.Key) bool { return old.Name == name }); at >= 0 {
			keys[at].SHA256 = key.SHA256
		} else {
			keys = append(keys, key)
		}
		return secret
	}
	c.APIKey, c.OperatorToken = put("client", auth.Chat, ""), put("operator", auth.Command, "")
	c.ResidencyKeys = map[fleet.Residency]string{}
	for _, residency := range residencies {
		c.ResidencyKeys[residency] = put("may-run-in-"+string(residency), auth.Chat, residency)
	}
	return keys, nil
}

// Stop ends the sites, giving each node a moment to drain.
func (s Sites) Stop() { s.all((*Cluster).Stop) }

// Kill ends every node at once.
func (s Sites) Kill() { s.all((*Cluster).Kill) }

func (s Sites) all(do func(*Cluster)) {
	var doing sync.WaitGroup
	for _, c := range s {
		doing.Go(func() { do(c) })
	}
	doing.Wait()
}

// Crashes describes the nodes that ended without being asked to, or is nil.
func (s Sites) Crashes() error { return errors.Join(each(s, (*Cluster).Crashes)...) }
