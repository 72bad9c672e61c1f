package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
)

// runDeliveries sends other sites their parts of area commands, while this controller leads. The ledger says what is owed,
// so a successor needs nothing from here.
func (s *Server) runDeliveries(ctx context.Context) {
	if s.cfg.Peers == nil {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	for retries, watches := time.Tick(retryPause), time.Tick(watchPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-watches:
			running.Go(func() { s.review(ctx) })
			continue
		case <-retries:
		case <-s.areas.wake:
		}
		for _, delivery := range s.owed() {
			if s.areas.begin(delivery.Ack()) {
				running.Go(func() { s.deliver(ctx, delivery) })
			}
		}
	}
}

// review asks every site for its summary. On the leader, it then divides again the calls that need it.
func (s *Server) review(ctx context.Context) {
	var calls []command.Command
	if _, leading := s.cfg.Ledger.Leading(); leading {
		s.cfg.Ledger.View(func(state *command.State) {
			if state.Restored == "" {
				calls = slices.Clone(state.AreaCommands)
			}
		})
	}
	sites := s.askSites(ctx, "")
	if !s.areas.dividing.TryLock() { // The calls are about to change.
		return
	}
	defer s.areas.dividing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, deliverTimeout)
	defer cancel()
	for _, change := range s.areas.watch.Review(s.siteName(), calls, sites, s.now()) {
		if _, err := s.change(ctx, command.Entry{Redivide: &change}); err == nil { // Otherwise the next review finds the same.
			s.cfg.Log.Info("command divided again", "id", change.ID, "parts", change.Parts)
		}
	}
}

func (s *Server) owed() (owed []command.Delivery) {
	if _, leading := s.cfg.Ledger.Leading(); leading {
		s.cfg.Ledger.View(func(state *command.State) {
			if state.Restored == "" { // An old copy may lack a release.
				owed = state.Owed(s.now())
			}
		})
	}
	return owed
}

// deliver tries for as long as the delivery is owed.
func (s *Server) deliver(ctx context.Context, delivery command.Delivery) {
	ack := delivery.Ack()
	defer s.areas.end(ack)
	for ctx.Err() == nil && slices.ContainsFunc(s.owed(), func(d command.Delivery) bool { return d.Ack() == ack }) {
		if err := s.deliverOnce(ctx, delivery); err != nil {
			if s.areas.failed(ack, err) {
				s.cfg.Log.Warn("a site did not take its part", "id", ack.ID, "site", ack.Site, "withdrawal", ack.Withdrawn, "error", err)
			}
			time.Sleep(retryPause)
		}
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
		if ack.ID == id {
			bySite[ack.Site] = failure
		}
	}
	return bySite
}

// ownStandings judges the calls that this site took, by the sites' last summaries. Other sites warn of their own calls.
func (s *Server) ownStandings() (standings []area.Standing, sites []area.Site) {
	s.areas.mu.Lock()
	for _, site := range s.areas.heard {
		if site.Trouble == "" || site.Name != s.siteName() { // A follower gets no figures from itself.
			sites = append(sites, site.Site)
		}
	}
	s.areas.mu.Unlock()
	return slices.DeleteFunc(s.standings(sites), func(s area.Standing) bool { return s.Command.Origin.Giver != "" }), sites
}

// AreaShortfallKW adds up the shortfalls of the calls that this site took.
func (s *Server) AreaShortfallKW() (kw float64) {
	standings, _ := s.ownStandings()
	for _, standing := range standings {
		kw += standing.ShortfallKW
	}
	return kw
}

// areaWarning warns of parts that a site has not taken, has not released or is not delivering, by the sites' last
// summaries.
func (s *Server) areaWarning() error {
	standings, sites := s.ownStandings()
	var lines []string
	s.areas.mu.Lock()
	for ack, failure := range s.areas.sending {
		if failure != "" && ack.Withdrawn {
			lines = append(lines, fmt.Sprintf("%s may still hold its part of %s, which has ended: %s", ack.Site, ack.ID, failure))
		}
	}
	s.areas.mu.Unlock()
	for _, standing := range standings {
		id, refusals := standing.Command.ID, s.areas.refusals(standing.Command.ID)
		for _, part := range standing.Parts {
			silent := slices.ContainsFunc(sites, func(site area.Site) bool { return site.Name == part.Site && site.Trouble != "" })
			switch {
			case !part.Durable && refusals[part.Site] != "":
				lines = append(lines, fmt.Sprintf("%s has not taken its part of %s: %s", part.Site, id, refusals[part.Site]))
			case part.ShortfallKW > 0 && (silent || part.Outcome != ""):
				lines = append(lines, fmt.Sprintf("%s counts as %.1f kW short of its part of %s: %s",
					part.Site, part.ShortfallKW, id, cmp.Or(part.Reason, "it gives no reason")))
			}
		}
	}
	if lines == nil {
		return nil
	}
	slices.Sort(lines)
	return errors.New(strings.Join(lines, "; "))
}
