//go:build long

package e2e_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

var failovers = flag.Int("failovers", 1, "how many times TestLeaderLoss loses the leader in each way")

func operatorOf(cluster *local.Cluster, controllers ...*local.Process) *api.Client {
	client := api.NewClient(local.URLs(controllers), cluster.OperatorToken, nil)
	client.Patience = patience
	return client
}

// settledLeader waits until every controller is ready.
func settledLeader(t *testing.T, cluster *local.Cluster) (leader *local.Process, others []*local.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, controller := range cluster.Controllers {
		require.NoError(t, controller.WaitReady(ctx))
	}
	status, err := operatorOf(cluster, cluster.Controllers...).Status(ctx)
	require.NoError(t, err)
	i := slices.IndexFunc(cluster.Controllers, func(p *local.Process) bool { return p.Name == status.Leader })
	return cluster.Controllers[i], slices.Delete(slices.Clone(cluster.Controllers), i, i+1)
}

func hourLongCut(id string) commands.Request {
	return commands.Request{ID: id, CutKW: new(1.0), ForS: 3600}
}

// TestLeaderLoss logs the time from the fault until a follower acknowledges the next command.
func TestLeaderLoss(t *testing.T) {
	cluster := startCluster(t)
	restart := func(p *local.Process) {
		p.Wait(t.Context())
		require.NoError(t, p.Start())
	}
	var acknowledged []string
	for _, fault := range []struct {
		name     string
		do, undo func(*local.Process)
	}{
		{"SIGKILL", (*local.Process).Kill, restart},
		{"SIGSTOP", (*local.Process).Pause, (*local.Process).Resume},
		{"SIGTERM", func(p *local.Process) { p.Stop(t.Context()) }, restart},
		{"wiped", (*local.Process).Kill, func(p *local.Process) {
			require.NoError(t, os.RemoveAll(cluster.DataDir(p)))
			restart(p)
		}},
	} {
		var took []time.Duration
		for i := range *failovers {
			leader, others := settledLeader(t, cluster)
			began, id := time.Now(), fmt.Sprint(fault.name, i)
			fault.do(leader)
			_, err := operatorOf(cluster, others...).Curtail(t.Context(), hourLongCut(id))
			require.NoError(t, err)
			took, acknowledged = append(took, time.Since(began).Round(time.Millisecond)), append(acknowledged, id)

			fault.undo(leader)
			status, err := operatorOf(cluster, leader).Status(t.Context())
			require.NoError(t, err)
			require.Equal(t, id, status.Command.ID, "the old leader gave stale status")
		}
		slices.Sort(took)
		t.Logf("%s: least %v, median %v, most %v", fault.name, took[0], took[len(took)/2], took[len(took)-1])
	}
	recorded, err := operatorOf(cluster, cluster.Controllers...).Commands(t.Context())
	require.NoError(t, err)
	require.Len(t, recorded, len(acknowledged))
	for i, c := range recorded {
		assert.Equal(t, acknowledged[i], c.ID)
	}
}

