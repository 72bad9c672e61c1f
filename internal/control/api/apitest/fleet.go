package apitest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// onlyController is the name of each Site's one controller.
const onlyController = "c0"

var errUnreached = errors.New("it cannot be reached")

// Site is one site of a fleet, in which each may command every other.
type Site struct {
	*Cluster
	fleet.Location
	// CutOff keeps it from every other site.
	CutOff atomic.Bool
	// NotUpgraded makes its parts name no call to replace, and its evidence tell of no loss or early end, as in 0.6.0.
	NotUpgraded atomic.Bool
}

// NewFleet starts a site for each name, such as south-1 for one in the area south.
func NewFleet(t *testing.T, names ...string) (sites []*Site) {
	for _, name := range names {
		inArea, _, _ := strings.Cut(name, "-")
		sites = append(sites, &Site{Location: fleet.Location{Site: name, Area: inArea}})
	}
	started := new(sync.Map)
	for _, s := range sites {
		s.Cluster = start(t, []string{onlyController}, links{s, sites, started}, nil)
		started.Store(s.Site, s)
	}
	return sites
}

// Operator is a client of the site's controller.
func (s *Site) Operator() *api.Client { return s.Client(onlyController) }

// Up reports whether its controller runs.
func (s *Site) Up() bool { return s.Node(onlyController) != nil }

// Halt stops its controller.
func (s *Site) Halt() { s.Stop(onlyController) }

// Reboot starts its controller afresh, with a wall clock that is ahead by skew.
func (s *Site) Reboot(skew time.Duration) {
	s.Halt()
	s.Skew.Store(int64(skew))
	s.Start(onlyController)
	s.Leader()
}

func (s *Site) dir() string { return filepath.Join(s.root, onlyController) }

// Wipe starts its controller with no data.
func (s *Site) Wipe() {
	s.Halt()
	require.NoError(s.t, os.RemoveAll(s.dir()))
	s.Reboot(0)
}

// Copy copies the site's ledger, and returns a function that stops its controller and puts that copy back.
func (s *Site) Copy() (restore func()) {
	backup := s.t.TempDir()
	s.Halt()
	require.NoError(s.t, os.CopyFS(backup, os.DirFS(s.dir())))
	s.Reboot(0)
	return func() {
		s.Halt()
		require.NoError(s.t, os.RemoveAll(s.dir()))
		require.NoError(s.t, os.CopyFS(s.dir(), os.DirFS(backup)))
	}
}

// BackUp copies the site's ledger, and returns a function that loses the ledger and recovers from that copy.
func (s *Site) BackUp() (recoverFromIt func()) {
	restore := s.Copy()
	return func() {
		restore()
		_, err := ledger.Recover(ledger.Config{Name: onlyController, Members: s.Names, Dir: s.dir(), Clock: clock.New(1), Log: slog.New(slog.DiscardHandler)})
		require.NoError(s.t, err)
		s.Reboot(0)
	}
}

// RetireCommands gives the site so many more commands that those which have ended move to its archive.
func (s *Site) RetireCommands() {
	last := ""
	for i := range command.MaxCommands + 600 {
		next := command.Request{ID: fmt.Sprint("later-", i), CutKW: new(1.0), ForS: 1, StartAt: time.Now().Add(24 * time.Hour), Replaces: last}
		_, err := s.Node(onlyController).Ledger.Apply(s.t.Context(), command.Entry{Submit: &next})
		require.NoError(s.t, err)
		last = next.ID
	}
}

// OpenParts returns the parts that are scheduled or in force there.
func (s *Site) OpenParts() (parts []command.Command) {
	s.Node(onlyController).Ledger.View(func(state *command.State) {
		for _, c := range state.Commands {
			if c.IsPart() && c.Open() {
				parts = append(parts, c)
			}
		}
	})
	return parts
}

// CutKW is what the site truly cuts, if its controller is up.
func (s *Site) CutKW() (kw float64, up bool) {
	n := s.Node(onlyController)
	if n == nil {
		return 0, false
	}
	return BaselineKW - statusUnder(n.Ledger.Order(), n.Clock.NowS()).PowerKW, true
}

// links is one site's way to the others.
type links struct {
	from    *Site
	all     []*Site
	started *sync.Map
}

func (l links) Locations() (here fleet.Location, peers []fleet.Location) {
	for _, s := range l.all {
		if s != l.from {
			peers = append(peers, s.Location)
		}
	}
	return l.from.Location, peers
}

func (l links) reach(name string) (*api.Server, error) {
	value, _ := l.started.Load(name)
	if to, started := value.(*Site); started && !to.CutOff.Load() && !l.from.CutOff.Load() {
		if n := to.Node(onlyController); n != nil {
			return n.Server, nil
		}
	}
	return nil, errUnreached
}

func (l links) Summary(ctx context.Context, name string) (summary area.Summary, err error) {
	server, err := l.reach(name)
	if err == nil {
		summary, err = server.Summary(ctx)
	}
	if err != nil {
		return summary, err
	}
	return overTheWire(summary)
}

func (l links) Deliver(ctx context.Context, delivery command.Delivery) error {
	if l.from.NotUpgraded.Load() {
		delivery.Origin.Replaces = ""
	}
	server, err := l.reach(delivery.Site)
	if err == nil {
		delivery, err = overTheWire(delivery)
	}
	if err != nil {
		return err
	}
	return server.TakePart(ctx, l.from.Location, delivery)
}

func (l links) Evidence(ctx context.Context, name string, ask area.EvidenceAsk) (api.Evidence, error) {
	server, err := l.reach(name)
	if err != nil {
		return api.Evidence{}, err
	}
	reply, err := server.PartEvidence(ctx, ask)
	if to, _ := l.started.Load(name); to.(*Site).NotUpgraded.Load() {
		reply = api.Evidence{Revisions: reply.Revisions, At: reply.At, Record: reply.Record, Next: reply.Next}
	}
	return reply, err
}

// overTheWire keeps only what the encoding between sites does.
func overTheWire[Message any](sent Message) (got Message, err error) {
	data, err := cbor.Marshal(sent)
	if err == nil {
		err = cbor.Unmarshal(data, &got)
	}
	return got, err
}
