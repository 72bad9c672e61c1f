package keygroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAClientFollowsAChangeOfControllers(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.StartAll()
		client, _ := c.client("router")
		all := client.Addresses
		time.Sleep(time.Second)
		client.SetAddresses(nil)
		time.Sleep(time.Second)
		assert.False(t, client.Available())
		client.SetAddresses(all)
		time.Sleep(time.Second)
		assert.True(t, client.Available())
	})
}
