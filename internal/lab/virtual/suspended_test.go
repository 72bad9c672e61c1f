//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStatusTellsALossyLinkFromADeadOne(t *testing.T) {
	t.Parallel()
	_, sites := watchFleet(t, pairOf(t, busySite, 45, "{at_s: 20, loss: [site/south-1], from: sites, percent: 10, back_after_s: 10}",
		"{at_s: 36, isolate: [site/south-1], from: sites}"))
	assert.Contains(t, sites["south-1"].at(35).Peers[0].Reason, "packets were lost or delayed")
	assert.Equal(t, "this site's routers cannot reach it", sites["south-1"].at(38.5).Peers[0].Reason)
}
