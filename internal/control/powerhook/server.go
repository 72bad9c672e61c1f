package powerhook

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/core/hook"
)

// pressTimeout is in real time. Management controllers often take several seconds.
const pressTimeout = 30 * time.Second

// Switch works machines' power. It is called for many machines at once, but for each only once at a time.
type Switch interface {
	// Powered is true until a shutdown has ended, and from the start of a boot.
	Powered(ctx context.Context, machine string) (bool, error)
	// ShutDown asks the machine's system to stop. It never cuts the power.
	ShutDown(ctx context.Context, machine string) error
	PowerOn(ctx context.Context, machine string) error
}

// Config is what a Server is made of.
type Config struct {
	Machines []string
	Switch   Switch
	Limits   hook.Limits
	// Dir holds the times to wake. TokenFile is read for each call.
	Dir, TokenFile string
	Clock          clock.Clock
	Log            *slog.Logger
}

// Server is a power hook. It switches machines only while Run runs.
type Server struct {
	cfg Config

	mu        sync.Mutex
	sequencer *hook.Sequencer
	store     *store
	// unsaved is why the disk lacks some of the sequencer's memory, or nil.
	unsaved error
	// failing has the machines whose last step failed, so that each run of failures is logged once.
	failing map[string]bool
}

// Open reads the times to wake, and claims their directory until Close.
func Open(cfg Config) (*Server, error) {
	if _, err := textfile.ReadSecret(cfg.TokenFile); err != nil {
		return nil, err
	}
	store, memory, err := openStore(cfg.Dir, cfg.Log)
	if err != nil {
		return nil, err
	}
	if err := store.save(memory); err != nil {
		return nil, errors.Join(err, store.close())
	}
	return &Server{cfg: cfg, store: store, sequencer: hook.NewSequencer(cfg.Machines, cfg.Limits, memory), failing: map[string]bool{}}, nil
}

// Close frees the directory.
func (s *Server) Close() error { return s.store.close() }

// Ready says why the hook takes no orders, or is nil.
func (s *Server) Ready() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unsaved
}

// Counts gives the machines that are off or may be going off, and those whose management controllers fail.
func (s *Server) Counts() (away, failing int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sequencer.Away(), len(s.failing)
}

// Register mounts the protocol.
func (s *Server) Register(mux *http.ServeMux) { mux.HandleFunc("PUT "+Path, s.serve) }

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	token, err := textfile.ReadSecret(s.cfg.TokenFile)
	want, got := sha256.Sum256([]byte("Bearer "+token)), sha256.Sum256([]byte(r.Header.Get("Authorization")))
	if err != nil || subtle.ConstantTimeCompare(want[:], got[:]) != 1 {
		w.Header().Set("WWW-Authenticate", "Bearer")
		http.Error(w, "send the hook's token, as Authorization: Bearer TOKEN", http.StatusUnauthorized)
		return
	}
	var c call
	if err = json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(&c); err == nil {
		err = c.validate()
	}
	status, answer := s.take(c, err)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(answer) // The leader calls again.
}

func (s *Server) take(c call, invalid error) (status int, answer reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	nowS := s.cfg.Clock.NowS()
	refuse := func(status int, code string, err error) (int, reply) {
		return status, reply{ClockS: nowS, Error: &refusal{code, err.Error()}}
	}
	switch {
	case invalid != nil:
		return refuse(http.StatusBadRequest, "invalid_request", invalid)
	case c.SeenS == nil || nowS < *c.SeenS || nowS > *c.SeenS+freshS:
		return refuse(http.StatusConflict, codeLate, fmt.Errorf("seen_s must be the clock_s of a reply from the last %d s", freshS))
	}
	readings, err := s.sequencer.Take(nowS, c.Orders)
	if err != nil {
		return refuse(http.StatusConflict, "superseded", err)
	}
	if s.save(); s.unsaved != nil {
		return refuse(http.StatusServiceUnavailable, "not_stored", s.unsaved)
	}
	return http.StatusOK, reply{ClockS: nowS, Readings: readings}
}

// save is called with the lock held.
func (s *Server) save() {
	if !s.sequencer.Changed() && s.unsaved == nil {
		return
	}
	err := s.store.save(s.sequencer.Memory())
	if err != nil && s.unsaved == nil {
		s.cfg.Log.Error("no machine will be shut down until the disk works", "error", err)
	}
	s.unsaved = err
}

// Run switches and reads machines until ctx ends. It leaves them as they are: the next Run wakes them.
func (s *Server) Run(ctx context.Context) {
	const periodS = 0.5
	var pressing sync.WaitGroup
	defer pressing.Wait()
	s.cfg.Clock.Every(ctx, periodS, func() {
		s.mu.Lock()
		steps := s.sequencer.Due(s.cfg.Clock.NowS())
		s.save()
		unsaved := s.unsaved
		s.mu.Unlock()
		for _, step := range steps {
			pressing.Go(func() {
				powered, err := s.press(ctx, step, unsaved)
				s.done(ctx, step, powered, err)
			})
		}
	})
}

// press goes on waking machines while the disk fails.
func (s *Server) press(ctx context.Context, step hook.Step, unsaved error) (powered bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pressTimeout)
	defer cancel()
	switch {
	case step.Press == hook.ReadPower:
		return s.cfg.Switch.Powered(ctx, step.Machine)
	case step.Press == hook.PowerOn:
		s.cfg.Log.Info("switching on", "machine", step.Machine)
		return false, s.cfg.Switch.PowerOn(ctx, step.Machine)
	case unsaved != nil:
		return false, unsaved
	}
	s.cfg.Log.Info("shutting down", "machine", step.Machine)
	return false, s.cfg.Switch.ShutDown(ctx, step.Machine)
}

func (s *Server) done(ctx context.Context, step hook.Step, powered bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sequencer.Done(s.cfg.Clock.NowS(), step, powered, err)
	if err == nil || ctx.Err() != nil {
		delete(s.failing, step.Machine)
	} else if !s.failing[step.Machine] {
		s.failing[step.Machine] = true
		s.cfg.Log.Warn("cannot work a machine's power", "machine", step.Machine, "error", err)
	}
}
