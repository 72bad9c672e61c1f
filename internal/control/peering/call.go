// Package peering is the channel to other sites' leaders: HTTP with CBOR bodies, over mutual TLS, on a port that serves
// nothing else. The caller is known by its certificate alone, and each Call says who may make it.
//
// A controller that does not lead answers 421, and the caller then asks all of that site's controllers at once.
// So a request may be handled twice, by an old leader and a new one, and every Call must allow for that.
package peering

import (
	"errors"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/lease"
)

// Version is the version of the protocol between sites. Sites with different versions share no work. It changes only when
// a field cannot simply be added.
const Version = "1"

// The headers of a request. The last two have a name and an area, such as "south-1 in south", as the caller's config gives them.
const (
	headerVersion = "Ebbgate-Fleet-Version"
	headerFrom    = "Ebbgate-From"
	headerTo      = "Ebbgate-To"
)

// maxBodyBytes bounds a request or a reply, and maxReasonBytes what is shown of another site's words.
const (
	maxBodyBytes   = 1 << 20
	maxReasonBytes = 300
)

// ErrNotLeader is returned by a handler whose controller does not lead, and by Do when none of a site's does.
var ErrNotLeader = errors.New("none of its controllers leads")

// Call is one kind of request between sites, with its reply.
type Call[Request, Reply any] struct {
	Path string
	// Role is the role that a caller must have.
	Role pki.Role
	// Commands is set if the caller's site needs may_command too.
	Commands bool
	// MaxReplyBytes, if set, takes the place of maxBodyBytes.
	MaxReplyBytes int64
}

// Lease asks a site's leader for room.
var Lease = Call[lease.Ask, lease.Grant]{Path: "/lease", Role: pki.Controller}

// Routers asks for the addresses at which a site's routers take forwarded requests.
var Routers = Call[struct{}, []string]{Path: "/routers", Role: pki.Router}

// Revoked asks for the join tokens that a site has revoked, so that their routers are refused here too.
var Revoked = Call[struct{}, pki.Revocations]{Path: "/revoked", Role: pki.Controller}

func located(name, area string) string { return name + " in " + area }
