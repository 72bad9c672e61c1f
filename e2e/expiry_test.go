//go:build long

package e2e_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

func TestAControllerWarnsAndStopsBeforeItsCertificateEnds(t *testing.T) {
	const lifetime = 30 * time.Second
	cluster := startCluster(t)
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	authority, err := pki.OpenAuthority(site.Certificates)
	require.NoError(t, err)
	expiring := cluster.Controllers[0]
	expiring.Stop(t.Context())
	_, err = authority.Issue(pki.Peer{Role: pki.Controller, Name: expiring.Name}, lifetime)
	require.NoError(t, err)
	require.NoError(t, expiring.Start())

	operator, warned := operatorOf(cluster, cluster.Controllers[1:]...), false
	require.Eventually(t, func() bool {
		status, _ := operator.Status(t.Context())
		warned = warned || slices.ContainsFunc(status.Warnings, func(warning string) bool {
			return strings.HasPrefix(warning, expiring.Name+": its certificate is valid only until")
		})
		return !expiring.Running()
	}, lifetime+patience/2, poll)
	assert.True(t, warned)
	assert.Contains(t, expiring.LogTail(), "issue another")

	_, err = authority.Issue(pki.Peer{Role: pki.Controller, Name: expiring.Name}, pki.DefaultLifetime)
	require.NoError(t, err)
	require.NoError(t, expiring.Start())
	require.NoError(t, expiring.WaitReady(t.Context()))
}
