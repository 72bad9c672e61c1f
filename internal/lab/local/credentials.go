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
	if len(c.options.Tenants) == 0 {
		return nil
	}
	return auth.EditFile(filepath.Join(c.Dir, name), c.addTenants)
}

// addTenants numbers the keys, since a tenant's name in a trace can be any text.
func (c *Cluster) addTenants(keys []auth.Key) ([]auth.Key, error) {
	const prefix = "tenant-"
	keys = slices.DeleteFunc(keys, func(key auth.Key) bool { return strings.HasPrefix(key.Name, prefix) })
	c.TenantKeys = map[string]string{}
	for i, tenant := range c.options.Tenants {
		key, secret := auth.NewKey(prefix+strconv.Itoa(i), auth.Chat)
		key.MayWaitS = c.options.TenantTerms[tenant].MayWaitS
		if c.member != nil {
			secret = c.member.share(&key, secret)
			key.MayRunIn = c.options.TenantTerms[tenant].MayRunIn
		}
		keys, c.TenantKeys[tenant] = append(keys, key), secret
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
