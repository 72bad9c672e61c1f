package socket_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// Go reads the variables once, and exempts loopback addresses, so a request would show nothing here.
func TestPollsTakeNoProxyFromTheEnvironment(t *testing.T) {
	assert.Nil(t, socket.PollingTransport().Proxy)
}
