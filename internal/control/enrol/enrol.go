// Package enrol gets a gate or a router its certificate for a join token. The node dials any
// controller's feed port, checks it against the pin, and shows its key in the
// handshake. It then sends one request and reads one reply.
package enrol

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// These are real times, as certificates' are.
const (
	// Lifetime is how long a node outlasts all the controllers.
	Lifetime = 72 * time.Hour
	// patience bounds one exchange.
	patience        = 8 * time.Second
	maxMessageBytes = 16 << 10
)

// TokenRoles gives the kind of token that each role enrols with. A gate's host must not be able to become a router, which sees every API key.
var TokenRoles = map[pki.Role]auth.Role{pki.Gate: auth.Join, pki.Router: auth.JoinRouter}

func isJoinToken(key *auth.Key) bool { return key.Role == auth.Join || key.Role == auth.JoinRouter }

type request struct {
	Token string
}

type reply struct {
	Certificate []byte
	// TokenName is what the credentials call the token.
	TokenName string
	Refusal   string
	// Final is set if asking again cannot help.
	Final bool
}

// FinalError is a refusal that waiting will not change.
type FinalError string

func (e FinalError) Error() string { return string(e) }

// Server is a controller's side.
type Server struct {
	Identity *pki.Identity
	Keys     *auth.Keyring
	// Revoker, if set, is told of each token that a certificate names.
	Revoker *Revoker
	// Claim says why a node cannot have the name that it asks for.
	Claim func(context.Context, pki.Application) error
	Log   *slog.Logger
}

// Serve answers one caller, whose handshake chose pki.EnrolProtocol.
func (s *Server) Serve(ctx context.Context, conn *tls.Conn) {
	var asked request
	if conn.SetDeadline(time.Now().Add(patience)) != nil || json.NewDecoder(io.LimitReader(conn, maxMessageBytes)).Decode(&asked) != nil {
		return
	}
	answer, err := s.grant(ctx, conn.ConnectionState(), asked.Token)
	if err != nil {
		s.Log.Warn("refused to enrol a node", "address", conn.RemoteAddr().String(), "error", err)
		_, answer.Final = errors.AsType[FinalError](err)
		answer.Refusal = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(answer) // the node asks again
}

func (s *Server) grant(ctx context.Context, state tls.ConnectionState, token string) (reply, error) {
	_, _ = s.Keys.Reload() // a token may be a moment old; status reports a bad file
	key := s.Keys.Find(token)
	if key == nil || !isJoinToken(key) {
		return reply{}, FinalError("the token is not a join token in this controller's credentials")
	}
	node, err := s.Identity.Application(state)
	if err != nil {
		return reply{}, FinalError(err.Error())
	}
	if key.Role != TokenRoles[node.Role] {
		return reply{}, FinalError(fmt.Sprintf("the token %s does not enrol a %s: make one with `ebbgate join-token --role %[2]s NAME`", key.Name, node.Role))
	}
	node.Token, node.TokenID = key.Name, tokenID(key)
	if s.Revoker != nil {
		s.Revoker.note(node.TokenID)
	}
	if err := s.Claim(ctx, node); err != nil {
		return reply{}, err
	}
	if !node.Renewal {
		s.Log.Info("enrolled a "+string(node.Role), string(node.Role), node.Name, "token", key.Name)
	}
	certificate, err := s.Identity.Vouch(node, Lifetime)
	return reply{Certificate: certificate, TokenName: key.Name}, err
}
