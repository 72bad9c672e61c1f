// Package api is the operator's API: its server, on every controller, and its client. docs/control-api.md has the
// endpoints.
//
// Any controller checks the caller's token and forwards the request to the leader (forward.go). A change carries a
// ticket, so that late copies of it do nothing (ticket.go). The leader records the change and sends the new plan before
// it replies (submit.go). The Client tries several controllers (hedge.go).
//
// The server also does the leader's work on commands: it records their starts and ends, keeps the evidence for settlement
// (recorder.go), and gives other sites their parts of an area's calls (deliveries.go).
package api

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Site is what the API needs from the planning loop. A new leader's answers wait for its first plan.
type Site interface {
	// Baseline is the mean power over the windowS that ended agoS ago.
	Baseline(agoS, windowS float64) command.Baseline
	// Replan plans from the ledger's present state, and reports whether the plan has been sent.
	Replan() bool
	// Account has no State unless this controller leads or stands in.
	Account() loop.Account
	// Preview forecasts a cut. It reports false if this controller no longer plans.
	Preview(cutKW float64) (planner.Preview, bool)
	// CaughtUp reports whether this controller has had all that a leader had, since it started.
	CaughtUp() bool
	Roster() plan.Roster
	// Nodes has this controller, and then those that report to it.
	Nodes() []report.Node
	// Keepers returns those of the named gates that may hold the only copy of a finished answer. It reports false if this
	// controller no longer plans.
	Keepers(gates []string) ([]string, bool)
	// Claim reserves a name for a node that enrols, or says why the node cannot have it.
	Claim(gate pki.Application) error
}

// Config is what a Server is made of.
type Config struct {
	Ledger *ledger.Ledger
	Site   Site
	// Timelines is nil if commands have none.
	Timelines Timelines
	// Peers is nil if no command can name an area.
	Peers Peers
	Keys  *auth.Keyring
	Clock clock.Clock
	Log   *slog.Logger
	// EnergyPrice, if set, gives the present setting.
	EnergyPrice func() *config.EnergyPrice
	// SlowMachines, if set, lists the slowest first.
	SlowMachines func() []planner.SlowMachine
	// Removed, if set, reports whether the present config lacks a pool. Gates declare its engines until they restart.
	Removed func(fleet.Pool) bool
}

// Server answers the control API. Any controller checks the key; the leader does the rest.
type Server struct {
	cfg Config
	// public checks keys and finds the leader, whose onLeader then answers.
	public, onLeader *http.ServeMux
	patterns         []string
	peers            *http.Transport
	warnings         []func() error
	borrower         borrower
	areas            areas
	memory           memory
	recorder
	advanceFailed atomic.Bool
}

// New returns a Server. It does its part only while Run runs.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, public: http.NewServeMux(), onLeader: http.NewServeMux(), peers: peerTransport(cfg.Ledger)}
	s.now, s.began = cfg.Ledger.Now, time.Now()
	s.memory = newMemory(budget.MemoryBytes(), cfg.Keys)
	s.borrower.turn = make(chan struct{}, 1)
	s.areas = areas{wake: make(chan struct{}, 1), heard: map[string]heard{}, sending: map[command.Ack]string{}}
	s.Warn(s.areaWarning)
	s.Warn(cfg.Ledger.WrongClock)
	s.Warn(cfg.Ledger.SlowDisks)
	s.Warn(cfg.Ledger.Unfit)
	s.route("GET "+ticketPath, auth.Command, Endpoint(s.getTicket))
	s.routeChange("POST /v1/curtailments", s.postCurtailment)
	s.routeChange("DELETE /v1/curtailments/{id}", s.deleteCurtailment)
	s.routeChange("POST /v1/schedules", s.postSchedule)
	s.routeChange("DELETE /v1/schedules/{id}", s.deleteSchedule)
	s.ToLeader("GET /v1/schedules/{id}", Endpoint(s.getSchedule))
	s.routeChange("POST /v1/cordons", s.postCordon)
	s.routeChange("DELETE /v1/cordons/{selector}", s.deleteCordon)
	s.ToLeader("GET /v1/curtailments", Endpoint(s.getCurtailments))
	s.ToLeader("GET /v1/curtailments/{id}", Endpoint(s.getCurtailment))
	s.ToLeader("GET /v1/curtailments/{id}/record", Endpoint(s.getRecord))
	s.ToLeader("GET /v1/curtailments/{id}/report", Endpoint(s.getReport))
	s.ToLeader("GET /v1/fleet", Endpoint(s.getFleet))
	s.ToLeader("GET /v1/cordons", Endpoint(s.getCordons))
	s.ToLeader("GET /v1/machines", Endpoint(s.getMachines))
	s.routeChange("DELETE /v1/machines/{name}", s.deleteMachine)
	s.onLeader.Handle("POST "+claimPath, Endpoint(s.postClaim))
	s.route(statusPattern, auth.View, Endpoint(s.getStatus))
	s.onLeader.Handle("GET "+samplesPath, Endpoint(s.getSamples))
	return s
}

// ToLeader adds an endpoint for viewing keys. The handler runs on a confirmed
// leader, and its reply is buffered. Call it before Register.
func (s *Server) ToLeader(pattern string, handler http.Handler) {
	s.route(pattern, auth.View, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.confirm(r.Context()); err != nil {
			problemOf(err).write(w)
			return
		}
		handler.ServeHTTP(w, r)
	}))
}

// confirm returns nil if this controller leads. Its record then has all that has happened, unless its disk is slow.
func (s *Server) confirm(ctx context.Context) error {
	const patience = 500 * time.Millisecond
	if !s.cfg.Ledger.Slow() {
		recording, cancel := context.WithTimeout(ctx, patience)
		s.advance(recording)
		cancel()
	}
	return s.cfg.Ledger.Confirm(ctx)
}

func (s *Server) route(pattern string, role auth.Role, onLeader http.Handler) {
	s.patterns = append(s.patterns, pattern)
	s.public.Handle(pattern, s.Require(role, http.HandlerFunc(s.forward)))
	s.onLeader.Handle(pattern, onLeader)
}

// Warn adds a check whose error, if any, appears among status's warnings. Call it before Register.
func (s *Server) Warn(check func() error) { s.warnings = append(s.warnings, check) }

// Register mounts the API.
func (s *Server) Register(mux *http.ServeMux) {
	for _, pattern := range s.patterns {
		mux.Handle(pattern, s.public)
	}
}

// Run answers other controllers and, on the leader, starts and ends commands
// on time and keeps their record, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	const (
		advancePeriodS = plan.PeriodS / 4
		idleTimeout    = time.Minute
	)
	calls := &http.Server{Handler: s.onLeader, ReadHeaderTimeout: idleTimeout, IdleTimeout: idleTimeout}
	var running sync.WaitGroup
	running.Go(func() { _ = calls.Serve(s.cfg.Ledger.Calls()) })
	running.Go(func() { s.cfg.Clock.Every(ctx, advancePeriodS, func() { s.advance(ctx) }) })
	running.Go(func() { s.cfg.Clock.Every(ctx, plan.PeriodS, s.observe) })
	running.Go(func() { s.cfg.Clock.Every(ctx, storePeriodS, func() { s.witness(ctx) }) })
	running.Go(func() { s.runDeliveries(ctx) })
	s.keepRecord(ctx)
	_ = calls.Close()
	s.peers.CloseIdleConnections()
	running.Wait()
}
