package node

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

func TestKeysAndPromptsLeaveTheHostInTheClearOnlyIfAllowed(t *testing.T) {
	check := func(site *config.Config, args ...string) error {
		var flags Flags
		set := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.RegisterStandalone(set, "127.0.0.1:8080")
		flags.RegisterPlainHTTP(set)
		require.NoError(t, set.Parse(args))
		return (&Node{flags: flags, Config: site}).CheckClientAddress()
	}
	plain, secured := &config.Config{}, &config.Config{PublicTLS: config.PublicTLS{Certificate: "c.pem", Key: "k.pem"}}
	for _, address := range []string{"", "127.0.0.1:8080", "127.3.2.1:8080", "[::1]:8080", "localhost:8080"} {
		assert.NoError(t, check(plain, "--listen", address), address)
	}
	for _, address := range []string{":8080", "0.0.0.0:8080", "[::]:8080", "192.0.2.1:8080"} {
		assert.ErrorContains(t, check(plain, "--listen", address), "set public_tls", address)
		assert.ErrorContains(t, check(nil, "--listen", address), "listen on 127.0.0.1", address)
		assert.NoError(t, check(secured, "--listen", address), address)
		assert.NoError(t, check(plain, "--listen", address, "--allow-plain-http"), address)
	}
	t.Setenv(plainHTTPVariable, "1")
	assert.NoError(t, check(plain, "--listen", ":8080"))
}
