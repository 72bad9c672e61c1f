package local

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Terms are the settings of a tenant's key. Only a site of a fleet uses MayRunIn.
type Terms struct {
	MayRunIn fleet.Residency
	MayWaitS float64
}

// writeCredentials makes the cluster's two keys once. Keys added to the file later are kept.
func (c *Cluster) writeCredentials(saved *state) error {
	name := config.Default().Credentials
	if saved.APIKey == "" || !exists(c.Dir, name) {
		var client, operator auth.Key
		client, saved.APIKey = auth.NewKey("client", auth.Chat)
		operator, saved.OperatorToken = auth.NewKey("operator", auth.Command)
		if err := auth.WriteFile(filepath.Join(c.Dir, name), client, operator); err != nil {
			return err
		}
	}
	c.APIKey, c.OperatorToken = saved.APIKey, saved.OperatorToken
	if c.member != nil {
		if err := auth.EditFile(filepath.Join(c.Dir, name), c.addSharedKeys); err != nil {
			return err
		}
		saved.APIKey, saved.OperatorToken = c.APIKey, c.OperatorToken
	}
	if c.options.Enrol {
		if err := auth.EditFile(filepath.Join(c.Dir, name), c.addJoinTokens); err != nil {
			return err
		}
	}
	if len(c.tenants()) == 0 {
		return nil
	}
	return auth.EditFile(filepath.Join(c.Dir, name), c.addTenants)
}

// tenant is one API key. Sites whose traffic gives a name other terms have different keys for it, since a client may take
// its key to any site, and must find the same terms there.
type tenant struct {
	name string
	Terms
}

func tenantsOf(sites ...Options) (tenants []tenant) {
	seen := map[tenant]bool{}
	for _, site := range sites {
		for _, name := range site.Tenants {
			if next := (tenant{name, site.TenantTerms[name]}); !seen[next] {
				seen[next], tenants = true, append(tenants, next)
			}
		}
	}
	return tenants
}

func (c *Cluster) tenants() []tenant {
	if c.member != nil {
		return c.member.tenants
	}
	return tenantsOf(c.options)
}

// addTenants numbers the keys, since a tenant's name in a trace can be any text.
func (c *Cluster) addTenants(keys []auth.Key) ([]auth.Key, error) {
	const prefix = "tenant-"
	keys = slices.DeleteFunc(keys, func(key auth.Key) bool { return strings.HasPrefix(key.Name, prefix) })
	c.TenantKeys = map[string]string{}
	for i, tenant := range c.tenants() {
		key, secret := auth.NewKey(prefix+strconv.Itoa(i), auth.Chat)
		key.MayWaitS = tenant.MayWaitS
		if c.member != nil {
			secret = c.member.share(&key, secret)
			key.MayRunIn = tenant.MayRunIn
		}
		if keys = append(keys, key); tenant.Terms == c.options.TenantTerms[tenant.name] {
			c.TenantKeys[tenant.name] = secret
		}
	}
	return keys, nil
}

// TokenPath is the file with the join token of a role, with Options.Enrol.
func (c *Cluster) TokenPath(role pki.Role) string { return filepath.Join(c.Dir, string(role)+".token") }

// addJoinTokens makes new ones at each start, under the same names, so that gates get their own names back.
func (c *Cluster) addJoinTokens(keys []auth.Key) ([]auth.Key, error) {
	for _, role := range []pki.Role{pki.Gate, pki.Router} {
		key, token := auth.NewKey("local-"+string(role)+"s", enrol.TokenRoles[role])
		keys = append(slices.DeleteFunc(keys, func(old auth.Key) bool { return old.Name == key.Name }), key)
		if err := os.WriteFile(c.TokenPath(role), []byte(token+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	return keys, nil
}
