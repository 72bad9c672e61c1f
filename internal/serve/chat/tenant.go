package chat

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// HeaderTenant is where a gateway says whose request this is, and with what settings.
const HeaderTenant = "Ebbgate-Tenant"

// saltFields keep a prompt's cache from requests with another value. The second is SGLang's.
var saltFields = []string{"cache_salt", "extra_key"}

// SaltedFor returns the request with its cache salts made one tenant's own. A gate's ScopeNames does that too,
// but a router of 0.7.0 takes the Digest after this.
func (r *Request) SaltedFor(tenant string) (*Request, *Error) {
	if !r.salted {
		return r, nil
	}
	body := append(make([]byte, 0, len(r.Body)+4*sha256.Size), '{')
	for key, value := range view(r.Body).ForEach {
		if slices.Contains(saltFields, key.Str) && filled(value) {
			value.Raw = fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(tenant+"\x00"+value.String())))
		}
		body = appendMember(body, key.Raw, value.Raw)
	}
	salted, err := r.Endpoint.ParseAgain(append(body, '}'), nil) // the hashes of its prompt depend on the salts
	if err == nil {
		salted.Received = r.Received
	}
	return salted, err
}
