package controller

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/profiles"
)

const cordonedGate, firstRouter = "faulty-machine", "first"

const namesCordon = "cordon.*" + cordonedGate + "|" + cordonedGate + ".*cordon"

// lone is a site with one whole controller, as Run makes it.
type lone struct {
	t         *testing.T
	authority *pkitest.Site
	node      *node.Node
	// web and feed keep their ports while the controller restarts.
	web, feed net.Listener
	client    *api.Client
	// away keeps the gate and the first router from connecting.
	away atomic.Bool
	// gateDir is the gate's data directory.
	gateDir              string
	stopGate, stopRouter func()
}

func (l *lone) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(l.t, err)
	l.t.Cleanup(func() { listener.Close() })
	return listener
}

// lend returns a listener on the same socket, for Run to close.
func (l *lone) lend(listener net.Listener) net.Listener {
	file, err := listener.(*net.TCPListener).File()
	require.NoError(l.t, err)
	defer file.Close()
	lent, err := net.FileListener(file)
	require.NoError(l.t, err)
	return lent
}

func (l *lone) start(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() { cancel(); running.Wait() }
	l.t.Cleanup(stop)
	return stop
}

func (l *lone) startController(dataDir string) (stop func()) {
	n, err := node.New(node.Flags{Name: "c", ConfigPath: filepath.Join(l.authority.Dir, config.FileName), LogLevel: "error"}, pki.Controller)
	require.NoError(l.t, err)
	l.node = n
	listeners := Listeners{HTTP: l.lend(l.web), Feed: l.lend(l.feed), Raft: l.listen()}
	return l.start(func(ctx context.Context) { assert.NoError(l.t, Run(ctx, n, dataDir, listeners)) })
}

func (l *lone) options(role pki.Role, name string) feed.Options {
	dialer := &net.Dialer{Control: func(string, string, syscall.RawConn) error {
		if l.away.Load() && (name == cordonedGate || name == firstRouter) {
			return net.ErrClosed
		}
		return nil
	}}
	return feed.Options{Clock: l.node.Clock, Identity: l.authority.Identity(role, name), Controllers: l.node.Config.Feeds(), Dialer: dialer, Log: l.node.Log}
}

func (l *lone) startRouter(name string) *feed.Node {
	router := feed.NewRouter(l.options(pki.Router, name), func(float64) report.Router { return report.Router{} })
	l.stopRouter = l.start(router.Run)
	return router
}

func (l *lone) startGate() *feed.Node {
	options := l.options(pki.Gate, cordonedGate)
	options.StateDir = l.gateDir
	gate := feed.NewGate(options,
		plan.Gate{Address: "gate.invalid:1", Instances: []plan.Instance{{Pool: fleet.Large, Name: "0", Profile: profiles.Larkspur(fleet.Large)}}},
		func(float64) []report.Instance { return []report.Instance{{Up: true, Slowdown: 1}} })
	l.stopGate = l.start(gate.Run)
	return gate
}

// awaitWarnings waits until status has so many warnings that match a pattern.
func (l *lone) awaitWarnings(pattern string, count int) {
	l.t.Helper()
	l.await(fmt.Sprintf("%d warnings like %q", count, pattern), func() bool {
		status, err := l.client.Status(l.t.Context())
		return err == nil && len(regexp.MustCompile(pattern).FindAllString(strings.Join(status.Warnings, "\n"), -1)) == count
	})
}

func (l *lone) await(what string, holds func() bool) {
	l.t.Helper()
	require.Eventually(l.t, holds, time.Minute, 20*time.Millisecond, "waiting for %s", what)
}

// withStaleBackup cordons a gate after a backup, and stops the controller. The gate and a router run on, but are away.
func withStaleBackup(t *testing.T) (l *lone, router *feed.Node, backup string) {
	t.Parallel()
	l = &lone{t: t, authority: pkitest.New(t)}
	l.web, l.feed = l.listen(), l.listen()
	l.authority.Identity(pki.Controller, "c")
	site, url := config.Default(), "http://"+l.web.Addr().String()
	site.Certificates, site.Credentials, site.Models = ".", filepath.Join(t.TempDir(), "keys.yaml"), config.Models{"large": {"big"}}
	site.Controllers = []config.Controller{{Name: "c", Raft: "c.invalid:1", Feed: l.feed.Addr().String(), URL: url}}
	require.NoError(t, site.Write(filepath.Join(l.authority.Dir, config.FileName), "test"))
	key, secret := auth.NewKey("operator", auth.Command)
	require.NoError(t, auth.WriteFile(site.Credentials, key))
	l.client = api.NewClient([]string{url}, secret, &http.Client{Transport: &http.Transport{DisableKeepAlives: true}})

	dataDir, backup := t.TempDir(), t.TempDir()
	stop := l.startController(dataDir)
	l.gateDir = t.TempDir()
	gate := l.startGate()
	router = l.startRouter(firstRouter)
	l.await("a plan with the gate", func() bool { return router.View().Held.Plan != nil && len(router.View().Held.Plan.Roles) > 0 })
	stop()
	require.NoError(t, os.CopyFS(backup, os.DirFS(dataDir)))

	stop = l.startController(dataDir)
	l.await("the cordon", func() bool {
		_, err := l.client.Cordon(t.Context(), command.Cordon{Selector: cordonedGate}, false)
		return err == nil
	})
	l.await("a plan with the cordon", func() bool { return router.View().Held.Plan.Roles[0] == plan.Barred })
	l.await("the gate to have it", func() bool { return gate.View().Held.Plan.Roles[0] == plan.Barred })
	l.away.Store(true)
	stop()
	return l, router, backup
}

