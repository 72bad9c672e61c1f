package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// These are in real time.
const (
	// deliverTimeout allows for a receiver that waits for a baseline, and for its disks.
	deliverTimeout = 3 * time.Second
	retryPause     = time.Duration(area.RetryS * float64(time.Second))
	watchPeriod    = time.Duration(area.WatchS * float64(time.Second))
	urgentPeriod   = time.Duration(area.UrgentWatchS * float64(time.Second))
)

// runDeliveries sends other sites their parts of area commands, while this controller leads. The ledger says what is owed,
// so a successor needs nothing from here.
func (s *Server) runDeliveries(ctx context.Context) {
	if s.cfg.Peers == nil {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	var unwatched time.Duration
	for retries, watches := time.Tick(retryPause), time.Tick(urgentPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-watches:
			if unwatched += urgentPeriod; unwatched >= watchPeriod || s.watchIsUrgent() {
				unwatched = 0
				running.Go(func() { s.review(ctx) })
			}
			continue
		case <-retries:
		case <-s.areas.wake:
		}
		for _, delivery := range s.owed() {
			if s.areas.begin(delivery.Ack()) {
				running.Go(func() { s.deliver(ctx, delivery.Ack()) })
			}
		}
	}
}

func (s *Server) watchIsUrgent() (urgent bool) {
	if _, leading := s.cfg.Ledger.Leading(); leading {
		s.cfg.Ledger.View(func(state *command.State) { urgent = area.Urgent(state, s.SiteName()) })
	}
	return urgent
}

// review asks every site for its summary. On the leader, it then divides again the calls that need it, and covers for silent givers.
func (s *Server) review(ctx context.Context) {
	var calls, parts []command.Command
	if _, leading := s.cfg.Ledger.Leading(); leading {
		s.cfg.Ledger.View(func(state *command.State) {
			if state.Restored == "" {
				calls, parts = slices.Clone(state.AreaCommands), area.Covered(state, s.SiteName())
			}
		})
	}
	sites := s.compare(ctx)
	if !s.areas.dividing.TryLock() { // The calls are about to change.
		return
	}
	defer s.areas.dividing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, deliverTimeout)
	defer cancel()
	for _, change := range s.areas.watch.Review(s.SiteName(), calls, sites, s.now()) {
		if _, err := s.change(ctx, command.Entry{Redivide: &change}); err == nil { // Otherwise the next review finds the same.
			s.cfg.Log.Info("command divided again", "id", change.ID, "parts", change.Parts)
		}
	}
	for _, entry := range s.areas.cover.Review(s.SiteName(), parts, sites, s.now()) {
		_, _ = s.submit(ctx, entry, *entry.Submit) // It logs the command. After an error the next review finds the same.
	}
}

// compare asks every site for its summary, and notes what any of them holds that has ended.
func (s *Server) compare(ctx context.Context) []area.Site {
	sites, now := s.askSites(ctx, ""), s.now()
	var strays []command.Delivery
	if _, leading := s.cfg.Ledger.Leading(); leading && len(sites) > 0 {
		s.cfg.Ledger.View(func(state *command.State) { strays = area.Strays(state, sites[0], sites, now) })
	}
	s.areas.mu.Lock()
	defer s.areas.mu.Unlock()
	s.areas.strays = strays
	return sites
}

func (s *Server) owed() (owed []command.Delivery) {
	if _, leading := s.cfg.Ledger.Leading(); !leading {
		return nil
	}
	now := s.now()
	s.cfg.Ledger.View(func(state *command.State) {
		if state.Restored == "" { // An old copy may lack a release.
			owed = state.Owed(now)
		}
	})
	s.areas.mu.Lock()
	defer s.areas.mu.Unlock()
	return append(owed, s.areas.strays...)
}

// deliver tries for as long as the delivery with that acknowledgement is owed.
func (s *Server) deliver(ctx context.Context, ack command.Ack) {
	defer s.areas.end(ack)
	for ctx.Err() == nil {
		owed := s.owed()
		at := slices.IndexFunc(owed, func(d command.Delivery) bool { return d.Ack() == ack })
		if at < 0 {
			return
		}
		err := s.deliverOnce(ctx, owed[at])
		if err == nil {
			s.areas.taken(ack)
			return
		}
		if s.areas.failed(ack, err) {
			s.cfg.Log.Warn("a site did not take its part", "id", ack.ID, "site", ack.Site, "withdrawal", ack.Withdrawn, "error", err)
		}
		time.Sleep(retryPause)
	}
}

func (s *Server) deliverOnce(ctx context.Context, delivery command.Delivery) (err error) {
	ctx, cancel := context.WithTimeout(ctx, deliverTimeout)
	defer cancel()
	if here, _ := s.cfg.Peers.Locations(); delivery.Site == here.Site {
		err = s.TakePart(ctx, here, delivery)
	} else {
		err = s.cfg.Peers.Deliver(ctx, delivery)
	}
	if err == nil {
		_, err = s.change(ctx, command.Entry{Ack: new(delivery.Ack())})
	}
	return err
}

// begin reports false if the delivery is under way already.
func (a *areas) begin(ack command.Ack) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	failure, underWay := a.sending[ack]
	a.sending[ack] = failure
	return !underWay
}

func (a *areas) failed(ack command.Ack, err error) (first bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	first, a.sending[ack] = a.sending[ack] == "", err.Error()
	return first
}

func (a *areas) taken(ack command.Ack) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.strays = slices.DeleteFunc(a.strays, func(d command.Delivery) bool { return d.Ack() == ack })
}

func (a *areas) end(ack command.Ack) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.sending, ack)
}

// refusals maps each site to its last failure to take its part of a command.
func (a *areas) refusals(id string) map[string]string {
	a.mu.Lock()
	defer a.mu.Unlock()
	bySite := map[string]string{}
	for ack, failure := range a.sending {
		if ack.ID == id && ack.Giver == "" {
			bySite[ack.Site] = failure
		}
	}
	return bySite
}
