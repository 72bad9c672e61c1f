package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

var pinA, pinB = "sha256:" + strings.Repeat("a", 64), "sha256:" + strings.Repeat("b", 64)

func readFleet(peers string) (*config.Config, error) {
	return config.Read("ebbgate.yaml", strings.NewReader(`format: 1
name: south-1
area: south
models: {large: [big]}
controllers: [{name: c, raft: "c:1", feed: "c:2", url: "http://c", peer: "c:3"}]
peers: [`+strings.NewReplacer("$A", pinA, "$B", pinB).Replace(peers)+"]\n"))
}

func TestASitesEntryIsValidAtItsPeer(t *testing.T) {
	site, err := readFleet(`{name: east-1, area: east, pin: "$A", controllers: ["e:3"]}`)
	require.NoError(t, err)
	entry, err := site.AsPeer(pki.Pin(pinB))
	require.NoError(t, err)
	assert.Equal(t, config.Peer{Name: "south-1", Area: "south", Pin: pki.Pin(pinB), Controllers: []string{"c:3"}}, entry)
	assert.NoError(t, site.CheckPeersApart(pki.Pin(pinB)))
	assert.ErrorContains(t, site.CheckPeersApart(pki.Pin(pinB+","+pinA)), "peers[0].pin: its authority is also this site's own")
}

func TestBadPeersAreNamed(t *testing.T) {
	const east = `{name: east-1, area: east, pin: "$A", controllers: ["e:3"]}`
	for peers, want := range map[string]string{
		strings.Replace(east, "east-1", "south-1", 1):        "peers[0].name: south-1 is this site's own name",
		strings.Replace(east, "area: east, ", "", 1):         "peers[0].area",
		strings.Replace(east, "$A", "sha256:", 1):            "peers[0].pin: must be sha256:",
		strings.Replace(east, `"e:3"`, "", 1):                "peers[0].controllers: needs",
		strings.Replace(east, "e:3", "e", 1):                 "peers[0].controllers[0]",
		east + "," + strings.Replace(east, "$A", "$B", 1):    "peers[1].name: an earlier peer",
		east + "," + strings.Replace(east, "east-1", "w", 1): "peers[1].pin: is also that of east-1",
	} {
		_, err := readFleet(peers)
		assert.ErrorContains(t, err, want, peers)
	}
	_, err := readWith(`peers: [{name: east-1}]`)
	for _, want := range []string{"name: a site with peers needs a name", "area: a site with peers", "controllers[0].peer"} {
		assert.ErrorContains(t, err, want)
	}
}
