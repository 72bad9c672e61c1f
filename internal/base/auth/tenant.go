package auth

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A tenant is a Key that is made for one request, from its gateway's key and a header. So every feature that tells API
// keys apart also tells tenants apart, and a Keyring keeps nothing for a tenant between its requests.

const (
	// tenantSeparator follows the gateway's part of a tenant's name and alias. No name in a credentials file can hold it.
	tenantSeparator = budget.TenantSeparator
	maxTenantBytes  = 512
	// tenantsPerGateway is how many callers a gateway counts as.
	tenantsPerGateway = budget.TenantParts
)

var tenantPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@:/|+-]{0,127}$`)

// IsTenant reports whether the key was made from a gateway's header.
func (k *Key) IsTenant() bool { return k.tenantAlias != "" }

// Entry returns the name and Alias of the key's entry in the credentials file, and the rest of a tenant's Name.
func (k *Key) Entry() (name, alias, rest string) {
	name = EntryName(k.Name)
	alias, _, _ = strings.Cut(k.Alias(), tenantSeparator)
	return name, alias, k.Name[len(name):]
}

// EntryName is the name in the credentials file for a Key's Name, which is its gateway's for a tenant.
func EntryName(name string) string {
	entry, _, _ := strings.Cut(name, tenantSeparator)
	return entry
}

// caller returns the key that a request counts under. That is k or, if k is a gateway's, the tenant that the header
// names.
func (k *Key) caller(header http.Header) (*Key, *chat.Error) {
	values := header[chat.HeaderTenant]
	switch {
	case k.Role != Gateway && len(values) == 0:
		return k, nil
	case k.Role != Gateway:
		return nil, chat.Errorf(http.StatusForbidden, "wrong_role", "only a gateway may send %s, and %q has the role %s", chat.HeaderTenant, k.Name, k.Role)
	case len(values) != 1: // a gateway that appends has passed on its client's too
		return nil, invalidTenant(fmt.Errorf("a gateway must send it exactly once, and this request has it %d times", len(values)))
	}
	tenant, err := k.tenant(values[0])
	if err != nil {
		return nil, invalidTenant(err)
	}
	return tenant, nil
}

func invalidTenant(err error) *chat.Error {
	return chat.Errorf(http.StatusBadRequest, "invalid_tenant", "%s: %v", chat.HeaderTenant, err)
}

// tenant reads a header such as "acme; priority=low; may_wait_s=600". The gateway's key gives the settings that it leaves out.
func (k *Key) tenant(header string) (*Key, error) {
	if len(header) > maxTenantBytes {
		return nil, fmt.Errorf("it is longer than %d bytes", maxTenantBytes)
	}
	parts := strings.Split(header, ";")
	name := strings.TrimSpace(parts[0])
	if !tenantPattern.MatchString(name) {
		return nil, fmt.Errorf("the name %.40q must be 1 to 128 letters, digits or ._@:/|+-, and start with a letter or digit", name)
	}
	tenant := *k
	var given []string
	for _, part := range parts[1:] {
		setting, value, _ := strings.Cut(strings.TrimSpace(part), "=")
		if slices.Contains(given, setting) {
			return nil, fmt.Errorf("%s is given twice", setting)
		}
		given = append(given, setting)
		if err := tenant.set(setting, value); err != nil {
			return nil, err
		}
	}
	if err := tenant.normalizeSettings(); err != nil {
		return nil, err
	}
	tenant.Name, tenant.Role = k.Name+tenantSeparator+name, Chat
	tenant.tenantAlias = k.Alias() + tenantSeparator + Hash("tenant " + k.SHA256 + name)[:32]
	tenant.standing = Standing{Rank: uint8(tenant.Priority.level()), Among: among(tenant.tenantAlias)}
	return &tenant, nil
}

func (k *Key) set(setting, value string) (err error) {
	switch setting {
	case "priority":
		k.Priority = Priority(value)
	case "may_run_in":
		k.MayRunIn, k.ownResidency = fleet.Residency(value), true
	case "may_wait_s":
		k.MayWaitS, err = strconv.ParseFloat(value, 64)
	case "max_concurrent":
		k.MaxConcurrent, err = strconv.Atoi(value)
	case "never_downgrade":
		k.NeverDowngrade, err = strconv.ParseBool(value)
	case "stream_unsafe":
		k.StreamUnsafe, err = strconv.ParseBool(value)
	default:
		return fmt.Errorf("unknown setting %.40q: use priority, may_run_in, may_wait_s, max_concurrent, never_downgrade or stream_unsafe", setting)
	}
	if err != nil || value == "" {
		return fmt.Errorf("%s cannot be %.40q", setting, value)
	}
	return nil
}

// FindGuest looks up a key that another site names by its Alias and rank, and returns the key's Sender and Standing here.
// It reports false unless this site has the same secret, for that key or for its gateway.
func (k *Keyring) FindGuest(alias string, rank uint8) (sender string, standing Standing, known bool) {
	switch key := k.FindAlias(alias); {
	case key == nil:
		return "", Standing{}, false
	case key.Role == Gateway: // sites that have a gateway rank priorities alike
		return alias, Standing{Rank: rank, Among: among(alias)}, true
	default:
		return key.Sender(), key.Standing(), true
	}
}

// MayRunIn is the residency that a key from Check has by the credentials now in force. One that has been removed may run nowhere else.
func (k *Keyring) MayRunIn(key *Key) fleet.Residency {
	switch entry := k.FindAlias(key.Alias()); {
	case entry == nil || !entry.Role.Allows(Chat):
		return fleet.InSite
	case key.ownResidency && entry.Role == Gateway:
		return key.MayRunIn
	default:
		return entry.MayRunIn
	}
}

// Callers is how many keys and tenants to set memory aside for.
func (k *Keyring) Callers() int { return int(k.callers.Load()) }

func countCallers(keys []Key) (callers int) {
	for _, key := range keys {
		if key.Role == Gateway {
			callers += tenantsPerGateway
		} else {
			callers++
		}
	}
	return callers
}
