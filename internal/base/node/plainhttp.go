package node

import (
	"cmp"
	"fmt"
	"net"
	"os"

	"github.com/spf13/pflag"
)

const plainHTTPVariable = "EBBGATE_ALLOW_PLAIN_HTTP"

// RegisterPlainHTTP adds --allow-plain-http, for a process to which clients send keys or prompts.
func (f *Flags) RegisterPlainHTTP(set *pflag.FlagSet) {
	set.BoolVar(&f.AllowPlainHTTP, "allow-plain-http", os.Getenv(plainHTTPVariable) == "1",
		"let --listen be reachable from other hosts with no TLS, also set by "+plainHTTPVariable+"=1")
}

// CheckClientAddress refuses a --listen at which keys or prompts would cross the network in the clear, unless the
// operator has allowed that.
func (n *Node) CheckClientAddress() error {
	if n.flags.AllowPlainHTTP || n.Config != nil && n.Config.PublicTLS.Enabled() {
		return nil
	}
	address, err := net.ResolveTCPAddr("tcp", cmp.Or(n.flags.Listen, freeLoopbackPort))
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if address.IP.IsLoopback() {
		return nil
	}
	secure := "set public_tls in the site config"
	if n.Config == nil {
		secure = "listen on 127.0.0.1"
	}
	return fmt.Errorf("--listen %s: other hosts can reach this address, and their keys and prompts would travel in the clear: "+
		"%s, or pass --allow-plain-http if the network or a proxy protects them", n.flags.Listen, secure)
}
