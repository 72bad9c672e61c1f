package resume

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

type digest [sha256.Size]byte

// credential stands for all that decides a request's residency.
type credential struct {
	// key covers what a router goes by: the API key, its tenant's settings, and any bound of the request's own.
	key digest
	// user covers what a gateway may choose a tenant by, which is the query, and any header that is not known to be impersonal.
	user digest
	// ownID is the chat.CallerID that a router gives if it has gone by the request's own secret. That is empty if it has none.
	ownID string
	// bound is the request's own.
	bound []string
}

// impersonal matches the headers that differ between one user's requests, and by which no gateway tells users apart.
var impersonal = regexp.MustCompile(`^(Accept.*|Content-.*|Connection|User-Agent|Idempotency-Key|Last-Event-Id|Ebbgate-.*|X-Stainless-.*|` +
	`(Anthropic|Openai)-(Beta|Version)|Trace(parent|state)|Sentry-Trace|B3|X-B3-.*|X-Datadog-.*|X-Amzn-Trace-Id|X-Cloud-Trace-Context|(.*-)?(Request|Correlation)-Id)$`)

func (c *call) credential() credential {
	// One key is the same in either header. Any other pair of them is another credential.
	secrets := [2]string{c.header.Get("Authorization"), c.header.Get("X-Api-Key")}
	if secret := chat.Secret(c.header); secret != "" && (secrets[0] == "" || secrets[1] == "") {
		secrets = [2]string{1: secret}
	}
	tenant := c.unnamedTenant()
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", secrets, tenant, c.header[chat.HeaderMayRunIn]))
	if tenant != "" { // the gateway has already chosen
		return credential{key: key, user: key}
	}
	personal := maps.Clone(c.header)
	maps.DeleteFunc(personal, func(name string, _ []string) bool {
		return name == "Authorization" || name == "X-Api-Key" || name == "Baggage" || impersonal.MatchString(name)
	})
	if members := personalBaggage(c.header); len(members) > 0 {
		personal["Baggage"] = members
	}
	of := credential{key: key, user: sha256.Sum256(fmt.Appendf(key[:], "%q %q", personal, c.request.URL.RawQuery))}
	if of.bound = c.header[chat.HeaderMayRunIn]; chat.Secret(c.header) != "" {
		of.ownID = chat.CallerID(c.header, "")
	}
	return of
}

// personalBaggage leaves out Sentry's members of a W3C baggage header, which describe one trace. Any other may name a user.
func personalBaggage(header http.Header) []string {
	members := strings.Split(strings.Join(header["Baggage"], ","), ",")
	return slices.DeleteFunc(members, func(member string) bool {
		member = strings.TrimSpace(member)
		return member == "" || strings.HasPrefix(member, "sentry-") && !strings.HasPrefix(member, "sentry-user")
	})
}

// unnamedTenant is a gateway's header without its name. A tenant's settings decide where it may run, and its name does not.
func (c *call) unnamedTenant() string {
	tenant := c.header.Get(chat.HeaderTenant)
	if name, _, _ := strings.Cut(tenant, ";"); tenant != "" {
		return "unnamed" + tenant[len(name):]
	}
	return ""
}

// chosenByGateway reports whether a router has answered for a tenant or an API key that a gateway chose.
func (of credential) chosenByGateway(response http.Header) bool {
	id := response.Get(chat.HeaderCaller)
	return of.user != of.key && (id != "" && id != of.ownID ||
		strings.Contains(strings.ToLower(strings.Join(response["Vary"], ",")), strings.ToLower(chat.HeaderTenant)))
}

// caller stands for all requests with the same bound that a gateway has given one tenant or API key, whatever their secrets.
func (of credential) caller(id string) digest {
	return sha256.Sum256(fmt.Appendf(nil, "caller %q %q", id, of.bound))
}
