package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
)

// joinFlags are for a gate or a router that has no certificate file.
type joinFlags struct{ tokenFile, pin string }

func (f *joinFlags) register(set *pflag.FlagSet) {
	set.StringVar(&f.tokenFile, "join-token-file", "",
		"enrol with the token in this file, which is read again for each renewal (default: the token in "+tokenVariable+", if any)")
	set.StringVar(&f.pin, "ca-pin", os.Getenv(pinVariable), "the pin of the site's authority, for enrolment; also set by "+pinVariable)
}

func (f *joinFlags) token() (string, error) {
	if f.tokenFile != "" {
		return textfile.ReadSecret(f.tokenFile)
	}
	return strings.TrimSpace(os.Getenv(tokenVariable)), nil
}

// identify gives a gate its identity. If that still has to enrol, it returns the client that does so.
func (f *joinFlags) identify(n *node.Node) (*enrol.Client, error) { return f.identifyAs(n, pki.Gate) }

// identifyRouter prefers a certificate file, since a router may share its environment with a gate that enrols.
func (f *joinFlags) identifyRouter(n *node.Node) (*enrol.Client, error) {
	if pki.HasFile(n.Config.Certificates, n.Name) {
		return nil, n.LoadIdentity(pki.Router)
	}
	return f.identifyAs(n, pki.Router)
}

func (f *joinFlags) identifyAs(n *node.Node, role pki.Role) (*enrol.Client, error) {
	token, err := f.token()
	switch {
	case err != nil:
		return nil, err
	case token == "" && f.pin == "":
		return nil, n.LoadIdentity(role)
	case token == "":
		return nil, errors.New("there is a pin but no join token: set " + tokenVariable + ", or give --join-token-file")
	}
	pin, err := pki.ParsePin(f.pin)
	if err != nil {
		return nil, fmt.Errorf("a join token needs --ca-pin or %s: %w", pinVariable, err)
	}
	if err := n.BecomeApplicant(role); err != nil {
		return nil, err
	}
	return &enrol.Client{
		Identity: n.Identity, Pin: pin, Token: f.token, Controllers: n.FeedsOr(n.Config.VoterFeeds()), Dial: n.Dialer.DialContext, Log: n.Log,
	}, nil
}
