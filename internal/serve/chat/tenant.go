package chat

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
)

// HeaderTenant is where a gateway says whose request this is, and with what settings.
const HeaderTenant = "Ebbgate-Tenant"

// saltFields keep a prompt's cache from requests with another value. The second is SGLang's.
var saltFields = []string{"cache_salt", "extra_key"}

// DigestFor is the Digest of a tenant's request, for which routers hash its cache salts with the tenant's name.
// Nothing else needs that hash, but routers of different releases must agree.
func (r *Request) DigestFor(tenant string) uint64 {
	salted := Request{Endpoint: r.Endpoint, members: slices.Clone(r.members)}
	for at, member := range r.members {
		if r.salted && slices.Contains(saltFields, member.name) && filled(gjson.Parse(member.value)) {
			salted.members[at].value = fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(tenant+"\x00"+gjson.Parse(member.value).String())))
		}
	}
	return salted.Digest()
}