func TestAControllerOnAStaleBackupGivesANewRouterNoPlan(t *testing.T) {
	l, _, backup := withStaleBackup(t)
	stop := l.startController(backup)
	early := l.startRouter("early")
	l.await("a plan from the backup", func() bool { return early.View().Held.Plan != nil })
	l.away.Store(false)
	l.await("the controller to notice", func() bool {
		status, err := l.client.Status(t.Context())
		return err == nil && strings.Contains(fmt.Sprint(status.Warnings), command.ErrRestored.Error())
	})
	// The hub learns of it at its next beat, so the first routers may still get a plan.
	routers := 0
	l.await("a new router that gets the roster alone", func() bool {
		routers++
		router := l.startRouter(fmt.Sprint("new-", routers))
		l.node.Clock.Sleep(t.Context(), 1)
		return router.View().Roster != nil && router.View().Held.Plan == nil
	})

	stop()
	l.startController(backup) // This process knows of the restore before its first plan.
	late := l.startRouter("late")
	l.await("the ledger's roster", func() bool { return late.View().Roster != nil })
	assert.Len(t, late.View().Roster.Members, 1)
	assert.Nil(t, late.View().Held.Plan)
}

func TestStatusNamesAMachineWhoseCordonARecoveryHasUndone(t *testing.T) {
	l, router, backup := withStaleBackup(t)
	l.recoverFrom(backup)
	l.away.Store(false)
	l.await("the machine to serve again", func() bool { return router.View().Held.Plan.Roles[0] != plan.Barred })
	l.awaitWarnings(namesCordon, 2) // the gate's and the router's
	l.awaitWarnings("dropped the last 1 ", 1)
	_, err := l.client.Cordon(t.Context(), command.Cordon{Selector: cordonedGate}, false)
	require.NoError(t, err)
	l.awaitWarnings("a recovery", 0)
}

func TestAGateThatHasRestartedTellsOfItsUndoneCordon(t *testing.T) {
	l, _, backup := withStaleBackup(t)
	l.restartGateAlone()
	l.recoverFrom(backup)
	l.awaitWarnings(namesCordon, 1)
}

func TestARestoreIsNoticedAfterEveryNodeHasRestarted(t *testing.T) {
	l, _, backup := withStaleBackup(t)
	gate := l.restartGateAlone()
	stop := l.startController(backup)
	router := l.startRouter("new")
	l.await("the controller to answer", func() bool { return router.View().Roster != nil })
	l.awaitWarnings(regexp.QuoteMeta(command.ErrRestored.Error()), 1)
	assert.Nil(t, gate.View().Held.Plan, "it holds a plan that lacks the cordon")
	assert.Nil(t, router.View().Held.Plan, "so does the router")
	_, err := l.client.Cordon(t.Context(), command.Cordon{Selector: cordonedGate}, false)
	require.ErrorContains(t, err, command.ErrRestored.Error())

	stop()
	l.recoverFrom(backup)
	l.await("the gate to take the recovery's plan", func() bool { return gate.View().Held.Plan != nil })
}

func TestARestoreIsNoticedThoughNoNodeHasKeptAnything(t *testing.T) {
	l, _, backup := withStaleBackup(t)
	l.gateDir = t.TempDir()
	gate := l.restartGateAlone()
	l.startController(backup)
	l.await("the gate's seat", func() bool { return gate.View().Seat != plan.Seat{} })
	knownbug.Expect(t, "RA6", func(t knownbug.T) { assert.Nil(t, gate.View().Held.Plan, "it holds a plan that lacks the cordon") })
}

// restartGateAlone leaves the gate's directory as the only trace of the cordon.
func (l *lone) restartGateAlone() *feed.Node {
	l.stopRouter()
	l.stopGate()
	l.away.Store(false)
	return l.startGate()
}

func (l *lone) recoverFrom(backup string) (stop func()) {
	_, err := ledger.Recover(ledger.Config{Name: "c", Members: []string{"c"}, Dir: backup, Clock: l.node.Clock, Log: l.node.Log})
	require.NoError(l.t, err)
	return l.startController(backup)
}

func TestARecoveryLiftsNoRevocationThatANodeKnowsOf(t *testing.T) {
	l, _, backup := withStaleBackup(t)
	const token = "0123456789abcdef"
	listed := func(node *feed.Node) func() bool {
		return func() bool { return node.View().Held.Plan != nil && node.Identity.Revocations()[token].AtUnixS != 0 }
	}
	later := t.TempDir()
	require.NoError(t, os.CopyFS(later, os.DirFS(backup)))
	require.NoError(t, os.WriteFile(filepath.Join(later, "join-tokens.json"), fmt.Appendf(nil, `{"format": 1, "revoked_at_unix_s": {%q: 0}}`, token), 0o600))
	gate := l.restartGateAlone()
	stop := l.recoverFrom(later)
	l.await("the gate to hear of the revocation", listed(gate))
	stop()

	l.stopGate()
	l.startGate()
	time.Sleep(time.Second) // for a later epoch
	l.recoverFrom(backup)
	l.await("a new router to hear of it", listed(l.startRouter("new")))
}