// TestLostQuorum follows docs/recovery.md.
func TestLostQuorum(t *testing.T) {
	cluster := startCluster(t)
	survivor, lost := settledLeader(t, cluster)
	operator := operatorOf(cluster, cluster.Controllers...)
	_, err := operator.Curtail(t.Context(), hourLongCut("a"))
	require.NoError(t, err)
	var before api.Evidence
	require.Eventually(t, func() bool {
		before, err = operator.Evidence(t.Context(), "a")
		return err == nil && len(before.Samples) > 2
	}, patience, poll)
	recovery := []string{
		"recover", "--yes", "--name", survivor.Name, "--data-dir", cluster.DataDir(survivor),
		"--config", filepath.Join(cluster.Dir, config.FileName),
	}
	survivor.Kill()
	output, code := ebbgate(t, recovery...)
	require.Equal(t, 1, code, output)
	require.Contains(t, output, lost[0].Name+" is still running")
	for _, p := range lost {
		p.Kill()
		require.NoError(t, os.RemoveAll(cluster.DataDir(p)))
	}

	output, code = ebbgate(t, recovery...)
	require.Zero(t, code, output)
	for _, p := range cluster.Controllers {
		require.NoError(t, p.Start())
	}
	settledLeader(t, cluster)

	output, code = ebbgate(t, "report", "a", "--json", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	var report settlement.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	assert.Equal(t, before.Command, report.Command)
	assert.Greater(t, len(report.Samples), 2)

	output, code = ebbgate(t, "cordon", cluster.Machines[0].Gate.Name, "--absent", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	output, code = ebbgate(t, "cordon", cluster.Machines[1].Gate.Name, "--absent", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	require.Eventually(t, func() bool {
		code, _ := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("small", 1))
		return code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests
	}, patience, poll, "nodes that never restarted must obey the new epoch's plans")
}

func TestGridEventReachesARealController(t *testing.T) {
	var deleted atomic.Bool
	vtn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.URL.Path == "/token":
			fmt.Fprint(w, `{"access_token": "t", "token_type": "Bearer"}`)
		case r.URL.Path != "/events":
			w.WriteHeader(http.StatusNotFound)
		case deleted.Load() || r.URL.Query().Get("skip") != "0":
			fmt.Fprint(w, `[]`)
		default:
			fmt.Fprint(w, `[{"id": "e", "modificationDateTime": "2020-01-01T00:00:00Z", "intervalPeriod": {"start": "0001-01-01", "duration": "P9999Y"},
				"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [2]}]}]}]`)
		}
	}))
	t.Cleanup(vtn.Close)
	secret := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secret, []byte("s"), 0o600))
	cluster := startCluster(t, func(o *local.Options) {
		o.Edit = func(site *config.Config) {
			site.Grid = config.Grid{URL: vtn.URL, TokenURL: vtn.URL + "/token", ClientID: "c", SecretFile: secret, PollS: 0.2, SimpleKW: []float64{1, 2, 3}}
		}
	})
	await := func(outcome commands.Outcome) {
		require.Eventually(t, func() bool {
			status, err := operatorOf(cluster, cluster.Controllers...).Status(t.Context())
			return err == nil && status.Command != nil && status.Command.Outcome == outcome && status.TargetKW == 2
		}, patience, poll)
	}
	await(commands.Active)
	leader, _ := settledLeader(t, cluster)
	leader.Kill()
	deleted.Store(true)
	await(commands.Released)
}

// Controllers pass commands to the leader with no token, so that port must admit no other role.
func TestOnlyAControllersCertificateReachesTheLeadersInside(t *testing.T) {
	cluster := startCluster(t)
	leader, others := settledLeader(t, cluster)
	site, err := config.Load(filepath.Join(cluster.Dir, config.FileName))
	require.NoError(t, err)
	address, err := site.Controller(leader.Name)
	require.NoError(t, err)
	authority, err := pki.OpenAuthority(site.Certificates)
	require.NoError(t, err)
	_, err = authority.Issue(pki.Peer{Role: pki.Relay, Name: "relay"}, time.Hour)
	require.NoError(t, err)
	for _, sender := range []string{cluster.Machines[0].Gate.Name, cluster.Routers[0].Name, "relay", others[0].Name} {
		identity, err := pki.Load(site.Certificates, sender)
		require.NoError(t, err)
		conn, err := tls.Dial("tcp", address.Raft, identity.ClientConfig(pki.Controller, leader.Name))
		require.NoError(t, err)
		const greeting = "\x04\x00\x00\x00\x00\x00\x00\x00\x00"
		body := fmt.Sprintf(`{"id": %q, "cut_kw": 1, "for_s": 60}`, sender)
		fmt.Fprintf(conn, "%sPOST /v1/curtailments HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", greeting, len(body), body)
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
	}
	recorded, err := operatorOf(cluster, leader).Commands(t.Context())
	require.NoError(t, err)
	require.Len(t, recorded, 1)
	assert.Equal(t, others[0].Name, recorded[0].ID)
}
