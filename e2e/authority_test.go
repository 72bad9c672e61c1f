//go:build long

package e2e_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

func TestAGateOnADetourRenewsWhenTheSiteGainsAnAuthority(t *testing.T) {
	cluster := startCluster(t, oneController)
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	direct, cutOff := context.WithCancel(t.Context())
	defer cutOff()
	go netfault.New(1, time.Millisecond).ProxyFor(direct, listener, "pod", "controller", site.VoterFeeds()[0])
	pods := newPods(t, cluster, "gate-1")
	pods.environment = append(pods.environment, "EBBGATE_FEEDS="+listener.Addr().String())
	_, log := pods.start("pod")
	require.Eventually(t, func() bool { return strings.Contains(log(), "enrolled") }, patience, poll)
	require.Eventually(t, func() bool { return strings.Contains(operate(t, cluster, "machines"), "pod ") }, patience, poll)
	cutOff()
	awaitStatus(t, cluster, cluster.Controllers[0], func(status gjson.Result) bool {
		return strings.Contains(status.Get("warnings").String(), "pod: no controller answers directly")
	})

	path := filepath.Join(site.Certificates, "ca.crt")
	old, err := os.ReadFile(path)
	require.NoError(t, err)
	next, err := os.ReadFile(filepath.Join(pkitest.New(t).Dir, "ca.crt"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, slices.Concat(old, next), 0o600))
	cluster.Controllers[0].Kill()
	require.NoError(t, cluster.Controllers[0].Start())
	require.Eventually(t, func() bool { return strings.Contains(log(), "followed a change of the site's authority") }, patience, poll)
}
